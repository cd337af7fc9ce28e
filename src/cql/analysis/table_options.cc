#include "cql/analysis/table_options.h"

#include <algorithm>
#include <array>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <fmt/ranges.h>

#include "cql/analysis/table_option_maps.h"
#include "cql/limits.h"
#include "cql/values/json_scalar.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

constexpr std::int32_t max_int32 = std::numeric_limits<std::int32_t>::max();

struct OptionDefinition {
  std::string_view name;
  TypeKind kind;
  std::string_view default_value;  // Of a scalar option that is stored in TableOptions::cql_options.
  bool is_extension = false;       // Cassandra does not have it.
};

// In the order of DESCRIBE.
constexpr auto definitions = std::to_array<OptionDefinition>({
    {"additional_write_policy", TypeKind::text, "99p"},
    {"allow_auto_snapshot", TypeKind::boolean, "false"},
    {"bloom_filter_fp_chance", TypeKind::float64, "0.01"},
    {"caching", TypeKind::map},
    {"cdc", TypeKind::boolean, "false"},
    {"comment", TypeKind::text},
    {"compaction", TypeKind::map},
    {"compression", TypeKind::map},
    {"memtable", TypeKind::text, "default"},
    {"crc_check_chance", TypeKind::float64, "1.0"},
    {"default_time_to_live", TypeKind::int32},
    {"extensions", TypeKind::map},
    {"gc_grace_seconds", TypeKind::int32},
    {"incremental_backups", TypeKind::boolean, "false"},
    {"max_index_interval", TypeKind::int32, "2048"},
    {"memtable_flush_period_in_ms", TypeKind::int32, "0"},
    {"min_index_interval", TypeKind::int32, "128"},
    {"read_repair", TypeKind::text, "BLOCKING"},
    {"speculative_retry", TypeKind::text, "99p"},
    {"consistency_floor", TypeKind::text, "", true},
    {"tablets", TypeKind::map, "", true},
});

constexpr auto options_with_effect =
    std::to_array<std::string_view>({"cdc", "comment", "compaction", "consistency_floor",
                                     "default_time_to_live", "gc_grace_seconds", "tablets"});

// A value that promises to keep or remove data, which tabletdb would not do.
struct UnsupportedValue {
  const char* option;
  const char* key;  // Empty for a scalar option.
  std::string_view value;
  std::string_view message;
};

constexpr auto unsupported_values = std::to_array<UnsupportedValue>({
    {"allow_auto_snapshot", "", "true",
     "Option 'allow_auto_snapshot' must be false: DROP and TRUNCATE keep no snapshot, so take a backup "
     "first"},
    {"incremental_backups", "", "true",
     "Option 'incremental_backups' must be false: use `tabletdb backup schedule` instead"},
    {"compaction", "enabled", "false",
     "The compaction option 'enabled' must be true: use `tabletdb compaction pause` instead"},
});

// Returns the last one that `options` had, or null.
const UnsupportedValue* remove_unsupported_values(TableOptions& options) {
  const UnsupportedValue* removed = nullptr;
  for (const UnsupportedValue& unsupported : unsupported_values) {
    const auto is_match = [&](const auto& entry) {
      return entry.first == unsupported.key && boost::iequals(entry.second, unsupported.value);
    };
    if (const auto stored = options.cql_options.find(unsupported.option);
        stored != options.cql_options.end() && std::erase_if(stored->second, is_match) > 0) {
      removed = &unsupported;
    }
  }
  return removed;
}

// DESCRIBE prints every option, and so Cassandra's defaults, which nobody has chosen.
bool is_described_table(const ast::Properties& properties) {
  return std::ranges::all_of(definitions, [&](const OptionDefinition& definition) {
    return definition.is_extension || properties.contains(std::string(definition.name));
  });
}

// Returns nothing unless `text`, in lower case, is a percentile or a number of milliseconds.
std::optional<std::string> normalize_threshold(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  text = text.substr(0, text.find_last_not_of(' ') + 1);
  const std::size_t unit_index = std::min(text.find_first_not_of("0123456789."), text.size());
  const std::string_view unit = text.substr(unit_index);
  const std::optional<double> number = parse_number<double>(text.substr(0, unit_index));
  if (number && unit == "ms" && *number <= max_int32) {
    return fmt::format("{}ms", static_cast<std::int32_t>(*number));
  }
  if (number && (unit == "p" || unit == "percentile") && *number >= 0.001 && *number < 100) {
    return fmt::format("{}p", *number);
  }
  return std::nullopt;
}

std::string normalize_retry_policy(const std::string& name, const std::string& value) {
  const std::string text = boost::to_lower_copy(value);
  if (text == "always" || text == "never" || text == "none") {
    return text == "always" ? "ALWAYS" : "NEVER";
  }
  if (const auto threshold = normalize_threshold(text)) {
    return *threshold;
  }
  if (const std::size_t comma_index = text.find(',');
      (text.starts_with("min(") || text.starts_with("max(")) && text.ends_with(')') &&
      comma_index != std::string::npos) {
    const auto first = normalize_threshold(text.substr(4, comma_index - 4));
    const auto second = normalize_threshold(text.substr(comma_index + 1, text.size() - comma_index - 2));
    if (first && second && first->back() != second->back()) {
      const bool is_percentile_first = first->back() == 'p';
      return fmt::format("{}({},{})", boost::to_upper_copy(text.substr(0, 3)),
                         is_percentile_first ? *first : *second, is_percentile_first ? *second : *first);
    }
  }
  throw_error(CqlErrorCode::configuration,
              "Option '{}' is '{}', but must be ALWAYS, NEVER, or like 99p, 10ms or MIN(99p,10ms)", name,
              value);
}

std::string normalize_scalar(const std::string& name, TypeKind kind, const std::string& text) {
  if (kind == TypeKind::boolean) {
    return parse_boolean_property(name, text) ? "true" : "false";
  }
  if (kind == TypeKind::float64) {
    const double minimum = name == "bloom_filter_fp_chance" ? 6.72e-5 : 0;
    return format_scalar_text(
        kind, serialize_double(parse_number_property(name, text, minimum, 1.0, CqlErrorCode::syntax)));
  }
  if (kind == TypeKind::int32) {
    const std::int32_t minimum = name.ends_with("index_interval") ? 1 : 0;
    const std::int32_t maximum = name == "default_time_to_live" ? max_ttl.count() : max_int32;
    return std::to_string(parse_number_property(name, text, minimum, maximum, CqlErrorCode::syntax));
  }
  if (name == "consistency_floor") {
    return parse_choice_property(name, text, "ONE|QUORUM");
  }
  if (name == "memtable") {
    return parse_choice_property(name, text, "default|skiplist|trie");
  }
  if (name == "read_repair") {
    return parse_choice_property(name, text, "BLOCKING|NONE");
  }
  return name == "comment" ? text : normalize_retry_policy(name, text);
}

// REQUIRES: `text` is a result of normalize_scalar().
void apply_scalar(TableOptions& options, const std::string& name, std::string text) {
  if (name == "default_time_to_live") {
    options.default_ttl = 1s * std::stoi(text);
  } else if (name == "gc_grace_seconds") {
    options.gc_grace = 1s * std::stoi(text);
  } else if (name == "comment") {
    options.comment = std::move(text);
  } else if (name == "consistency_floor") {
    options.consistency_floor = text == "ONE" ? Consistency::one : Consistency::quorum;
  } else if (name == "cdc" && text == "true") {
    throw_unsupported("change data capture");
  } else {
    options.cql_options[name] = {{"", std::move(text)}};
  }
}

void apply_tablets(TableOptions& options, const ast::PropertyMap& entries) {
  for (const auto& [name, text] : entries) {
    if (name == "initial_count") {
      options.initial_tablet_count = parse_number_property<std::uint32_t>(name, text, 0, max_int32);
    } else if (name == "target_size_bytes") {
      options.target_tablet_bytes = parse_number_property<std::uint64_t>(name, text, 0, 1024 * gibibyte);
    } else {
      throw_error(CqlErrorCode::configuration,
                  "Unknown tablets option '{}'; the options are initial_count and target_size_bytes", name);
    }
  }
}

// Like Cassandra, this ignores the option 'extensions'.
void apply_map(TableOptions& options, const std::string& name, const ast::PropertyMap& entries) {
  if (name == "caching") {
    options.cql_options[name] = normalize_caching(entries);
  } else if (name == "compression") {
    options.cql_options[name] = normalize_compression(entries);
  } else if (name == "compaction") {
    options.cql_options[name] = normalize_compaction(entries);
    options.compaction = build_compaction_options(options.cql_options[name]);
  } else if (name == "tablets") {
    apply_tablets(options, entries);
  }
}

// Has a value for every definition.
ast::Properties list_values(TableOptions options) {
  remove_unsupported_values(options);
  const bool is_time_window = options.compaction.strategy == CompactionStrategy::time_window;
  ast::Properties values;
  values["caching"] = normalize_caching({{"keys", "ALL"}});
  values["comment"] = options.comment;
  values["compaction"] = normalize_compaction(
      {{"class", is_time_window ? "TimeWindowCompactionStrategy" : "SizeTieredCompactionStrategy"}});
  values["compression"] = normalize_compression({{"class", "LZ4Compressor"}});
  values["consistency_floor"] = options.consistency_floor == Consistency::one ? "ONE" : "QUORUM";
  values["default_time_to_live"] = std::to_string(options.default_ttl.count());
  values["extensions"] = ast::PropertyMap();
  values["gc_grace_seconds"] = std::to_string(options.gc_grace.count());
  values["tablets"] = ast::PropertyMap{{"initial_count", std::to_string(options.initial_tablet_count)},
                                       {"target_size_bytes", std::to_string(options.target_tablet_bytes)}};
  for (const OptionDefinition& definition : definitions) {
    const std::string name(definition.name);
    const auto stored = options.cql_options.find(name);
    if (stored == options.cql_options.end() || stored->second.empty()) {
      values.emplace(name, std::string(definition.default_value));
    } else if (definition.kind == TypeKind::map) {
      values[name] = stored->second;
    } else {
      values[name] = stored->second.begin()->second;
    }
  }
  return values;
}

}  // namespace

void apply_table_options(TableOptions& options, const ast::Properties& properties) {
  for (const auto& [name, value] : properties) {
    const auto* definition = std::ranges::find(definitions, name, &OptionDefinition::name);
    if (definition == definitions.end()) {
      throw_error(CqlErrorCode::syntax, "Unknown table option '{}'", name);
    }
    if (definition->kind == TypeKind::map) {
      apply_map(options, name, get_property_map(name, value));
    } else {
      apply_scalar(options, name, normalize_scalar(name, definition->kind, get_property_text(name, value)));
    }
  }
}

void check_table_options(const ast::Properties& properties) {
  TableOptions options;
  apply_table_options(options, properties);
  if (const UnsupportedValue* unsupported = remove_unsupported_values(options);
      unsupported != nullptr && !is_described_table(properties)) {
    throw_error(CqlErrorCode::configuration, "{}", unsupported->message);
  }
  const ast::Properties values = list_values(options);
  const int minimum = std::stoi(std::get<std::string>(values.at("min_index_interval")));
  if (const int maximum = std::stoi(std::get<std::string>(values.at("max_index_interval")));
      minimum > maximum) {
    throw_error(CqlErrorCode::configuration,
                "Option 'min_index_interval' is {}, but must be at most 'max_index_interval', which is {}",
                minimum, maximum);
  }
}

std::vector<std::string> list_options_without_effect(const ast::Properties& properties) {
  std::vector<std::string> names;
  for (const auto& [name, value] : properties) {
    if (!std::ranges::contains(options_with_effect, name)) {
      names.push_back(name);
    } else if (name == "compaction") {
      for (const auto& [key, text] : get_property_map(name, value)) {
        if (key == "class" ? !text.contains("SizeTiered") && !text.contains("TimeWindow")
                           : !key.starts_with("compaction_window_")) {
          names.push_back("compaction." + key);
        }
      }
    }
  }
  return names;
}

std::map<std::string, Bytes> serialize_table_options(const TableOptions& options) {
  const ast::Properties values = list_values(options);
  std::map<std::string, Bytes> columns{{"dclocal_read_repair_chance", serialize_double(0)},
                                       {"read_repair_chance", serialize_double(0)}};
  for (const OptionDefinition& definition : definitions) {
    const auto& [name, value] = *values.find(std::string(definition.name));
    columns[name] = definition.kind == TypeKind::map
                        ? serialize_text_map(std::get<ast::PropertyMap>(value))
                        : parse_scalar_text(definition.kind, std::get<std::string>(value)).value_or("");
  }
  return columns;
}

std::string format_table_option_columns() {
  std::string columns = "dclocal_read_repair_chance double, read_repair_chance double";
  for (const OptionDefinition& definition : definitions) {
    const std::string map_type =
        fmt::format("frozen<map<text, {}>>", definition.name == "extensions" ? "blob" : "text");
    columns +=
        fmt::format(", {} {}", definition.name,
                    definition.kind == TypeKind::map ? map_type : format_as(DataType{definition.kind}));
  }
  return columns;
}

std::vector<std::string> format_table_options(const TableOptions& options) {
  const ast::Properties values = list_values(options);
  const ast::Properties default_values = list_values({});
  std::vector<std::string> clauses;
  for (const OptionDefinition& definition : definitions) {
    const auto& [name, value] = *values.find(std::string(definition.name));
    if (definition.is_extension && value == default_values.at(name)) {
      continue;
    }
    if (definition.kind == TypeKind::map) {
      clauses.push_back(fmt::format("{} = {}", name, format_property_map(std::get<ast::PropertyMap>(value))));
    } else {
      const auto& text = std::get<std::string>(value);
      clauses.push_back(fmt::format("{} = {}", name,
                                    definition.kind == TypeKind::text ? format_property_text(text) : text));
    }
    if (const auto names = list_options_without_effect({{name, value}}); !names.empty()) {
      clauses.back() += names.front() == name ? " /* no effect */"
                                              : fmt::format(" /* no effect: {} */", fmt::join(names, ", "));
    }
  }
  return clauses;
}

}  // namespace tabletdb::cql
