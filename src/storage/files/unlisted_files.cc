#include "storage/files/unlisted_files.h"

#include <ranges>

#include "storage/files/file_registry.h"

namespace tabletdb::storage {

namespace {

constexpr std::string_view retained_extension = ".unlisted";
constexpr std::size_t removal_concurrency = 32;

}  // namespace

Task<Result<std::vector<std::string>>> UnlistedFiles::find_paths() {
  const auto names = co_await runtime_.file_system.list_directory(registry_.get_directory());
  if (!names && names.error().code != ErrorCode::not_found) {
    co_return names;
  }
  std::vector<std::string> paths;
  for (const std::string_view name : names.value_or(std::vector<std::string>())) {
    const auto id = FileId::parse(name.substr(0, name.find('.')));
    if (id && (name.ends_with(retained_extension) ||
               (name.ends_with(FileRegistry::file_extension) && !registry_.contains(*id)))) {
      paths.push_back(fmt::format("{}/{}", registry_.get_directory(), name));
    }
  }
  co_return paths;
}

Task<Result<>> UnlistedFiles::remove_files() {
  FileSystem& file_system = runtime_.file_system;
  CO_RETURN_IF_ERROR(co_await file_system.create_directories(registry_.get_directory()));
  CO_ASSIGN_OR_RETURN(const auto paths, co_await find_paths());
  if (!registry_.has_missing_files()) {
    co_return co_await for_each_concurrently(
        paths, removal_concurrency, [&](const std::string& path) { return file_system.remove_file(path); });
  }
  std::map<std::string, DiskBudget::Charge> files;
  for (const std::string& path : paths) {
    const std::string new_path = fmt::format("{}{}", path.substr(0, path.rfind('.')), retained_extension);
    CO_ASSIGN_OR_RETURN(const FileStatus status, co_await file_system.get_file_status(path));
    CO_RETURN_IF_ERROR(co_await file_system.rename_file(path, new_path));
    files[new_path] = budget_.add_charge({.file = FileId::generate(runtime_.random),
                                          .allocated_bytes = round_up_to_blocks(status.size_bytes)});
  }
  tasks_.spawn(remove_retained_files(std::move(files)));
  co_return {};
}

Task<> UnlistedFiles::remove_retained_files(std::map<std::string, DiskBudget::Charge> files) {
  if (co_await registry_.get_change_condition().wait_until([this] { return !registry_.has_missing_files(); },
                                                           tasks_.get_stop_token()) == WaitStatus::ready) {
    for (const std::string& path : std::views::keys(files)) {
      std::ignore = co_await runtime_.file_system.remove_file(path);  // The next start tries again.
    }
  }
}

}  // namespace tabletdb::storage
