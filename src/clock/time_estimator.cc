#include "clock/time_estimator.h"

#include <ranges>

#include "runtime/cluster_clock_wait.h"

namespace tabletdb::cluster_time {

namespace {

constexpr std::size_t max_source_count = 5;
// Nodes that are not established are sources only up to this count, which outvotes one faulty source.
constexpr std::size_t min_source_count = 3;
constexpr Duration establishment_duration = 10s;
constexpr Duration reachability_timeout = 10s;

constexpr Duration fast_poll_interval = 50ms;
constexpr Duration regular_poll_interval = 250ms;
// Limits a source, and a node that looks for one, to 1,000 calls per second.
constexpr Duration poll_interval_per_node = 1ms;
// How much later than planned a round can end before the process counts as having been paused.
constexpr Duration max_update_delay = 2s;

// Toward the wall clocks, and toward the other sources. The first is larger, because an asymmetric delay
// biases the second in the same direction on every source.
constexpr double steering_rate = 200e-6;
constexpr double convergence_rate = 50e-6;
constexpr double max_slew_rate = steering_rate + convergence_rate;
constexpr double max_healthy_drift_rate = 2000e-6;  // ntpd slews by up to 500e-6.
// Skew reports lag by two rounds, so a full correction in each round would oscillate.
constexpr int steering_divisor = 4;

// Two sides of a partition drift apart, and both can take writes with consistency_floor ONE. The limit keeps
// the commit wait tolerable while most nodes are down for long.
constexpr Offset max_isolation_margin = 25ms;

// The spread of a majority's wall clocks from which cluster time can start at once, and at all.
constexpr Offset negligible_spread = 10ms;
constexpr Offset max_spread = 5s;
// While a node is absent, one slow clock can set the time, so its error must be below the unit of a TTL.
constexpr Offset max_spread_without_all_nodes = 900ms;

// From the registration of a node until its clock has had its vote.
constexpr Duration provisional_duration = 5s;
constexpr Offset max_confirming_skew = 1s;

}  // namespace

TimeEstimator::TimeEstimator(const Clock& clock, NodeId local_node, std::uint64_t run_id)
    : clock_(clock),
      local_node_(local_node),
      run_id_(run_id),
      start_time_(clock.get_time()),
      update_time_(start_time_),
      step_end_time_(start_time_),
      resume_time_(start_time_),
      majority_contact_time_(start_time_) {}

void TimeEstimator::set_membership(Membership membership) {
  if (time_ && !membership_.has_tables && membership.nodes.size() > membership_.nodes.size()) {
    provisional_end_time_ = clock_.get_time() + provisional_duration;
  }
  membership_ = std::move(membership);
  std::erase_if(peers_,
                [&](const auto& peer) { return !std::ranges::binary_search(membership_.nodes, peer.first); });
}

// Each node that cannot be a source adds two candidates, so the search covers any cluster in a few rounds.
std::vector<NodeId> TimeEstimator::list_peers_to_poll() const {
  std::vector<NodeId> nodes;
  std::size_t source_count = 0;
  std::size_t limit = max_source_count;
  for (const NodeId node : membership_.nodes) {
    if (source_count == max_source_count || nodes.size() == limit) {
      break;
    }
    if (node == local_node_) {
      source_count += is_established() ? 1 : 0;
      continue;
    }
    nodes.push_back(node);
    if (const PeerClock* peer = find_reachable_peer(node);
        peer != nullptr && peer->get_response().is_established) {
      ++source_count;
    } else if (peers_.contains(node)) {
      limit += 2;
    }
  }
  return nodes;
}

Duration TimeEstimator::get_poll_interval() const {
  return std::max(has_estimate_ && membership_.has_tables ? regular_poll_interval : fast_poll_interval,
                  poll_interval_per_node * std::ssize(membership_.nodes));
}

TimeRequest TimeEstimator::create_request() const {
  if (!time_) {
    return {};
  }
  return {SkewReport{time_->epoch, get_wall_offset() - time_->offset}};
}

TimeResponse TimeEstimator::handle_request(NodeId caller, const TimeRequest& request) {
  const TimePoint now = clock_.get_time();
  if (request.report) {
    survey_.add_report(caller, *request.report, now);
  }
  return {.run_id = run_id_,
          .monotonic_time = to_offset(now),
          .wall_offset = get_wall_offset(),
          .time = time_,
          .is_established = is_established(),
          .has_majority = time_ && survey_.has_majority(membership_),
          .is_provisional = now < provisional_end_time_};
}

void TimeEstimator::begin_exchange(NodeId peer) { peers_.try_emplace(peer); }

void TimeEstimator::add_response(NodeId peer, const TimeResponse& response, TimePoint send_time) {
  if (clock_.get_time() < send_time) {
    return;
  }
  PeerClock peer_clock(response, send_time, clock_.get_time());
  std::optional<PeerClock>& known = peers_[peer];
  if (known) {
    peer_clock.merge_earlier(*known);
  }
  known = peer_clock;
}

std::optional<TimeEstimate> TimeEstimator::update_estimate() {
  const TimePoint now = clock_.get_time();
  const Duration elapsed = now - std::exchange(update_time_, now);
  const Duration lifetime = get_poll_interval() + max_update_delay;
  has_estimate_ = false;
  is_waiting_for_spread_ = false;
  if (elapsed < Duration::zero() || elapsed > lifetime) {
    resume_time_ = now;
    step_end_time_ = std::min(step_end_time_, now);
    needs_contact_ = true;
    return std::nullopt;
  }
  if (!find_newest_epoch()) {
    try_set_time_from_wall_clocks();
    return std::nullopt;  // The next round shows whether another node has set it too.
  }
  const Epoch epoch = *find_newest_epoch();
  const Sources sources = select_sources(epoch);
  const OffsetInterval offset = compute_majority_interval(sources.offsets, sources.offsets.size());
  if (!time_ || time_->epoch != epoch) {
    begin_epoch({epoch});
    established_time_ = now + establishment_duration;
  }
  time_ = {epoch, sources.has_local_node ? std::clamp(time_->offset, offset.lower, offset.upper)
                                         : offset.get_midpoint()};
  const SkewReport report = *create_request().report;
  // Of two copies that differ, as after a suspend, the one that its own wall clock contradicts is dropped.
  if (offset.get_width() > max_clock_uncertainty && std::chrono::abs(report.skew) > offset.get_width() / 2 &&
      (time_->offset == offset.lower || time_->offset == offset.upper)) {
    time_.reset();
    return std::nullopt;
  }
  survey_.add_report(local_node_, report, now);
  survey_.remove_stale_reports(membership_, epoch, now - lifetime);
  update_contact(sources.peer_drift_rates);
  if (needs_contact_ && membership_.nodes.size() > 1) {
    return std::nullopt;
  }
  const Correction correction =
      survey_.compute_correction(membership_, !membership_.has_tables || is_provisional());
  if (correction.is_step && std::chrono::abs(correction.offset) > offset.get_width()) {
    set_time(offset.get_midpoint() + correction.offset);
    return std::nullopt;
  }
  if (now < step_end_time_ || (is_provisional() && !is_confirmed_by_wall_clocks())) {
    return TimeEstimate{epoch, now, now, {-to_offset(now), offset.upper}};  // Withdraws the last estimate.
  }
  const Offset previous_offset = time_->offset;
  slew_time(offset, correction.offset, elapsed);
  const Offset slew_margin = std::chrono::abs(time_->offset - previous_offset);
  const double rate = local_drift_rate_ + max_slew_rate;
  const Offset isolation_margin =
      std::clamp(compute_drift(rate, now - majority_contact_time_), Offset::zero(), max_isolation_margin);
  has_estimate_ = true;
  return TimeEstimate{epoch, now, now + lifetime, offset.add_margin(slew_margin + isolation_margin), rate};
}

Offset TimeEstimator::get_wall_offset() const {
  return clock_.get_wall_time().time_since_epoch() - to_offset(clock_.get_time());
}

bool TimeEstimator::is_established() const { return time_ && clock_.get_time() >= established_time_; }

bool TimeEstimator::is_provisional() const {
  return clock_.get_time() < provisional_end_time_ ||
         std::ranges::any_of(
             list_reachable_peers(),
             [&](const PeerClock* peer) {
               return peer->get_response().is_provisional &&
                      clock_.get_time() - peer->get_send_time() < max_update_delay;
             });
}

// Two clocks that agree are taken as right, as in the SkewSurvey, and so is that of the only node.
bool TimeEstimator::is_confirmed_by_wall_clocks() const {
  const auto is_confirming = [&](Offset wall_offset) {
    return std::chrono::abs(wall_offset - time_->offset) < max_confirming_skew;
  };
  const auto peer_count = std::ranges::count_if(list_reachable_peers(), [&](const PeerClock* peer) {
    return is_confirming(peer->get_offset(clock_.get_time()).get_midpoint() +
                         peer->get_response().wall_offset);
  });
  return peer_count + (is_confirming(get_wall_offset()) ? 1 : 0) >=
         std::min(2Z, std::ssize(membership_.nodes));
}

const PeerClock* TimeEstimator::find_reachable_peer(NodeId node) const {
  const auto entry = peers_.find(node);
  if (entry == peers_.end() || !entry->second) {
    return nullptr;
  }
  const TimePoint now = clock_.get_time();
  const TimePoint send_time = entry->second->get_send_time();
  return std::max(resume_time_, now - reachability_timeout) <= send_time && send_time <= now ? &*entry->second
                                                                                             : nullptr;
}

std::vector<const PeerClock*> TimeEstimator::list_reachable_peers() const {
  std::vector<const PeerClock*> peers;
  for (const NodeId node : peers_ | std::views::keys) {
    if (const PeerClock* peer = find_reachable_peer(node)) {
      peers.push_back(peer);
    }
  }
  return peers;
}

std::optional<Epoch> TimeEstimator::find_newest_epoch() const {
  const auto get_epoch = [](const NodeTime& time) { return time.epoch; };
  std::optional<Epoch> epoch = time_.transform(get_epoch);
  for (const PeerClock* peer : list_reachable_peers()) {
    epoch = std::max(epoch, peer->get_response().time.transform(get_epoch));
  }
  return epoch;
}

TimeEstimator::Sources TimeEstimator::select_sources(Epoch epoch) const {
  const TimePoint now = clock_.get_time();
  Sources sources;
  const auto add_sources = [&](bool selects_established, std::size_t limit) {
    for (const NodeId node : membership_.nodes) {
      if (sources.offsets.size() >= limit) {
        return;
      }
      if (const PeerClock* peer = find_reachable_peer(node)) {
        const TimeResponse& response = peer->get_response();
        if (response.time && response.time->epoch == epoch &&
            response.is_established == selects_established) {
          // The peer slews once in a round, so it can apply a whole round's amount just after its response.
          const Duration slew_duration = now - peer->get_send_time() + get_poll_interval();
          sources.offsets.push_back(peer->get_offset(now)
                                        .add_offset(response.time->offset)
                                        .add_margin(compute_drift(max_slew_rate, slew_duration)));
          sources.peer_drift_rates.push_back(peer->get_drift_rate());
        }
      } else if (node == local_node_ && time_ && time_->epoch == epoch &&
                 is_established() == selects_established) {
        sources.offsets.push_back({time_->offset, time_->offset});
        sources.has_local_node = true;
      }
    }
  };
  add_sources(true, max_source_count);
  add_sources(false, min_source_count);
  return sources;
}

void TimeEstimator::begin_epoch(NodeTime time) {
  if (time_ && membership_.has_tables) {
    step_end_time_ = clock_.get_time() + (2 * std::max(get_poll_interval(), regular_poll_interval));
  }
  time_ = time;
}

// The epoch is the new time if possible, so that of two nodes that set it concurrently the later one wins.
void TimeEstimator::set_time(Offset offset) {
  const TimePoint now = clock_.get_time();
  begin_epoch({std::max((to_offset(now) + offset).count(), time_ ? time_->epoch + 1 : 0), offset});
  established_time_ = now;
  majority_contact_time_ = now;
}

// A wrong minority cannot put the lower bound ahead of the true time. It can put it behind by the spread, so
// waiting for that long keeps cluster time from starting below its value when the last node stopped.
void TimeEstimator::try_set_time_from_wall_clocks() {
  const TimePoint now = clock_.get_time();
  const Offset wall_offset = get_wall_offset();
  std::vector<OffsetInterval> offsets{{wall_offset, wall_offset}};
  for (const PeerClock* peer : list_reachable_peers()) {
    const Offset offset = peer->get_offset(now).get_midpoint() + peer->get_response().wall_offset;
    offsets.push_back({offset, offset});
  }
  if (!membership_.is_known || offsets.size() < get_majority_count(membership_.nodes.size())) {
    return;
  }
  const Offset spread_limit =
      offsets.size() == membership_.nodes.size() ? max_spread : max_spread_without_all_nodes;
  const OffsetInterval majority = compute_majority_interval(std::move(offsets), membership_.nodes.size());
  const bool has_waited = majority.get_width() <= negligible_spread + (now - start_time_);
  is_waiting_for_spread_ = !has_waited && majority.get_width() <= max_spread;
  if (has_waited && majority.get_width() <= spread_limit) {
    set_time(majority.lower);
  }
}

// Drift against most sources is that of the local clock.
void TimeEstimator::update_contact(std::vector<double> peer_drift_rates) {
  if (peer_drift_rates.empty()) {
    needs_contact_ = needs_contact_ || local_drift_rate_ > max_healthy_drift_rate;
  } else {
    std::ranges::sort(peer_drift_rates);
    local_drift_rate_ = peer_drift_rates[(peer_drift_rates.size() - 1) / 2];
    needs_contact_ = false;
  }
  for (const PeerClock* peer : list_reachable_peers()) {
    if (peer->get_response().has_majority) {
      majority_contact_time_ = std::max(majority_contact_time_, peer->get_send_time());
    }
  }
  if (survey_.has_majority(membership_)) {
    majority_contact_time_ = clock_.get_time();
  }
}

void TimeEstimator::slew_time(OffsetInterval cluster_offset, Offset correction, Duration elapsed) {
  if (local_drift_rate_ > max_healthy_drift_rate) {
    return;
  }
  Offset& offset = time_->offset;
  const auto slew = [&](Offset distance, double rate) {
    const Offset limit = std::chrono::floor<Offset>(rate * elapsed);
    offset += std::clamp(distance, -limit, limit);
  };
  // Without a majority nothing would cancel the bias, so a copy moves only while it is provably apart.
  if (survey_.has_majority(membership_) || offset == cluster_offset.lower || offset == cluster_offset.upper) {
    slew(cluster_offset.get_midpoint() - offset, convergence_rate);
  }
  slew(correction / steering_divisor, steering_rate);
}

}  // namespace tabletdb::cluster_time
