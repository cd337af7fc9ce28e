#include "topology/value_signatures.h"

#include <ranges>

#include <openssl/sha.h>

#include "base/codec.h"

namespace tabletdb::topology {

namespace {

constexpr std::size_t signature_digest_bytes = 8;
// A larger keyspace record loses its retired lineages, so that they never cause the refusal of a statement.
constexpr std::size_t lineage_eviction_bytes = 128 * kibibyte;
constexpr std::size_t max_combination_count = 64;
constexpr const char* untyped_columns_option = "untyped_columns";

std::map<std::string, std::string> summarize_columns(const TableSchema& table) {
  Bytes input = encode(table.dropped_column_ids);
  for (const Column& column : table.columns) {
    input += encode(column.name) + encode(column.type);
  }
  return {{"", compute_short_digest(input, signature_digest_bytes)}};
}

const DataType* find_definition(const UserTypes& types, const std::string& name) {
  const auto entry = types.find(name);
  return entry != types.end() ? &entry->second : nullptr;
}

auto find_current_lineage(auto& entries, const std::string& name) {
  return std::ranges::find_if(
      entries, [&](const TypeLineage& entry) { return entry.is_current && entry.name == name; });
}

void write_type_node(ByteWriter& writer, const DataType& type) {
  encode_value(writer, type.kind);
  encode_value(writer, type.dimension);
  encode_value(writer, type.field_names);
  encode_value(writer, type.parameters.size());
}

// The signature of a type that has no lineage, because it is unchanged since an earlier format version.
Bytes encode_structure(const DataType& type, const UserTypes& initial_types) {
  const DataType* initial = find_definition(initial_types, type.name);
  const DataType& definition = initial != nullptr ? *initial : type;
  Bytes structure;
  ByteWriter writer(structure);
  write_type_node(writer, definition);
  for (const DataType& parameter : definition.parameters) {
    writer.write_raw(encode_structure(parameter, initial_types));
  }
  return structure;
}

// Adds the fields of `type` to `merged`; false if one contradicts it. Those of `altered` may be renamed.
bool merge_fields(DataType& merged, const DataType& type, const DataType* altered, const std::string& path,
                  std::set<std::string>& former_names) {
  const bool is_user_defined = type.kind == TypeKind::user_defined;
  if (merged.kind != type.kind || merged.dimension != type.dimension ||
      (!is_user_defined && merged.parameters.size() != type.parameters.size())) {
    return false;
  }
  for (std::size_t index = 0; index < type.parameters.size(); ++index) {
    if (index == merged.parameters.size()) {
      merged.parameters.push_back(type.parameters[index]);
      merged.field_names.push_back(type.field_names[index]);
      continue;
    }
    const std::string field_path = fmt::format("{}{}.", path, index);
    const DataType* altered_field =
        altered != nullptr && index < altered->parameters.size() ? &altered->parameters[index] : nullptr;
    if (is_user_defined && merged.field_names[index] != type.field_names[index]) {
      if (altered_field == nullptr && !former_names.contains(field_path + ':' + type.field_names[index])) {
        return false;
      }
      former_names.insert(field_path + ':' +
                          std::exchange(merged.field_names[index], type.field_names[index]));
    }
    if (!merge_fields(merged.parameters[index], type.parameters[index], altered_field, field_path,
                      former_names)) {
      return false;
    }
  }
  return true;
}

// Makes the lineage of `type` the last of `entries`.
void retire_lineage(std::vector<TypeLineage>& entries, const DataType& type, const UserTypes& initial_types) {
  TypeLineage lineage{type.name, encode_structure(type, initial_types)};
  if (const auto current = find_current_lineage(entries, type.name); current != entries.end()) {
    lineage = std::move(*current);
    entries.erase(current);
  }
  lineage.is_current = false;
  lineage.merged_definition = lineage.merged_definition.value_or(type);
  entries.push_back(std::move(lineage));
}

// REQUIRES: the lineage of `altered`, if that is not null, was the last of its name to be retired.
void assign_lineage(TypeLineages& lineages, const DataType& type, const DataType* altered) {
  const Bytes structure = encode_structure(type, {});
  const Bytes new_signature = compute_short_digest(
      encode(type.name) + encode(lineages.eviction_count) + structure, signature_digest_bytes);
  for (TypeLineage& lineage : lineages.entries | std::views::reverse) {
    if (lineage.name != type.name || !lineage.merged_definition) {
      continue;
    }
    const DataType* predecessor = std::exchange(altered, nullptr);
    DataType merged = *lineage.merged_definition;
    std::set<std::string> former_names = lineage.former_field_names;
    if (!merge_fields(merged, type, predecessor, "", former_names)) {
      continue;
    }
    // Any other type would only risk a new signature at its next ALTER TYPE.
    const bool has_all_fields = encode_structure(merged, {}) == structure;
    if (predecessor != nullptr || has_all_fields || lineage.signature == new_signature ||
        lineage.signature == structure) {
      lineage.is_current = true;
      lineage.merged_definition = has_all_fields ? std::nullopt : std::optional(std::move(merged));
      lineage.former_field_names = std::move(former_names);
      return;
    }
  }
  lineages.entries.push_back({type.name, new_signature, true});
}

// Removes each field of `type` that `former` lacks or contradicts, and the fields after it. Returns false if
// the two have no field or value in common.
bool keep_shared_fields(DataType& type, const DataType& former) {
  if (type.kind != former.kind || type.dimension != former.dimension) {
    return false;
  }
  const bool is_user_defined = type.kind == TypeKind::user_defined;
  std::size_t count = 0;
  while (count < std::min(type.parameters.size(), former.parameters.size()) &&
         (!is_user_defined || type.field_names[count] == former.field_names[count]) &&
         keep_shared_fields(type.parameters[count], former.parameters[count])) {
    ++count;
  }
  if (!is_user_defined) {
    return count == type.parameters.size() && count == former.parameters.size();
  }
  type.parameters.resize(count);
  type.field_names.resize(count);
  return count > 0;
}

bool has_outermost_use(std::span<const DataType> types, const std::string& name) {
  return std::ranges::any_of(types, [&](const DataType& type) {
    return type.kind == TypeKind::user_defined ? type.name == name : has_outermost_use(type.parameters, name);
  });
}

}  // namespace

Bytes compute_short_digest(BytesView input, std::size_t byte_count) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return {digest.begin(), digest.begin() + byte_count};
}

void write_type_signature(ByteWriter& writer, const DataType& type, const KeyspaceRecord* keyspace,
                          const FormerTypes& former_types) {
  if (const auto former = former_types.signatures.find(type.name); former != former_types.signatures.end()) {
    writer.write_raw(former->second);
    return;
  }
  if (type.kind == TypeKind::user_defined && keyspace != nullptr) {
    const std::vector<TypeLineage>& entries = keyspace->type_lineages.entries;
    const auto lineage = find_current_lineage(entries, type.name);
    writer.write_raw(lineage != entries.end() ? lineage->signature
                                              : encode_structure(type, keyspace->initial_user_types));
    return;
  }
  write_type_node(writer, type);
  for (const DataType& parameter : type.parameters) {
    write_type_signature(writer, parameter, keyspace, former_types);
  }
}

std::vector<FormerTypes> list_former_types(const KeyspaceRecord& keyspace, std::span<const DataType> types) {
  std::vector<FormerTypes> combinations(1);
  for (const TypeLineage& lineage : keyspace.type_lineages.entries | std::views::reverse) {
    const DataType* current = find_definition(keyspace.user_types, lineage.name);
    if (lineage.is_current || current == nullptr || !has_outermost_use(types, lineage.name)) {
      continue;
    }
    DataType shared = *current;
    if (!lineage.merged_definition || !keep_shared_fields(shared, *lineage.merged_definition)) {
      continue;
    }
    for (const std::size_t index : std::views::iota(0UZ, combinations.size())) {
      if (combinations.size() < max_combination_count &&
          !combinations[index].signatures.contains(lineage.name)) {
        FormerTypes combination = combinations[index];
        combination.signatures[lineage.name] = lineage.signature;
        combination.shared_definitions[lineage.name] = shared;
        combinations.push_back(std::move(combination));
      }
    }
  }
  return combinations;
}

void update_type_lineages(const KeyspaceRecord& previous, KeyspaceRecord& keyspace) {
  TypeLineages& lineages = keyspace.type_lineages;
  for (const auto& [name, type] : previous.user_types) {
    if (const DataType* current = find_definition(keyspace.user_types, name);
        current == nullptr || *current != type) {
      retire_lineage(lineages.entries, type, previous.initial_user_types);
    }
  }
  for (const auto& [name, type] : keyspace.user_types) {
    if (const DataType* altered = find_definition(previous.user_types, name);
        altered == nullptr || *altered != type) {
      assign_lineage(lineages, type, altered);
    }
  }
  if (encode(keyspace).size() > lineage_eviction_bytes) {
    lineages.eviction_count += std::erase_if(lineages.entries, std::not_fn(&TypeLineage::is_current));
  }
}

void inherit_type_lineages(const KeyspaceRecord& dropped, KeyspaceRecord& keyspace) {
  KeyspaceRecord without_types{.type_lineages = dropped.type_lineages};
  update_type_lineages(dropped, without_types);
  keyspace.type_lineages = without_types.type_lineages;
  update_type_lineages(without_types, keyspace);
}

decltype(TableOptions::cql_options) build_marker_options(const TableSchema& table) {
  if (table.options.cql_options.contains(typed_ids_option)) {
    return {};
  }
  return {{untyped_columns_option, summarize_columns(table)}};
}

bool can_keep_untyped_ids(const Topology& topology, const TableSchema& table) {
  const auto summary = summarize_columns(table);
  // A marker with fewer columns is that of an earlier TRUNCATE or DROP.
  std::optional<std::pair<std::uint32_t, bool>> column_count_and_mismatch;
  for (const TablePointer& record : topology.get_tables() | std::views::values) {
    const TableSchema& marker = record->schema;
    if (const auto entry = marker.options.cql_options.find(untyped_columns_option);
        entry != marker.options.cql_options.end() && marker.name == table.name &&
        marker.keyspace == table.keyspace) {
      column_count_and_mismatch =
          std::max(column_count_and_mismatch,
                   std::optional(std::pair(marker.next_column_id, entry->second != summary)));
    }
  }
  return column_count_and_mismatch && !column_count_and_mismatch->second;
}

}  // namespace tabletdb::topology
