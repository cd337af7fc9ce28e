#include "backup/replay/segment_replay.h"

#include <xxhash.h>

#include "backup/stream/segment.h"
#include "backup/stream/stream_reader.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

// A shard registers the writes of a block in one step.
constexpr std::size_t max_routed_block_bytes = 128 * kibibyte;
constexpr std::size_t max_routed_bytes = 4 * mebibyte;
constexpr std::size_t routed_blocks_in_flight = 32;
constexpr Duration routed_block_timeout = 30s;

class SegmentReplay {
 public:
  SegmentReplay(BackupContext& context, const ReplaySegmentRequest& request, std::stop_token stop)
      : context_(context), request_(request), stop_(std::move(stop)) {}

  Task<Result<>> run() {
    CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(request_.scope.location));
    CO_ASSIGN_OR_RETURN(const Bytes segment, co_await read_segment(*store, request_.segment, stop_));
    if (const Result<> result = co_await replay_frames(segment); !result) {
      co_return add_context(result.error(), "cannot replay {}", store->describe_object(request_.segment.key));
    }
    co_return {};
  }

 private:
  Task<Result<>> replay_frames(BytesView segment) {
    CO_ASSIGN_OR_RETURN(const auto frames, split_segment(segment));
    for (const BytesView frame : frames) {
      CO_ASSIGN_OR_RETURN(const Bytes block, decompress_block(frame));
      CO_ASSIGN_OR_RETURN(const auto writes, parse_block(block));
      bool is_full = false;
      for (const ArchivedWrite& write : writes) {
        is_full |= route_write(write);
      }
      if (is_full) {
        CO_RETURN_IF_ERROR(co_await send_blocks());
      }
      co_await maybe_yield();
    }
    co_return co_await send_blocks();
  }

  // Returns true if the blocks must be sent.
  bool route_write(ArchivedWrite write) {
    if (!request_.arrival_interval.contains(write.arrival_time) ||
        (!write.is_batch_log && !request_.scope.tables.contains(write.table))) {
      return false;
    }
    write.arrival_time = {};
    BlockBuilder& block =
        blocks_[XXH3_64bits(write.partition.data(), write.partition.size()) % shards_.size()];
    block.add_write(write);
    routed_bytes_ += write.partition.size();
    return block.get_size_bytes() >= max_routed_block_bytes || routed_bytes_ >= max_routed_bytes;
  }

  Task<Result<>> send_blocks() {
    routed_bytes_ = 0;
    co_return co_await for_each_concurrently(std::views::iota(0UZ, shards_.size()), routed_blocks_in_flight,
                                             std::bind_front(&SegmentReplay::send_block, this));
  }

  // This shard stands in for one that fails.
  Task<Result<>> send_block(std::size_t index) {
    if (blocks_[index].get_size_bytes() == 0) {
      co_return {};
    }
    const ReplayWritesRequest request{request_.scope, blocks_[index].take_block()};
    const rpc::CallOptions options{.timeout = routed_block_timeout, .stop = stop_};
    if (const auto [node, shard] = shards_[index]; context_.rpc.is_responsive(node)) {
      if (const auto response = co_await context_.call_shard(node, shard, request, options); response) {
        co_return {};
      }
    }
    CO_RETURN_IF_ERROR(co_await context_.rpc.call(context_.rpc.get_local_address(), request, options));
    co_return {};
  }

  BackupContext& context_;
  const ReplaySegmentRequest& request_;
  std::stop_token stop_;
  const std::vector<ShardKey> shards_ = context_.list_shards();
  std::vector<BlockBuilder> blocks_{shards_.size()};  // For each of them.
  std::size_t routed_bytes_ = 0;
};

}  // namespace

Task<Result<Acknowledgement>> replay_segment(BackupContext& context, ReplaySegmentRequest request,
                                             rpc::CallContext call) {
  SegmentReplay replay(context, request, call.stop);
  CO_RETURN_IF_ERROR(co_await replay.run());
  co_return Acknowledgement{};
}

}  // namespace tabletdb::backup
