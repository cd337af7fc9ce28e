#include <typeindex>

#include <boost/algorithm/string/erase.hpp>
#include <boost/core/demangle.hpp>
#include <fmt/ranges.h>

#include "base/format_registry.h"
#include "tests/formats/description.h"

namespace tabletdb::formats {

namespace {

using Kind = TypeLayout::Kind;

std::string format_type_name(const TypeLayout& layout) {
  if (*layout.type == typeid(Bytes)) {
    return "bytes";
  }
  std::string name = boost::core::demangle(layout.type->name());
  boost::erase_all(name, "tabletdb::");
  boost::erase_all(name, "(anonymous namespace)::");
  // The tag of an Id does not affect its encoding.
  return layout.kind == Kind::custom ? name.substr(0, name.find('<')) : name;
}

// Collects a line for each field and enumerator of the types that it is given.
class LayoutWriter {
 public:
  explicit LayoutWriter(FormatVersion version) : version_(version) {}

  // A container has the version of its elements, and a variant that of its first alternative.
  [[nodiscard]] bool has_type(const TypeLayout& layout) const {
    const auto has_member = [this](TypeLayout::Getter get_member) { return has_type(get_member()); };
    if (layout.kind == Kind::structure) {
      return layout.first_format_version <= version_;
    }
    return std::ranges::all_of(layout.members.first(layout.kind == Kind::variant ? 1 : layout.members.size()),
                               has_member);
  }

  // Returns the expression by which other lines refer to the type.
  std::string add_type(const TypeLayout& layout) {
    switch (layout.kind) {
      case Kind::optional:
        return format_container("optional", layout);
      case Kind::variant:
        return format_container("variant", layout);
      case Kind::pair:
        return format_container("pair", layout);
      case Kind::list:
        return format_container("list", layout);
      case Kind::enumeration:
        add_enumerators(layout);
        break;
      case Kind::structure:
        add_fields(layout);
        break;
      case Kind::scalar:
      case Kind::custom:
        break;
    }
    return format_type_name(layout);
  }

  Description take_lines() { return std::move(lines_); }

 private:
  std::string format_container(std::string_view name, const TypeLayout& layout) {
    std::vector<std::string> members;
    for (const TypeLayout::Getter get_member : layout.members) {
      members.push_back(has_type(get_member()) ? add_type(get_member()) : "");
    }
    // A newer alternative keeps its index unless it is last.
    while (members.size() > 1 && members.back().empty()) {
      members.pop_back();
    }
    return fmt::format("{}<{}>", name, fmt::join(members, ", "));
  }

  void add_enumerators(const TypeLayout& layout) {
    for (const auto& [value, name] : std::views::enumerate(parse_enumerator_names(layout.signature))) {
      if (!name.empty() &&
          (layout.get_enumerator_version == nullptr || layout.get_enumerator_version(value) <= version_)) {
        lines_.insert(fmt::format("enum {} [{:02}] {}", format_type_name(layout), value, name));
      }
    }
  }

  void add_fields(const TypeLayout& layout) {
    if (!visited_types_.insert(*layout.type).second) {
      return;
    }
    const std::size_t field_count = version_ <= layout.earlier_field_counts.size()
                                        ? layout.earlier_field_counts[version_ - 1]
                                        : layout.members.size();
    for (std::size_t index = 0; index < field_count; ++index) {
      const std::string type = add_type(layout.members[index]());
      lines_.insert(fmt::format("struct {} [{:02}] {}: {}", format_type_name(layout), index,
                                layout.field_names[index], type));
    }
    // Stored data of versions 1 and 2 depends on these counts.
    for (std::size_t version = 1;
         version < first_rolling_version && version <= layout.earlier_field_counts.size(); ++version) {
      if (const int count = layout.earlier_field_counts[version - 1]; std::cmp_less(count, field_count)) {
        lines_.insert(
            fmt::format("struct {} has {} fields in version {}", format_type_name(layout), count, version));
      }
    }
  }

  FormatVersion version_;
  std::set<std::type_index> visited_types_;
  Description lines_;
};

Description describe_type(const TypeLayout& layout, FormatVersion version) {
  LayoutWriter writer(version);
  std::string expression = writer.add_type(layout);
  Description lines = writer.take_lines();
  lines.insert(std::move(expression));
  return lines;
}

}  // namespace

Description describe_layouts(FormatVersion version) {
  LayoutWriter writer(version);
  Description lines;
  for (const RegisteredFormat& format : list_registered_formats()) {
    const TypeLayout layout = format.get_layout();
    if (!writer.has_type(layout)) {
      continue;
    }
    const std::string type = writer.add_type(layout);
    switch (format.kind) {
      case RegisteredFormat::Kind::call:
        lines.insert(fmt::format("call {}: {} -> {}", format.verb, type,
                                 writer.add_type(format.get_response_layout())));
        break;
      case RegisteredFormat::Kind::stored:
        lines.insert("stored " + type);
        break;
      case RegisteredFormat::Kind::part:
        lines.insert("part " + type);
        break;
      case RegisteredFormat::Kind::fixed:
        lines.insert("fixed " + type);
        if (describe_type(layout, first_rolling_version) != describe_type(layout, version)) {
          lines.insert(fmt::format("error: {} has changed, but decode() reads no format version", type));
        }
        break;
    }
  }
  lines.merge(writer.take_lines());
  return lines;
}

}  // namespace tabletdb::formats
