// Prints the description of one format version, for `make freeze-format`.
#include <charconv>

#include "tests/formats/description.h"

int main(int argument_count, char** arguments) try {
  const std::string_view argument = argument_count == 2 ? arguments[1] : "";
  tabletdb::FormatVersion version = 0;
  if (std::from_chars(argument.begin(), argument.end(), version).ptr != argument.end() ||
      version < tabletdb::first_rolling_version || version > tabletdb::newest_format_version) {
    fmt::println(stderr, "the argument must be a format version from {} to {}",
                 tabletdb::first_rolling_version, tabletdb::newest_format_version);
    return 2;
  }
  for (const std::string& line : tabletdb::formats::describe_formats(version)) {
    fmt::println("{}", line);
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
