// The protocol state of one client connection, and the execution of its requests, many at a time.
// Single shard.
#pragma once

#include "base/request_memory_limits.h"
#include "cql/admission/request_queue.h"
#include "cql/client_description.h"
#include "cql/client_statistics.h"
#include "cql/functions/value_generator.h"
#include "cql/request_statistics.h"
#include "cql/server/driver_kind.h"
#include "cql/server/driver_routing.h"
#include "cql/server/response_writer.h"
#include "cql/server/statement_cache.h"
#include "cql/slow_query_log.h"
#include "runtime/semaphore.h"

namespace tabletdb::cql {

class WriteSet;

// What the connections of a shard share.
struct ShardContext {
  ShardServices services;
  StatementCache& statements;
  RequestQueue& queue;
  ResultBudget& result_budget;
  const ShardAddress& address;
  RequestMemoryLimits memory_limits;
  Response supported;  // The answer to OPTIONS.
  ClientStatistics statistics;
  Semaphore incomplete_frame_bytes{memory_limits.large_frame_bytes};    // Never waited for.
  Semaphore burst_buffer_bytes{2 * memory_limits.socket_buffer_bytes};  // Never waited for.
  Semaphore backlog_bytes{memory_limits.large_frame_bytes};             // Never waited for.
  RequestStatistics requests;
  SlowQueryLog slow_queries;
  std::set<NodeId> drained_nodes;  // See EventPublisher.
};

class RequestHandler {
 public:
  // `stop` is requested when the connection begins to close.
  RequestHandler(ShardContext& shard, ResponseWriter& writer, std::stop_token stop, std::string client_host);

  // Valid until the next suspension. `body_prefix` is what has arrived of the body.
  [[nodiscard]] const FlowPointer& select_flow(const FrameHeader& header, BytesView body_prefix);
  // Sends exactly one response.
  Task<> handle_request(FrameHeader header, Bytes body, RequestPermit permit);

  void record_queue_wait(Duration duration);
  void record_shed_request();
  [[nodiscard]] std::pair<ClientIdentity, ClientLoad> describe_client();
  [[nodiscard]] bool is_login_required() const {
    return shard_.services.password_hasher != nullptr && !principal_;
  }
  [[nodiscard]] DriverKind get_driver_kind() const { return driver_kind_; }
  [[nodiscard]] bool is_registered_for(EventType type) const {
    return event_types_[std::to_underlying(type)];
  }

 private:
  enum class State : std::uint8_t { initial, awaiting_login, verifying_login, ready };
  struct PreparedWrite;
  struct RecentCounters {
    std::uint64_t request_count = 0;
    std::uint64_t shed_request_count = 0;
    Duration queue_wait{};
  };

  // Call whenever client_ has changed.
  void create_flows();
  // Replaces a compressed `body`, into which the request points.
  CqlResult<Request> decode_frame(FrameHeader header, Bytes& body);
  // The checks that every way to execute a single statement shares.
  CqlResult<> authorize_and_bind(const Statement& statement, StatementRequest& request);
  // The fast path of dispatch_request(), for a prepared write of one partition.
  std::optional<PreparedWrite> try_start_write(Request& request, ValueGenerator& generator,
                                               RequestPermit& permit);
  // `keyspace` is that of the connection when the request arrived.
  Task<CqlResult<Response>> dispatch_request(Request& request, std::string_view keyspace,
                                             ValueGenerator& generator, RequestPermit& permit);
  Task<CqlResult<Response>> answer_immediately(const Request& request, std::string_view keyspace);
  CqlResult<Response> start_session(const StartupRequest& request);
  Task<CqlResult<Response>> log_in(const LoginRequest& request);
  [[nodiscard]] CqlResult<> authorize_statement(const Statement& statement) const;
  Task<CqlResult<Response>> execute_statement(StatementRequest& request, std::string_view keyspace,
                                              ValueGenerator& generator, RequestPermit& permit);
  Task<CqlResult<Response>> execute_batch(BatchRequest& request, std::string_view keyspace,
                                          ValueGenerator& generator, RequestPermit& permit);
  Task<CqlResult<Response>> execute_transaction_batch(BatchRequest& request, std::string_view keyspace,
                                                      RequestPermit& permit);
  CqlResult<const ModificationPlan*> bind_batch_member(const Statement& statement, BoundValues& bound) const;
  CqlResult<> evaluate_batch_member(const Statement& statement, BoundValues& bound, Timestamp timestamp,
                                    ValueGenerator& generator, WriteSet& writes) const;
  void report_routing(const ResolvedStatement& resolved, std::span<const ValueView> values,
                      Response& response);
  void record_slow_request(const Request& request, Duration duration, const CqlResult<Response>& response);
  // Returns a generator with the current time. That time also becomes the default timestamp of `request`, if
  // it has none or `replaced_timestamp`.
  ValueGenerator assign_time(Request& request, Timestamp replaced_timestamp = no_timestamp);

  ShardContext& shard_;
  ResponseWriter& writer_;
  std::stop_token stop_;
  ClientIdentity client_;
  std::array<FlowPointer, request_kind_count> flows_;
  ClientSession session_;
  std::uint64_t total_request_count_ = 0;
  RecentWindow<RecentCounters> recent_counters_;
  State state_ = State::initial;
  std::unique_ptr<Principal> principal_;
  DriverKind driver_kind_ = DriverKind::other;
  bool has_requested_options_ = false;
  bool is_tablet_aware_ = false;
  std::string keyspace_;
  EventTypeSet event_types_;
};

}  // namespace tabletdb::cql
