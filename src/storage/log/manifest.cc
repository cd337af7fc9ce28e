#include "storage/log/manifest.h"

#include <algorithm>

#include <zstd.h>
#include <zstd_errors.h>

#include "base/codec.h"
#include "storage/retry_policy.h"

namespace tabletdb::storage {

namespace {

// The first frame of a slot is a checkpoint, and is compressed.
struct ManifestFrame {
  std::uint64_t edit_count = 0;  // Of the manifest, after these edits.
  std::vector<ManifestEdit> edits;
};

constexpr std::uint64_t max_checkpoint_bytes = 4 * gibibyte;
constexpr std::uint64_t checkpoint_buffer_growth = 2;

// A ManifestFrame in pieces, so that no step of a shard with tens of thousands of files is long.
struct EncodedCheckpoint {
  std::vector<Bytes> pieces;
  std::size_t entry_count = 0;
};

// Returns nothing if an edit needs a newer version than `version`.
Task<std::optional<EncodedCheckpoint>> encode_checkpoint(const ManifestState& state,
                                                         const std::vector<ManifestEdit>& new_edits,
                                                         std::uint64_t edit_count, FormatVersion version) {
  EncodedCheckpoint checkpoint;
  checkpoint.pieces.emplace_back();
  bool has_newer_value = false;
  co_await state.visit_checkpoint(new_edits, [&](const ManifestEdit& edit) {
    ByteWriter writer(checkpoint.pieces.emplace_back(), version);
    encode_value(writer, edit);
    has_newer_value |= writer.has_newer_value();
    checkpoint.entry_count += edit.count_entries();
  });
  if (has_newer_value) {
    co_return std::nullopt;
  }
  ByteWriter writer(checkpoint.pieces.front(), version);
  writer.write_varint(version);
  encode_value(writer, edit_count);
  writer.write_varint(checkpoint.pieces.size() - 1);
  co_return checkpoint;
}

Task<Result<Bytes>> compress_checkpoint(std::vector<Bytes> pieces) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) {
    co_return make_error(ErrorCode::internal, "cannot compress the manifest: out of memory");
  }
  const std::size_t input_bytes =
      std::ranges::fold_left(std::views::transform(pieces, &Bytes::size), 0UZ, std::plus());
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), input_bytes);
  Bytes compressed;
  compressed.resize_and_overwrite(ZSTD_compressBound(input_bytes),
                                  [](char*, std::size_t size) { return size; });
  ZSTD_outBuffer output{compressed.data(), compressed.size()};
  for (Bytes& piece : pieces) {
    const ZSTD_EndDirective directive = &piece == &pieces.back() ? ZSTD_e_end : ZSTD_e_continue;
    ZSTD_inBuffer input{piece.data(), piece.size()};
    // The output has space for everything, so one call takes the whole piece.
    const std::size_t status = ZSTD_compressStream2(context.get(), &output, &input, directive);
    if (ZSTD_isError(status) != 0 || input.pos < input.size || (directive == ZSTD_e_end && status != 0)) {
      co_return make_error(ErrorCode::internal, "cannot compress the manifest: {}",
                           ZSTD_getErrorName(status));
    }
    Bytes().swap(piece);
    co_await maybe_yield();
  }
  compressed.resize(output.pos);
  co_return compressed;
}

// The buffer grows with the decoded data, because the size in the frame's header can be damaged.
Result<Bytes> decompress_checkpoint(BytesView bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  for (Bytes output; size <= max_checkpoint_bytes && output.size() < size;) {
    output.resize(std::min(size, checkpoint_buffer_growth * std::max(output.size(), bytes.size())));
    const std::size_t status = ZSTD_decompress(output.data(), output.size(), bytes.data(), bytes.size());
    if (status == size) {
      return output;
    }
    if (ZSTD_getErrorCode(status) != ZSTD_error_dstSize_tooSmall) {
      break;
    }
  }
  return make_error(ErrorCode::corruption, "the manifest checkpoint of {} bytes is malformed", bytes.size());
}

}  // namespace

Manifest::Manifest(Runtime& runtime, DiskBudget& budget, DiskHealth& health, std::uint64_t slot_bytes)
    : runtime_(runtime),
      budget_(budget),
      health_(health),
      slot_bytes_(slot_bytes),
      committer_(runtime.executor, [this](Batch& batch) { return write_batch(batch); }),
      retries_(runtime.executor) {}

Task<Result<bool>> Manifest::load(std::string directory) {
  directory_ = std::move(directory);
  for (std::size_t index = 0; index < 2; ++index) {
    slots_.emplace_back(runtime_, budget_, fmt::format("{}/manifest-{}", directory_, index));
    CO_RETURN_IF_ERROR(co_await slots_.back().load_header());
  }
  const std::size_t newer_slot = slots_[1].get_sequence() > slots_[0].get_sequence() ? 1 : 0;
  for (const std::size_t index : {newer_slot, 1 - newer_slot}) {
    CO_ASSIGN_OR_RETURN(std::vector<Bytes> frames, co_await slots_[index].load_frames());
    if (!frames.empty()) {
      active_slot_ = index;
      CO_RETURN_IF_ERROR(apply_frames(std::move(frames)));
      co_return true;
    }
  }
  co_return false;
}

Result<> Manifest::apply_frames(std::vector<Bytes> frames) {
  ASSIGN_OR_RETURN(frames.front(), decompress_checkpoint(frames.front()));
  for (const Bytes& payload : frames) {
    ASSIGN_OR_RETURN(const ManifestFrame frame, decode_stored<ManifestFrame>(payload));
    edit_count_ = frame.edit_count;
    for (const ManifestEdit& edit : frame.edits) {
      state_.apply(edit);
    }
  }
  return state_.validate();
}

Result<> Manifest::check_damage() const {
  for (std::size_t index = 0; index < 2; ++index) {
    RETURN_IF_ERROR(slots_[index].check_damage());
    if (slots_[1 - index].get_sequence() != 0) {
      RETURN_IF_ERROR(slots_[index].check_size(RecordFile::header_bytes));
    }
  }
  return {};
}

Task<Result<>> Manifest::make_writable() {
  for (RecordFile& slot : slots_) {
    CO_RETURN_IF_ERROR(co_await slot.make_writable(slot_bytes_));
  }
  co_return co_await runtime_.file_system.sync_directory(directory_);
}

Task<> Manifest::close() {
  co_await retries_.close();
  co_await committer_.close();
  for (RecordFile& slot : slots_) {
    co_await slot.close();
  }
}

std::uint64_t Manifest::get_size_bytes() const {
  return slots_[0].get_size_bytes() + slots_[1].get_size_bytes();
}

// The state must fit the smaller slot, if only one could be extended. The last sixteenth is kept for edits
// that add no entry, such as the fence of an outgoing move.
std::uint64_t Manifest::get_usable_bytes(bool may_add_entries) const {
  const std::uint64_t slot_bytes = std::min(slots_[0].get_size_bytes(), slots_[1].get_size_bytes());
  return may_add_entries ? slot_bytes - (slot_bytes / 16) : slot_bytes;
}

bool Manifest::is_shrink_due() const {
  return get_size_bytes() > 2 * slot_bytes_ && state_.count_entries() < checkpoint_entry_count_ / 2;
}

Task<Result<>> Manifest::commit(ManifestEdit edit, Callback on_durable) {
  Batch& batch = committer_.get_open_batch();
  batch.edits.push_back(std::move(edit));
  batch.callbacks.push_back(std::move(on_durable));
  co_return co_await committer_.commit();
}

Task<Result<>> Manifest::discard_failed_edits() {
  if (!has_failed_edits_) {
    co_return {};
  }
  co_return co_await commit({});
}

Task<> Manifest::retry_until_consistent() {
  for (std::size_t failure_count = 1; has_failed_edits_; ++failure_count) {
    if (!co_await sleep_for(background_retry_policy.draw_delay(failure_count, runtime_.random),
                            retries_.get_stop_token())) {
      co_return;
    }
    std::ignore = co_await discard_failed_edits();
  }
}

Task<Result<>> Manifest::write_batch(Batch& batch) {
  const ManifestFrame frame{edit_count_ + std::ranges::count(batch.edits, false, &ManifestEdit::is_empty),
                            std::move(batch.edits)};
  CO_ASSIGN_OR_RETURN(const Bytes payload, encode_gated(frame, runtime_.version_gate, "the manifest edit"));
  const std::uint64_t reserved_bytes = slots_[active_slot_].get_size_bytes() - get_usable_bytes(true);
  Result<> result;
  if (!has_failed_edits_ && !is_shrink_due() &&
      slots_[active_slot_].can_append(payload.size() + reserved_bytes)) {
    result = co_await slots_[active_slot_].append(payload);
  } else {
    result = co_await write_checkpoint(frame.edits, frame.edit_count);
  }
  has_failed_edits_ = !result;
  if (!result) {
    runtime_.logger.error("manifest write failed: {}", result.error());
    health_.record_error(result.error());
    if (retries_.get_task_count() == 0) {
      retries_.spawn(retry_until_consistent());
    }
    co_return result;
  }
  edit_count_ = frame.edit_count;
  for (std::size_t index = 0; index < frame.edits.size(); ++index) {
    state_.apply(frame.edits[index]);
    if (batch.callbacks[index]) {
      batch.callbacks[index]();
    }
    if (index + 1 < frame.edits.size()) {
      co_await maybe_yield();
    }
  }
  co_return {};
}

// Both slots grow before they must, so that a full disk finds unused space in them. On a full disk they grow
// only as far as the checkpoint needs.
Task<Result<>> Manifest::extend_slots(std::uint64_t checkpoint_bytes, bool adds_entries) {
  const std::uint64_t required_bytes =
      checkpoint_bytes + RecordFile::header_bytes + RecordFile::frame_header_bytes;
  for (RecordFile& slot : slots_) {
    if (slot.get_size_bytes() >= checkpoint_bytes * 5 / 4) {
      continue;
    }
    const auto extend_slot = [&](SpacePriority priority, std::uint64_t size_bytes) -> Task<Result<>> {
      size_bytes = round_up_to_blocks(size_bytes);
      if (size_bytes > slot.get_size_bytes()) {
        CO_RETURN_IF_ERROR(SpaceReservation(budget_, priority).grow(size_bytes - slot.get_size_bytes()));
      }
      co_return co_await slot.extend(size_bytes);
    };
    const Result<> result = co_await extend_slot(SpacePriority::recovery, checkpoint_bytes * 3 / 2);
    if (!result && required_bytes > get_usable_bytes(adds_entries)) {
      CO_RETURN_IF_ERROR(co_await extend_slot(SpacePriority::overhead, required_bytes * 9 / 8));
    }
  }
  co_return {};
}

Task<Result<>> Manifest::write_checkpoint(const std::vector<ManifestEdit>& new_edits,
                                          std::uint64_t edit_count) {
  // The new edits are folded in, so that one which removes something never needs a larger slot.
  std::optional<EncodedCheckpoint> checkpoint;
  for (FormatVersion version = runtime_.version_gate.get_active_version(); !checkpoint; ++version) {
    CO_RETURN_IF_ERROR(runtime_.version_gate.check_writable(version, "the manifest"));
    checkpoint = co_await encode_checkpoint(state_, new_edits, edit_count, version);
  }
  CO_ASSIGN_OR_RETURN(const Bytes payload, co_await compress_checkpoint(std::move(checkpoint->pieces)));

  CO_RETURN_IF_ERROR(co_await extend_slots(payload.size(), checkpoint->entry_count > state_.count_entries()));
  RecordFile& slot = slots_[1 - active_slot_];
  CO_RETURN_IF_ERROR(co_await slot.reset(std::max(slots_[0].get_sequence(), slots_[1].get_sequence()) + 1));
  CO_RETURN_IF_ERROR(co_await slot.append(payload));
  active_slot_ = 1 - active_slot_;
  checkpoint_entry_count_ = checkpoint->entry_count;
  runtime_.sync_points.mark("storage.manifest.checkpoint");
  for (RecordFile& file : slots_) {
    // The edits are durable, and the next checkpoint tries again.
    std::ignore = co_await file.shrink(std::max(slot_bytes_, round_up_to_blocks(2 * payload.size())));
  }
  co_return {};
}

}  // namespace tabletdb::storage
