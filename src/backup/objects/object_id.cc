#include "backup/objects/object_id.h"

#include <charconv>

#include "backup/store/object_store.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view file_key_extension = ".sst";

}  // namespace

Generation find_generation(const GenerationMap& generations, FileId file) {
  const auto entry = generations.find(file);
  return entry == generations.end() ? 0 : entry->second;
}

std::string format_object_name(ObjectId object) {
  return object.generation == 0 ? object.file.to_string()
                                : fmt::format("{}.{}", object.file, object.generation);
}

std::optional<ObjectId> parse_object_name(std::string_view name) {
  const std::size_t separator_index = name.find('.');
  const std::optional<FileId> file = FileId::parse(name.substr(0, separator_index));
  if (!file) {
    return std::nullopt;
  }
  ObjectId object{*file};
  if (separator_index != std::string_view::npos) {
    const std::string_view digits = name.substr(separator_index + 1);
    std::from_chars(digits.begin(), digits.end(), object.generation);
  }
  return format_object_name(object) == name ? std::optional(object) : std::nullopt;
}

std::string get_file_key(FileId file, Generation generation) {
  return fmt::format("{}/{}{}", files_directory, format_object_name({file, generation}), file_key_extension);
}

std::optional<ObjectId> parse_file_key(std::string_view key) {
  if (!key.starts_with(files_directory) || !key.substr(files_directory.size()).starts_with('/') ||
      !key.ends_with(file_key_extension)) {
    return std::nullopt;
  }
  key.remove_suffix(file_key_extension.size());
  return parse_object_name(key.substr(files_directory.size() + 1));
}

}  // namespace tabletdb::backup
