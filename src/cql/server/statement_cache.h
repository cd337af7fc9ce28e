// Turns statement texts and prepared ids into statements for the shard's current schema. Single shard.
#pragma once

#include "cql/execution/statement.h"
#include "cql/server/prepared_statement_registry.h"

namespace tabletdb::cql {

struct ResolvedStatement {
  StatementPointer statement;
  // Set for a prepared statement on a replicated table whose whole partition key is bound.
  std::optional<TableId> routing_table;
};

class StatementCache {
 public:
  StatementCache(topology::TopologyView& view, const SystemTables& system_tables,
                 PreparedStatementRegistry& registry);

  // Returns the PREPARED result. The id depends on the text, on the keyspace that the text needs, and on the
  // types of the variables, because an EXECUTE does not say for which types its values are serialized.
  [[nodiscard]] CqlResult<Response> prepare_statement(std::string_view text, std::string_view keyspace);

  // A prepared statement is analyzed again after a schema change. Fails with `unprepared` if its id is
  // unknown, or if its metadata is no longer what the last PREPARE returned. An id for other types than those
  // of the last PREPARE is `invalid`, since most drivers would send it again, unless `can_rebind`.
  // It is accepted if only fields of user-defined types differ, and the bound values omit those fields.
  [[nodiscard]] CqlResult<ResolvedStatement> resolve_statement(const StatementCall& call,
                                                               std::string_view keyspace,
                                                               bool can_rebind = false);
  // False also if this shard has yet to analyze the statement.
  [[nodiscard]] bool is_prepared_read(BytesView id_bytes);
  // Null unless `id_bytes` is the id of a prepared statement.
  [[nodiscard]] PreparedSourcePointer find_source(BytesView id_bytes);

 private:
  struct Entry {
    ResolvedStatement resolved;
    std::uint64_t schema_generation = 0;
    PreparedId id;  // For the types of that generation.
    bool is_read = false;
  };

  CqlResult<ResolvedStatement> resolve_prepared(const StatementCall& call, bool can_rebind);
  ResolvedStatement cache_statement(PreparedId id, const PreparedSource& source, StatementPointer statement,
                                    const Analyzer& analyzer);

  topology::TopologyView& view_;
  const SystemTables& system_tables_;
  PreparedStatementRegistry& registry_;
  LruCache<PreparedId, Entry> entries_{prepared_cache_bytes};
  std::uint64_t schema_generation_ = 0;
  topology::TopologyView::Subscription subscription_;
};

}  // namespace tabletdb::cql
