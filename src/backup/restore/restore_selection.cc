#include "backup/restore/restore_selection.h"

#include <cctype>
#include <set>

#include <fmt/ranges.h>

#include "backup/objects/manifest_roles.h"
#include "storage/read/filter_stream.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t max_target_name_size = 48;
// The keys are stored in the job's record.
constexpr std::size_t max_selected_partition_count = 1000;
constexpr std::size_t max_selected_key_bytes = 64 * kibibyte;
constexpr std::size_t min_key_encoding_limit = 4;
constexpr std::size_t max_key_encoding_limit = 256;

bool is_valid_target_name(std::string_view name) {
  const auto is_word_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  };
  return name.size() <= max_target_name_size && std::ranges::all_of(name, is_word_character);
}

Result<> check_names_exist(const Selection& selection, const BackupManifest& manifest) {
  if (!selection.keyspace.empty() && !manifest.keyspaces.contains(selection.keyspace)) {
    return make_error(ErrorCode::not_found, "backup {} has no keyspace '{}'; it has: {}", manifest.id,
                      selection.keyspace, fmt::join(manifest.keyspaces | std::views::keys, ", "));
  }
  const std::set<std::string> names(std::from_range, manifest.tables |
                                                         std::views::transform(&TableBackup::schema) |
                                                         std::views::transform(get_qualified_name));
  for (const std::string& table : selection.tables) {
    if (!names.contains(table)) {
      return make_error(ErrorCode::not_found, "backup {} has no table '{}'; it has: {}", manifest.id, table,
                        fmt::join(names, ", "));
    }
  }
  if (selection.includes_roles && manifest.roles.empty()) {
    return make_error(ErrorCode::not_found, "backup {} has no roles or grants", manifest.id);
  }
  if (selection.includes_roles && selection.keyspace.empty() && selection.tables.empty() &&
      !manifest.has_role_definitions) {
    return make_error(ErrorCode::not_found,
                      "backup {} has only grants, and no roles; name a backup of the whole cluster, or "
                      "select a keyspace or tables",
                      manifest.id);
  }
  return {};
}

Result<RowSelection> parse_partitions(const TableSchema& schema, const std::vector<std::string>& partitions,
                                      const PartitionKeyCodec& codec) {
  std::set<PartitionKey> keys;
  std::size_t key_bytes = 0;
  for (const std::string& text : partitions) {
    ASSIGN_OR_RETURN(const auto encodings, codec.parse_key(schema, text, 1));
    key_bytes += encodings.front().bytes.size();
    keys.insert(encodings.front());
  }
  if (keys.size() > max_selected_partition_count || key_bytes > max_selected_key_bytes) {
    return make_error(ErrorCode::invalid_argument,
                      "the restore selects {} partitions with {} bytes of keys, but the limits are {} and {}",
                      keys.size(), key_bytes, max_selected_partition_count, max_selected_key_bytes);
  }
  const std::size_t max_encoding_count =
      std::min(max_key_encoding_limit,
               min_key_encoding_limit * std::min(max_selected_partition_count / keys.size(),
                                                 max_selected_key_bytes / std::max(key_bytes, 1UZ)));
  RowSelection by_value{.key_columns = {std::from_range, schema.get_columns(ColumnKind::partition_key)}};
  bool has_all_encodings = std::ranges::all_of(
      by_value.key_columns, [&](const Column& column) { return codec.can_list_encodings(column.type); });
  for (const std::string& text : partitions) {
    ASSIGN_OR_RETURN(const auto encodings, codec.parse_key(schema, text, max_encoding_count + 1));
    has_all_encodings &= encodings.size() <= max_encoding_count;
    keys.insert_range(encodings);
    by_value.key_values.insert(codec.format_values(schema, encodings.front()));
  }
  return has_all_encodings ? RowSelection{.partitions = {std::from_range, keys}} : by_value;
}

void rename_type_keyspace(DataType& type, const std::string& keyspace) {
  if (type.kind == TypeKind::user_defined) {
    type.keyspace = keyspace;
  }
  for (DataType& parameter : type.parameters) {
    rename_type_keyspace(parameter, keyspace);
  }
}

Result<> rename_keyspace(BackupManifest& manifest, const std::string& target_keyspace) {
  if (!is_valid_target_name(target_keyspace) || target_keyspace == "system" ||
      target_keyspace.starts_with("system_")) {
    return make_error(
        ErrorCode::invalid_argument,
        "the target keyspace '{}' must have at most {} letters, digits or underscores, and must not "
        "be a system keyspace",
        target_keyspace, max_target_name_size);
  }
  if (manifest.keyspaces.size() != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "a target keyspace requires one keyspace, but the selection from backup {} has {}: {}; "
                      "select a keyspace or a table",
                      manifest.id, manifest.keyspaces.size(),
                      fmt::join(manifest.keyspaces | std::views::keys, ", "));
  }
  topology::KeyspaceRecord keyspace = manifest.keyspaces.begin()->second;
  keyspace.name = target_keyspace;
  for (DataType& type : keyspace.user_types | std::views::values) {
    rename_type_keyspace(type, target_keyspace);
  }
  manifest.keyspaces = {{target_keyspace, std::move(keyspace)}};
  for (TableBackup& table : manifest.tables) {
    table.schema.keyspace = target_keyspace;
    for (Column& column : table.schema.columns) {
      rename_type_keyspace(column.type, target_keyspace);
    }
  }
  return {};
}

// Replaces the ranges without a selected row by their largest such ancestors.
void join_unselected_ranges(TableBackup& table, const RowSelection& rows) {
  for (TabletRange& range : table.ranges) {
    while (range.depth > 0 && !rows.overlaps(range.get_parent())) {
      range = range.get_parent();
    }
  }
  table.ranges.erase(std::ranges::unique(table.ranges).begin(), table.ranges.end());
  table.replica_shards.clear();
  // Otherwise the table would split to its former number of tablets.
  table.schema.options.initial_tablet_count = 1;
}

}  // namespace

Result<std::vector<std::string>> qualify_table_names(const std::string& keyspace,
                                                     std::vector<std::string> tables) {
  std::set<std::string> names;
  for (std::string& table : tables) {
    if (keyspace.empty() ? !table.contains('.') : table.contains('.') && !table.starts_with(keyspace + ".")) {
      return make_error(ErrorCode::invalid_argument, "the table '{}' must be {}.TABLE", table,
                        keyspace.empty() ? "KEYSPACE" : keyspace);
    }
    names.insert(table.contains('.') ? std::move(table) : fmt::format("{}.{}", keyspace, table));
  }
  return std::vector<std::string>(std::from_range, names);
}

Result<Selection> parse_selection(const StartRestoreRequest& request, const BackupManifest& manifest,
                                  const PartitionKeyCodec& codec) {
  Selection selection{.keyspace = request.keyspace,
                      .target_table = request.target_table,
                      .rows = {request.first_token, request.last_token},
                      .includes_roles = request.includes_roles};
  ASSIGN_OR_RETURN(selection.tables, qualify_table_names(request.keyspace, request.tables));
  RETURN_IF_ERROR(check_names_exist(selection, manifest));
  if (request.first_token > request.last_token) {
    return make_error(ErrorCode::invalid_argument, "the first token {} is greater than the last token {}",
                      request.first_token, request.last_token);
  }
  if (!request.partitions.empty() && selection.rows != RowSelection()) {
    return make_error(ErrorCode::invalid_argument,
                      "a restore selects partitions or a token range, but not both");
  }
  if (!is_valid_target_name(request.target_table)) {
    return make_error(ErrorCode::invalid_argument,
                      "the target table '{}' must have at most {} letters, digits or underscores",
                      request.target_table, max_target_name_size);
  }
  if (request.partitions.empty() && request.target_table.empty()) {
    return selection;
  }
  auto tables = manifest.tables | std::views::filter([&](const TableBackup& table) {
                  return selection.includes_table(get_qualified_name(table.schema));
                });
  if (const auto table_count = std::ranges::distance(tables); table_count != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "a target table or a partition requires one table, but {} are selected", table_count);
  }
  if (!request.partitions.empty()) {
    ASSIGN_OR_RETURN(selection.rows, parse_partitions(tables.front().schema, request.partitions, codec));
  }
  return selection;
}

void apply_key_filter(const RowSelection& rows, const PartitionKeyCodec& codec,
                      std::vector<std::unique_ptr<storage::PartitionStream>>& streams) {
  if (rows.key_values.empty()) {
    return;
  }
  const auto clear_unselected = [&rows, codec,
                                 schema = TableSchema{.columns = rows.key_columns}](Partition& partition) {
    if (!rows.key_values.contains(codec.format_values(schema, partition.key))) {
      partition = {.key = std::move(partition.key)};
    }
  };
  for (std::unique_ptr<storage::PartitionStream>& stream : streams) {
    stream = storage::filter_stream(std::move(stream), clear_unselected);
  }
}

Result<> apply_selection(BackupManifest& manifest, const Selection& selection,
                         const std::string& target_keyspace) {
  std::erase_if(manifest.tables, [&](const TableBackup& table) {
    return !selection.includes_table(get_qualified_name(table.schema));
  });
  std::erase_if(manifest.keyspaces, [&](const auto& entry) {
    // Unless the source is named, a target keyspace stands for the one that has tables.
    const bool is_selected =
        selection.includes_keyspace(entry.first) && (target_keyspace.empty() || !selection.keyspace.empty());
    return !is_selected && std::ranges::none_of(manifest.tables, [&](const TableBackup& table) {
      return table.schema.keyspace == entry.first;
    });
  });
  if (!selection.includes_roles || !manifest.keyspaces.empty()) {
    keep_only_grants(manifest, selection.tables.empty());
    rename_grants(manifest.roles, target_keyspace, selection.target_table);
  }
  for (TableBackup& table : manifest.tables) {
    if (!selection.target_table.empty()) {
      table.schema.name = selection.target_table;
    }
    if (selection.rows != RowSelection()) {
      join_unselected_ranges(table, selection.rows);
    }
  }
  return target_keyspace.empty() ? Result<>() : rename_keyspace(manifest, target_keyspace);
}

}  // namespace tabletdb::backup
