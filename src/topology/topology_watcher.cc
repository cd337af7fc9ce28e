#include "topology/topology_watcher.h"

#include <ranges>

#include "runtime/retry.h"
#include "runtime/run_on.h"
#include "topology/metadata_keys.h"

namespace tabletdb::topology {

namespace {

constexpr RetryPolicy watch_retry_policy{100ms};

void append_update(TopologyUpdate update, TopologyUpdate& output) {
  if (update.cluster && (!output.cluster || output.cluster->version < update.cluster->version)) {
    output.cluster = std::move(update.cluster);
  }
  std::ranges::move(update.nodes, std::back_inserter(output.nodes));
  std::ranges::move(update.keyspaces, std::back_inserter(output.keyspaces));
  std::ranges::move(update.tables, std::back_inserter(output.tables));
  std::ranges::move(update.tablets, std::back_inserter(output.tablets));
}

}  // namespace

TopologyWatcher::TopologyWatcher(Runtime& runtime, MetadataStore& store, std::vector<Shard> shards)
    : runtime_(runtime),
      shards_(std::move(shards)),
      watch_records_(std::bind_front(&MetadataStore::watch_prefix, &store, std::string(watched_prefix))),
      list_records_(std::bind_front(&MetadataStore::list_prefix, &store, std::string(watched_prefix))),
      tasks_(runtime.executor) {}

Task<Result<>> TopologyWatcher::start(std::stop_token stop, std::optional<Listing> listing) {
  next_listing_ = std::move(listing);
  CO_RETURN_IF_ERROR(co_await list_records(stop));
  co_await apply_to_views();
  tasks_.spawn(follow_changes());
  tasks_.spawn(publish_changes());
  co_return {};
}

Task<Result<>> TopologyWatcher::wait_until_published(NodeRecord node, std::stop_token stop) {
  co_await published_.wait_until([&] { return published_versions_[node.id] >= node.version; }, stop);
  co_return check_stop(stop);
}

Task<> TopologyWatcher::close() { return tasks_.close(); }

void TopologyWatcher::restart_watch(std::optional<Listing> listing) {
  next_listing_ = std::move(listing);
  next_checkpoint_.reset();
  restart_.request_stop();
}

void TopologyWatcher::rewind_watch(Checkpoint checkpoint) {
  next_listing_.reset();
  next_checkpoint_ = std::move(checkpoint);
  restart_.request_stop();
}

std::optional<TopologyWatcher::Checkpoint> TopologyWatcher::get_checkpoint() const {
  return is_mirror_valid() ? checkpoint_ : std::nullopt;
}

std::vector<TabletPointer> TopologyWatcher::list_tablets_of_other_tables(const Topology& records) const {
  std::vector<TabletPointer> tablets(std::from_range, withheld_tablets_ | std::views::values);
  for (const TableId table : mirror_.records.get_tables() | std::views::keys) {
    if (!records.find_table(table)) {
      tablets.append_range(mirror_.records.list_tablets(table));
    }
  }
  return tablets;
}

Task<std::optional<Topology>> TopologyWatcher::wait_for_records(Revision revision, std::stop_token stop,
                                                                TimePoint deadline) {
  const auto has_revision = [&] { return is_mirror_valid() && mirror_.revision >= revision; };
  co_await enqueued_.wait_until(has_revision, stop, deadline);
  co_return has_revision() ? std::optional(mirror_.records) : std::nullopt;
}

Task<Result<Listing>> TopologyWatcher::fetch_listing(std::stop_token stop) {
  if (next_listing_) {
    co_return *std::exchange(next_listing_, std::nullopt);
  }
  runtime_.sync_points.mark("topology.all_records_listed");
  Retry retry(runtime_.random, watch_retry_policy, stop);
  const auto log_first_error = [&](const Error& error) {
    if (retry.get_failure_count() == 0 && !stop.stop_requested()) {
      runtime_.logger.warn("waiting for etcd: {}", error);
    }
    return true;
  };
  co_return co_await retry.run([&] { return list_records_(stop); }, log_first_error);
}

// Enqueues every record that can be decoded, and returns an error if there is one that cannot.
Task<Result<>> TopologyWatcher::list_records(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const Listing listing, co_await fetch_listing(stop));
  withheld_tablets_.clear();
  Mirror mirror{.revision = listing.revision};
  TopologyUpdate update;
  Result<> outcome;
  for (const KeyValue& entry : listing.entries) {
    if (Result<> result = append_entry(entry, mirror, update); !result) {
      outcome = std::move(result);
    }
    co_await maybe_yield();
  }
  mirror_ = std::move(mirror);
  enqueue_update(std::move(update));
  co_return outcome;
}

void TopologyWatcher::log_skipped_record(const Result<>& result) const {
  if (!result && result.error().code != ErrorCode::cancelled) {
    runtime_.logger.error("ignoring a metadata record: {}", result.error());
  }
}

Task<> TopologyWatcher::follow_changes() {
  const std::stop_token stop = tasks_.get_stop_token();
  do {
    const std::stop_callback forward_stop(stop, [this] { restart_.request_stop(); });
    const Error error = co_await watch_records_(
        mirror_.revision, std::bind_front(&TopologyWatcher::receive_changes, this), restart_.get_token());
    runtime_.logger.debug("the etcd watch ended at revision {}: {}", mirror_.revision, error);
    if (error.code == ErrorCode::not_found) {
      runtime_.sync_points.mark("topology.watch_compacted");
    }
    if (!stop.stop_requested() && (error.code == ErrorCode::not_found || restart_.stop_requested())) {
      restart_ = {};
      checkpoint_.reset();
      unconfirmed_checkpoint_ = std::exchange(next_checkpoint_, std::nullopt);
      mirror_ = unconfirmed_checkpoint_ ? unconfirmed_checkpoint_->mirror : Mirror();
      known_tables_ = mirror_.records.get_tables() | std::views::keys | std::ranges::to<std::set>();
      if (!unconfirmed_checkpoint_) {
        log_skipped_record(co_await list_records(stop));
      }
    }
  } while (co_await sleep_for(watch_retry_policy.draw_delay(0, runtime_.random), stop));
}

void TopologyWatcher::receive_changes(const Listing& changes) {
  const auto is_next_heartbeat = [this](const KeyValue& entry) {
    return entry.key == leader_key && entry.value == unconfirmed_checkpoint_->next_heartbeat;
  };
  if (unconfirmed_checkpoint_ && std::ranges::any_of(changes.entries, is_next_heartbeat)) {
    unconfirmed_checkpoint_.reset();
  } else if (unconfirmed_checkpoint_ && changes.revision >= unconfirmed_checkpoint_->next_revision) {
    runtime_.sync_points.mark("topology.checkpoint_lost");
    restart_.request_stop();
    return;
  }
  Mirror previous = mirror_;
  TopologyUpdate update;
  for (const KeyValue& entry : changes.entries) {
    log_skipped_record(append_entry(entry, mirror_, update));
  }
  mirror_.revision = changes.revision;
  if (mirror_.heartbeat != previous.heartbeat) {
    checkpoint_ = {std::move(previous), mirror_.heartbeat, mirror_.revision};
  }
  enqueue_update(std::move(update));
}

Result<> TopologyWatcher::append_entry(const KeyValue& entry, Mirror& mirror, TopologyUpdate& update) {
  withheld_tablets_.erase(entry.key);
  RETURN_IF_ERROR(append_record(entry, update));
  if (!entry.value) {
    return {};
  }
  if (entry.key == leader_key) {
    mirror.heartbeat = *entry.value;
  } else if (entry.key.starts_with(tablet_prefix) && !known_tables_.contains(update.tablets.back()->table)) {
    withheld_tablets_.emplace(entry.key, std::move(update.tablets.back()));
    update.tablets.pop_back();
  } else if (entry.key.starts_with(table_prefix)) {
    const TableId table = update.tables.back()->schema.id;
    known_tables_.insert(table);
    const std::string prefix = format_tablet_key(table, {});
    auto tablet = withheld_tablets_.lower_bound(prefix);
    for (; tablet != withheld_tablets_.end() && tablet->first.starts_with(prefix);
         tablet = withheld_tablets_.erase(tablet)) {
      update.tablets.push_back(std::move(tablet->second));
    }
  }
  return {};
}

void TopologyWatcher::enqueue_update(TopologyUpdate update) {
  // Only the same record object can be shared, and after a restart the views have every record already.
  const Topology& known = *shards_.front().view->get_snapshot();
  for (TabletPointer& tablet : update.tablets) {
    const TabletPointer original = tablet->is_well_formed()
                                       ? known.find_tablet(tablet->table, tablet->range.get_first_token())
                                       : nullptr;
    if (original && *original == *tablet) {
      tablet = original;
    }
  }
  mirror_.records.apply(update, &known);
  append_update(std::move(update), unpublished_);
  enqueued_.notify_all();
}

Task<> TopologyWatcher::publish_changes() {
  const auto has_changes = [this] { return !unpublished_.is_empty(); };
  while (co_await enqueued_.wait_until(has_changes, tasks_.get_stop_token()) == WaitStatus::ready) {
    co_await apply_to_views();
  }
}

Task<> TopologyWatcher::apply_to_views() {
  const TopologyUpdate update = std::exchange(unpublished_, {});
  const Topology model = mirror_.records;
  TaskGroup appliers(runtime_.executor);
  for (const Shard& shard : shards_) {
    appliers.spawn(run_on(*shard.executor, [&shard, &update, &model]() -> Task<> {
      shard.view->apply(update, &model);
      co_return;
    }));
  }
  co_await appliers.join();
  for (const NodeRecord& node : update.nodes) {
    published_versions_[node.id] = node.version;
    published_.notify_all();
  }
}

}  // namespace tabletdb::topology
