#include "cql/analysis/table_options.h"

#include <algorithm>
#include <array>

#include <boost/algorithm/string/predicate.hpp>

#include "cql/limits.h"
#include "cql/values/temporal.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

constexpr std::string_view compaction_package = "org.apache.cassandra.db.compaction.";
constexpr std::int64_t max_int32 = std::numeric_limits<std::int32_t>::max();

// An option of Cassandra that is validated, stored and shown, and has no effect.
struct StoredOption {
  std::string_view name;
  TypeKind kind;
  std::string_view default_value;
};

constexpr auto stored_options = std::to_array<StoredOption>({
    {"additional_write_policy", TypeKind::text, "99p"},
    {"allow_auto_snapshot", TypeKind::boolean, "true"},
    {"bloom_filter_fp_chance", TypeKind::float64, "0.01"},
    {"caching", TypeKind::map},
    {"cdc", TypeKind::boolean, "false"},
    {"compression", TypeKind::map},
    {"crc_check_chance", TypeKind::float64, "1"},
    {"dclocal_read_repair_chance", TypeKind::float64, "0"},
    {"incremental_backups", TypeKind::boolean, "true"},
    {"max_index_interval", TypeKind::int32, "2048"},
    {"memtable", TypeKind::text, "default"},
    {"memtable_flush_period_in_ms", TypeKind::int32, "0"},
    {"min_index_interval", TypeKind::int32, "128"},
    {"read_repair", TypeKind::text, "BLOCKING"},
    {"read_repair_chance", TypeKind::float64, "0"},
    {"speculative_retry", TypeKind::text, "99p"},
});

constexpr auto size_tiered_classes =
    std::to_array<std::string_view>({"SizeTieredCompactionStrategy", "LeveledCompactionStrategy",
                                     "UnifiedCompactionStrategy", "IncrementalCompactionStrategy"});

// The compaction options of Cassandra's strategies that have no effect.
constexpr auto stored_compaction_options =
    std::to_array<std::string_view>({"base_shard_count",
                                     "bucket_high",
                                     "bucket_low",
                                     "expired_sstable_check_frequency_seconds",
                                     "fanout_size",
                                     "log_all",
                                     "max_sstables_to_compact",
                                     "max_threshold",
                                     "min_sstable_size",
                                     "min_threshold",
                                     "only_purge_repaired_tombstones",
                                     "provide_overlapping_tombstones",
                                     "scaling_parameters",
                                     "single_sstable_uplevel",
                                     "sstable_growth",
                                     "sstable_size_in_mb",
                                     "target_sstable_size",
                                     "timestamp_resolution",
                                     "tombstone_compaction_interval",
                                     "tombstone_threshold",
                                     "unchecked_tombstone_compaction",
                                     "unsafe_aggressive_sstable_expiration"});

const std::string& get_property_text(const std::string& name, const ast::PropertyValue& value) {
  if (!std::holds_alternative<std::string>(value)) {
    throw_error(CqlErrorCode::syntax, "Option '{}' takes a constant, not a map", name);
  }
  return std::get<std::string>(value);
}

template <typename T>
T parse_number_property(const std::string& name, const ast::PropertyValue& value, T minimum, T maximum) {
  const std::string& text = get_property_text(name, value);
  const std::optional<T> number = parse_number<T>(text);
  if (!number || !(*number >= minimum && *number <= maximum)) {
    throw_error(CqlErrorCode::configuration, "Option '{}' is '{}', but must be {} between {} and {}", name,
                text, std::integral<T> ? "an integer" : "a number", minimum, maximum);
  }
  return *number;
}

std::chrono::seconds parse_window_unit(const std::string& text) {
  constexpr std::array<std::pair<std::string_view, std::chrono::seconds>, 4> units{
      {{"SECONDS", 1s}, {"MINUTES", 1min}, {"HOURS", 1h}, {"DAYS", 24h}}};
  for (const auto& [name, unit] : units) {
    if (boost::iequals(text, name)) {
      return unit;
    }
  }
  throw_error(CqlErrorCode::configuration,
              "Option 'compaction_window_unit' is '{}', but must be SECONDS, MINUTES, HOURS or DAYS", text);
}

void apply_compaction(TableOptions& options, ast::PropertyMap entries) {
  const std::string class_name = take_class_name(entries, "compaction", compaction_package);
  const bool is_time_window = class_name == "TimeWindowCompactionStrategy";
  if (!is_time_window && !std::ranges::contains(size_tiered_classes, class_name)) {
    throw_error(CqlErrorCode::configuration, "Unknown compaction class '{}'", class_name);
  }
  std::chrono::seconds window_unit = 24h;
  std::int64_t window_size = 1;
  for (const auto& [name, text] : entries) {
    if (is_time_window && name == "compaction_window_unit") {
      window_unit = parse_window_unit(text);
    } else if (is_time_window && name == "compaction_window_size") {
      window_size = parse_number_property<std::int64_t>(name, text, 1, 1'000'000);
    } else if (name == "enabled") {
      if (!parse_boolean_property(name, text)) {
        throw_unsupported("disabling compaction");
      }
    } else if (!std::ranges::contains(stored_compaction_options, name)) {
      throw_error(CqlErrorCode::configuration, "Unknown option '{}' of compaction class {}", name,
                  class_name);
    }
  }
  options.compaction = {is_time_window ? CompactionStrategy::time_window : CompactionStrategy::size_tiered,
                        window_unit * window_size};
  entries["class"] = std::string(compaction_package) + class_name;
  options.cql_options["compaction"] = std::move(entries);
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

Consistency parse_consistency_floor(const std::string& text) {
  if (!boost::iequals(text, "ONE") && !boost::iequals(text, "QUORUM")) {
    throw_error(CqlErrorCode::configuration, "Option 'consistency_floor' is '{}', but must be ONE or QUORUM",
                text);
  }
  return boost::iequals(text, "ONE") ? Consistency::one : Consistency::quorum;
}

void store_option(TableOptions& options, const std::string& name, const ast::PropertyValue& value) {
  const auto option = std::ranges::find(stored_options, name, &StoredOption::name);
  if (option == stored_options.end()) {
    throw_error(CqlErrorCode::syntax, "Unknown table option '{}'", name);
  }
  if (option->kind == TypeKind::map) {
    options.cql_options[name] = get_property_map(name, value);
    return;
  }
  std::string text = get_property_text(name, value);
  if (option->kind == TypeKind::float64) {
    parse_number_property<double>(name, value, 0, 1);
  } else if (option->kind == TypeKind::int32) {
    parse_number_property<std::int32_t>(name, value, 0, max_int32);
  } else if (option->kind == TypeKind::boolean) {
    text = parse_boolean_property(name, value) ? "true" : "false";
  }
  if (name == "cdc" && text == "true") {
    throw_unsupported("change data capture");
  }
  options.cql_options[name] = {{"", std::move(text)}};
}

ast::PropertyMap find_stored_entries(const TableOptions& options, std::string_view name) {
  const auto entry = options.cql_options.find(std::string(name));
  return entry != options.cql_options.end() ? entry->second : ast::PropertyMap{};
}

Bytes serialize_stored_option(const StoredOption& option, ast::PropertyMap entries) {
  if (option.kind == TypeKind::map) {
    return serialize_text_map(entries);
  }
  const std::string& text = entries.emplace("", option.default_value).first->second;
  switch (option.kind) {
    case TypeKind::float64:
      return serialize_double(parse_number<double>(text).value_or(0));
    case TypeKind::int32:
      return serialize_integer(parse_number<std::int32_t>(text).value_or(0));
    case TypeKind::boolean:
      return serialize_boolean(text == "true");
    default:
      return text;
  }
}

}  // namespace

void apply_table_options(TableOptions& options, const ast::Properties& properties) {
  for (const auto& [name, value] : properties) {
    if (name == "compaction") {
      apply_compaction(options, get_property_map(name, value));
    } else if (name == "default_time_to_live") {
      options.default_ttl = 1s * parse_number_property<std::int64_t>(name, value, 0, max_ttl.count());
    } else if (name == "gc_grace_seconds") {
      options.gc_grace = 1s * parse_number_property<std::int64_t>(name, value, 0, max_int32);
    } else if (name == "comment") {
      options.comment = get_property_text(name, value);
    } else if (name == "consistency_floor") {
      options.consistency_floor = parse_consistency_floor(get_property_text(name, value));
    } else if (name == "tablets") {
      apply_tablets(options, get_property_map(name, value));
    } else if (name != "extensions") {
      store_option(options, name, value);
    } else if (!get_property_map(name, value).empty()) {
      throw_unsupported("table extensions");
    }
  }
}

std::map<std::string, Bytes> serialize_table_options(const TableOptions& options) {
  ast::PropertyMap compaction = find_stored_entries(options, "compaction");
  compaction.emplace(
      "class", fmt::format("{}{}CompactionStrategy", compaction_package,
                           options.compaction.strategy == CompactionStrategy::time_window ? "TimeWindow"
                                                                                          : "SizeTiered"));
  std::map<std::string, Bytes> values{
      {"comment", options.comment},
      {"compaction", serialize_text_map(compaction)},
      {"consistency_floor", options.consistency_floor == Consistency::one ? "ONE" : "QUORUM"},
      {"default_time_to_live", serialize_integer(static_cast<std::int32_t>(options.default_ttl.count()))},
      {"extensions", serialize_text_map({})},
      {"gc_grace_seconds", serialize_integer(static_cast<std::int32_t>(options.gc_grace.count()))},
      {"tablets", serialize_text_map({{"initial_count", std::to_string(options.initial_tablet_count)},
                                      {"target_size_bytes", std::to_string(options.target_tablet_bytes)}})}};
  for (const StoredOption& option : stored_options) {
    values.emplace(option.name, serialize_stored_option(option, find_stored_entries(options, option.name)));
  }
  return values;
}

std::string format_table_option_columns() {
  std::string definitions =
      "comment text, compaction frozen<map<text, text>>, consistency_floor text, default_time_to_live int, "
      "extensions frozen<map<text, blob>>, gc_grace_seconds int, tablets frozen<map<text, text>>";
  for (const StoredOption& option : stored_options) {
    definitions += fmt::format(
        ", {} {}", option.name,
        option.kind == TypeKind::map ? "frozen<map<text, text>>" : format_as(DataType{option.kind}));
  }
  return definitions;
}

const ast::PropertyMap& get_property_map(const std::string& name, const ast::PropertyValue& value) {
  if (!std::holds_alternative<ast::PropertyMap>(value)) {
    throw_error(CqlErrorCode::syntax, "Option '{}' takes a map", name);
  }
  return std::get<ast::PropertyMap>(value);
}

bool parse_boolean_property(const std::string& name, const ast::PropertyValue& value) {
  const std::string& text = get_property_text(name, value);
  if (!boost::iequals(text, "true") && !boost::iequals(text, "false")) {
    throw_error(CqlErrorCode::configuration, "Option '{}' is '{}', but must be true or false", name, text);
  }
  return boost::iequals(text, "true");
}

std::string take_class_name(ast::PropertyMap& entries, std::string_view name, std::string_view package) {
  const auto entry = entries.extract("class");
  if (!entry) {
    throw_error(CqlErrorCode::configuration, "Option '{}' needs the entry 'class'", name);
  }
  return entry.mapped().substr(entry.mapped().starts_with(package) ? package.size() : 0);
}

}  // namespace tabletdb::cql
