#include "cql/system/schema_description.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/codec.h"
#include "cql/limits.h"
#include "cql/system/schema_format.h"
#include "cql/system/schema_listing.h"
#include "cql/values/display_text.h"
#include "model/identifier.h"

namespace tabletdb::cql {

namespace {

using Target = ast::Describe::Target;
using topology::KeyspaceRecord;
using Element = std::variant<const KeyspaceRecord*, const DataType*, const TableSchema*>;

constexpr std::uint32_t paging_format_version = 1;

struct DescriptionPosition {
  Bytes schema_version;
  std::uint64_t row_index = 0;
};

bool is_listing(Target target) {
  return target == Target::keyspaces || target == Target::tables || target == Target::types ||
         target == Target::functions;
}

[[noreturn]] void throw_not_found(std::string message) {
  throw CqlException(
      {.code = CqlErrorCode::invalid, .message = std::move(message), .may_be_stale_schema = true});
}

// Selects the elements of one statement, which point into this object and its arguments.
class ElementSelector {
 public:
  ElementSelector(const topology::Topology& topology, const SystemTables& system_tables,
                  const std::string& session_keyspace)
      : keyspaces_(list_visible_keyspaces(topology)),
        tables_(list_visible_tables(topology, system_tables.list_additional_tables())),
        session_keyspace_(session_keyspace) {}

  std::vector<Element> select_elements(const ast::Describe& statement) {
    const auto& [keyspace_name, name] = statement.name;
    switch (statement.target) {
      case Target::only_keyspace:
        return {&get_keyspace(keyspace_name)};
      case Target::keyspace:
        add_keyspace_contents(get_keyspace(keyspace_name));
        break;
      case Target::type:
        return {&get_type(get_keyspace(keyspace_name), name)};
      case Target::any:
        if (!keyspace_name && (find_keyspace(name) != nullptr || session_keyspace_.empty())) {
          add_keyspace_contents(get_keyspace(name));
          break;
        }
        [[fallthrough]];
      case Target::table:
        return {&get_table(get_keyspace(keyspace_name), name)};
      case Target::tables:
      case Target::types:
      case Target::functions:
        if (!session_keyspace_.empty()) {
          add_elements(statement.target, get_keyspace(std::nullopt));
          break;
        }
        [[fallthrough]];
      default:
        for (const KeyspaceRecord& keyspace : keyspaces_) {
          add_elements(statement.target, keyspace);
        }
    }
    return std::move(elements_);
  }

 private:
  [[nodiscard]] const KeyspaceRecord* find_keyspace(const std::string& name) const {
    const auto keyspace = std::ranges::find(keyspaces_, name, &KeyspaceRecord::name);
    return keyspace != keyspaces_.end() ? &*keyspace : nullptr;
  }

  [[nodiscard]] const KeyspaceRecord& get_keyspace(const std::optional<std::string>& name) const {
    if (!name && session_keyspace_.empty()) {
      throw_invalid("No keyspace is specified: run USE, or name the keyspace");
    }
    const KeyspaceRecord* keyspace = find_keyspace(name.value_or(session_keyspace_));
    if (keyspace == nullptr) {
      throw_not_found(fmt::format("Keyspace {} does not exist", name.value_or(session_keyspace_)));
    }
    return *keyspace;
  }

  static const DataType& get_type(const KeyspaceRecord& keyspace, const std::string& name) {
    if (!keyspace.user_types.contains(name)) {
      throw_not_found(fmt::format("Type {}.{} does not exist", keyspace.name, name));
    }
    return keyspace.user_types.at(name);
  }

  [[nodiscard]] std::span<const TableSchema* const> get_tables(const KeyspaceRecord& keyspace) const {
    return std::ranges::equal_range(tables_, keyspace.name, {}, &TableSchema::keyspace);
  }

  [[nodiscard]] const TableSchema& get_table(const KeyspaceRecord& keyspace, const std::string& name) const {
    const auto tables = get_tables(keyspace);
    const auto table = std::ranges::find(tables, name, &TableSchema::name);
    if (table == tables.end()) {
      throw_not_found(fmt::format("Table {}.{} does not exist", keyspace.name, name));
    }
    return **table;
  }

  // Adds what a statement that names no object shows of `keyspace`.
  void add_elements(Target target, const KeyspaceRecord& keyspace) {
    if (target == Target::keyspaces) {
      elements_.emplace_back(&keyspace);
    } else if (target == Target::tables) {
      elements_.append_range(get_tables(keyspace));
    } else if (target == Target::types) {
      std::map<std::string, const DataType*> types;
      for (const auto& [name, type] : keyspace.user_types) {
        types[get_listing_key(name)] = &type;
      }
      elements_.append_range(types | std::views::values);
    } else if (target == Target::full_schema ||
               (target == Target::schema && !is_system_keyspace(keyspace.name))) {
      add_keyspace_contents(keyspace);
    }
  }

  void add_keyspace_contents(const KeyspaceRecord& keyspace) {
    elements_.emplace_back(&keyspace);
    std::set<std::string_view> added_names;
    for (const DataType& type : keyspace.user_types | std::views::values) {
      add_types_in_dependency_order(keyspace, type, added_names);
    }
    elements_.append_range(get_tables(keyspace));
  }

  void add_types_in_dependency_order(const KeyspaceRecord& keyspace, const DataType& type,
                                     std::set<std::string_view>& added_names) {
    const bool is_user_type = type.kind == TypeKind::user_defined;
    if (is_user_type && !added_names.insert(type.name).second) {
      return;
    }
    for (const DataType& parameter : type.parameters) {
      add_types_in_dependency_order(keyspace, parameter, added_names);
    }
    if (is_user_type) {
      elements_.emplace_back(&get_type(keyspace, type.name));
    }
  }

  std::vector<KeyspaceRecord> keyspaces_;
  std::vector<const TableSchema*> tables_;
  const std::string& session_keyspace_;
  std::vector<Element> elements_;
};

struct RowFormatter {
  const ast::Describe& statement;

  std::vector<std::string> operator()(const KeyspaceRecord* keyspace) const {
    return format_row(keyspace->name, "keyspace", keyspace->name,
                      [&] { return format_create_keyspace(*keyspace); });
  }
  std::vector<std::string> operator()(const DataType* type) const {
    return format_row(type->keyspace, "type", type->name, [&] { return format_create_type(*type); });
  }
  std::vector<std::string> operator()(const TableSchema* table) const {
    return format_row(table->keyspace, "table", table->name,
                      [&] { return format_create_table(*table, statement.has_internals); });
  }

  [[nodiscard]] std::vector<std::string> format_row(
      const std::string& keyspace, std::string kind, const std::string& name,
      const std::function<std::string()>& format_definition) const {
    std::vector<std::string> row{quote_identifier(keyspace), std::move(kind), quote_identifier(name)};
    if (!is_listing(statement.target)) {
      row.push_back(format_definition());
    }
    return row;
  }
};

void add_row(Page& page, const std::vector<std::string>& row) {
  ByteWriter writer(page.rows);
  for (const std::string& value : row) {
    write_value(writer, ValueView(value));
  }
  ++page.row_count;
  if (page.rows.size() > max_result_bytes) {
    throw_invalid("The result exceeds the limit of {} bytes; set a lower page size", max_result_bytes);
  }
}

std::uint64_t get_first_row_index(const topology::Topology& topology, const QueryOptions& options) {
  if (!options.paging_state) {
    return 0;
  }
  const auto position = decode_versioned<DescriptionPosition>(paging_format_version, *options.paging_state);
  if (!position) {
    throw_invalid("The paging state of DESCRIBE is invalid: {}", position.error());
  }
  if (position->schema_version != topology.get_schema_version()) {
    throw_not_found("The schema has changed since the previous page of the DESCRIBE result; run it again");
  }
  return position->row_index;
}

}  // namespace

std::vector<ColumnSpecification> list_description_columns(const ast::Describe& statement) {
  std::vector<std::string> names{"keyspace_name", "type", "name"};
  if (statement.target == Target::cluster) {
    names = {"cluster", "partitioner", "snitch"};
  } else if (!is_listing(statement.target)) {
    names.emplace_back("create_statement");
  }
  std::vector<ColumnSpecification> columns;
  columns.reserve(names.size());
  for (std::string& name : names) {
    columns.push_back({"system", "describe", std::move(name), {TypeKind::text}});
  }
  return columns;
}

Page describe_schema(const ast::Describe& statement, const topology::Topology& topology,
                     const SystemTables& system_tables, const std::string& session_keyspace,
                     const QueryOptions& options) {
  Page page;
  if (statement.target == Target::cluster) {
    add_row(page, {make_display_text(topology.get_cluster().name, SIZE_MAX), "Murmur3Partitioner",
                   "GossipingPropertyFileSnitch"});
    return page;
  }
  ElementSelector selector(topology, system_tables, session_keyspace);
  const std::vector<Element> elements = selector.select_elements(statement);
  for (std::uint64_t index = get_first_row_index(topology, options); index < elements.size(); ++index) {
    if (page.row_count == options.page_size) {
      page.paging_state =
          encode_versioned(paging_format_version, DescriptionPosition{topology.get_schema_version(), index});
      break;
    }
    add_row(page, std::visit(RowFormatter{statement}, elements[index]));
  }
  return page;
}

}  // namespace tabletdb::cql
