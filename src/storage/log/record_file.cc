#include "storage/log/record_file.h"

#include <algorithm>

#include <xxhash.h>

namespace tabletdb::storage {

namespace {

constexpr std::uint32_t magic_number = 0x46524454;  // "TDRF"
constexpr std::uint32_t plain_version = 1;
constexpr std::uint32_t annotated_version = 2;
constexpr std::uint64_t unused_check_bytes = 64 * kibibyte;
// Padding would fill a smaller file in under 1,000 syncs.
constexpr std::uint64_t min_padded_file_bytes = 4 * mebibyte;

std::uint64_t compute_checksum(BytesView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t compute_frame_checksum(BytesView payload, std::uint64_t seed, bool is_padding) {
  return compute_checksum(payload, is_padding ? ~seed : seed);
}

Bytes encode_header_prefix(std::uint32_t version, std::uint64_t sequence, std::uint64_t salt) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_little_endian(magic_number);
  writer.write_little_endian(version);
  writer.write_little_endian(sequence);
  writer.write_little_endian(salt);
  writer.write_little_endian(compute_checksum(header, 0));
  return header;
}

// A power loss can destroy the blocks of a write, and with them acknowledged data.
Task<Result<>> write_unless_stored(File& file, std::uint64_t offset, BytesView bytes) {
  if (co_await file.is_stored(offset, bytes)) {
    co_return {};
  }
  co_return co_await file.write(offset, bytes);
}

}  // namespace

Bytes RecordFile::encode_header() const {
  if (annotation_.empty()) {
    return encode_header_prefix(plain_version, sequence_, salt_);
  }
  Bytes header = encode_header_prefix(annotated_version, sequence_, salt_);
  ByteWriter(header).write_length_prefixed(annotation_);
  header.resize(annotated_header_bytes - sizeof(std::uint64_t));
  const std::uint64_t checksum = compute_checksum(header, 0);
  ByteWriter(header).write_little_endian(checksum);
  return header;
}

Task<Result<>> RecordFile::make_writable(std::uint64_t min_size_bytes, Prewrite prewrite) {
  CO_RETURN_IF_ERROR(co_await file_.create_unless_open());
  if (!damage_) {
    CO_RETURN_IF_ERROR(co_await file_.write_zeros(loaded_end_offset_, get_size_bytes()));
    CO_RETURN_IF_ERROR(co_await file_.get_descriptor().sync());
  }
  if (sequence_ != 0) {
    // The last write of a killed process may be only in the page cache. If its sync failed, the pages count
    // as clean, and another sync alone would not store them.
    const Bytes header = encode_header();
    CO_RETURN_IF_ERROR(co_await write_unless_stored(file_.get_descriptor(), 0, header));
    CO_RETURN_IF_ERROR(co_await write_unless_stored(file_.get_descriptor(),
                                                    loaded_end_offset_ - last_frame_.size(), last_frame_));
    CO_RETURN_IF_ERROR(co_await file_.get_descriptor().sync());
    Bytes().swap(last_frame_);
  } else if (get_size_bytes() > 0) {
    // The same holds for the size of a file that it was creating.
    CO_RETURN_IF_ERROR(co_await file_.write_zeros(get_size_bytes() - 1, get_size_bytes()));
    CO_RETURN_IF_ERROR(co_await file_.get_descriptor().sync());
  }
  co_return co_await extend(min_size_bytes, prewrite);
}

Task<Result<>> RecordFile::prewrite_blocks() {
  if (!needs_prewrite()) {
    co_return {};
  }
  co_return co_await file_.prewrite_blocks();
}

Task<Result<>> RecordFile::load_header() {
  CO_RETURN_IF_ERROR(co_await file_.open_if_present());
  if (!file_.is_open()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await file_.load_size());
  // No frame is written before its header is synced, so an unused file has zeros after the header too.
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await file_.get_descriptor().read(0, unused_check_bytes));
  if (contents.find_first_not_of('\0') == Bytes::npos) {
    co_return {};
  }
  ByteReader reader(contents);
  reader.read_raw(sizeof magic_number);
  const auto version = reader.read_little_endian<std::uint32_t>();
  sequence_ = reader.read_little_endian<std::uint64_t>();
  salt_ = reader.read_little_endian<std::uint64_t>();
  if (version > annotated_version && contents.starts_with(encode_header_prefix(version, sequence_, salt_))) {
    co_return make_error(ErrorCode::unsupported,
                         "{} has format version {}, but this release reads versions 1 to {}", get_path(),
                         version, annotated_version);
  }
  if (version == annotated_version) {
    reader.read_raw(sizeof(std::uint64_t));  // The checksum of the prefix.
    annotation_ = reader.read_length_prefixed();
  }
  if (!contents.starts_with(encode_header())) {
    damage_ = make_error(ErrorCode::corruption, "the header of {} is damaged", get_path());
    sequence_ = 0;
    annotation_.clear();
  }
  co_return {};
}

std::optional<BytesView> RecordFile::parse_frame(BytesView contents, std::size_t offset,
                                                 bool is_padding) const {
  ByteReader reader(contents.substr(offset));
  const auto salt = reader.read_little_endian<std::uint64_t>();
  const auto checksum = reader.read_little_endian<std::uint64_t>();
  const BytesView payload = reader.read_raw(reader.read_little_endian<std::uint32_t>());
  if (reader.has_failed() || salt != salt_ ||
      checksum != compute_frame_checksum(payload, salt_ + offset, is_padding)) {
    return std::nullopt;
  }
  return payload;
}

Task<Result<std::vector<Bytes>>> RecordFile::load_frames() {
  std::vector<Bytes> payloads;
  if (sequence_ == 0) {
    co_return payloads;
  }
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await file_.get_descriptor().read(0, get_size_bytes()));
  std::size_t end_offset = std::min(encode_header().size(), contents.size());
  std::size_t last_frame_offset = end_offset;
  while (const auto payload = parse_frame(contents, end_offset)) {
    last_frame_offset = end_offset;
    payloads.emplace_back(*payload);
    end_offset += frame_header_bytes + payload->size();
    if (const auto padding = parse_frame(contents, end_offset, true)) {
      end_offset += frame_header_bytes + padding->size();
    }
  }
  Bytes salt;
  ByteWriter(salt).write_little_endian(salt_);
  for (std::size_t offset = contents.find(salt, end_offset); offset != Bytes::npos;
       offset = contents.find(salt, offset + 1)) {
    if (parse_frame(contents, offset)) {
      damage_ = make_error(ErrorCode::corruption,
                           "the frame at offset {} of {} is damaged, and a valid frame follows at offset {}",
                           end_offset, get_path(), offset);
      break;
    }
  }
  last_frame_ = contents.substr(last_frame_offset, end_offset - last_frame_offset);
  loaded_end_offset_ = end_offset;
  co_return payloads;
}

Result<> RecordFile::check_size(std::uint64_t min_size_bytes) const {
  if (!file_.is_open()) {
    return make_error(ErrorCode::corruption, "{} is missing", get_path());
  }
  if (get_size_bytes() < min_size_bytes) {
    return make_error(ErrorCode::corruption, "{} is truncated to {} bytes", get_path(), get_size_bytes());
  }
  return {};
}

bool RecordFile::can_append(std::uint64_t payload_bytes) const {
  return append_offset_ && *append_offset_ + frame_header_bytes + payload_bytes <= get_size_bytes();
}

std::uint64_t RecordFile::get_padded_offset(std::uint64_t end_offset) const {
  const bool needs_padding = get_size_bytes() >= min_padded_file_bytes && end_offset % block_bytes != 0 &&
                             end_offset + frame_header_bytes <= get_size_bytes();
  return needs_padding ? std::min(round_up_to_blocks(end_offset + frame_header_bytes), get_size_bytes())
                       : end_offset;
}

Bytes RecordFile::encode_frame_header(BytesView payload, std::uint64_t offset, bool is_padding) const {
  Bytes header;
  ByteWriter writer(header);
  writer.write_little_endian(salt_);
  writer.write_little_endian(compute_frame_checksum(payload, salt_ + offset, is_padding));
  writer.write_little_endian(static_cast<std::uint32_t>(payload.size()));
  return header;
}

Task<Result<>> RecordFile::reset(std::uint64_t sequence, Bytes annotation) {
  annotation_ = std::move(annotation);
  sequence_ = sequence;
  salt_ = runtime_->random();
  co_return co_await write_durably(0, encode_header());
}

Task<Result<>> RecordFile::append(BytesView payload) {
  Bytes frame(frame_header_bytes, '\0');
  frame.reserve(payload.size() + (2 * frame_header_bytes) + block_bytes);  // With the padding.
  co_return co_await append_in_place(frame.append(payload));
}

Task<Result<>> RecordFile::append_in_place(Bytes& frame) {
  const BytesView payload = BytesView(frame).substr(frame_header_bytes);
  if (!can_append(payload.size())) {
    co_return make_error(ErrorCode::io,
                         "cannot append {} bytes to {}: it is full, or an earlier write failed",
                         payload.size(), get_path());
  }
  std::ranges::copy(encode_frame_header(payload, *append_offset_, false), frame.begin());
  const std::uint64_t end_offset = *append_offset_ + frame.size();
  if (const std::uint64_t padding_bytes = get_padded_offset(end_offset) - end_offset; padding_bytes > 0) {
    const Bytes zeros(padding_bytes - frame_header_bytes, '\0');
    frame.append(encode_frame_header(zeros, end_offset, true)).append(zeros);
  }
  co_return co_await write_durably(*append_offset_, frame);
}

Task<Result<>> RecordFile::write_durably(std::uint64_t offset, BytesView bytes) {
  append_offset_.reset();
  // Zeros after a header could reach the disk without it, and damage the frames of the previous use.
  const bool can_pad = offset > 0 && get_size_bytes() % File::append_block_bytes == 0;
  File& file = file_.get_descriptor();
  auto write = can_pad ? file.append_durably(offset, bytes) : file.write_durably(offset, bytes);
  CO_RETURN_IF_ERROR(co_await write);
  append_offset_ = offset + bytes.size();
  co_return {};
}

}  // namespace tabletdb::storage
