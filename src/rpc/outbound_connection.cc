#include "rpc/outbound_connection.h"

#include "base/codec.h"
#include "runtime/scoped_timer.h"
#include "runtime/task_group.h"

namespace tabletdb::rpc {

namespace {

// A ping is sent only after this much silence, so a busy connection carries none.
constexpr Duration heartbeat_interval = 200ms;
// While calls accumulate, the answer tells a slow peer from a paused one, so the ping is sent sooner.
constexpr std::size_t backlog_call_count = 16;
constexpr std::size_t backlog_bytes = mebibyte;
constexpr Duration backlog_heartbeat_interval = 10ms;
// TCP retransmits with exponential backoff, so after a long outage a new connection works much sooner.
constexpr Duration retirement_timeout = 2s;
// A peer that has recently answered late gets this multiple of that delay before it counts as silent.
constexpr int delay_allowance_factor = 4;
constexpr Duration max_delay_allowance = 4s;
// An idle connection waits at least this long for the answer to the ping of another one.
constexpr Duration min_shared_ping_timeout = 5ms;
// Pings that only renew an allowance are this many lasting round trips apart. Otherwise a network that is
// slow because it is saturated would get the pings of all idle connections in addition.
constexpr int renewal_round_trip_count = 32;
// Stores are rare, so that the shards keep their copies of the cache line.
constexpr Duration node_receive_time_resolution = 2ms;
constexpr Duration direct_idle_timeout = 10s;
// Calls beyond this stay in the queue, from which a timeout can still remove them unsent.
constexpr std::size_t max_buffered_request_bytes = 256 * kibibyte;

}  // namespace

OutboundConnection::OutboundConnection(Runtime& runtime, CallQueue& unsent_calls,
                                       PositionList& seen_positions, PeerReceiveTime& node_receive_time,
                                       const NoticeHooks& notice_hooks,
                                       std::unique_ptr<Connection> connection, const std::stop_token& stop)
    : executor_(runtime.executor),
      cluster_clock_(runtime.cluster_clock),
      unsent_calls_(unsent_calls),
      seen_positions_(seen_positions),
      node_receive_time_(node_receive_time),
      notice_hooks_(notice_hooks),
      stream_(std::move(connection), stop) {}

Task<Result<>> OutboundConnection::perform_handshake(Handshake handshake, VersionRange versions) {
  is_direct_ = handshake.shard.has_value();
  const TimePoint start_time = executor_.get_time();
  bool has_timed_out = false;
  const ScopedTimer timer(executor_, executor_.get_deadline(handshake_timeout), [&] {
    has_timed_out = true;
    stream_.shut_down();
  });
  stream_.send_frame({.type = FrameType::handshake}, encode_handshake(handshake, versions));
  Result<> result = co_await stream_.flush();
  if (result) {
    result = co_await stream_.read_first_frame([this](const Frame& frame) -> Result<> {
      ASSIGN_OR_RETURN(agreement_, decode_handshake_reply(frame));
      return {};
    });
  }
  if (has_timed_out) {
    co_return make_error(ErrorCode::timeout, "no handshake reply in {} s", handshake_timeout / 1s);
  }
  record_round_trip(start_time);
  last_receive_time_ = executor_.get_time();
  co_return result;
}

Task<> OutboundConnection::run() {
  TaskGroup tasks(co_await get_task_context());
  tasks.spawn(stream_.run_writer([this] { send_queued_calls(); }));
  tasks.spawn(run_heartbeats());
  co_await read_results();
  co_await tasks.join();
}

Task<Error> OutboundConnection::wait_until_retired() {
  co_await state_changed_.wait_until([this] { return retirement_cause_.has_value(); });
  co_return *retirement_cause_;
}

void OutboundConnection::send_queued_calls() {
  const bool had_backlog = has_backlog();
  while (unsent_calls_.get_call_count() > 0 && !retirement_cause_ && !stream_.is_shut_down() &&
         stream_.get_buffered_output_bytes() < max_buffered_request_bytes) {
    PendingCall& call = unsent_calls_.pop_call();
    const Bytes request = std::move(call.request);
    if (const FormatVersion version = peek_format_version(request); version > agreement_.format_version) {
      call.complete(make_refusal(ErrorCode::unavailable,
                                 "the request has format version {}, but {} supports only up to {}", version,
                                 stream_.get_peer(), agreement_.format_version));
      continue;
    }
    stream_.announce_epoch(FrameType::ping, cluster_clock_.get_newest_epoch());
    stream_.send_frame({FrameType::request, call.shard, sent_calls_.add_call(call), call.verb,
                        call.deadline - executor_.get_time(), call.has_late_requests, call.priority},
                       request);
    unanswered_bytes_ += request.size();
  }
  if (!had_backlog && has_backlog()) {
    state_changed_.notify_all();
  }
}

bool OutboundConnection::has_backlog() const {
  return sent_calls_.get_call_count() >= backlog_call_count || unanswered_bytes_ >= backlog_bytes;
}

bool OutboundConnection::is_responsive(Duration timeout) const {
  return !retirement_cause_ && (!unanswered_ping_time_ ||
                                executor_.get_time() < *unanswered_ping_time_ + timeout + delay_allowance_);
}

void OutboundConnection::record_round_trip(TimePoint start_time) {
  std::shift_right(round_trips_.begin(), round_trips_.end(), 1);
  round_trips_.front() = executor_.get_time() - start_time;
  delay_allowance_ = std::min(delay_allowance_factor * std::ranges::max(round_trips_), max_delay_allowance);
}

void OutboundConnection::record_receipt() {
  last_receive_time_ = executor_.get_time();
  unanswered_bytes_ = 0;
  const std::optional<TimePoint> ping_time = std::exchange(unanswered_ping_time_, std::nullopt);
  if (ping_time) {
    record_round_trip(*ping_time);
  }
  if (ping_time || last_receive_time_ - node_receive_time_resolution >
                       node_receive_time_.load(std::memory_order_relaxed)) {
    node_receive_time_.store(last_receive_time_, std::memory_order_relaxed);
  }
}

// Of the idle connections to a node, that which has received last sends the next ping. One with a large
// allowance also sends its own, which renew that: soon after one late answer, and rarely while all are late.
TimePoint OutboundConnection::get_ping_time(Duration interval) const {
  const TimePoint node_time = node_receive_time_.load(std::memory_order_relaxed);
  if (sent_calls_.get_call_count() > 0 || node_time <= last_receive_time_) {
    return last_receive_time_ + interval;
  }
  const TimePoint shared_time =
      node_time + interval + std::max(delay_allowance_ / 2, min_shared_ping_timeout);
  if (delay_allowance_ <= interval) {
    return shared_time;
  }
  const Duration lasting_round_trip = std::min(round_trips_[0], round_trips_[1]);
  return std::min(shared_time, last_receive_time_ + std::clamp(renewal_round_trip_count * lasting_round_trip,
                                                               interval, max_delay_allowance));
}

Task<> OutboundConnection::read_results() {
  const FrameStream::FrameHandler handler = std::bind_front(&OutboundConnection::handle_frame, this);
  Result<> result;
  while (result) {
    result = co_await stream_.read_frames(handler);
    if (result) {
      record_receipt();
    }
  }
  stream_.shut_down();
  const Error error{ErrorCode::connection_lost,
                    fmt::format("lost the RPC connection to {}: {}", stream_.get_peer(), result.error())};
  sent_calls_.fail_calls(error);
  retire(error);
}

Result<> OutboundConnection::handle_frame(const Frame& frame) {
  if (frame.header.type == FrameType::response || frame.header.type == FrameType::error) {
    sent_calls_.complete_call(frame.header.call_id, decode_call_result(frame));
  } else if (frame.header.type == FrameType::position) {
    ASSIGN_OR_RETURN(const auto position, decode<DurablePosition>(frame.payload));
    advance_position(seen_positions_, frame.header.shard, position);
  } else if (frame.header.type == FrameType::notice) {
    notice_hooks_.on_notice(frame.payload);
  } else if (frame.header.type == FrameType::pong) {
    cluster_clock_.observe_epoch(decode_epoch(frame));
  } else {
    return make_unexpected_frame_error(frame);
  }
  return {};
}

Task<> OutboundConnection::run_heartbeats() {
  while (!stream_.is_shut_down()) {
    const TimePoint now = executor_.get_time();
    if (is_direct_ && sent_calls_.get_call_count() == 0 && !unanswered_ping_time_) {
      if (now >= last_receive_time_ + direct_idle_timeout) {
        retire({ErrorCode::closed, "the connection is idle"});
        stream_.shut_down();
        break;
      }
      co_await state_changed_.wait({}, now + heartbeat_interval);
      continue;
    }
    const Duration interval = has_backlog() ? backlog_heartbeat_interval : heartbeat_interval;
    const TimePoint ping_time = get_ping_time(interval);
    if (!unanswered_ping_time_ && now >= ping_time) {
      send_ping();
    } else if (unanswered_ping_time_ &&
               now >= *unanswered_ping_time_ + retirement_timeout + delay_allowance_) {
      retire({ErrorCode::timeout, fmt::format("no heartbeat reply in {} s", retirement_timeout / 1s)});
    }
    if (retirement_cause_ && sent_calls_.get_call_count() == 0) {
      stream_.shut_down();
      break;
    }
    co_await state_changed_.wait({}, unanswered_ping_time_ ? now + interval : ping_time);
  }
}

void OutboundConnection::send_ping() {
  unanswered_ping_time_ = executor_.get_time();
  stream_.send_frame({.type = FrameType::ping});
}

void OutboundConnection::retire(Error cause) {
  if (!retirement_cause_) {
    retirement_cause_ = std::move(cause);
  }
  state_changed_.notify_all();
}

}  // namespace tabletdb::rpc
