// Lexical operations on POSIX paths. They do not access a disk, and do not resolve "..".
#pragma once

#include <string>
#include <string_view>

namespace tabletdb {

struct PathParts {
  std::string directory;  // "." for a relative path of one component.
  std::string name;       // Empty for "/".
};

// Removes "." components and repeated or trailing slashes. An empty result becomes ".".
[[nodiscard]] std::string normalize_path(std::string_view path);
// Splits the normalized path at its last slash.
[[nodiscard]] PathParts split_path(std::string_view path);

}  // namespace tabletdb
