#include "topology/etcd/etcd_store.h"

#include <algorithm>
#include <ranges>

#include <boost/url/parse.hpp>

#include "runtime/stop_scope.h"
#include "runtime/task_group.h"
#include "topology/etcd/etcd_pager.h"
#include "topology/metadata_keys.h"

namespace tabletdb::topology {

namespace {

constexpr Duration request_timeout = 2s;
// After a slower response another member is tried, because the cluster leader's term could lapse.
constexpr Duration slow_response_duration = 400ms;
// How long a member is not tried for that reason after a slow response, and after a failure.
constexpr Duration slow_member_retention = 10s;
constexpr Duration failed_member_retention = 5min;
// The JSON gateway parses and re-encodes a request before etcd sees it.
constexpr Duration request_timeout_per_kibibyte = 4ms;
// Several heartbeats of the cluster leader, which every node's watch includes.
constexpr Duration watch_idle_timeout = 2s;
// etcd is silent while it prepares a backlog, and starts again after a reconnection. So the timeout for the
// first batch doubles up to this.
constexpr Duration max_backlog_timeout = 32s;
// etcd 3.4.16 silently skips changes when a compaction overtakes a watch whose receiver does not read. A
// connection is therefore used for less than the minute for which LeaderElection keeps the history.
constexpr Duration watch_connection_lifetime = 50s;
// An operator can compact at any time. But etcd skips changes only after its queue for the connection has
// filled, which takes at least 128 batches, so this many batches from the start of a connection have no gap.
constexpr std::size_t max_watch_batch_count = 128;
constexpr Duration watch_reconnect_delay = 50ms;
// Pages after the first may wait behind the listings of all other nodes, because a listing that fails starts
// again and so adds to the overload.
constexpr Duration later_page_timeout = 30s;

// Turns the pieces of one watch response into batches of whole transactions.
class WatchStream {
 public:
  WatchStream(Revision& revision, const std::function<void(Listing)>& on_changes)
      : revision_(revision), start_revision_(revision), on_changes_(on_changes) {}

  Result<> consume_bytes(BytesView bytes) {
    for (std::size_t end = bytes.find('\n'); end != BytesView::npos; end = bytes.find('\n')) {
      line_ += bytes.substr(0, end);
      bytes.remove_prefix(end + 1);
      RETURN_IF_ERROR(consume_line(std::exchange(line_, {})));
    }
    line_ += bytes;
    return {};
  }

  [[nodiscard]] bool is_created() const { return member_revision_ > 0 && !is_member_behind(); }
  [[nodiscard]] bool is_member_behind() const {
    return member_revision_ > 0 && member_revision_ < start_revision_;
  }
  [[nodiscard]] bool is_awaiting_backlog() const {
    return revision_ == start_revision_ && revision_ < member_revision_;
  }
  // The incomplete last line, which is where etcd puts the reason for refusing a watch.
  [[nodiscard]] BytesView get_remainder() const { return line_; }

 private:
  Result<> consume_line(BytesView line) {
    ASSIGN_OR_RETURN(etcd::Response response, etcd::parse_response(line));
    if (response.is_watch_created) {
      member_revision_ = response.revision;
    }
    if (is_member_behind()) {
      return make_error(ErrorCode::unavailable, "the watch is at revision {}, but etcd is at revision {}",
                        revision_, member_revision_);
    }
    std::ranges::move(response.entries, std::back_inserter(fragments_));
    if (!response.has_more && !fragments_.empty()) {
      revision_ = response.last_event_revision;
      on_changes_({revision_, std::exchange(fragments_, {})});
      if (++batch_count_ == max_watch_batch_count) {
        return make_error(ErrorCode::timeout, "the connection of the watch has expired after {} batches",
                          batch_count_);
      }
    }
    return {};
  }

  Revision& revision_;
  Revision start_revision_;
  Revision member_revision_ = 0;  // When it created the watch.
  const std::function<void(Listing)>& on_changes_;
  std::size_t batch_count_ = 0;
  Bytes line_;
  std::vector<KeyValue> fragments_;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoint_urls,
            std::string source_host)
      : runtime_(runtime),
        http_client_(http_client),
        endpoint_urls_(std::move(endpoint_urls)),
        source_host_(std::move(source_host)),
        preferred_index_(runtime.random() % endpoint_urls_.size()) {}

  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override {
    CO_ASSIGN_OR_RETURN(etcd::Response response, co_await read_range({.key = std::move(key)}, stop));
    co_return response.entries.empty() ? std::nullopt : std::move(response.entries.front().value);
  }

  Task<Result<Listing>> list_prefix(std::string prefix, std::stop_token stop) override {
    etcd::Pager pager(prefix);
    Listing listing;
    for (bool has_more = true; has_more;) {
      Result<etcd::Response> page = co_await read_range(pager.get_request(), stop);
      if (page) {
        has_more = pager.advance_past(*page);
        std::ranges::move(page->entries, std::back_inserter(listing.entries));
      } else if (page.error().code == ErrorCode::not_found || page.error().code == ErrorCode::conflict) {
        // A compaction or a restore has removed the revision of the listing, so the caller starts again.
        co_return make_error(ErrorCode::unavailable, "{}", page.error());
      } else if (page.error().code != ErrorCode::invalid_argument || !pager.reduce_limit()) {
        co_return std::unexpected(std::move(page).error());
      }
    }
    listing.revision = pager.get_request().revision;
    co_return listing;
  }

  Task<Result<Revision>> commit(Transaction transaction, std::stop_token stop) override {
    CO_RETURN_IF_ERROR(check_format_versions(transaction, runtime_.version_gate));
    const Result<etcd::Response> response = co_await call_any_member(
        "kv/txn", etcd::format_transaction_request(transaction), Repetition::forbidden, stop);
    if (!response && response.error().code == ErrorCode::disk_full) {
      Error error{ErrorCode::unavailable, response.error().message};
      const bool is_refused = co_await has_unapplied_change(transaction, stop);
      error.set_may_be_applied(!is_refused);
      co_return std::unexpected(std::move(error));
    }
    CO_RETURN_IF_ERROR(response);
    if (!response->has_succeeded) {
      co_return make_refusal(ErrorCode::conflict, "the metadata was changed concurrently");
    }
    co_return response->revision;
  }

  Task<Error> watch_prefix(std::string prefix, Revision revision, std::function<void(Listing)> on_changes,
                           std::stop_token stop) override {
    std::size_t refusal_count = 0;
    std::size_t index = preferred_index_;
    Duration backlog_timeout = watch_idle_timeout;
    do {
      WatchStream stream(revision, on_changes);
      Error error = co_await watch_member(index, etcd::format_watch_request(prefix, revision + 1), stream,
                                          backlog_timeout, stop);
      if (stream.is_member_behind()) {
        // A linearizable read tells a restored etcd from a member that only lags.
        const Result<etcd::Response> current = co_await read_range({.key = prefix}, stop);
        if (current && current->revision < revision) {
          error.code = ErrorCode::not_found;
        }
      }
      refusal_count = stream.is_created() ? 0 : refusal_count + 1;
      if (stream.is_created()) {
        backlog_timeout = stream.is_awaiting_backlog() ? std::min(2 * backlog_timeout, max_backlog_timeout)
                                                       : watch_idle_timeout;
      }
      if (!stop.stop_requested() &&
          (error.code == ErrorCode::not_found || refusal_count == endpoint_urls_.size())) {
        co_return add_endpoint(index, error);
      }
      runtime_.sync_points.mark("topology.etcd_watch_reconnected");
      index = (index + 1) % endpoint_urls_.size();
    } while (co_await sleep_for(watch_reconnect_delay, stop));
    co_return check_stop(stop).error();
  }

  Task<Result<>> compact_history(Revision revision, std::stop_token stop) override {
    const auto response = co_await call_any_member("kv/compaction", etcd::format_compaction_request(revision),
                                                   Repetition::safe, stop);
    if (!response && response.error().code == ErrorCode::conflict) {
      co_return make_error(ErrorCode::invalid_argument, "{}", response.error());
    }
    if (!response && response.error().code != ErrorCode::not_found) {
      co_return std::unexpected(response.error());
    }
    co_return {};
  }

  Task<Result<RaftOffsetBounds>> read_raft_offset(std::stop_token stop) {
    const etcd::RangeRequest request{.key = std::string(freeze_key)};  // Only the revision is used.
    CO_ASSIGN_OR_RETURN(const etcd::Response before, co_await read_range(request, stop));
    CO_ASSIGN_OR_RETURN(const etcd::Response status,
                        co_await call_any_member("maintenance/status", "{}", Repetition::safe, stop));
    CO_ASSIGN_OR_RETURN(const etcd::Response after, co_await read_range(request, stop));
    // A status is not linearizable.
    if (status.revision < before.revision || status.raft_index <= 0) {
      co_return make_error(ErrorCode::unavailable,
                           "an etcd member is at revision {} and Raft index {}, but etcd is at revision {}",
                           status.revision, status.raft_index, before.revision);
    }
    co_return RaftOffsetBounds{status.raft_index - after.revision, status.raft_index - before.revision};
  }

 private:
  enum class Repetition : std::uint8_t { safe, forbidden };

  // Of a member's last slow or failed request.
  struct Latency {
    Duration duration{};
    TimePoint expiry_time = TimePoint::min();
  };

  [[nodiscard]] HttpRequest make_request(std::size_t index, std::string_view method, Bytes body,
                                         Duration timeout = request_timeout) const {
    timeout += request_timeout_per_kibibyte * std::ssize(body) / 1024;
    // With `hasleader`, a member without a leader refuses requests and ends its watches.
    return {.method = "POST",
            .url = fmt::format("{}/v3/{}", endpoint_urls_[index], method),
            .headers = {{"Content-Type", "application/json"}, {"Grpc-Metadata-hasleader", "true"}},
            .body = std::move(body),
            .timeout = timeout,
            .source_host = source_host_};
  }

  [[nodiscard]] Error add_endpoint(std::size_t index, const Error& error) const {
    return add_context(error, "etcd at {}", endpoint_urls_[index]).error();
  }

  Task<Result<etcd::Response>> read_range(const etcd::RangeRequest& request, std::stop_token stop) {
    return call_any_member("kv/range", etcd::format_range_request(request), Repetition::safe, std::move(stop),
                           request.revision == 0 ? request_timeout : later_page_timeout);
  }

  Task<Result<etcd::Response>> call_any_member(std::string_view method, Bytes body, Repetition repetition,
                                               std::stop_token stop, Duration timeout = request_timeout) {
    const std::size_t first_index = preferred_index_;
    for (std::size_t attempt = 0;; ++attempt) {
      const std::size_t index = (first_index + attempt) % endpoint_urls_.size();
      const TimePoint start_time = runtime_.executor.get_time();
      const Result<HttpResponse> reply =
          co_await http_client_.send(make_request(index, method, body, timeout), stop);
      Result<etcd::Response> response = reply.and_then(
          [](const HttpResponse& http_response) { return etcd::parse_response(http_response.body); });
      if (response) {
        record_response(index, runtime_.executor.get_time() - start_time);
        co_return response;
      }
      const ErrorCode code = response.error().code;
      const bool has_member_failed = is_transient(code) && code != ErrorCode::cancelled;
      if (has_member_failed && preferred_index_ == index) {
        // A refusal is immediate, so that member can be tried again soon.
        const Duration retention =
            code == ErrorCode::unavailable ? slow_member_retention : failed_member_retention;
        latencies_[index] = {request_timeout, runtime_.executor.get_deadline(retention)};
        preferred_index_ = (index + 1) % endpoint_urls_.size();
      }
      const bool can_repeat =
          has_member_failed && (repetition == Repetition::safe || !response.error().may_be_applied());
      if (!can_repeat || attempt + 1 == endpoint_urls_.size()) {
        co_return std::unexpected(add_endpoint(index, response.error()));
      }
    }
  }

  void record_response(std::size_t index, Duration duration) {
    // An outage of all members says nothing about any one of them.
    if (std::ranges::all_of(latencies_,
                            [](const Latency& latency) { return latency.duration >= request_timeout; })) {
      std::ranges::fill(latencies_, Latency());
    }
    if (duration <= slow_response_duration) {
      return;
    }
    const TimePoint now = runtime_.executor.get_time();
    latencies_[index] = {duration, now + slow_member_retention};
    for (std::size_t offset = 1; offset < latencies_.size() && preferred_index_ == index; ++offset) {
      const std::size_t other = (index + offset) % latencies_.size();
      if (latencies_[other].expiry_time <= now ||
          latencies_[other].duration < std::min(duration, request_timeout) / 2) {
        preferred_index_ = other;
      }
    }
  }

  // True if a key that `transaction` would change still has the value of its condition.
  Task<bool> has_unapplied_change(const Transaction& transaction, std::stop_token stop) {
    for (const KeyValue& condition : transaction.conditions | std::views::reverse) {
      const auto change = std::ranges::find(transaction.changes, condition.key, &KeyValue::key);
      if (change != transaction.changes.end() && change->value != condition.value) {
        const auto value = co_await get_value(condition.key, stop);
        co_return value && *value == condition.value;
      }
    }
    co_return false;
  }

  // Feeds `stream` until the connection fails, is idle or expires.
  Task<Error> watch_member(std::size_t index, Bytes body, WatchStream& stream, Duration backlog_timeout,
                           std::stop_token stop) {
    const TimePoint expiry_time = runtime_.executor.get_time() + watch_connection_lifetime;
    StopScope disconnect(stop);
    std::optional<Error> failure;
    TimePoint idle_deadline = runtime_.executor.get_time() + watch_idle_timeout;
    TaskGroup watchdog(runtime_.executor);
    watchdog.spawn([&]() -> Task<> {
      // The first batch can move idle_deadline back.
      while (co_await sleep_until(std::min(idle_deadline, runtime_.executor.get_time() + watch_idle_timeout),
                                  watchdog.get_stop_token())) {
        if (runtime_.executor.get_time() >= idle_deadline) {
          failure = failure.value_or(Error{ErrorCode::timeout, "the watch received nothing"});
          disconnect.request_stop();
          break;
        }
      }
    });

    HttpRequest request = make_request(index, "watch", std::move(body));
    request.timeout = 0s;
    request.on_body = [&](BytesView bytes) {
      if (disconnect.get_token().stop_requested()) {
        return;
      }
      const TimePoint now = runtime_.executor.get_time();
      const Result<> result = now < expiry_time
                                  ? stream.consume_bytes(bytes)
                                  : make_error(ErrorCode::timeout, "the connection of the watch has expired");
      idle_deadline = now + (stream.is_awaiting_backlog() ? backlog_timeout : watch_idle_timeout);
      if (!result) {
        failure = result.error();
        disconnect.request_stop();
      }
    };
    const Result<HttpResponse> reply = co_await http_client_.send(std::move(request), disconnect.get_token());
    co_await watchdog.close();
    const Error closed{ErrorCode::connection_lost, "the watch was closed"};
    co_return failure.value_or(reply.error_or(
        stream.get_remainder().empty() ? closed
                                       : etcd::parse_response(stream.get_remainder()).error_or(closed)));
  }

  Runtime& runtime_;
  HttpClient& http_client_;
  std::vector<std::string> endpoint_urls_;
  std::string source_host_;
  std::size_t preferred_index_;
  std::vector<Latency> latencies_ = std::vector<Latency>(endpoint_urls_.size());
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> create_etcd_store(Runtime& runtime, HttpClient& http_client,
                                                         std::vector<std::string> endpoint_urls,
                                                         std::string source_host) {
  if (endpoint_urls.empty()) {
    return make_error(ErrorCode::invalid_argument, "the list of etcd URLs is empty");
  }
  for (std::string& text : endpoint_urls) {
    const auto url = boost::urls::parse_absolute_uri(text);
    if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->encoded_host().empty() ||
        url->has_query()) {
      return make_error(ErrorCode::invalid_argument, "etcd URL '{}' does not have the form http://HOST:PORT",
                        text);
    }
    text.erase(text.find_last_not_of('/') + 1);
  }
  return std::make_unique<EtcdStore>(runtime, http_client, std::move(endpoint_urls), std::move(source_host));
}

Task<Result<RaftOffsetBounds>> read_raft_offset(MetadataStore& store, std::stop_token stop) {
  auto* etcd_store = dynamic_cast<EtcdStore*>(&store);
  if (etcd_store == nullptr) {
    co_return make_error(ErrorCode::invalid_argument, "the metadata store has no Raft log");
  }
  co_return co_await etcd_store->read_raft_offset(stop);
}

}  // namespace tabletdb::topology
