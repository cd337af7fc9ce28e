#include "backup/stream/segment.h"

#include <zstd.h>

#include "base/codec.h"
#include "model/paxos_state.h"

namespace tabletdb::backup {

namespace {

// A record starts with these flags. It repeats the time and the table of the previous record by default.
constexpr std::uint64_t has_time_flag = 1;
constexpr std::uint64_t has_table_flag = 2;
constexpr std::uint64_t batch_log_flag = 4;
constexpr int flag_bit_count = 3;

// 1.5 times as fast as level 1, for 13% more bytes (journal/continuous-backup.md).
constexpr int block_compression_level = -3;
// Above the largest mutation. It bounds the memory that a damaged frame header can claim.
constexpr std::uint64_t max_block_bytes = gibibyte;

}  // namespace

void BlockBuilder::add_write(const ArchivedWrite& write) {
  const bool has_time = !previous_write_ || previous_write_->arrival_time != write.arrival_time;
  const bool has_table = !previous_write_ || previous_write_->table != write.table;
  ByteWriter writer(block_);
  writer.write_varint((write.partition.size() << flag_bit_count) | (has_time ? has_time_flag : 0) |
                      (has_table ? has_table_flag : 0) | (write.is_batch_log ? batch_log_flag : 0));
  if (has_time) {
    writer.write_little_endian(write.arrival_time.time_since_epoch().count());
  }
  if (has_table) {
    encode_custom(writer, write.table);
  }
  writer.write_raw(write.partition);
  previous_write_ = {write.arrival_time, write.table};
}

Bytes BlockBuilder::take_block() {
  previous_write_.reset();
  return std::exchange(block_, {});
}

struct BlockCompressor::Context {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

BlockCompressor::BlockCompressor() : context_(std::make_unique<Context>()) {}

BlockCompressor::~BlockCompressor() = default;

Result<Bytes> BlockCompressor::compress_block(BytesView block) {
  ZSTD_CCtx* zstd = context_->zstd.get();
  if (zstd == nullptr) {
    return make_error(ErrorCode::internal, "cannot compress a block of a segment: out of memory");
  }
  ZSTD_CCtx_setParameter(zstd, ZSTD_c_compressionLevel, block_compression_level);
  ZSTD_CCtx_setParameter(zstd, ZSTD_c_checksumFlag, 1);
  std::size_t status = 0;
  Bytes frame;
  frame.resize_and_overwrite(ZSTD_compressBound(block.size()), [&](char* data, std::size_t capacity) {
    status = ZSTD_compress2(zstd, data, capacity, block.data(), block.size());
    return ZSTD_isError(status) != 0 ? 0 : status;
  });
  if (ZSTD_isError(status) != 0) {
    return make_error(ErrorCode::internal, "cannot compress a block of a segment: {}",
                      ZSTD_getErrorName(status));
  }
  Bytes output;
  ByteWriter(output).write_length_prefixed(frame);
  return output;
}

Result<std::vector<BytesView>> split_segment(BytesView segment) {
  std::vector<BytesView> frames;
  ByteReader reader(segment);
  while (!reader.get_remaining().empty()) {
    frames.push_back(reader.read_length_prefixed());
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::corruption, "frame {} of the segment is truncated", frames.size() - 1);
  }
  return frames;
}

Result<Bytes> decompress_block(BytesView frame) {
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_block_bytes) {
    return make_error(ErrorCode::corruption, "a frame of the segment has an invalid header");
  }
  std::size_t status = 0;
  Bytes block;
  block.resize_and_overwrite(size, [&](char* data, std::size_t /*capacity*/) {
    status = ZSTD_decompress(data, size, frame.data(), frame.size());
    return status == size ? size : 0;
  });
  if (status != size) {
    return make_error(ErrorCode::corruption, "cannot decompress a frame of the segment: {}",
                      ZSTD_getErrorName(status));
  }
  return block;
}

Result<std::vector<ArchivedWrite>> parse_block(BytesView block) {
  std::vector<ArchivedWrite> writes;
  ArchivedWrite write;
  ByteReader reader(block);
  while (!reader.get_remaining().empty()) {
    const std::uint64_t header = reader.read_varint();
    if ((header & has_time_flag) != 0) {
      write.arrival_time = WallTime(WallTime::duration(reader.read_little_endian<std::int64_t>()));
    }
    if ((header & has_table_flag) != 0) {
      decode_custom(reader, write.table);
    }
    write.is_batch_log = (header & batch_log_flag) != 0;
    write.partition = reader.read_raw(header >> flag_bit_count);
    writes.push_back(write);
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::corruption, "record {} of a block is truncated", writes.size() - 1);
  }
  return writes;
}

Result<std::vector<coordinator::LoggedMutation>> decode_mutations(const ArchivedWrite& write) {
  ASSIGN_OR_RETURN(Partition partition, decode<Partition>(write.partition));
  std::vector<coordinator::LoggedMutation> mutations;
  if (write.is_batch_log) {
    for (const auto& entry : coordinator::extract_live_entries({std::move(partition)})) {
      ASSIGN_OR_RETURN(auto parts, coordinator::decode_logged_mutations(entry.mutations));
      std::ranges::move(parts, std::back_inserter(mutations));
    }
    return mutations;
  }
  RETURN_IF_ERROR(take_proposal(partition));
  if (!partition.is_empty()) {
    mutations.push_back({write.table, std::move(partition)});
  }
  return mutations;
}

}  // namespace tabletdb::backup
