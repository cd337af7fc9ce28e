#include "cql/server/statement_cache.h"

#include <array>

#include <openssl/sha.h>

namespace tabletdb::cql {

namespace {

PreparedId read_prepared_id(BytesView bytes) {
  PreparedId id;
  ByteReader reader(bytes);
  decode_custom(reader, id);
  return id;
}

Bytes compute_id_bytes(const PreparedSource& source) {
  const std::string input = source.keyspace + '\0' + source.text;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return {digest.begin(), digest.begin() + sizeof(PreparedId)};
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
  const Bytes id_bytes = compute_id_bytes(*source);
  Response response = encode_prepared_result(id_bytes, statement->metadata);
  source->response_body = response.body;
  const PreparedId id = read_prepared_id(id_bytes);
  registry_.insert_source(id, source);
  cache_statement(id, *source, statement);
  return response;
}

CqlResult<ResolvedStatement> StatementCache::resolve_statement(const StatementCall& call,
                                                               std::string_view keyspace) {
  if (call.is_prepared) {
    return resolve_prepared(call.text_or_id);
  }
  Analyzer analyzer(*view_.get_snapshot(), system_tables_, keyspace);
  ASSIGN_OR_RETURN(StatementPointer statement, compile_statement(analyzer, call.text_or_id));
  return ResolvedStatement{std::move(statement)};
}

PreparedSourcePointer StatementCache::find_source(BytesView id_bytes) {
  return id_bytes.size() == sizeof(PreparedId) ? registry_.find_source(read_prepared_id(id_bytes)) : nullptr;
}

CqlResult<ResolvedStatement> StatementCache::resolve_prepared(BytesView id_bytes) {
  if (id_bytes.size() != sizeof(PreparedId)) {
    return make_unprepared_error(id_bytes, "is unknown");
  }
  const PreparedId id = read_prepared_id(id_bytes);
  const Entry* entry = entries_.find_value(id);
  if (entry != nullptr && entry->schema_generation == schema_generation_) {
    return entry->resolved;
  }
  const PreparedSourcePointer source = registry_.find_source(id);
  if (!source) {
    return make_unprepared_error(id_bytes, "is unknown");
  }
  Analyzer analyzer(*view_.get_snapshot(), system_tables_, source->keyspace);
  ASSIGN_OR_RETURN(StatementPointer statement, compile_statement(analyzer, source->text));
  if (encode_prepared_result(id_bytes, statement->metadata).body != source->response_body) {
    return make_unprepared_error(id_bytes, "has other variables or result columns since a schema change");
  }
  return cache_statement(id, *source, std::move(statement));
}

ResolvedStatement StatementCache::cache_statement(PreparedId id, const PreparedSource& source,
                                                  StatementPointer statement) {
  ResolvedStatement resolved{std::move(statement)};
  if (const StatementMetadata& metadata = resolved.statement->metadata;
      !metadata.partition_key_indexes.empty()) {
    const ColumnSpecification& key = metadata.variables[metadata.partition_key_indexes.front()];
    if (const topology::TablePointer table = view_.get_snapshot()->find_table(key.keyspace, key.table)) {
      resolved.routing_table = table->schema.id;
    }
  }
  entries_.insert_value(id, {resolved, schema_generation_}, source.get_weight());
  return resolved;
}

}  // namespace tabletdb::cql
