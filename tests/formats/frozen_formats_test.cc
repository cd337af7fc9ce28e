#include <filesystem>
#include <fstream>

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "tests/formats/description.h"

namespace tabletdb::formats {
namespace {

std::filesystem::path get_frozen_path(FormatVersion version) {
  return fmt::format("{}/version-{}.txt", FORMATS_DIRECTORY, version);
}

Description read_description(const std::filesystem::path& path) {
  Description description;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    description.insert(line);
  }
  return description;
}

std::string format_difference(const Description& left, const Description& right, char prefix) {
  std::string text;
  for (const std::string& line : left) {
    text += right.contains(line) ? "" : fmt::format("{} {}\n", prefix, line);
  }
  return text;
}

TEST(Formats, EveryVersionButTheNewestIsFrozen) {
  for (FormatVersion version = first_rolling_version; version < newest_format_version; ++version) {
    EXPECT_TRUE(std::filesystem::exists(get_frozen_path(version))) << get_frozen_path(version);
  }
}

TEST(Formats, FrozenVersionsAreUnchanged) {
  for (FormatVersion version = first_rolling_version; version <= newest_format_version; ++version) {
    if (std::filesystem::exists(get_frozen_path(version))) {
      const Description frozen = read_description(get_frozen_path(version));
      const Description current = describe_formats(version);
      EXPECT_TRUE(current == frozen)
          << "Format version " << version
          << " has changed without a version gate; see docs/internals/formats.md.\n"
          << format_difference(frozen, current, '-') << format_difference(current, frozen, '+');
    }
  }
}

TEST(Formats, DescriptionHasEachFieldFromItsVersionOn) {
  const std::string field =
      "struct topology::ClusterFormat [02] activation_time: optional<std::chrono::duration<long, "
      "std::ratio<1l, 1l> >>";
  EXPECT_FALSE(describe_layouts(3).contains(field));
  EXPECT_TRUE(describe_layouts(4).contains(field));
}

TEST(Formats, TypesWithoutAVersionNeverChange) {
  EXPECT_THAT(describe_layouts(newest_format_version),
              testing::Each(testing::Not(testing::StartsWith("error"))));
}

}  // namespace
}  // namespace tabletdb::formats
