#include "cql/analysis/table_option_maps.h"

#include <algorithm>
#include <array>
#include <bit>

#include <boost/algorithm/string/predicate.hpp>

#include "base/time.h"
#include "cql/analysis/property_values.h"

namespace tabletdb::cql {

namespace {

constexpr std::string_view compaction_package = "org.apache.cassandra.db.compaction.";
constexpr std::string_view compression_package = "org.apache.cassandra.io.compress.";
constexpr std::int64_t max_int32 = std::numeric_limits<std::int32_t>::max();
constexpr std::int64_t max_int64 = std::numeric_limits<std::int64_t>::max();

struct EntryRule {
  enum class Kind : std::uint8_t { text, choice, integer, number };

  std::string_view name;
  std::string_view classes;  // The class names that take the entry, without their suffix. Empty: all.
  Kind kind = Kind::text;
  std::int64_t minimum = 0;
  std::int64_t maximum = max_int32;
  std::string_view choices;
};

using enum EntryRule::Kind;

constexpr EntryRule make_choice_rule(std::string_view name, std::string_view classes,
                                     std::string_view choices = "true|false") {
  return {.name = name, .classes = classes, .kind = choice, .choices = choices};
}

constexpr std::string_view tiered_classes = "SizeTiered Incremental Leveled TimeWindow";

constexpr auto compaction_rules = std::to_array<EntryRule>({
    make_choice_rule("enabled", ""),
    make_choice_rule("log_all", ""),
    make_choice_rule("only_purge_repaired_tombstones", ""),
    make_choice_rule("provide_overlapping_tombstones", "", "NONE|ROW|CELL"),
    make_choice_rule("unchecked_tombstone_compaction", ""),
    {"tombstone_compaction_interval", "", integer, 0, max_int64},
    {"tombstone_threshold", "", number},
    {"max_threshold", tiered_classes, integer, 2},
    {"min_threshold", tiered_classes, integer, 2},
    {"bucket_high", tiered_classes, number},
    {"bucket_low", tiered_classes, number},
    {"min_sstable_size", tiered_classes, integer, 0, max_int64},
    {"fanout_size", "Leveled", integer, 1},
    make_choice_rule("single_sstable_uplevel", "Leveled"),
    {"sstable_size_in_mb", "Leveled Incremental", integer, 1},
    {"compaction_window_size", "TimeWindow", integer, 1, 1'000'000},
    make_choice_rule("compaction_window_unit", "TimeWindow", "SECONDS|MINUTES|HOURS|DAYS"),
    make_choice_rule("timestamp_resolution", "TimeWindow", "MICROSECONDS"),
    {"expired_sstable_check_frequency_seconds", "TimeWindow Unified", integer, 0, max_int64},
    make_choice_rule("unsafe_aggressive_sstable_expiration", "TimeWindow Unified"),
    {"base_shard_count", "Unified", integer, 1},
    {"flush_size_override", "Unified"},
    {"max_sstables_to_compact", "Unified", integer, -max_int32},
    {"min_sstable_size", "Unified"},
    make_choice_rule("overlap_inclusion_method", "Unified", "NONE|SINGLE|TRANSITIVE"),
    make_choice_rule("parallelize_output_shards", "Unified"),
    {"scaling_parameters", "Unified"},
    {"sstable_growth", "Unified"},
    {"target_sstable_size", "Unified"},
});

constexpr auto compression_rules = std::to_array<EntryRule>({
    {"chunk_length_in_kb", "", integer, 1, max_int32 / 1024},
    {"min_compress_ratio", "", number},
    make_choice_rule("lz4_compressor_type", "LZ4", "fast|high"),
    {"lz4_high_compressor_level", "LZ4", integer, 1, 17},
    {"compression_level", "Zstd", integer, -131072, 22},
});

// Checks the entries of option `name`, whose class must be one of `classes` followed by `suffix`.
void check_entries(std::string_view name, const ast::PropertyMap& entries, const std::string& class_name,
                   std::initializer_list<std::string_view> classes, std::string_view suffix,
                   std::span<const EntryRule> rules) {
  const auto* prefix = std::ranges::find(classes, class_name, [&](std::string_view candidate) {
    return fmt::format("{}{}", candidate, suffix);
  });
  if (prefix == classes.end()) {
    throw_error(CqlErrorCode::configuration, "Unknown {} class '{}'", name, class_name);
  }
  for (const auto& [key, value] : entries) {
    const auto rule = std::ranges::find_if(rules, [&](const EntryRule& candidate) {
      return candidate.name == key && (candidate.classes.empty() || candidate.classes.contains(*prefix));
    });
    if (rule == rules.end()) {
      throw_error(CqlErrorCode::configuration, "Unknown option '{}' of {} class {}", key, name, class_name);
    }
    if (rule->kind == choice) {
      parse_choice_property(key, value, rule->choices);
    } else if (rule->kind == integer) {
      parse_number_property(key, value, rule->minimum, rule->maximum);
    } else if (rule->kind == number) {
      parse_number_property(key, value, static_cast<double>(rule->minimum),
                            static_cast<double>(rule->maximum));
    }
  }
}

// Adds the entry if it is missing. REQUIRES: it passed check_entries().
std::int64_t get_integer_entry(ast::PropertyMap& entries, const std::string& key,
                               std::int64_t default_value) {
  return parse_number<std::int64_t>(entries.emplace(key, std::to_string(default_value)).first->second)
      .value_or(default_value);
}

}  // namespace

ast::PropertyMap normalize_caching(ast::PropertyMap entries) {
  entries.insert({{"keys", "NONE"}, {"rows_per_partition", "NONE"}});
  for (auto& [key, value] : entries) {
    if (key != "keys" && key != "rows_per_partition") {
      throw_error(CqlErrorCode::configuration,
                  "Unknown caching option '{}'; the options are keys and rows_per_partition", key);
    }
    const auto row_count = key == "keys" ? std::nullopt : parse_number<std::uint32_t>(value);
    if (!row_count || *row_count == 0) {
      value = row_count ? "NONE" : parse_choice_property(key, value, "ALL|NONE");
    }
  }
  return entries;
}

ast::PropertyMap normalize_compression(ast::PropertyMap entries) {
  const auto enabled = entries.extract("enabled");
  if (enabled ? parse_choice_property("enabled", enabled.mapped(), "true|false") == "false"
              : entries.empty()) {
    if (!entries.empty()) {
      throw_error(CqlErrorCode::configuration, "Compression is disabled, but has the option '{}'",
                  entries.begin()->first);
    }
    return {{"enabled", "false"}};
  }
  const std::string class_name = take_class_name(entries, "compression", compression_package);
  check_entries("compression", entries, class_name, {"LZ4", "Snappy", "Deflate", "Zstd", "Noop"},
                "Compressor", compression_rules);
  if (const std::uint64_t length = get_integer_entry(entries, "chunk_length_in_kb", 16);
      !std::has_single_bit(length)) {
    throw_error(CqlErrorCode::configuration, "Option 'chunk_length_in_kb' is {}, but must be a power of 2",
                length);
  }
  entries["class"] = std::string(compression_package) + class_name;
  return entries;
}

ast::PropertyMap normalize_compaction(ast::PropertyMap entries) {
  const std::string class_name = take_class_name(entries, "compaction", compaction_package);
  check_entries("compaction", entries, class_name,
                {"SizeTiered", "Incremental", "Leveled", "TimeWindow", "Unified"}, "CompactionStrategy",
                compaction_rules);
  if (!class_name.starts_with("Unified")) {
    const std::int64_t minimum = get_integer_entry(entries, "min_threshold", 4);
    if (const std::int64_t maximum = get_integer_entry(entries, "max_threshold", 32); minimum > maximum) {
      throw_error(CqlErrorCode::configuration,
                  "Option 'min_threshold' is {}, but must be at most 'max_threshold', which is {}", minimum,
                  maximum);
    }
  }
  entries["class"] = std::string(compaction_package) + class_name;
  return entries;
}

CompactionOptions build_compaction_options(ast::PropertyMap entries) {
  if (!entries["class"].contains("TimeWindow")) {
    return {};
  }
  constexpr auto units = std::to_array<std::pair<std::string_view, std::chrono::seconds>>(
      {{"SECONDS", 1s}, {"MINUTES", 1min}, {"HOURS", 1h}});
  const auto* unit = std::ranges::find_if(units, [&](const auto& candidate) {
    return boost::iequals(candidate.first, entries["compaction_window_unit"]);
  });
  return {CompactionStrategy::time_window, (unit != units.end() ? unit->second : 24h) *
                                               get_integer_entry(entries, "compaction_window_size", 1)};
}

}  // namespace tabletdb::cql
