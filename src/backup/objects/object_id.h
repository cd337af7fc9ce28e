// Names the object that holds one SSTable. Plain values.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "model/ids.h"

namespace tabletdb::backup {

// A file that is uploaded again after its object was condemned gets another key; see backup_catalog.h. Format
// versions 1 and 2 have only generation 0.
using Generation = std::uint32_t;
using GenerationLookup = std::function<Generation(FileId)>;
using GenerationMap = std::map<FileId, Generation>;

struct ObjectId {
  FileId file;
  Generation generation = 0;

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;
};

// A file that `generations` lacks has generation 0.
[[nodiscard]] Generation find_generation(const GenerationMap& generations, FileId file);

// FILE_ID for generation 0, and otherwise FILE_ID.GENERATION.
[[nodiscard]] std::string format_object_name(ObjectId object);
[[nodiscard]] std::optional<ObjectId> parse_object_name(std::string_view name);

[[nodiscard]] std::string get_file_key(FileId file, Generation generation = 0);
// Returns nothing for an object that no backup wrote.
[[nodiscard]] std::optional<ObjectId> parse_file_key(std::string_view key);

}  // namespace tabletdb::backup
