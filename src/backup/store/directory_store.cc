#include "backup/store/directory_store.h"

#include "runtime/condition.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t listing_concurrency = 16;

// A failed write says nothing about the existence of the object or about the node's own disk.
template <typename T>
Result<T> convert_to_io_error(Result<T> result) {
  if (!result) {
    result.error().code = ErrorCode::io;
  }
  return result;
}

Result<> ignore_not_found(Result<> result) {
  return !result && result.error().code == ErrorCode::not_found ? Result<>() : result;
}

Task<Result<>> write_chunks(File& file, std::uint64_t size_bytes, const ChunkSource& read_chunk,
                            std::stop_token stop) {
  for (std::uint64_t offset = 0; offset < size_bytes;) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    CO_ASSIGN_OR_RETURN(const Bytes chunk, co_await read_chunk());
    CO_RETURN_IF_ERROR(convert_to_io_error(co_await file.write(offset, chunk)));
    offset += chunk.size();
  }
  co_return convert_to_io_error(co_await file.sync());
}

}  // namespace

FileSystemOpener create_fixed_opener(FileSystem& file_system) {
  return [&file_system](const std::string& /*root*/, const std::stop_token& /*stop*/) {
    return std::shared_ptr<FileSystem>(std::shared_ptr<void>(), &file_system);
  };
}

Task<Result<>> DirectoryStore::create_location(std::stop_token stop) {
  const auto file_system = open_file_system_(root_, stop);
  co_return co_await file_system->create_directories(get_path(files_directory));
}

Task<Result<>> DirectoryStore::check_presence(FileSystem& file_system) {
  if (presence_ == LocationPresence::optional) {
    co_return {};
  }
  const auto names = co_await file_system.list_directory(root_);
  if (!names && names.error().code != ErrorCode::not_found) {
    co_return std::unexpected(names.error());
  }
  // A refused backup leaves the other subdirectories in an empty mount point.
  if (names && (std::ranges::contains(*names, files_directory) ||
                std::ranges::contains(*names, manifests_directory))) {
    co_return {};
  }
  co_return make_error(ErrorCode::unavailable, "{} has no directory '{}', so it may not be mounted", root_,
                       files_directory);
}

template <typename Operation>
std::invoke_result_t<Operation&> DirectoryStore::confirm_absence(FileSystem& file_system,
                                                                 Operation operation) {
  auto result = co_await operation();
  if (result || result.error().code != ErrorCode::not_found || presence_ == LocationPresence::optional) {
    co_return result;
  }
  CO_RETURN_IF_ERROR(co_await check_presence(file_system));
  // The mount can have returned just before the check.
  co_return co_await operation();
}

Task<Result<>> DirectoryStore::put_object(std::string key, std::uint64_t size_bytes, ChunkSource read_chunk,
                                          std::stop_token stop) {
  const auto file_system = open_file_system_(root_, stop);
  const std::string temporary_path = get_path(fmt::format("{}/{}.{:x}.{}", temporary_directory, writer_.name,
                                                          writer_.run_id, writer_.next_sequence++));
  CO_ASSIGN_OR_RETURN(const auto file,
                      convert_to_io_error(co_await create_temporary_file(*file_system, temporary_path)));
  Result<> result = co_await write_chunks(*file, size_bytes, read_chunk, std::move(stop));
  co_await file->close();
  if (result) {
    result = convert_to_io_error(co_await publish_file(*file_system, temporary_path, std::move(key)));
  }
  if (!result) {
    std::ignore = co_await file_system->remove_file(temporary_path);
  }
  co_return result;
}

Task<Result<std::unique_ptr<File>>> DirectoryStore::create_temporary_file(FileSystem& file_system,
                                                                          std::string path) {
  if (!std::exchange(has_removed_earlier_files_, true)) {
    co_await remove_files_of_earlier_runs(file_system);
  }
  auto file = co_await file_system.open_file(path, OpenMode::create_new);
  if (file || file.error().code != ErrorCode::not_found) {
    co_return file;
  }
  CO_RETURN_IF_ERROR(co_await check_presence(file_system));
  CO_RETURN_IF_ERROR(co_await file_system.create_directories(get_path(temporary_directory)));
  co_return co_await file_system.open_file(path, OpenMode::create_new);
}

Task<> DirectoryStore::remove_files_of_earlier_runs(FileSystem& file_system) {
  const std::string directory = get_path(temporary_directory);
  const std::string writer_prefix = writer_.name + ".";
  const std::string run_prefix = fmt::format("{}{:x}.", writer_prefix, writer_.run_id);
  const auto names = co_await file_system.list_directory(directory);
  if (!names) {
    co_return;
  }
  for (const std::string& name : *names) {
    if (name.starts_with(writer_prefix) && !name.starts_with(run_prefix)) {
      std::ignore = co_await file_system.remove_file(fmt::format("{}/{}", directory, name));
    }
  }
}

Task<Result<>> DirectoryStore::publish_file(FileSystem& file_system, std::string temporary_path,
                                            std::string key) {
  const std::string directory = get_path(key.substr(0, key.rfind('/')));
  Result<> result = co_await file_system.rename_file(temporary_path, get_path(key));
  if (!result && result.error().code == ErrorCode::not_found) {
    CO_RETURN_IF_ERROR(co_await check_presence(file_system));
    CO_RETURN_IF_ERROR(co_await file_system.create_directories(directory));
    result = co_await file_system.rename_file(temporary_path, get_path(key));
  }
  CO_RETURN_IF_ERROR(result);
  co_return co_await file_system.sync_directory(directory);
}

Task<Result<Bytes>> DirectoryStore::read_object(std::string key, std::uint64_t offset, std::size_t size,
                                                std::stop_token stop) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  const auto file_system = open_file_system_(root_, stop);
  CO_ASSIGN_OR_RETURN(const auto file, co_await confirm_absence(*file_system, [&] {
                        return file_system->open_file(get_path(key), OpenMode::read);
                      }));
  co_return co_await file->read(offset, size);
}

Task<Result<std::uint64_t>> DirectoryStore::get_object_size(std::string key, std::stop_token stop) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  const auto file_system = open_file_system_(root_, stop);
  CO_ASSIGN_OR_RETURN(const FileStatus status, co_await confirm_absence(*file_system, [&] {
                        return file_system->get_file_status(get_path(key));
                      }));
  co_return status.size_bytes;
}

Task<Result<>> DirectoryStore::visit_listing(std::string directory, ListingPageVisitor visit,
                                             std::stop_token stop) {
  const auto file_system = open_file_system_(root_, stop);
  bool has_directory = false;
  const auto visit_names = [&](std::vector<std::string> names) -> Task<Result<>> {
    has_directory = true;
    ObjectListing page;
    const auto add_object = [&](const std::string& name) -> Task<Result<>> {
      const std::string key = fmt::format("{}/{}", directory, name);
      const auto size_bytes = co_await get_object_size(key, stop);
      co_return ignore_not_found(size_bytes.transform([&](std::uint64_t size) { page.emplace(key, size); }));
    };
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(names, listing_concurrency, add_object));
    co_return co_await visit(std::move(page));
  };
  Result<> outcome;
  const auto visit_once = [&]() -> Task<Result<>> {
    if (!has_directory) {
      outcome = co_await file_system->visit_directory(get_path(directory), visit_names);
    }
    co_return outcome;
  };
  const Result<> result = co_await confirm_absence(*file_system, visit_once);
  co_return has_directory ? result : ignore_not_found(result);
}

Task<Result<>> DirectoryStore::sync_objects(std::string directory, std::stop_token stop) {
  const auto file_system = open_file_system_(root_, stop);
  CO_RETURN_IF_ERROR(ignore_not_found(co_await confirm_absence(
      *file_system, [&] { return file_system->sync_directory(get_path(directory)); })));
  co_return ignore_not_found(co_await file_system->sync_directory(root_));
}

Task<Result<>> DirectoryStore::delete_object(std::string key, std::stop_token stop) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  const auto file_system = open_file_system_(root_, stop);
  co_return ignore_not_found(
      co_await confirm_absence(*file_system, [&] { return file_system->remove_file(get_path(key)); }));
}

}  // namespace tabletdb::backup
