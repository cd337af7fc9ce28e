#include "benchmarks/backup/simulated_shard.h"

namespace tabletdb::backup_benchmark {

namespace {

// The uploads last until the driver has saved its captures and listed the bucket once.
constexpr std::size_t upload_poll_count = 100;
constexpr std::uint64_t node_capacity_bytes = 1ULL << 50U;
// So that the driver reaches its limit of requests in flight.
constexpr Duration response_delay = 20ms;

template <typename Request, typename Function>
void register_response(rpc::RpcService& rpc, Function respond) {
  rpc.register_handler<Request>(
      [respond](Request request, rpc::CallContext call) -> Task<Result<typename Request::Response>> {
        co_await sleep_for(response_delay, call.stop);
        co_return respond(request);
      });
}

template <typename Request>
void register_constant_response(rpc::RpcService& rpc, typename Request::Response response = {}) {
  register_response<Request>(rpc, [response](const Request& /*request*/) { return response; });
}

}  // namespace

SimulatedShard::SimulatedShard(rpc::RpcService& rpc, GeneratedFiles files)
    : address_(rpc.get_local_address()), files_(files) {
  register_response<backup::CaptureRequest>(rpc, std::bind_front(&SimulatedShard::capture_replica, this));
  register_response<backup::UploadProgressRequest>(rpc, std::bind_front(&SimulatedShard::get_progress, this));
  register_response<backup::ReleasePinsRequest>(rpc, std::bind_front(&SimulatedShard::release_pins, this));
  register_constant_response<backup::CheckLocationRequest>(rpc);
  register_constant_response<backup::VerifyFileRequest>(rpc);
  register_constant_response<backup::ImportRequest>(rpc);
  register_constant_response<backup::ImportProgressRequest>(rpc, {.is_complete = true});
  messages::ShardLoad load;
  load.node_stream_limit_bytes = node_capacity_bytes;
  load.node_rebuild_limit_bytes = node_capacity_bytes;
  register_constant_response<messages::LoadRequest>(rpc, load);
}

backup::CaptureResponse SimulatedShard::capture_replica(const backup::CaptureRequest& request) {
  backups_.insert(request.backup);
  poll_count_ = 0;
  const auto files = files_.list_replica_files(request.tablet.range, request.slot, backups_.size() - 1);
  pinned_files_.append_range(files | std::views::transform(&storage::FileInfo::id));
  return {backup::Capture{.range = request.tablet.range,
                          .slot = request.slot,
                          .node = address_.node,
                          .shard = address_.shard,
                          .files = backup::FileList(files)}};
}

backup::UploadProgress SimulatedShard::get_progress(const backup::UploadProgressRequest& request) {
  if (++poll_count_ >= upload_poll_count) {
    pinned_files_.clear();
  }
  backup::UploadProgress progress{.pinned_file_count = pinned_files_.size()};
  if (request.lists_files) {
    std::ranges::sort(pinned_files_);
    progress.pinned_files = pinned_files_;
  }
  return progress;
}

backup::ReleasedPins SimulatedShard::release_pins(const backup::ReleasePinsRequest& request) {
  std::erase_if(pinned_files_, [&](FileId file) {
    return !request.files || std::ranges::binary_search(*request.files, file);
  });
  return {};
}

}  // namespace tabletdb::backup_benchmark
