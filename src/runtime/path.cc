#include "runtime/path.h"

#include <ranges>

namespace tabletdb {

std::string normalize_path(std::string_view path) {
  std::string normalized = path.starts_with('/') ? "/" : "";
  normalized.reserve(path.size());
  for (const auto range : std::views::split(path, '/')) {
    if (const std::string_view component(range); !component.empty() && component != ".") {
      normalized.append(normalized.empty() || normalized.ends_with('/') ? "" : "/").append(component);
    }
  }
  return normalized.empty() ? "." : std::move(normalized);
}

PathParts split_path(std::string_view path) {
  std::string normalized = normalize_path(path);
  const std::size_t slash_index = normalized.rfind('/');
  if (slash_index == std::string::npos) {
    return {".", std::move(normalized)};
  }
  return {normalized.substr(0, slash_index == 0 ? 1 : slash_index), normalized.substr(slash_index + 1)};
}

}  // namespace tabletdb
