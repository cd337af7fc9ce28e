#include "cql/server/request_handler.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "cql/access/login.h"
#include "cql/access/standby_access.h"
#include "cql/execution/schema_retry.h"
#include "cql/execution/transaction_execution.h"
#include "cql/execution/write_execution.h"
#include "cql/functions/value_generator.h"
#include "cql/protocol/compression.h"
#include "cql/server/request_description.h"
#include "cql/values/display_text.h"
#include "cql/values/temporal.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_client_name_bytes = 100;
constexpr std::size_t max_slow_query_error_bytes = 300;
constexpr Duration min_logged_query_duration = 1s;

// An error that the statement itself causes is not a failure.
void record_request(const ShardContext& shard, LatencyHistogram& histogram, TimePoint start_time,
                    const CqlResult<Response>& response) {
  if (!response && response.error().has_newer_schema) {
    return;  // The request runs again.
  }
  const Duration latency = shard.services.runtime.executor.get_time() - start_time;
  shard.services.runtime.background_throttle.record_request(latency);
  histogram.record_request(latency, !response && response.error().code < CqlErrorCode::syntax &&
                                        response.error().code != CqlErrorCode::protocol &&
                                        response.error().code != CqlErrorCode::function_failure);
}

QueryOptions* find_options(Request& request) {
  if (auto* statement = std::get_if<StatementRequest>(&request)) {
    return &statement->options;
  }
  auto* batch = std::get_if<BatchRequest>(&request);
  return batch != nullptr ? &batch->options : nullptr;
}

CopyBehavior identify_copy_behavior(std::string_view driver_name) {
  const auto has_name = [&](std::string_view name) { return boost::algorithm::icontains(driver_name, name); };
  if (has_name("python driver") || has_name("node.js driver")) {
    return CopyBehavior::shared_timestamp;
  }
  return has_name("java driver") || has_name("gocql") || has_name("rust driver") ? CopyBehavior::new_timestamp
                                                                                 : CopyBehavior::unknown;
}

}  // namespace

struct RequestHandler::PreparedWrite {
  ResolvedStatement resolved;
  SingleWrite write;
  bool is_owned = false;  // By this shard.
};

RequestHandler::RequestHandler(ShardContext& shard, ResponseWriter& writer, std::stop_token stop,
                               std::string client_host)
    : shard_(shard), writer_(writer), stop_(std::move(stop)), client_{std::move(client_host)} {
  create_flows();
}

void RequestHandler::create_flows() {
  for (std::size_t index = 0; index < request_kind_count; ++index) {
    flows_[index] = shard_.queue.create_flow(client_, static_cast<RequestKind>(index));
  }
  writer_.get_memory().set_client(client_);
}

const FlowPointer& RequestHandler::select_flow(const FrameHeader& header, BytesView body_prefix) {
  if (header.opcode != Opcode::execute) {
    return flows_[std::to_underlying(RequestKind::other)];
  }
  std::array<char, sizeof(std::uint16_t) + sizeof(PreparedId)> buffer{};
  ByteReader reader((header.flags & compression_flag) != 0 ? decompress_prefix(body_prefix, buffer)
                                                           : body_prefix);
  const bool is_read = shard_.statements.is_prepared_read(read_string(reader));
  return flows_[std::to_underlying(is_read ? RequestKind::prepared_read : RequestKind::prepared_write)];
}

Task<> RequestHandler::handle_request(FrameHeader header, Bytes body, RequestPermit permit) {
  CqlResult<Request> request = decode_frame(header, body);
  if (!request) {
    writer_.send_response(header.stream, encode_error(request.error()));
    co_return;
  }
  const TimePoint start_time = shard_.services.runtime.executor.get_time();
  ++total_request_count_;
  ++recent_counters_.get_current(start_time).request_count;
  TimePoint stamp_time = start_time;
  std::int64_t stamp_epoch = shard_.services.runtime.cluster_clock.get_newest_epoch();
  ValueGenerator generator = assign_time(*request);
  const std::string keyspace = keyspace_;  // A later USE can run before this request ends.
  CqlResult<Response> response;
  // Such a write waits in this frame, because each further one would cost several cache misses.
  if (std::optional<PreparedWrite> prepared = try_start_write(*request, generator, permit)) {
    while (prepared->write.started.is_waiting()) {
      co_await prepared->write.started.wait_for_replicas();
    }
    response = co_await finish_single_write(shard_.services, prepared->write);
    record_request(shard_, shard_.requests.writes, start_time, response);
    if (response && prepared->is_owned) {
      ++shard_.statistics.owned_request_count;
    } else if (response) {
      report_routing(prepared->resolved, std::get<StatementRequest>(*request).call.bound.values, *response);
    }
  } else {
    response = co_await dispatch_request(*request, keyspace, generator, permit);
  }
  const Runtime& runtime = shard_.services.runtime;
  if (!response && generator.is_time_refused()) {
    std::ignore = co_await wait_for_synchronization(runtime);
    stamp_time = runtime.executor.get_time();
    stamp_epoch = runtime.cluster_clock.get_newest_epoch();
    generator = assign_time(*request, generator.get_default_timestamp());
    response = co_await dispatch_request(*request, keyspace, generator, permit);
  }
  // A failed attempt that is repeated has written nothing.
  for (SchemaRetry retry(shard_.services); !response;) {
    if (!co_await retry.prepare_retry(response.error())) {
      break;
    }
    response = co_await dispatch_request(*request, keyspace, generator, permit);
  }
  // A node that has missed a step of the cluster time learns of it from the replicas.
  if (response && generator.has_dated_content() && runtime.cluster_clock.get_newest_epoch() != stamp_epoch) {
    const Error error{ErrorCode::timeout,
                      "the request was executed, but the cluster time has stepped forward, so its expiry and "
                      "deletion times may be too early"};
    response =
        std::unexpected(map_write_error({error, find_options(*request)->consistency}, WriteType::simple));
  }
  // The commit wait: afterwards every coordinator's time is later. Replication has usually taken longer.
  if (const WallTime commit_time = generator.get_commit_time();
      response && generator.needs_commit_wait() &&
      !has_commit_time_passed(runtime, commit_time, stamp_time)) {
    ++shard_.statistics.commit_wait_count;
    if (const Result<> waited = co_await wait_for_commit_time(runtime, commit_time, stamp_time); !waited) {
      const Error error{ErrorCode::timeout, "the request was executed, but " + waited.error().message};
      response =
          std::unexpected(map_write_error({error, find_options(*request)->consistency}, WriteType::simple));
    }
  }
  if (const Duration duration = runtime.executor.get_time() - start_time;
      duration >= SlowQueryLog::min_duration && find_options(*request) != nullptr) {
    record_slow_request(*request, duration, response);
  }
  if (const QueryOptions* options = find_options(*request);
      options != nullptr && options->default_timestamp != generator.get_default_timestamp()) {
    const Timestamp lag =
        generator.get_default_timestamp() - clamp_client_timestamp(*options->default_timestamp);
    session_.min_lag = std::min(session_.min_lag.value_or(lag), lag);
  }
  if (!response) {
    response = encode_error(response.error());
  }
  writer_.send_response(header.stream, *std::move(response));
}

CqlResult<Request> RequestHandler::decode_frame(FrameHeader header, Bytes& body) {
  if ((header.flags & compression_flag) != 0 && writer_.is_compression_enabled()) {
    ASSIGN_OR_RETURN(body, decompress_body(body));
    header.flags &= ~compression_flag;
    ++shard_.statistics.compressed_request_count;
  }
  return decode_request(header, body);
}

std::optional<RequestHandler::PreparedWrite> RequestHandler::try_start_write(Request& request,
                                                                             ValueGenerator& generator,
                                                                             RequestPermit& permit) {
  auto* statement = std::get_if<StatementRequest>(&request);
  if (statement == nullptr || state_ != State::ready || !statement->call.is_prepared) {
    return std::nullopt;
  }
  CqlResult<ResolvedStatement> resolved = shard_.statements.resolve_statement(statement->call, keyspace_);
  const ModificationPlan* plan =
      resolved && resolved->routing_table ? resolved->statement->find_modification() : nullptr;
  if (plan == nullptr || !authorize_and_bind(*resolved->statement, *statement)) {
    return std::nullopt;
  }
  const EvaluationContext evaluation{
      .variables = statement->call.bound.values, .now = generator.get_seconds(), .generator = &generator};
  std::optional<SingleWrite> write =
      try_start_single_write(shard_.services, permit, *plan, evaluation, statement->options);
  if (!write) {
    return std::nullopt;
  }
  const topology::TabletRecord* tablet = write->started.find_tablet();
  const bool is_owned = tablet != nullptr && is_owning_shard(*tablet, shard_.address);
  return PreparedWrite{*std::move(resolved), *std::move(write), is_owned};
}

Task<CqlResult<Response>> RequestHandler::dispatch_request(Request& request, std::string_view keyspace,
                                                           ValueGenerator& generator, RequestPermit& permit) {
  if (auto* statement = std::get_if<StatementRequest>(&request);
      statement != nullptr && state_ == State::ready) {
    return execute_statement(*statement, keyspace, generator, permit);
  }
  if (auto* batch = std::get_if<BatchRequest>(&request); batch != nullptr && state_ == State::ready) {
    return execute_batch(*batch, keyspace, generator, permit);
  }
  return answer_immediately(request, keyspace);
}

Task<CqlResult<Response>> RequestHandler::answer_immediately(const Request& request,
                                                             std::string_view keyspace) {
  if (std::holds_alternative<OptionsRequest>(request)) {
    has_requested_options_ = true;
    co_return shard_.supported;
  }
  if (const auto* startup = std::get_if<StartupRequest>(&request)) {
    co_return start_session(*startup);
  }
  if (state_ == State::initial) {
    co_return make_cql_error(CqlErrorCode::protocol, "Expected STARTUP or OPTIONS before any other request");
  }
  if (const auto* login = std::get_if<LoginRequest>(&request)) {
    co_return co_await log_in(*login);
  }
  if (state_ != State::ready) {
    co_return make_cql_error(CqlErrorCode::protocol,
                             "Expected AUTH_RESPONSE: the connection has not logged in");
  }
  if (principal_) {
    CO_RETURN_IF_ERROR(check_permissions(shard_.services.get_roles(), *principal_, {}));
  }
  if (const auto* registration = std::get_if<RegisterRequest>(&request)) {
    event_types_ |= registration->event_types;
    co_return Response{Opcode::ready};
  }
  co_return shard_.statements.prepare_statement(std::get<PrepareRequest>(request).text, keyspace);
}

CqlResult<Response> RequestHandler::start_session(const StartupRequest& request) {
  if (state_ != State::initial) {
    return make_cql_error(CqlErrorCode::protocol, "Unexpected STARTUP: the connection is already started");
  }
  const auto get_option = [&](std::string_view name) {
    const auto entry = request.options.find(name);
    return entry != request.options.end() ? entry->second : std::string_view();
  };
  const std::string_view version = get_option("CQL_VERSION");
  if (parse_number<int>(version.substr(0, version.find('.'))).value_or(0) < 3) {
    return make_cql_error(CqlErrorCode::protocol,
                          "STARTUP needs a CQL_VERSION of at least 3.0.0, but has '{}'", version);
  }
  if (const std::string_view compression = get_option("COMPRESSION");
      boost::algorithm::iequals(compression, compression_algorithm)) {
    writer_.enable_compression();
  } else if (!compression.empty()) {
    return make_cql_error(CqlErrorCode::protocol,
                          "Unsupported compression algorithm '{}'; only '{}' is supported", compression,
                          compression_algorithm);
  }
  driver_kind_ = identify_driver(get_option("DRIVER_NAME"));
  // gocql has sent its name only since June 2023. Other drivers send no OPTIONS, or choose the offered
  // version.
  const bool is_unnamed_gocql =
      get_option("DRIVER_NAME").empty() && has_requested_options_ && version == "3.0.0";
  Runtime& runtime = shard_.services.runtime;
  session_ = {.connection_id = runtime.random() | 1,
              .host = client_.host,
              .copy_behavior = identify_copy_behavior(get_option("DRIVER_NAME")),
              .repeats_only_unprepared = driver_kind_ == DriverKind::gocql || is_unnamed_gocql,
              .min_send_time = runtime.cluster_clock.get_lower_bound(),
              .hidden_peers = driver_kind_ == DriverKind::rust ? &shard_.drained_nodes : nullptr};
  is_tablet_aware_ = request.options.contains(tablet_routing_option);
  const auto join_options = [&](std::string_view name_key, std::string_view version_key) {
    return make_display_text(
        boost::trim_copy(fmt::format("{} {}", get_option(name_key), get_option(version_key))),
        max_client_name_bytes);
  };
  client_.driver = join_options("DRIVER_NAME", "DRIVER_VERSION");
  client_.application = join_options("APPLICATION_NAME", "APPLICATION_VERSION");
  create_flows();
  state_ = is_login_required() ? State::awaiting_login : State::ready;
  return is_login_required() ? encode_authenticate() : Response{Opcode::ready};
}

Task<CqlResult<Response>> RequestHandler::log_in(const LoginRequest& request) {
  if (state_ != State::awaiting_login) {
    co_return make_cql_error(CqlErrorCode::protocol, "Unexpected AUTH_RESPONSE: no login is expected");
  }
  state_ = State::verifying_login;
  CqlResult<Principal> principal = co_await verify_login(shard_.services, request.token, stop_);
  if (!principal) {
    state_ = State::awaiting_login;
    co_return std::unexpected(std::move(principal).error());
  }
  principal_ = std::make_unique<Principal>(*std::move(principal));
  client_.role = make_display_text(principal_->role, max_client_name_bytes);
  create_flows();
  state_ = State::ready;
  co_return encode_auth_success();
}

CqlResult<> RequestHandler::authorize_statement(const Statement& statement) const {
  if (shard_.services.get_cluster().is_standby()) {
    RETURN_IF_ERROR(check_allowed_on_standby(statement.required_permissions));
  } else if (shard_.services.is_fenced()) {
    RETURN_IF_ERROR(check_allowed_when_fenced(statement.required_permissions));
  }
  return principal_
             ? check_permissions(shard_.services.get_roles(), *principal_, statement.required_permissions)
             : CqlResult<>();
}

CqlResult<> RequestHandler::authorize_and_bind(const Statement& statement, StatementRequest& request) {
  RETURN_IF_ERROR(authorize_statement(statement));
  return bind_values(statement.metadata, request.call.bound);
}

Task<CqlResult<Response>> RequestHandler::execute_statement(StatementRequest& request,
                                                            std::string_view keyspace,
                                                            ValueGenerator& generator,
                                                            RequestPermit& permit) {
  CO_ASSIGN_OR_RETURN(
      const ResolvedStatement resolved,
      shard_.statements.resolve_statement(request.call, keyspace, can_rebind_values(driver_kind_)));
  const StatementPointer& statement = resolved.statement;
  CO_RETURN_IF_ERROR(authorize_and_bind(*statement, request));
  const EvaluationContext evaluation{
      .variables = request.call.bound.values, .now = generator.get_seconds(), .generator = &generator};
  const ExecutionContext context{shard_.services, request.options,      evaluation, keyspace_,
                                 stop_,           writer_.get_memory(), session_,   request.call.text_or_id,
                                 permit,          principal_.get()};
  const TimePoint start_time = shard_.services.runtime.executor.get_time();
  CqlResult<Response> response = co_await statement->execute(context);
  if (statement->find_modification() != nullptr) {
    record_request(shard_, shard_.requests.writes, start_time, response);
  } else if (!statement->metadata.result_columns.empty()) {
    record_request(shard_, shard_.requests.reads, start_time, response);
  }
  if (response) {
    report_routing(resolved, request.call.bound.values, *response);
    // The protocol puts the warning before the routing payload.
    if (const topology::ClusterRecord& cluster = shard_.services.get_cluster();
        cluster.is_standby() && !statement->required_permissions.empty()) {
      set_warning(*response, describe_stale_read(*cluster.standby));
    } else if (shard_.services.is_fenced() && !statement->required_permissions.empty()) {
      if (!check_allowed_when_fenced(statement->required_permissions)) {
        // No replica checks a schema change, so it can have been committed after the fence.
        const Error error{ErrorCode::timeout,
                          "the cluster was fenced during the statement, so its promoted "
                          "standby may lack the change"};
        co_return std::unexpected(map_write_error({error, request.options.consistency}, WriteType::simple));
      }
      set_warning(*response, "Stale read: this cluster is fenced, because its standby was promoted");
    }
  }
  co_return response;
}

// Runs after the execution, which has refreshed an outdated tablet record.
void RequestHandler::report_routing(const ResolvedStatement& resolved, std::span<const ValueView> values,
                                    Response& response) {
  if (!resolved.routing_table) {
    return;
  }
  const topology::Topology& topology = *shard_.services.catalog.get_view().get_snapshot();
  const std::optional<Token> token = compute_routing_token(resolved.statement->metadata, values);
  const topology::TabletPointer tablet =
      token ? topology.find_tablet(*resolved.routing_table, *token) : nullptr;
  if (!tablet) {
    return;
  }
  if (is_owning_shard(*tablet, shard_.address)) {
    ++shard_.statistics.owned_request_count;
    return;
  }
  ++shard_.statistics.misrouted_request_count;
  if (is_tablet_aware_) {
    add_tablet_payload(response, topology, *tablet);
  }
}

Task<CqlResult<Response>> RequestHandler::execute_batch(BatchRequest& request, std::string_view keyspace,
                                                        ValueGenerator& generator, RequestPermit& permit) {
  CO_RETURN_IF_ERROR(catch_cql_error([&] { check_batch_size(request.calls.size()); }));
  if (request.kind == ast::BatchKind::counter) {
    co_return co_await execute_transaction_batch(request, keyspace, permit);
  }
  const TimePoint start_time = shard_.services.runtime.executor.get_time();
  CO_ASSIGN_OR_RETURN(auto evaluation_permit, co_await acquire_evaluation_permit(shard_.services, permit));
  // By keyspace and name. The statements are not kept, because each can be as large as its table's schema.
  std::map<std::pair<std::string_view, std::string_view>, topology::TablePointer> tables;
  WriteSet writes;
  // As in Cassandra, an error in the text of any statement precedes an error in the values of another.
  CqlResult<> evaluated;
  for (StatementCall& call : request.calls) {
    CO_ASSIGN_OR_RETURN(const ResolvedStatement resolved,
                        shard_.statements.resolve_statement(call, keyspace, can_rebind_values(driver_kind_)));
    if (const ModificationPlan* plan = resolved.statement->find_modification()) {
      if (plan->is_transactional()) {
        evaluation_permit = {};
        // If an earlier statement was refused the time, a failed transaction would be run again.
        generator = ValueGenerator(generator.get_default_timestamp(), shard_.services.runtime.random);
        co_return co_await execute_transaction_batch(request, keyspace, permit);
      }
      const topology::TablePointer& table = plan->get_table_record();
      if (tables.try_emplace({table->schema.keyspace, table->schema.name}, table).first->second != table) {
        co_return std::unexpected(CqlError{.has_newer_schema = true});
      }
    }
    if (evaluated) {
      evaluated = evaluate_batch_member(*resolved.statement, call.bound, *request.options.default_timestamp,
                                        generator, writes);
    }
    co_await maybe_yield();
  }
  CO_RETURN_IF_ERROR(evaluated);
  CqlResult<Response> response = co_await execute_writes(
      shard_.services, permit, std::move(evaluation_permit), writes, request.options.consistency,
      request.kind == ast::BatchKind::logged ? WriteType::batch : WriteType::unlogged_batch);
  record_request(shard_, shard_.requests.writes, start_time, response);
  co_return response;
}

// Its statements are evaluated in each round, so they are kept.
Task<CqlResult<Response>> RequestHandler::execute_transaction_batch(BatchRequest& request,
                                                                    std::string_view keyspace,
                                                                    RequestPermit& permit) {
  const TimePoint start_time = shard_.services.runtime.executor.get_time();
  std::map<std::pair<bool, BytesView>, StatementPointer> statements;
  TransactionRequest transaction{
      .options = request.options, .output = writer_.get_memory(), .stop = stop_, .batch_kind = request.kind};
  for (StatementCall& call : request.calls) {
    StatementPointer& statement = statements[{call.is_prepared, call.text_or_id}];
    if (statements.size() > max_transaction_statement_count) {
      co_return make_cql_error(CqlErrorCode::invalid,
                               "A batch with conditions or counters can have at most {} different statements",
                               max_transaction_statement_count);
    }
    if (!statement || call.is_prepared) {
      CO_ASSIGN_OR_RETURN(
          const ResolvedStatement resolved,
          shard_.statements.resolve_statement(call, keyspace, can_rebind_values(driver_kind_)));
      statement = statement ? statement : resolved.statement;
    }
    CO_ASSIGN_OR_RETURN(const ModificationPlan* plan, bind_batch_member(*statement, call.bound));
    transaction.modifications.push_back({plan, call.bound.values});
    co_await maybe_yield();
  }
  CqlResult<Response> response = co_await execute_transaction(shard_.services, permit, transaction);
  record_request(shard_, shard_.requests.writes, start_time, response);
  co_return response;
}

CqlResult<const ModificationPlan*> RequestHandler::bind_batch_member(const Statement& statement,
                                                                     BoundValues& bound) const {
  const ModificationPlan* plan = statement.find_modification();
  if (plan == nullptr) {
    return make_cql_error(CqlErrorCode::invalid, "A batch can hold only INSERT, UPDATE and DELETE");
  }
  RETURN_IF_ERROR(authorize_statement(statement));
  RETURN_IF_ERROR(bind_values(statement.metadata, bound));
  return plan;
}

CqlResult<> RequestHandler::evaluate_batch_member(const Statement& statement, BoundValues& bound,
                                                  Timestamp timestamp, ValueGenerator& generator,
                                                  WriteSet& writes) const {
  ASSIGN_OR_RETURN(const ModificationPlan* plan, bind_batch_member(statement, bound));
  return catch_cql_error([&] {
    plan->add_mutations({.variables = bound.values, .now = generator.get_seconds(), .generator = &generator},
                        timestamp, writes);
  });
}

void RequestHandler::record_queue_wait(Duration duration) {
  recent_counters_.get_current(shard_.services.runtime.executor.get_time()).queue_wait += duration;
}

void RequestHandler::record_shed_request() {
  ++shard_.statistics.shed_request_count;
  ++recent_counters_.get_current(shard_.services.runtime.executor.get_time()).shed_request_count;
}

std::pair<ClientIdentity, ClientLoad> RequestHandler::describe_client() {
  const TimePoint now = shard_.services.runtime.executor.get_time();
  const auto& [current, previous] = recent_counters_.list_periods(now);
  const auto compute_rate = [now](std::uint64_t count) {
    return RecentWindow<RecentCounters>::compute_rate(count, now);
  };
  // By Little's law, the waiting time per second is the mean number of waiting requests.
  return {client_,
          {total_request_count_, compute_rate(current.request_count + previous.request_count),
           compute_rate(current.shed_request_count + previous.shed_request_count),
           compute_rate((current.queue_wait + previous.queue_wait) / 1ms) / 1000}};
}

void RequestHandler::record_slow_request(const Request& request, Duration duration,
                                         const CqlResult<Response>& response) {
  const Runtime& runtime = shard_.services.runtime;
  SlowQuery* query = shard_.slow_queries.add_query(duration, runtime.executor.get_time());
  if (query == nullptr) {
    return;
  }
  describe_request(request, shard_.statements, *query);
  query->end_time = runtime.cluster_clock.get_upper_bound();
  query->client = client_.host;
  query->role = client_.role;
  query->response_bytes = response ? response->body.size() : 0;
  // The message of an invalid statement or a failed function can quote a password or a bound value.
  if (!response) {
    const CqlErrorCode code = response.error().code;
    query->error = code < CqlErrorCode::syntax && code != CqlErrorCode::function_failure
                       ? make_display_text(response.error().message, max_slow_query_error_bytes)
                       : "refused";
  }
  if (duration >= min_logged_query_duration) {
    runtime.logger.warn("slow query of {} ms from {}: {}", duration / 1ms, query->client, query->statement);
  }
}

ValueGenerator RequestHandler::assign_time(Request& request, Timestamp replaced_timestamp) {
  Runtime& runtime = shard_.services.runtime;
  const Timestamp timestamp = shard_.services.coordinator.generate_timestamp();
  if (QueryOptions* options = find_options(request);
      options != nullptr && options->default_timestamp.value_or(no_timestamp) == replaced_timestamp) {
    options->default_timestamp = timestamp;
  }
  return {timestamp, runtime.random, runtime.cluster_clock.get_bounds().is_synchronized};
}

}  // namespace tabletdb::cql
