#include "balancer/balancer_service.h"

#include <ranges>

#include "balancer/load_poller.h"
#include "balancer/planner.h"
#include "messages/drain_messages.h"
#include "runtime/run_on.h"
#include "topology/placement.h"

namespace tabletdb::balancer {

namespace {

constexpr Duration client_drain_timeout = 30s;
using topology::TabletChange;

constexpr Duration leadership_check_interval = 50ms;
constexpr Duration recent_registration_timeout = 250ms;
// A leader resigns when its polls of most nodes have failed for this long, before it would plan without them.
constexpr Duration isolation_timeout = node_stall_timeout / 2;
// If most nodes are really down, the leadership returns. It then stays long enough to exclude them.
constexpr Duration resignation_interval = 4 * node_exclusion_timeout;
// A new leader repeats some work, so one window of CoreShareMeter with a lack of CPU time is not worth one.
constexpr Duration cpu_shortage_timeout = 3s;
constexpr Duration first_poll_timeout = 500ms;
constexpr Duration max_status_delay = 2s;
constexpr Duration commit_retry_delay = 100ms;
constexpr std::size_t commit_concurrency = 8;
// The planner uses at most one part in this many of its core.
constexpr int planning_duty_divisor = 4;
// On busy cores the duration of a plan is mostly the wait for one, which must not delay the next.
constexpr Duration max_planning_time_per_replica = 1us;

}  // namespace

// The state of one period of leadership.
class BalancerService::Term {
 public:
  explicit Term(BalancerService& service)
      : service_(service),
        runtime_(service.runtime_),
        catalog_(service.catalog_),
        view_(catalog_.get_view()),
        poller_(runtime_, view_, service.rpc_, [this] { request_plan(); }),
        subscription_(
            view_.subscribe([this](const topology::TopologyUpdate& update) { observe_update(update); })) {}

  Task<> run_term(topology::LeaderElection& election, std::stop_token stop) {
    const TimePoint election_time = runtime_.executor.get_time();
    observe_node_set();
    co_await poller_.poll_now(stop, election_time + first_poll_timeout);
    while (election.is_leader() && !stop.stop_requested()) {
      if (const std::optional<std::string_view> reason = find_resignation_reason(election_time)) {
        runtime_.logger.warn("resigning the leadership: {}", *reason);
        runtime_.sync_points.mark("balancer.resigned");
        co_await election.resign();
        break;
      }
      co_await plan_and_commit(stop);
      co_await plan_requested_.wait_until([this] { return is_plan_requested_; }, stop,
                                          runtime_.executor.get_time() + poller_.get_interval());
    }
    subscription_.reset();
    waiting_for_ = "a new leader";
    co_await poller_.close();
  }

  // Returns an empty string only if a plan from newer records and loads than this call has nothing to wait
  // for.
  Task<std::string> describe_wait(std::stop_token stop, TimePoint deadline) {
    if (!waiting_for_.empty()) {
      co_return waiting_for_;
    }
    if (const Result<> refreshed = co_await catalog_.refresh_schema(stop); !refreshed) {
      co_return fmt::format("etcd: {}", refreshed.error());
    }
    if (co_await poller_.poll_now(stop, deadline) != WaitStatus::ready) {
      co_return "load reports";
    }
    const std::uint64_t plan_count = started_plan_count_;
    request_plan();
    const WaitStatus status = co_await plan_completed_.wait_until(
        [&] { return completed_plan_count_ > plan_count; }, stop, deadline);
    co_return status == WaitStatus::ready ? waiting_for_ : "the next plan";
  }

  [[nodiscard]] bool is_regrouping() const { return is_regrouping_; }

 private:
  void request_plan() {
    is_plan_requested_ = true;
    plan_requested_.notify_all();
  }

  std::optional<std::string_view> find_resignation_reason(TimePoint election_time) {
    if (is_isolated(election_time)) {
      return "this node cannot reach most other nodes";
    }
    // The leader's work runs on the first shard.
    const auto is_healthy = [](const std::vector<ShardStatus>& shards) {
      return !shards.empty() && shards.front().report && !shards.front().failure_time &&
             !shards.front().report->load.is_short_of_cpu;
    };
    const ClusterLoads& loads = poller_.get_loads();
    const auto nodes = loads | std::views::values;
    const auto local = loads.find(service_.rpc_.get_local_address().node);
    const TimePoint now = runtime_.executor.get_time();
    if (local == loads.end() || is_healthy(local->second) ||
        2 * std::ranges::count_if(nodes, is_healthy) <=
            std::ranges::count(nodes, false, &std::vector<ShardStatus>::empty)) {
      degradation_time_.reset();
      return std::nullopt;
    }
    if (!runtime_.file_system.check_progress()) {
      return "the disk of this node is stalled";
    }
    degradation_time_ = degradation_time_.value_or(now);
    if (now - *degradation_time_ >= cpu_shortage_timeout) {
      return "this node is short of CPU time, and most others are not";
    }
    return std::nullopt;
  }

  bool is_isolated(TimePoint election_time) {
    const TimePoint now = runtime_.executor.get_time();
    std::size_t node_count = 0;
    std::size_t reachable_count = 0;
    std::size_t failed_count = 0;
    for (const std::vector<ShardStatus>& shards : poller_.get_loads() | std::views::values) {
      if (!shards.empty()) {
        const ShardStatus& status = shards.front();
        ++node_count;
        reachable_count += status.report && !status.failure_time ? 1 : 0;
        failed_count += status.failure_time && now - *status.failure_time >= isolation_timeout ? 1 : 0;
      }
    }
    if (2 * reachable_count > node_count) {
      service_.next_resignation_time_ = TimePoint::min();
    }
    // A failure time can precede the election, and nodes that are starting are unresponsive too.
    if (2 * failed_count <= node_count || now < service_.next_resignation_time_ ||
        now - election_time < isolation_timeout) {
      return false;
    }
    service_.next_resignation_time_ = now + resignation_interval;
    return true;
  }

  void observe_node_set() {
    const std::size_t node_count = view_.get_snapshot()->get_nodes().size();
    if (std::exchange(node_count_, node_count) != node_count) {
      registration_time_ = runtime_.executor.get_time();
    }
    poller_.update_shards();
  }

  void observe_update(const topology::TopologyUpdate& update) {
    if (!update.nodes.empty()) {
      observe_node_set();
    }
    has_new_acceptance_ |=
        std::ranges::any_of(update.tablets, &topology::TabletRecord::is_data_loss_accepted);
    const auto may_free_quota = [](const topology::TabletPointer& tablet) { return !tablet->move; };
    if (update.cluster || !update.nodes.empty() || !update.keyspaces.empty() || !update.tables.empty() ||
        std::ranges::any_of(update.tablets, may_free_quota)) {
      request_plan();
    }
  }

  Task<> plan_and_commit(std::stop_token stop) {
    // A report from before the damage shows the tablet as intact, and the plan would clear the acceptance.
    while (std::exchange(has_new_acceptance_, false)) {
      co_await poller_.poll_now(stop, no_deadline);
    }
    is_plan_requested_ = false;
    ++started_plan_count_;
    const TimePoint start_time = runtime_.executor.get_time();
    const std::shared_ptr<const topology::Topology> topology = view_.get_snapshot();
    const ClusterLoads loads = poller_.get_loads();
    const PlannerInput input{*topology,
                             loads,
                             history_,
                             start_time,
                             start_time >= registration_time_ + node_set_stability_timeout,
                             start_time < registration_time_ + recent_registration_timeout};
    Plan plan = co_await run_on(runtime_.control_executor, [&] { return run_planner(input); });
    const Duration planning_duration =
        std::min<Duration>(runtime_.executor.get_time() - start_time,
                           max_planning_time_per_replica * poller_.get_replica_count());
    if (plan.schedule.is_regrouping && !is_regrouping_) {
      runtime_.sync_points.mark("balancer.regrouping_started");
      runtime_.logger.info("moving {} replicas in the background, so that each shard has fewer peers",
                           plan.schedule.moves->size());
    }
    is_regrouping_ = plan.schedule.is_regrouping;
    waiting_for_ = std::move(plan.waiting_for);
    completed_plan_count_ = started_plan_count_;
    plan_completed_.notify_all();

    if (!plan.changes.empty()) {
      co_await runtime_.sync_points.reach("balancer.before_commit", stop);
    }
    Result<> committed = co_await for_each_concurrently(
        std::span(plan.changes) | std::views::chunk(topology::Catalog::max_tablet_change_count),
        commit_concurrency, [&](std::span<const TabletChange> batch) { return commit_changes(batch, stop); });
    if (committed && !plan.drained_nodes.empty()) {
      committed = co_await remove_drained_node(plan.drained_nodes.front(), stop);
    }
    if (!committed && !stop.stop_requested()) {
      runtime_.logger.warn("cannot commit the balancer's changes: {}", committed.error());
    }
    if (!committed) {
      co_await sleep_for(commit_retry_delay, stop);
    }
    co_await sleep_until(start_time + std::max(planning_duration * planning_duty_divisor,
                                               runtime_.background_throttle.get_job_interval()),
                         stop);
  }

  // Runs on the control thread.
  Task<Plan> run_planner(const PlannerInput& input) {
    history_.record_moves(moves_, input.topology, input.now);
    Plan plan = co_await compute_plan(input, planner_random_);
    moves_ = std::move(plan.moves);
    history_.record_merge_candidates(plan.merge_candidates, input.now);
    history_.record_request_moves(plan.request_moves, input.now);
    history_.record_schedule(plan.schedule);
    co_return plan;
  }

  Task<Result<>> remove_drained_node(NodeId node, std::stop_token stop) {
    // The plan can be older than a new table that has replicas on the node.
    CO_RETURN_IF_ERROR(co_await catalog_.refresh(stop));
    if (topology::count_node_replicas(*view_.get_snapshot(), node) > 0) {
      co_return {};
    }
    // A removal needs no quorum of nodes, but this change does. So it finds a cancellation that etcd has
    // lost.
    const auto keep_record = [](topology::NodeRecord&) -> Result<> { return {}; };
    CO_RETURN_IF_ERROR(co_await catalog_.update_node(node, keep_record, stop));
    if (service_.rpc_.is_responsive(node)) {
      const rpc::CallOptions options{.timeout = client_drain_timeout, .stop = stop};
      const messages::DrainClientsRequest request{*view_.get_snapshot()->find_node(node)};
      std::ignore = co_await service_.rpc_.call(request.node.get_address(0), request, options);
    }
    // During the drain of its clients, the decommissioning can be cancelled and begin again.
    CO_ASSIGN_OR_RETURN(const topology::Revision revision, co_await catalog_.refresh_for_departure(stop));
    if (topology::count_node_replicas(*view_.get_snapshot(), node) > 0) {
      co_return {};
    }
    const auto remove_unless_cancelled = [](topology::NodeRecord& record) -> Result<> {
      if (record.state == topology::NodeState::decommissioning) {
        record.state = topology::NodeState::removed;
      }
      return {};
    };
    co_return co_await catalog_.update_node(node, remove_unless_cancelled, stop, revision);
  }

  // Halves a batch that conflicts, so that only the stale changes are left out.
  Task<Result<>> commit_changes(std::span<const TabletChange> changes, std::stop_token stop) {
    const Result<> result = co_await catalog_.change_tablets({changes.begin(), changes.end()}, stop);
    if (result) {
      log_changes(changes);
    }
    if (result || result.error().code != ErrorCode::conflict) {
      co_return result;
    }
    if (changes.size() == 1) {
      runtime_.sync_points.mark("balancer.change_conflicted");
      co_return {};
    }
    const std::array halves{changes.first(changes.size() / 2), changes.subspan(changes.size() / 2)};
    co_return co_await for_each_concurrently(halves, halves.size(), [&](std::span<const TabletChange> half) {
      return commit_changes(half, stop);
    });
  }

  void log_changes(std::span<const TabletChange> changes) {
    for (const auto& [expected, replacements, sibling] : changes) {
      if (expected.move) {
        runtime_.sync_points.mark("balancer.move_aborted");
        runtime_.logger.warn(
            "move {}: aborted for tablet {} of table {}: its source or destination is unavailable, or a "
            "replica has failed",
            expected.move->id, expected.range, expected.table);
      } else if (const auto& move = replacements.front().move) {
        runtime_.logger.debug(
            "move {}: planned for tablet {} of table {} from node {} to shard {} of node {}", move->id,
            expected.range, expected.table, expected.replicas[move->slot].node, move->destination.shard,
            move->destination.node);
      } else if (sibling) {
        runtime_.sync_points.mark("balancer.merge_committed");
      } else if (!replacements.front().has_only_voters() &&
                 replacements.front().replicas != expected.replicas) {
        runtime_.sync_points.mark("balancer.rebuild_started");
        runtime_.logger.info("rebuilding a replica of tablet {} of table {}", expected.range, expected.table);
      }
    }
  }

  BalancerService& service_;
  Runtime& runtime_;
  topology::Catalog& catalog_;
  topology::TopologyView& view_;
  LoadPoller poller_;
  topology::TopologyView::Subscription subscription_;
  // Only run_planner() uses these three.
  Random planner_random_{runtime_.random()};
  MoveHistory history_;
  std::vector<ActiveMove> moves_;  // Of the last plan.
  bool is_regrouping_ = false;
  std::string waiting_for_ = "the first plan";
  std::size_t node_count_ = 0;
  TimePoint registration_time_;
  std::optional<TimePoint> degradation_time_;  // Since then most nodes have been healthy, but not this one.
  bool is_plan_requested_ = false;
  bool has_new_acceptance_ = false;  // Of data loss, since the last plan.
  std::uint64_t started_plan_count_ = 0;
  std::uint64_t completed_plan_count_ = 0;
  Condition plan_requested_;
  Condition plan_completed_;
};

BalancerService::BalancerService(Runtime& runtime, topology::Catalog& catalog, rpc::RpcService& rpc,
                                 topology::LeaderElection& election)
    : runtime_(runtime), catalog_(catalog), rpc_(rpc), election_(election), tasks_(runtime.executor) {
  rpc.register_handler<BalancerStatusRequest>(
      [this](BalancerStatusRequest /*request*/, rpc::CallContext context) {
        return get_status(std::move(context));
      });
}

BalancerService::~BalancerService() = default;

// Every source waits for the next plan, so it must not queue behind the file data of this shard's own moves.
void BalancerService::start() { tasks_.spawn(run_terms(), SchedulingClass::flush); }

Task<> BalancerService::close() { return tasks_.close(); }

Task<> BalancerService::run_terms() {
  const std::stop_token stop = tasks_.get_stop_token();
  while (co_await sleep_for(leadership_check_interval, stop)) {
    if (election_.is_leader()) {
      term_ = std::make_shared<Term>(*this);
      co_await term_->run_term(election_, stop);
      term_.reset();
    }
  }
}

Task<Result<BalancerStatus>> BalancerService::get_status(rpc::CallContext context) {
  const std::shared_ptr<Term> term = term_;
  if (!term || !election_.is_leader()) {
    co_return BalancerStatus{};
  }
  const TimePoint now = runtime_.executor.get_time();
  std::string waiting_for = co_await term->describe_wait(
      context.stop, now + std::min(max_status_delay, (context.deadline - now) / 2));
  co_return BalancerStatus{.is_leader = true,
                           .is_settled = waiting_for.empty(),
                           .is_regrouping = term->is_regrouping(),
                           .waiting_for = std::move(waiting_for)};
}

}  // namespace tabletdb::balancer
