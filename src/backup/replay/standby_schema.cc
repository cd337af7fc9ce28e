#include "backup/replay/standby_schema.h"

#include "backup/stream/stream_reader.h"
#include "topology/keyspace_datacenter.h"
#include "topology/placement.h"

namespace tabletdb::backup {

namespace {

bool has_same_definition(const TableSchema& table, TableSchema source) {
  source.id = table.id;
  return table == source;
}

class SchemaFollower {
 public:
  SchemaFollower(BackupContext& context, const SchemaSnapshot& schema, WallTime time, std::stop_token stop)
      : context_(context), catalog_(context.catalog), schema_(schema), time_(time), stop_(std::move(stop)) {}

  Task<Result<>> run() {
    CO_RETURN_IF_ERROR(co_await catalog_.refresh_schema(stop_));
    const auto topology = context_.get_topology();
    for (const topology::TablePointer& table : topology->get_tables() | std::views::values) {
      CO_RETURN_IF_ERROR(co_await remove_obsolete_table(*table));
    }
    for (const topology::KeyspaceRecord* keyspace : topology->list_keyspaces()) {
      CO_RETURN_IF_ERROR(co_await remove_obsolete_keyspace(keyspace->name));
    }
    CO_RETURN_IF_ERROR(co_await free_dropped_names());
    for (const topology::KeyspaceRecord& keyspace : schema_.keyspaces) {
      CO_RETURN_IF_ERROR(co_await follow_keyspace(keyspace));
    }
    for (const topology::TableRecord& table : schema_.tables) {
      CO_RETURN_IF_ERROR(co_await follow_table(table));
      co_await maybe_yield();
    }
    co_return {};
  }

 private:
  // Another leader can have replayed further.
  [[nodiscard]] Result<> check_current() const {
    const auto topology = context_.get_topology();
    const topology::ClusterRecord& cluster = topology->get_cluster();
    if (!cluster.is_standby() || cluster.standby->replayed_time >= time_) {
      return make_error(ErrorCode::aborted, "the standby has been promoted, or has another leader");
    }
    return check_stop(stop_);
  }

  Task<Result<>> remove_obsolete_table(const topology::TableRecord& table) {
    const auto get_id = [](const topology::TableRecord& source) { return source.schema.id; };
    if (table.state != topology::TableState::serving || !table.source || table.source->schema_time >= time_ ||
        std::ranges::contains(schema_.tables, table.source->table, get_id)) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(check_current());
    // Readers find the name throughout a truncation.
    for (const topology::TableRecord& successor : schema_.tables) {
      if (has_same_definition(table.schema, successor.schema)) {
        co_return co_await catalog_.truncate_table(table.schema.id, stop_,
                                                   topology::TableSource{successor.schema.id, time_});
      }
    }
    co_return co_await catalog_.drop_table(table.schema.id, stop_);
  }

  Task<Result<>> remove_obsolete_keyspace(std::string name) {
    if (std::ranges::contains(schema_.keyspaces, name, &topology::KeyspaceRecord::name)) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await catalog_.refresh_schema(stop_));
    CO_RETURN_IF_ERROR(check_current());
    const auto is_in_keyspace = [&](const topology::TablePointer& table) {
      return table->state != topology::TableState::dropped && table->schema.keyspace == name;
    };
    const auto topology = context_.get_topology();
    const topology::KeyspaceRecord* keyspace = topology->find_keyspace(name);
    if (keyspace == nullptr ||
        std::ranges::any_of(topology->get_tables() | std::views::values, is_in_keyspace)) {
      co_return {};
    }
    co_await context_.runtime.sync_points.reach("backup.standby_drops_keyspace", stop_);
    co_return co_await catalog_.drop_keyspace(name, stop_, keyspace->version);
  }

  // A node that has missed the drop takes no write, and marks its reads as stale. So it need not confirm it.
  Task<Result<>> free_dropped_names() {
    const auto topology = context_.get_topology();
    for (const topology::TablePointer& table : topology->get_unfenced_tables()) {
      if (table->state == topology::TableState::dropped) {
        CO_RETURN_IF_ERROR(check_current());
        CO_RETURN_IF_ERROR(co_await catalog_.mark_table_fenced(table->schema.id, stop_));
      }
    }
    co_return {};
  }

  Task<Result<>> follow_keyspace(topology::KeyspaceRecord source) {
    CO_RETURN_IF_ERROR(check_current());
    const auto topology = context_.get_topology();
    set_replication_factor(source, get_standby_replication_factor(*topology, source));
    set_datacenter(source, topology->get_cluster().datacenter);
    const topology::KeyspaceRecord* local = topology->find_keyspace(source.name);
    if (local == nullptr) {
      co_return co_await catalog_.create_keyspace(source, stop_);
    }
    const auto set_options = [&](topology::KeyspaceRecord& keyspace) {
      keyspace.replication_factor = source.replication_factor;
      keyspace.replication = source.replication;
      keyspace.durable_writes = source.durable_writes;
      return check_current();
    };
    if (local->replication_factor != source.replication_factor || local->replication != source.replication ||
        local->durable_writes != source.durable_writes) {
      CO_RETURN_IF_ERROR(co_await catalog_.update_keyspace(source.name, set_options, stop_));
    }
    const auto set_types = [&](topology::KeyspaceSchema& stored) {
      stored.keyspace.user_types = source.user_types;
      return check_current();
    };
    if (local->user_types != source.user_types) {
      CO_RETURN_IF_ERROR(co_await catalog_.update_keyspace_schema(source.name, set_types, stop_));
    }
    co_return {};
  }

  Task<Result<>> follow_table(const topology::TableRecord& source) {
    CO_RETURN_IF_ERROR(check_current());
    const topology::TableSource reference{source.schema.id, time_};
    topology::TablePointer local = find_table_by_source(*context_.get_topology(), source.schema.id);
    if (!local) {
      CO_ASSIGN_OR_RETURN(const TableId id,
                          co_await catalog_.create_table(source.schema, topology::TableState::serving, {},
                                                         stop_, {}, reference));
      local = context_.get_topology()->find_table(id);
    }
    const auto set_definition = [&](topology::TableRecord& table) -> Result<> {
      if (table.source->schema_time <= time_) {
        table.schema = source.schema;
        table.schema.id = local->schema.id;
        table.source = reference;
      }
      return check_current();
    };
    if (!has_same_definition(local->schema, source.schema)) {
      CO_RETURN_IF_ERROR(co_await catalog_.update_table(local->schema.id, set_definition, stop_));
    }
    if (local->lifetime_bound < source.lifetime_bound) {
      CO_RETURN_IF_ERROR(
          co_await catalog_.raise_lifetime_bound(local->schema.id, source.lifetime_bound, stop_));
    }
    co_return {};
  }

  BackupContext& context_;
  topology::Catalog& catalog_;
  const SchemaSnapshot& schema_;
  WallTime time_;
  std::stop_token stop_;
};

}  // namespace

Task<Result<SchemaSnapshot>> read_serving_schema(ObjectStore& store, std::string key, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(SchemaSnapshot schema, co_await read_schema(store, std::move(key), std::move(stop)));
  std::erase_if(schema.keyspaces,
                [](const topology::KeyspaceRecord& keyspace) { return keyspace.is_dropped; });
  // DROP KEYSPACE takes effect before its tables are marked.
  std::erase_if(schema.tables, [&](const topology::TableRecord& table) {
    return table.state != topology::TableState::serving ||
           !std::ranges::contains(schema.keyspaces, table.schema.keyspace, &topology::KeyspaceRecord::name);
  });
  std::ranges::sort(schema.tables, {}, [](const topology::TableRecord& table) {
    return std::tie(table.schema.keyspace, table.schema.name);
  });
  co_return schema;
}

std::uint32_t get_standby_replication_factor(const topology::Topology& topology,
                                             const topology::KeyspaceRecord& source) {
  return std::clamp<std::size_t>(count_active_nodes(topology), 1, source.replication_factor);
}

void set_replication_factor(topology::KeyspaceRecord& keyspace, std::uint32_t replication_factor) {
  keyspace.replication_factor = replication_factor;
  for (auto& [option, value] : keyspace.replication) {
    if (option != "class") {
      value = std::to_string(replication_factor);
    }
  }
}

topology::TablePointer find_table_by_source(const topology::Topology& topology, TableId source) {
  for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
    if (table->state != topology::TableState::dropped && table->source && table->source->table == source) {
      return table;
    }
  }
  return nullptr;
}

Task<Result<>> apply_primary_schema(BackupContext& context, const SchemaSnapshot& schema, WallTime time,
                                    std::stop_token stop) {
  SchemaFollower follower(context, schema, time, std::move(stop));
  co_return co_await follower.run();
}

}  // namespace tabletdb::backup
