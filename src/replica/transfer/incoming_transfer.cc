#include "replica/transfer/incoming_transfer.h"

#include "replica/purge_service.h"
#include "replica/sync/replica_comparison.h"
#include "replica/sync/sync.h"
#include "replica/tablet_records.h"
#include "replica/transfer/snapshot_io.h"
#include "runtime/retry.h"
#include "storage/tablet/replica_importer.h"

namespace tabletdb::replica {

namespace {

using topology::ReplicaLocation;

constexpr Duration source_review_interval = 50ms;
// The data of another voter than the leaving one must also be compared with it, and often crosses racks.
constexpr double other_voter_cost = 4;
// Keeps the source from changing with the noise of the rates.
constexpr double source_change_cost = 1.25;
// A transfer that would take longer tries another voter even if no faster source is known.
constexpr double min_exploring_seconds = 5;
constexpr double assumed_speedup = 8;
// How long the received files of a voter are worth waiting for it.
constexpr Duration failing_voter_timeout = 15s;
// Files are fetched in rounds until this little is new, or until a round no longer shrinks the next.
constexpr std::uint64_t last_round_bytes = 32 * mebibyte;
// The steps of a move after its files take long with a source that is short of CPU time. Other moves can use
// the link meanwhile, so its files go first.
constexpr Duration slow_source_rank_offset = 20s;
// Such a source needs less time to send this much than to compare it with the files of another voter.
constexpr std::uint64_t min_avoided_bytes = mebibyte;
constexpr std::size_t staging_concurrency = 16;
// For less data, one page costs a slow source fewer round trips than a scan and a page for each difference.
constexpr std::uint64_t min_scanned_bytes = 256 * kibibyte;

std::uint64_t sum_file_bytes(const std::vector<storage::FileInfo>& files) {
  return std::ranges::fold_left(std::views::transform(files, &storage::FileInfo::size_bytes), 0UL,
                                std::plus());
}

// True if `newer` has in `slot` the voter of `older`, or the destination to which that was moving.
bool has_same_voter(const topology::TabletRecord& older, const topology::TabletRecord& newer,
                    std::size_t slot) {
  if (slot >= newer.replicas.size()) {
    return false;
  }
  const IncarnationId incarnation = newer.replicas[slot].incarnation;
  return incarnation == older.replicas[slot].incarnation ||
         (older.move && older.move->slot == slot && incarnation == older.move->destination.incarnation);
}

Task<Result<>> compare_with_source(const ReplicaContext& shard, const PullOptions& pull,
                                   ReplicaPointer replica, ComparisonProgress& progress) {
  const topology::TablePointer table = shard.get_topology().find_table(pull.table);
  const ComparisonOptions options{
      .table = pull.table,
      .range = replica->get_descriptor().range,
      .replicas = {{pull.source, pull.target}},
      .compaction = table ? table->schema.options.compaction : CompactionOptions{},
      .repaired_version = pull.repaired_version,
      .purge_horizon = pull.purge_horizon,
      .scheduling_class = pull.scheduling_class,
      .stop = pull.stop,
      .min_scan_bytes = min_scanned_bytes,
      .local_replica = replica};
  co_return co_await compare_replicas(shard.runtime, shard.rpc, options, progress);
}

}  // namespace

bool is_transient_transfer_error(const Error& error) {
  return is_transient(error.code) || error.code == ErrorCode::conflict;
}

IncomingTransfer::IncomingTransfer(Receiver& receiver, TransferKind kind, TableId table,
                                   std::function<void()> on_reserved)
    : shard_(receiver.shard), fetcher_(receiver, kind), table_(table), on_reserved_(std::move(on_reserved)) {}

IncomingTransfer::~IncomingTransfer() { retain_files(); }

Task<> IncomingTransfer::reuse_files(storage::TabletReplica& replica, std::stop_token stop) {
  const auto files = list_live_files(replica).value_or(std::vector<storage::FileInfo>());
  for (const storage::FileInfo& file : files) {
    if (stop.stop_requested()) {
      break;
    }
    if (auto copy = co_await shard_.storage.get_received_files().take_file(
            file, storage::SpacePriority::background)) {
      files_.push_back(*std::move(copy));
    }
  }
}

void IncomingTransfer::retain_files() {
  for (auto& file : std::exchange(files_, {})) {
    if (file && !is_linked_ && !is_table_dropped(shard_.get_topology(), table_)) {
      shard_.storage.get_received_files().retain_file(std::move(file));
    }
  }
}

std::uint64_t IncomingTransfer::get_received_bytes() const {
  std::uint64_t byte_count = memtable_bytes_;
  for (const auto& file : files_) {
    byte_count += file ? file->get_received_bytes() : 0;
  }
  return byte_count;
}

std::uint64_t IncomingTransfer::count_missing_bytes(const std::vector<storage::FileInfo>& files) const {
  std::map<FileId, std::uint64_t> received_bytes;
  for (const auto& file : files_) {
    if (file) {
      received_bytes[file->get_info().id] = file->get_received_bytes();
    }
  }
  std::uint64_t byte_count = 0;
  for (const storage::FileInfo& file : files) {
    const std::uint64_t retained_bytes = shard_.storage.get_received_files().get_received_bytes(file.id);
    byte_count +=
        file.size_bytes - std::min(file.size_bytes, std::max(received_bytes[file.id], retained_bytes));
  }
  return byte_count;
}

void IncomingTransfer::record_snapshot(const RemoteSnapshot& snapshot, bool is_preferred) {
  const SnapshotInfo& info = snapshot.get_info();
  VoterState& state = voters_[snapshot.get_voter().incarnation];
  // A copy that is half complete is worth its end.
  state.is_short_of_cpu =
      info.is_short_of_cpu &&
      count_missing_bytes(info.files) > std::max(sum_file_bytes(info.files) / 2, min_avoided_bytes);
  if (is_preferred && state.is_short_of_cpu && !state.files) {
    fetcher_.advance_rank(slow_source_rank_offset);
  }
  state.files = info.files;
}

ReplicaLocation IncomingTransfer::choose_voter(const std::vector<ReplicaLocation>& voters,
                                               std::optional<IncarnationId> preferred) {
  const ReceiveScheduler& scheduler = fetcher_.get_receiver().scheduler;
  // A voter whose files are unknown counts as complete, so that they are listed.
  const auto get_missing_bytes = [&](const ReplicaLocation& voter) {
    const auto& files = voters_[voter.incarnation].files;
    return files ? static_cast<double>(count_missing_bytes(*files)) : 0;
  };
  double unlimited_rate = std::max(scheduler.get_peak_rate(), 1.0);
  bool is_preferred_slow = preferred && voters_[*preferred].is_short_of_cpu;
  for (const ReplicaLocation& voter : voters) {
    if (const std::optional<double> limit = scheduler.find_source_limit(voter.node)) {
      if (get_missing_bytes(voter) / *limit > min_exploring_seconds) {
        unlimited_rate = std::max(unlimited_rate, assumed_speedup * *limit);
      }
      is_preferred_slow |= voter.incarnation == preferred && other_voter_cost * *limit < unlimited_rate;
    }
  }
  const auto get_cost = [&](const ReplicaLocation& voter) {
    const VoterState& state = voters_[voter.incarnation];
    const bool is_other = preferred && voter.incarnation != preferred;
    const bool is_excluded =
        is_other && (shard_.get_time() >= state.excluded_from.value_or(no_deadline) ||
                     !(state.files || (is_preferred_slow && shard_.rpc.is_responsive(voter.node))));
    // A limit can be outdated, or be that of this node's link, so it never outweighs a nearly complete copy.
    const double rate = std::max(scheduler.find_source_limit(voter.node).value_or(unlimited_rate),
                                 unlimited_rate / assumed_speedup);
    const double seconds = get_missing_bytes(voter) / rate;
    const double cost =
        (is_other ? other_voter_cost : 1) * (voter.incarnation == current_voter_ ? 1 : source_change_cost);
    // The rate of a voter that runs in bursts takes many seconds to measure.
    return std::tuple(is_excluded, state.is_short_of_cpu, seconds * cost, is_other);
  };
  return std::ranges::min(voters, {}, get_cost);
}

Task<Result<ReplicaLocation>> IncomingTransfer::fetch_bulk(std::vector<ReplicaLocation> voters,
                                                           std::optional<IncarnationId> preferred,
                                                           SnapshotOpener open_snapshot,
                                                           std::stop_token stop) {
  std::ranges::shuffle(voters, shard_.runtime.random);
  std::uint64_t round_bytes = 0;
  const auto run_round = [&](ReplicaLocation voter) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const RemoteSnapshot snapshot, co_await open_snapshot(voter));
    record_snapshot(snapshot, voter.incarnation == preferred);
    round_bytes = count_missing_bytes(snapshot.get_info().files);
    co_return co_await fetch_while(snapshot, [&] { return choose_voter(voters, preferred) == voter; }, stop);
  };
  for (std::uint64_t previous_round_bytes = UINT64_MAX;;) {
    const ReplicaLocation voter = choose_voter(voters, preferred);
    const Result<bool> is_complete = co_await run_round(voter);
    std::optional<TimePoint>& excluded_from = voters_[voter.incarnation].excluded_from;
    if (!is_complete) {
      const bool can_wait =
          current_voter_ == voter.incarnation && is_transient_transfer_error(is_complete.error());
      excluded_from = std::min(excluded_from.value_or(no_deadline),
                               shard_.get_time() + (can_wait ? failing_voter_timeout : Duration()));
      const bool is_other = preferred && voter.incarnation != preferred;
      co_return std::unexpected(
          Error{is_other ? ErrorCode::unavailable : is_complete.error().code, is_complete.error().message});
    }
    if (*is_complete && (round_bytes <= last_round_bytes || round_bytes > previous_round_bytes / 4 * 3)) {
      co_return voter;
    }
    previous_round_bytes = *is_complete ? round_bytes : UINT64_MAX;
  }
}

Task<Result<bool>> IncomingTransfer::fetch_while(const RemoteSnapshot& snapshot,
                                                 std::function<bool()> is_best_source, std::stop_token stop) {
  fetcher_.set_source_fullness(snapshot.get_info().disk_used_permille);
  if (!is_best_source()) {
    co_return false;
  }
  StopScope scope(stop);
  TaskGroup reviewer(shard_.runtime.executor);
  reviewer.spawn([&]() -> Task<> {
    while (co_await sleep_for(source_review_interval, reviewer.get_stop_token())) {
      // While files are being staged, their received bytes are unknown.
      if (!std::ranges::contains(files_, nullptr, &std::unique_ptr<storage::StagedFile>::get) &&
          !is_best_source()) {
        shard_.runtime.sync_points.mark("replica.transfer.changed_source");
        scope.request_stop();
      }
    }
  });
  const Result<> result = co_await fetch_files(snapshot, scope.get_token());
  co_await reviewer.close();
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (!result && scope.get_token().stop_requested()) {
    co_return false;
  }
  co_return result.transform([] { return true; });
}

Task<Result<>> IncomingTransfer::stage_files(const SnapshotInfo& snapshot, std::stop_token stop) {
  total_bytes_ = sum_file_bytes(snapshot.files);
  files_.resize(snapshot.files.size());
  is_linked_ = snapshot.link_paths.size() == snapshot.files.size();
  const auto priority = fetcher_.get_kind() == TransferKind::rebuild ? storage::SpacePriority::recovery
                                                                     : storage::SpacePriority::background;
  const auto stage_file = [&](std::size_t index) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(check_stop(stop));
    auto staging = is_linked_
                       ? shard_.storage.stage_link(snapshot.files[index], snapshot.link_paths[index])
                       : shard_.storage.get_received_files().take_file(snapshot.files[index], priority);
    CO_ASSIGN_OR_RETURN(files_[index], co_await staging);
    co_return {};
  };
  co_return co_await for_each_concurrently(std::views::iota(0UZ, files_.size()),
                                           is_linked_ ? staging_concurrency : 1, stage_file);
}

Task<Result<>> IncomingTransfer::fetch_files(const RemoteSnapshot& snapshot, std::stop_token stop) {
  if (!snapshot.get_info().damage.files.empty()) {
    co_return make_error(ErrorCode::corruption, "replica {} has a corrupt file",
                         snapshot.get_voter().incarnation);
  }
  if (std::exchange(current_voter_, snapshot.get_voter().incarnation) == snapshot.get_voter().incarnation) {
    // A file that the voter has dropped never returns.
    const std::set<FileId> ids = storage::collect_ids(snapshot.get_info().files);
    std::erase_if(files_, [&](const auto& file) { return !file || !ids.contains(file->get_info().id); });
  }
  retain_files();
  Result<> result = co_await stage_files(snapshot.get_info(), stop);
  if (result) {
    on_reserved_();
    result = co_await fetcher_.fetch_files(snapshot.get_address(), files_, stop);
  }
  if (!result && result.error().code == ErrorCode::disk_full) {
    release_files();
  } else if (!result &&
             (result.error().code == ErrorCode::corruption || result.error().code == ErrorCode::not_found)) {
    snapshot.report_corruption();
  }
  co_return result;
}

Task<Result<>> IncomingTransfer::adopt_snapshot(const RemoteSnapshot& snapshot,
                                                storage::TabletReplica& replica, std::stop_token stop) {
  co_await shard_.runtime.sync_points.reach("replica.transfer.before_attach", stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  CO_RETURN_IF_ERROR(co_await adopt_fence(replica, snapshot.get_info().fence));
  CO_RETURN_IF_ERROR(co_await replica.get_purges().add_history(snapshot.get_info().purge_history));
  std::vector<std::unique_ptr<storage::StagedFile>> new_files;
  CO_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> live_files, list_live_files(replica));
  const std::set<FileId> live_ids = storage::collect_ids(live_files);
  const auto finish_file = [&](const std::unique_ptr<storage::StagedFile>& file) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await file->finish());
    if (!live_ids.contains(file->get_info().id)) {
      new_files.push_back(file->clone_finished());
    }
    co_return {};
  };
  if (Result<> finished = co_await for_each_concurrently(files_, staging_concurrency, finish_file);
      !finished) {
    release_files();
    co_return finished;
  }
  if (!new_files.empty()) {
    CO_RETURN_IF_ERROR(co_await storage::ReplicaImporter(replica).attach_files(std::move(new_files)));
  }
  co_await shard_.runtime.sync_points.reach("replica.transfer.before_memtables", stop);
  CO_ASSIGN_OR_RETURN(memtable_bytes_, co_await snapshot.copy_memtables(fetcher_, replica, stop));
  co_return {};
}

// The voter may move meanwhile. Its successor in the slot has all its data.
Task<Result<>> IncomingTransfer::pull_missing_rows(const topology::TabletRecord& tablet, std::size_t slot,
                                                   ReplicaPointer replica, std::stop_token stop) {
  co_await shard_.runtime.sync_points.reach("replica.transfer.before_compare", stop);
  const PullDestination destination{
      .find_replica = [&](Token) -> Task<Result<ReplicaPointer>> { co_return replica; },
      .write_mutations =
          [&](const std::vector<Bytes>& mutations) {
            return write_mutations(shard_, *replica, mutations, shard_.get_time() + transfer_call_timeout);
          }};
  ComparisonProgress comparison;
  std::size_t range_index = 0;
  PullProgress progress;
  TimePoint deadline = no_deadline;
  for (Retry retry(shard_.runtime.random, {10ms, 1s}, stop);; co_await retry.wait()) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    const topology::TabletPointer newest =
        shard_.get_topology().find_tablet(table_, tablet.range.get_first_token());
    if (!newest || !has_same_voter(tablet, *newest, slot)) {
      co_return make_error(ErrorCode::conflict, "the voter in slot {} has been replaced", slot);
    }
    const ReplicaLocation& voter = newest->replicas[slot];
    CO_ASSIGN_OR_RETURN(const ShardAddress address, shard_.get_address(voter));
    PullOptions options{.source = address,
                        .table = table_,
                        .target = {voter.incarnation, newest->version},
                        .repaired_version = tablet.is_data_loss_accepted ? 0 : tablet.repaired_version,
                        .purge_horizon = tablet.purge_horizon,
                        .stop = stop,
                        .scheduler = &fetcher_.get_receiver().scheduler};
    // The background share of such a source would take seconds for each page, during which it also forwards
    // every write. The other replicas form the quorum of a move, which a rebuild cannot count on.
    if (fetcher_.get_kind() == TransferKind::move && voters_[voter.incarnation].is_short_of_cpu) {
      options.scheduling_class = SchedulingClass::foreground;
    }
    const auto get_position = [&] {
      return std::tuple(comparison.last_token, range_index, progress.position);
    };
    const auto start_position = get_position();
    Result<> result = co_await compare_with_source(shard_, options, replica, comparison);
    while (result && range_index < comparison.differing_ranges.ranges.size()) {
      options.range = comparison.differing_ranges.ranges[range_index];
      result = co_await pull_differences(shard_.runtime, shard_.rpc, options, destination, progress);
      if (result) {
        progress = {};
        ++range_index;
      }
    }
    if (result) {
      result = co_await copy_purge_history(shard_.rpc, address, options.target, replica, stop);
    }
    if (deadline == no_deadline || get_position() != start_position) {
      deadline = shard_.get_time() + failing_voter_timeout;
    }
    if (result || !is_transient_transfer_error(result.error()) || shard_.get_time() >= deadline) {
      co_return result;
    }
  }
}

}  // namespace tabletdb::replica
