#include "archive/archive_service.h"

#include "archive/checkpoint_publisher.h"
#include "archive/primary_fence.h"
#include "archive/segment_shipper.h"
#include "backup/shard_messages.h"
#include "backup/stream/stream_reader.h"
#include "replica/admission.h"
#include "topology/node_list.h"

namespace tabletdb::archive {

namespace {

// The share of a shard's memory that holds writes while the store stalls.
constexpr std::uint64_t buffer_memory_divisor = 16;
constexpr Duration shutdown_checkpoint_timeout = 10s;
constexpr Duration fence_check_timeout = 3s;

struct Stream {
  ArchiveContext context;
  std::optional<SegmentShipper> shipper;
  std::optional<CheckpointPublisher> publisher;
  bool has_stored_report = false;

  Task<> close() {
    if (publisher) {
      co_await publisher->close();
    }
    co_await shipper->close();
  }
};

Task<> close_stream(std::shared_ptr<Stream> stream) { co_await stream->close(); }

// Creates the stream's first object, and checks that the nodes can read it.
Task<Result<>> create_stream(const ArchiveContext& context, std::stop_token stop) {
  const StreamSettings& settings = context.settings;
  CO_ASSIGN_OR_RETURN(const auto store,
                      context.stores.open_store(settings.location, backup::LocationPresence::optional));
  const auto topology = context.get_topology();
  const backup::CheckLocationRequest check{settings.location,
                                           fmt::format("{}/{}", backup::streams_directory, settings.id)};
  const backup::StreamInfo info{settings.id, topology->get_cluster().id, settings.start_time};
  const StopScope scope(context.runtime.executor, stop, context.get_time() + store_timeout);
  if (const Result<> written = co_await write_archive_object(*store, check.key, info, scope.get_token());
      !written) {
    co_return make_error(ErrorCode::invalid_argument, "cannot write to the location: {}", written.error());
  }
  const auto check_node = [&](const topology::NodeRecord& node) -> Task<Result<>> {
    const auto response =
        co_await context.rpc.call(node.get_address(0), check, {.timeout = store_timeout, .stop = stop});
    if (response && response->error) {
      co_return make_error(ErrorCode::invalid_argument,
                           "every node must reach the location, but node {} cannot: {}", node.name,
                           *response->error);
    }
    co_return {};
  };
  const auto nodes = list_member_nodes(*topology);
  const Result<> checked = co_await for_each_concurrently(nodes, nodes.size(), check_node);
  const StopScope last_scope(context.runtime.executor, stop, context.get_time() + store_timeout);
  if (!checked) {
    std::ignore = co_await store->delete_object(check.key, last_scope.get_token());
    co_return checked;
  }
  co_return co_await store->create_location(last_scope.get_token());
}

// Also marks the earlier streams of the cluster, which an earlier release or an outage has left unmarked. A
// store that is lost must not keep the stream from ending.
Task<> mark_streams_disabled(ArchiveContext context, std::stop_token stop) {
  constexpr Duration marker_timeout = 10s;
  const auto write_markers = [&](backup::ObjectStore& store, std::stop_token store_stop) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto streams,
                        co_await list_streams(store, store_stop, backup::DamagedEntries::skip));
    for (const backup::StreamInfo& stream : streams) {
      if (stream.cluster == context.get_topology()->get_cluster().id &&
          stream.start_time < context.settings.start_time) {
        CO_RETURN_IF_ERROR(
            co_await write_compressed_object(store, get_disabled_key(stream.id), {}, store_stop));
      }
    }
    co_return co_await write_compressed_object(store, get_disabled_key(context.settings.id), {}, store_stop);
  };
  if (const Result<> result = co_await context.use_store(write_markers, std::move(stop), marker_timeout);
      !result) {
    context.runtime.logger.warn("continuous backup: cannot record its end: {}", result.error());
  }
}

}  // namespace

class ArchiveService::Implementation {
 public:
  Runtime& runtime;
  replica::ReplicaService& replicas;
  topology::Catalog& catalog;
  rpc::RpcService& rpc;
  backup::StoreFactory stores;
  ShipperOptions shipper_options;
  topology::LeaderElection* election = nullptr;
  Bytes encoded_settings;
  std::shared_ptr<Stream> stream;
  topology::TopologyView::Subscription subscription;
  TaskGroup closing_streams{runtime.executor};

  void apply_settings() {
    const auto topology = catalog.get_view().get_snapshot();
    replace_stream(topology->get_cluster().continuous_backup);
    if (stream && topology->get_cluster().is_fenced) {
      stream->shipper->refuse_client_writes();
    }
  }

  void replace_stream(const Bytes& encoded) {
    if (encoded == encoded_settings) {
      return;
    }
    encoded_settings = encoded;
    replicas.get_admission().set_write_observer(nullptr);
    if (stream) {
      closing_streams.spawn(close_stream(std::move(stream)));
    }
    if (Result<StreamSettings> settings = decode_stored<StreamSettings>(encoded)) {
      stream = std::make_shared<Stream>(ArchiveContext{runtime, catalog, rpc, stores, *std::move(settings)});
      replicas.get_admission().set_write_observer(&stream->shipper.emplace(stream->context, shipper_options));
      if (election != nullptr) {
        stream->publisher.emplace(stream->context, *election,
                                  std::bind_front(&SegmentShipper::add_observation, &*stream->shipper));
      }
    }
  }

  Task<Result<ShardReport>> get_report(ReportRequest request, rpc::CallContext /*call*/) const {
    if (!stream || stream->context.settings.id != request.stream) {
      co_return make_error(ErrorCode::unavailable, "the node does not archive its writes yet");
    }
    if (stream->publisher) {
      stream->publisher->accept_progress(request);
    }
    // A second leader can be a little behind.
    stream->shipper->forget_until(request.published_time - backup::max_arrival_spread);
    co_return stream->shipper->get_report();
  }

  Task<Result<Acknowledgement>> apply_fence(ApplyFenceRequest request, rpc::CallContext /*call*/) const {
    if (!request.cluster) {
      if (!stream || stream->context.settings.id != request.stream) {
        co_return make_error(ErrorCode::unavailable, "the node does not archive its writes yet");
      }
      stream->shipper->refuse_client_writes();
      co_return Acknowledgement{};
    }
    catalog.get_view().apply(topology::TopologyUpdate{.cluster = std::move(request.cluster)});
    if (!catalog.get_view().get_snapshot()->get_cluster().is_fenced) {
      co_return make_error(ErrorCode::aborted, "the node has a cluster record without the fence");
    }
    co_return Acknowledgement{};
  }

  Task<Result<StatusResponse>> get_status(StatusRequest /*request*/, rpc::CallContext /*call*/) const {
    if (!stream) {
      co_return StatusResponse{};
    }
    const StreamSettings& settings = stream->context.settings;
    const StreamProgress& progress = stream->publisher->get_progress();
    const WallTime now = runtime.cluster_clock.get_upper_bound();
    co_return StatusResponse{StreamStatus{settings.id, settings.location, settings.start_time,
                                          now - progress.watermark_time.value_or(settings.start_time),
                                          progress}};
  }

  Task<Result<StatusResponse>> enable(EnableRequest request, rpc::CallContext call) {
    CO_RETURN_IF_ERROR(co_await catalog.refresh_schema(call.stop));
    const ClockBounds now = runtime.cluster_clock.get_bounds();
    if (!now.is_synchronized) {
      co_return make_error(ErrorCode::unavailable, "this node does not know the cluster time");
    }
    if (!stream) {
      const ArchiveContext context{
          runtime, catalog, rpc, stores, {StreamId::generate(runtime.random), request.location, now.lower}};
      CO_RETURN_IF_ERROR(co_await create_stream(context, call.stop));
      const auto set_settings = [&](topology::ClusterRecord& cluster) -> Result<> {
        if (cluster.continuous_backup.empty()) {
          cluster.continuous_backup = encode_stored(context.settings);
        }
        return {};
      };
      CO_RETURN_IF_ERROR(co_await catalog.update_cluster(set_settings, call.stop));
    }
    if (stream && stream->context.settings.location != request.location) {
      co_return make_error(ErrorCode::already_exists,
                           "continuous backup is enabled with the location {}; disable it first",
                           stream->context.settings.location);
    }
    co_return co_await get_status({}, call);
  }

  Task<Result<StatusResponse>> disable(DisableRequest /*request*/, rpc::CallContext call) {
    Bytes settings;
    const auto clear_settings = [&](topology::ClusterRecord& cluster) -> Result<> {
      settings = std::exchange(cluster.continuous_backup, {});
      cluster.is_fenced = false;
      return {};
    };
    CO_RETURN_IF_ERROR(co_await catalog.update_cluster(clear_settings, call.stop));
    if (Result<StreamSettings> decoded = decode_stored<StreamSettings>(settings)) {
      co_await mark_streams_disabled({runtime, catalog, rpc, stores, *std::move(decoded)}, call.stop);
    }
    co_return StatusResponse{};
  }
};

ArchiveService::ArchiveService(Runtime& runtime, const storage::ShardStorage& storage,
                               replica::ReplicaService& replicas, topology::Catalog& catalog,
                               rpc::RpcService& rpc, backup::StoreAccess store_access, NodeProcess process,
                               topology::LeaderElection* election) {
  const ShardAddress& address = rpc.get_local_address();
  backup::StoreFactory stores(std::move(store_access),
                              {.name = fmt::format("{}-{}-archive", address.node, address.shard),
                               .run_id = process.boot ? process.boot->nonce : 0});
  const ShipperOptions options{
      .max_buffered_bytes = storage.get_memory_limit_bytes() / buffer_memory_divisor,
      .boot = process.boot,
      .is_process_start = true,
      .is_new_shard = process.first_new_shard && address.shard >= *process.first_new_shard,
      .follows_unstored_boot = process.follows_unstored_boot,
      .get_log_position = [&storage] { return storage.get_durable_position().log; },
      .initial_log_position = storage.get_durable_position().log};
  implementation_ =
      std::make_unique<Implementation>(runtime, replicas, catalog, rpc, std::move(stores), options, election);
  Implementation* service = implementation_.get();
  rpc.register_handler<ReportRequest>(std::bind_front(&Implementation::get_report, service),
                                      SchedulingClass::flush);
  rpc.register_handler<ApplyFenceRequest>(std::bind_front(&Implementation::apply_fence, service));
  if (election != nullptr) {
    rpc.register_handler<EnableRequest>(std::bind_front(&Implementation::enable, service));
    rpc.register_handler<DisableRequest>(std::bind_front(&Implementation::disable, service));
    rpc.register_handler<StatusRequest>(std::bind_front(&Implementation::get_status, service));
  }
}

ArchiveService::~ArchiveService() = default;

void ArchiveService::start() {
  Implementation& service = *implementation_;
  service.apply_settings();
  service.shipper_options.is_process_start = false;
  service.subscription =
      service.catalog.get_view().subscribe([&service](const topology::TopologyUpdate& update) {
        if (update.cluster) {
          service.apply_settings();
        }
      });
}

// A standby requests the fence and then checks the reports of the shutdown. This node consumes its report and
// then reads the request, so at least one of the two sees the other.
Task<bool> ArchiveService::find_fence_request(std::stop_token stop) {
  const std::shared_ptr<Stream> stream = implementation_->stream;
  if (!stream || !stream->context.runtime.version_gate.is_active(5)) {
    co_return false;
  }
  const StopScope scope(stream->context.runtime.executor, stop,
                        stream->context.get_time() + fence_check_timeout);
  if (const bool is_consumed = co_await stream->shipper->wait_for_previous_report(scope.get_token());
      !is_consumed) {
    co_return false;
  }
  const Result<bool> is_requested = co_await has_fence_request(stream->context, scope.get_token());
  co_return is_requested.value_or(false) && stream == implementation_->stream;
}

void ArchiveService::refuse_client_writes() {
  if (implementation_->stream) {
    implementation_->stream->shipper->refuse_client_writes();
  }
}

bool ArchiveService::is_fenced() const {
  return implementation_->stream && implementation_->stream->shipper->is_fenced();
}

Task<> ArchiveService::upload_last_writes() {
  Implementation& service = *implementation_;
  service.subscription.reset();
  service.replicas.get_admission().set_write_observer(nullptr);
  if (service.stream) {
    service.stream->has_stored_report = co_await service.stream->shipper->finish();
    co_await service.stream->close();
  }
}

Task<> ArchiveService::close() {
  Implementation& service = *implementation_;
  if (const auto stream = std::move(service.stream);
      stream && stream->publisher && stream->has_stored_report) {
    const StopScope scope(service.runtime.executor, {},
                          stream->context.get_time() + shutdown_checkpoint_timeout);
    const Result<> result = co_await stream->publisher->publish_shutdown(scope.get_token());
    if (!result && result.error().code != ErrorCode::aborted) {
      service.runtime.logger.warn("continuous backup: cannot publish its last writes: {}", result.error());
    }
  }
  co_await service.closing_streams.close();
}

}  // namespace tabletdb::archive
