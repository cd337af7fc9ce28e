#include "server/rollback_recovery.h"

#include "replica/sync/hashed_page.h"
#include "replica/tablet_records.h"
#include "runtime/task_group.h"
#include "topology/loss_markers.h"
#include "topology/metadata_recovery.h"

namespace tabletdb::server {

namespace {

constexpr Duration recovery_retry_delay = 200ms;
constexpr std::size_t recovery_concurrency = 16;
constexpr Duration orphan_write_timeout = 10s;

// Also true for a half of a merged tablet, which becomes an orphan if the other half is missing.
bool is_orphan(const topology::Topology& topology, const storage::ReplicaDescriptor& descriptor) {
  return std::ranges::any_of(
      topology.list_tablets(descriptor.table, descriptor.range), [&](const auto& tablet) {
        return replica::is_dropped_by(*tablet, descriptor) || tablet->range.depth < descriptor.range.depth;
      });
}

Task<Result<>> check_replicas_intact(Shard& shard, const topology::TabletRecord& tablet,
                                     std::stop_token stop) {
  const topology::TablePointer table = shard.view.get_snapshot()->find_table(tablet.table);
  std::size_t missing_count = table && table->get_stored_floor() == Consistency::one
                                  ? tablet.replicas.size()
                                  : tablet.get_required_source_count();
  for (const topology::ReplicaLocation& location : tablet.replicas) {
    CO_ASSIGN_OR_RETURN(const ShardAddress address, shard.coordinator->get_context().find_address(location));
    const auto load = co_await shard.rpc->call(address, topology::LoadRequest{}, {.stop = stop});
    const auto is_replica = [&](const topology::ReplicaLoad& replica) {
      return replica.incarnation == location.incarnation && replica.range == tablet.range;
    };
    if (load && location.is_voter() && std::ranges::any_of(load->replicas, is_replica) &&
        std::ranges::none_of(load->lost_replicas, is_replica)) {
      --missing_count;
    }
    if (missing_count == 0) {
      co_return {};
    }
  }
  co_return make_error(
      ErrorCode::unavailable,
      "the rows from before the rollback are kept until tablet {} has {} more intact replicas", tablet.range,
      missing_count);
}

// False if the listed replicas have lost nothing, so that the rows of `orphan` could only undo deletions.
// Fails until that is known.
Task<Result<bool>> is_orphan_needed(Shard& shard, const storage::ReplicaDescriptor& orphan,
                                    std::stop_token stop) {
  const auto tablets = shard.view.get_snapshot()->list_tablets(orphan.table, orphan.range);
  // A marker is written before its replica counts as intact, so the markers are read last.
  const Result<> intact = co_await for_each_concurrently(
      tablets, 1,
      [&](const topology::TabletPointer& tablet) { return check_replicas_intact(shard, *tablet, stop); });
  topology::MetadataStore& store = *shard.metadata_store;
  CO_ASSIGN_OR_RETURN(
      const topology::Listing losses,
      co_await store.list_prefix(topology::format_key(topology::accepted_loss_prefix, orphan.table), stop));
  for (const topology::KeyValue& entry : losses.entries) {
    CO_ASSIGN_OR_RETURN(const auto tablet, topology::decode_entry<topology::TabletRecord>(entry));
    if (tablet.range.overlaps(orphan.range) &&
        tablet.version >= std::max(orphan.record_version, orphan.fence) &&
        !entry.key.ends_with(shard.rpc->get_local_address().node.to_string())) {
      co_return true;
    }
  }
  CO_RETURN_IF_ERROR(intact);
  co_return false;
}

// Cuts `result` into mutations that are small enough for one write each.
Task<Result<replica::FetchedItems>> encode_mutations(PackedResult result) {
  const replica::SummarizePageRequest unfiltered;
  CO_ASSIGN_OR_RETURN(const auto page, co_await replica::HashedPage::create(std::move(result), unfiltered));
  const auto bucket_count = static_cast<std::uint32_t>(page->create_buckets({max_token}).size());
  const replica::FetchItemsRequest request{
      .bucket_indexes = std::ranges::to<std::vector>(std::views::iota(0U, bucket_count))};
  co_return co_await page->encode_items(request);
}

// Continues after `position`, and advances it.
Task<Result<>> copy_orphan(Shard& shard, storage::TabletReplica& orphan,
                           std::optional<ReadPosition>& position, std::stop_token stop) {
  const storage::ReplicaDescriptor& descriptor = orphan.get_descriptor();
  const topology::TablePointer table = shard.view.get_snapshot()->find_table(descriptor.table);
  if (!table || table->state != topology::TableState::serving) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const bool is_needed, co_await is_orphan_needed(shard, descriptor, stop));
  if (!is_needed) {
    co_return {};
  }
  const auto write_mutation = [&](const Bytes& mutation) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(check_stop(stop));
    CO_ASSIGN_OR_RETURN(const Partition partition, decode<Partition>(mutation));
    const auto written =
        co_await shard.coordinator->write(table->schema, partition, Consistency::quorum,
                                          shard.runtime.executor.get_deadline(orphan_write_timeout));
    if (!written) {
      co_return make_error(written.error().error.code,
                           "cannot return the rows from before the rollback to the table: {}",
                           written.error().error);
    }
    co_return {};
  };
  do {
    const ReadCommand command{.table = descriptor.table,
                              .first_token = descriptor.range.get_first_token(),
                              .last_token = descriptor.range.get_last_token(),
                              .resume_after = position};
    Result<PackedResult> page = co_await orphan.read_packed(command);
    if (!page && page.error().code == ErrorCode::corruption) {
      shard.runtime.logger.error("the rest of replica {} from before the rollback is lost: {}",
                                 descriptor.incarnation, page.error());
      break;
    }
    CO_RETURN_IF_ERROR(page);
    std::optional<ReadPosition> page_end = page->stopped_at;
    CO_ASSIGN_OR_RETURN(const auto items, co_await encode_mutations(*std::move(page)));
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(items.mutations, recovery_concurrency, write_mutation));
    position = std::move(page_end);
  } while (position);
  co_return {};
}

}  // namespace

Task<Result<>> require_full_repairs(Shard& shard, NodeId node, std::stop_token stop) {
  std::vector<topology::TabletPointer> tablets = topology::list_records(*shard.view.get_snapshot()).tablets;
  std::erase_if(tablets, [node](const topology::TabletPointer& tablet) {
    return !std::ranges::contains(tablet->replicas, node, &topology::ReplicaLocation::node);
  });
  // The tablet can split or merge meanwhile.
  const auto update_range = [&](const topology::TabletPointer& listed) -> Task<Result<>> {
    topology::Transaction marker{.changes = {topology::encode_accepted_loss(*listed)}};
    marker.changes.front().key += "/" + node.to_string();
    while (!co_await shard.metadata_store->commit(marker, stop)) {
      co_await sleep_for(recovery_retry_delay, stop);
      CO_RETURN_IF_ERROR(check_stop(stop));
    }
    Token token = listed->range.get_first_token();
    while (const topology::TabletPointer tablet =
               shard.view.get_snapshot()->find_tablet(listed->table, token)) {
      topology::TabletRecord replacement = *tablet;
      replacement.repaired_version = 0;
      replacement.repair_time = topology::rolled_back_repair_time;
      // With an even count, a required repair would keep a damaged replica from being rebuilt.
      if (tablet->get_counted_slot_count() % 2 == 1) {
        replacement.required_repair_version = tablet->version + 1;
      }
      if (!co_await replica::try_replace_tablet(*shard.catalog, tablet, std::move(replacement), stop)) {
        co_await sleep_for(recovery_retry_delay, stop);
        CO_RETURN_IF_ERROR(check_stop(stop));
      } else if (tablet->range.get_last_token() >= listed->range.get_last_token()) {
        break;
      } else {
        token = tablet->range.get_last_token() + 1;
      }
    }
    co_return {};
  };
  co_return co_await for_each_concurrently(tablets, recovery_concurrency, update_range);
}

void begin_orphan_recovery(Shard& shard) {
  // Has the incarnations that the disk had at the start. A split gives one several ranges.
  using Positions = std::map<IncarnationId, std::map<TabletRange, std::optional<ReadPosition>>>;
  const auto positions = std::make_shared<Positions>();
  for (const auto& replica : shard.storage->list_replicas()) {
    positions->try_emplace(replica->get_descriptor().incarnation);
  }
  // An orphan frees its space only when its copy is complete.
  const auto copy_lock = std::make_shared<Semaphore>(1);
  shard.replicas->set_cleanup_hook(
      [&shard, positions, copy_lock](storage::TabletReplica& orphan, std::stop_token stop) -> Task<Result<>> {
        const auto entry = positions->find(orphan.get_descriptor().incarnation);
        if (entry == positions->end()) {
          co_return {};
        }
        co_await shard.runtime.sync_points.reach("server.orphan.before_copy", stop);
        CO_ASSIGN_OR_RETURN(const auto permit, co_await copy_lock->acquire(1, stop));
        co_return co_await copy_orphan(shard, orphan, entry->second[orphan.get_descriptor().range], stop);
      });
}

Task<Result<>> end_orphan_recovery(Shard& shard, std::stop_token stop) {
  const auto is_pending = [&](const auto& replica) {
    return is_orphan(*shard.view.get_snapshot(), replica->get_descriptor());
  };
  while (std::ranges::any_of(shard.storage->list_replicas(), is_pending)) {
    co_await sleep_for(recovery_retry_delay, stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
  shard.replicas->set_cleanup_hook({});
  co_return {};
}

}  // namespace tabletdb::server
