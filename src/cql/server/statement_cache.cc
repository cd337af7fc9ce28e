#include "cql/server/statement_cache.h"

#include "base/codec.h"
#include "topology/user_types.h"
#include "topology/value_signatures.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t type_digest_bytes = 4;  // The end of an id.
// A short text can need many of them: INSERT JSON has one, with its expression, for each column.
constexpr std::size_t type_node_bytes = 512;

PreparedId read_prepared_id(BytesView bytes) {
  PreparedId id;
  ByteReader reader(bytes);
  decode_custom(reader, id);
  return id;
}

// The key of the caches, which all ids of one text share.
PreparedId remove_type_digest(PreparedId id) { return {id.high, id.low >> (8 * type_digest_bytes)}; }

// `former_types` applies to the variables of `former_keyspace`.
Bytes compute_id_bytes(const PreparedSource& source, const StatementMetadata& metadata,
                       const topology::Topology& topology, std::string_view former_keyspace = {},
                       const topology::FormerTypes& former_types = {}) {
  const auto has_typed_id = [&](const ColumnSpecification& variable) {
    const topology::TablePointer table = topology.find_table(variable.keyspace, variable.table);
    return table && table->schema.options.cql_options.contains(topology::typed_ids_option);
  };
  const std::string input = source.keyspace + '\0' + source.text;
  if (std::ranges::none_of(metadata.variables, has_typed_id)) {
    return topology::compute_short_digest(input, sizeof(PreparedId));
  }
  Bytes signature;
  ByteWriter writer(signature);
  const topology::FormerTypes current_types;
  for (const ColumnSpecification& variable : metadata.variables) {
    topology::write_type_signature(writer, variable.type, topology.find_keyspace(variable.keyspace),
                                   variable.keyspace == former_keyspace ? former_types : current_types);
  }
  return topology::compute_short_digest(input, sizeof(PreparedId) - type_digest_bytes) +
         topology::compute_short_digest(signature, type_digest_bytes);
}

// ALTER TYPE ADD changes an id if a dropped type with that id had another field at that index. A client that
// has never seen either field sends values without it, which mean the same for the new id.
bool is_compatible_call(const StatementCall& call, const PreparedSource& source, StatementMetadata metadata,
                        const topology::Topology& topology) {
  std::map<std::string, std::vector<DataType>> types_by_keyspace;
  for (const ColumnSpecification& variable : metadata.variables) {
    if (topology.find_keyspace(variable.keyspace) != nullptr) {
      types_by_keyspace[variable.keyspace].push_back(variable.type);
    }
  }
  for (const auto& [keyspace, types] : types_by_keyspace) {
    for (const auto& former_types : topology::list_former_types(*topology.find_keyspace(keyspace), types)) {
      if (compute_id_bytes(source, metadata, topology, keyspace, former_types) != call.text_or_id) {
        continue;
      }
      for (ColumnSpecification& variable : metadata.variables) {
        if (variable.keyspace == keyspace) {
          topology::substitute_user_types(variable.type, former_types.shared_definitions);
        }
      }
      BoundValues bound = call.bound;
      return bind_values(metadata, bound).has_value();
    }
  }
  return false;
}

std::unexpected<CqlError> make_unprepared_error(BytesView id_bytes, std::string_view cause) {
  auto error = make_cql_error(CqlErrorCode::unprepared, "The prepared statement {} {}",
                              read_prepared_id(id_bytes), cause);
  ByteWriter writer(error.error().details);
  write_string(writer, id_bytes);
  return error;
}

}  // namespace

StatementCache::StatementCache(topology::TopologyView& view, const SystemTables& system_tables,
                               PreparedStatementRegistry& registry)
    : view_(view),
      system_tables_(system_tables),
      registry_(registry),
      subscription_(view.subscribe([this](const topology::TopologyUpdate& update) {
        schema_generation_ += update.keyspaces.size() + update.tables.size();
      })) {}

CqlResult<Response> StatementCache::prepare_statement(std::string_view text, std::string_view keyspace) {
  if (text.size() > max_prepared_text_bytes) {
    return make_cql_error(CqlErrorCode::invalid, "The statement to prepare has {} bytes, but the limit is {}",
                          text.size(), max_prepared_text_bytes);
  }
  Analyzer analyzer(*view_.get_snapshot(), system_tables_, keyspace);
  ASSIGN_OR_RETURN(const StatementPointer statement, compile_statement(analyzer, text));
  const auto source = std::make_shared<PreparedSource>(
      std::string(analyzer.has_used_session_keyspace() ? keyspace : ""), std::string(text));
  const Bytes id_bytes = compute_id_bytes(*source, statement->metadata, *view_.get_snapshot());
  Response response = encode_prepared_result(id_bytes, statement->metadata);
  source->response_body = response.body;
  const PreparedId id = read_prepared_id(id_bytes);
  registry_.insert_source(remove_type_digest(id), source);
  cache_statement(id, *source, statement, analyzer);
  return response;
}

CqlResult<ResolvedStatement> StatementCache::resolve_statement(const StatementCall& call,
                                                               std::string_view keyspace, bool can_rebind) {
  if (call.is_prepared) {
    return resolve_prepared(call, can_rebind);
  }
  Analyzer analyzer(*view_.get_snapshot(), system_tables_, keyspace);
  ASSIGN_OR_RETURN(StatementPointer statement, compile_statement(analyzer, call.text_or_id));
  return ResolvedStatement{std::move(statement)};
}

bool StatementCache::is_prepared_read(BytesView id_bytes) {
  const Entry* entry = id_bytes.size() == sizeof(PreparedId)
                           ? entries_.find_value(remove_type_digest(read_prepared_id(id_bytes)))
                           : nullptr;
  return entry != nullptr && entry->is_read;
}

PreparedSourcePointer StatementCache::find_source(BytesView id_bytes) {
  return id_bytes.size() == sizeof(PreparedId)
             ? registry_.find_source(remove_type_digest(read_prepared_id(id_bytes)))
             : nullptr;
}

CqlResult<ResolvedStatement> StatementCache::resolve_prepared(const StatementCall& call, bool can_rebind) {
  const BytesView id_bytes = call.text_or_id;
  if (id_bytes.size() != sizeof(PreparedId)) {
    return make_unprepared_error(id_bytes, "is unknown");
  }
  const PreparedId id = read_prepared_id(id_bytes);
  const Entry* entry = entries_.find_value(remove_type_digest(id));
  if (entry != nullptr && entry->schema_generation == schema_generation_ && entry->id == id) {
    return entry->resolved;
  }
  const PreparedSourcePointer source = find_source(id_bytes);
  if (!source) {
    return make_unprepared_error(id_bytes, "is unknown");
  }
  Analyzer analyzer(*view_.get_snapshot(), system_tables_, source->keyspace);
  ASSIGN_OR_RETURN(StatementPointer statement, compile_statement(analyzer, source->text));
  const Bytes current_id = compute_id_bytes(*source, statement->metadata, *view_.get_snapshot());
  const bool has_other_types = current_id != id_bytes;
  // Not cached, because the values of each call must be checked.
  if (has_other_types && !can_rebind &&
      is_compatible_call(call, *source, statement->metadata, *view_.get_snapshot())) {
    return ResolvedStatement{std::move(statement)};
  }
  if (encode_prepared_result(current_id, statement->metadata).body != source->response_body ||
      (has_other_types && can_rebind)) {
    auto error =
        make_unprepared_error(id_bytes, "has other variables or result columns since a schema change");
    error.error().may_be_stale_schema = has_other_types;
    return error;
  }
  if (has_other_types) {
    auto error = make_cql_error(
        CqlErrorCode::invalid,
        "The variables of the prepared statement {} have other types since a schema change; prepare it again",
        id);
    error.error().may_be_stale_schema = true;
    return error;
  }
  return cache_statement(id, *source, std::move(statement), analyzer);
}

ResolvedStatement StatementCache::cache_statement(PreparedId id, const PreparedSource& source,
                                                  StatementPointer statement, const Analyzer& analyzer) {
  ResolvedStatement resolved{std::move(statement)};
  if (const StatementMetadata& metadata = resolved.statement->metadata;
      !metadata.partition_key_indexes.empty()) {
    const ColumnSpecification& key = metadata.variables[metadata.partition_key_indexes.front()];
    if (const topology::TablePointer table = view_.get_snapshot()->find_table(key.keyspace, key.table)) {
      resolved.routing_table = table->schema.id;
    }
  }
  entries_.insert_value(
      remove_type_digest(id),
      {resolved, schema_generation_, id, !resolved.statement->metadata.result_columns.empty()},
      source.get_weight() + (analyzer.get_type_node_count() * type_node_bytes));
  return resolved;
}

}  // namespace tabletdb::cql
