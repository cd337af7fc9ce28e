// A pre-written, reusable file of checksummed frames: a commit log segment or a manifest slot. Overwriting
// allocated blocks needs no free space, and makes a sync cheap.
//
// Each use starts with a synced header that holds a random salt. Frames carry the salt, so those of an
// earlier use are never read. Each frame is synced before the next is written, so an invalid frame is a torn
// tail unless a valid one follows it, or the owner knows from another file that it was synced.
// Single shard; one operation at a time.
#pragma once

#include <optional>
#include <vector>

#include "storage/log/durable_file.h"

namespace tabletdb::storage {

class RecordFile {
 public:
  static constexpr std::uint64_t header_bytes = 32;
  // With an annotation. It fits one sector, so it is never torn.
  static constexpr std::uint64_t annotated_header_bytes = 256;
  static constexpr std::uint64_t frame_header_bytes = 20;

  RecordFile(Runtime& runtime, DiskBudget& budget, std::string path)
      : runtime_(&runtime), budget_(&budget), file_(runtime, std::move(path)) {}

  // Writes nothing. A missing file has size 0.
  Task<Result<>> load_header();
  // Returns the payloads before the first invalid frame. Writes nothing. REQUIRES: load_header() has
  // succeeded.
  Task<Result<std::vector<Bytes>>> load_frames();
  // Creates or extends the file, makes the loaded frames durable, and erases what follows any damage.
  // The caller syncs the directory. REQUIRES: load_header() has succeeded.
  Task<Result<>> make_writable(std::uint64_t min_size_bytes, Prewrite prewrite = Prewrite::immediate);
  Task<> close() { return file_.close(); }

  [[nodiscard]] const std::string& get_path() const { return file_.get_path(); }
  // Fails with `corruption` if loading has found a state that no crash can leave.
  [[nodiscard]] const Result<>& check_damage() const { return damage_; }
  // Fails with `corruption` if the file is missing or smaller.
  [[nodiscard]] Result<> check_size(std::uint64_t min_size_bytes) const;
  [[nodiscard]] const Bytes& get_annotation() const { return annotation_; }
  // Takes effect in make_writable(). REQUIRES: neither annotation is empty.
  void replace_annotation(Bytes annotation) { annotation_ = std::move(annotation); }
  // Of the last reset(); 0 if there has been none.
  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return file_.get_size_bytes(); }
  // False from open(), and from any failure, until a reset() succeeds.
  [[nodiscard]] bool can_append(std::uint64_t payload_bytes) const;

  // Where the next frame starts, after one that ends at `end_offset`. A large file has a padding frame up to
  // a block boundary there, so a power loss that destroys the blocks of a write spares all earlier frames.
  [[nodiscard]] std::uint64_t get_padded_offset(std::uint64_t end_offset) const;

  Task<Result<>> extend(std::uint64_t min_size_bytes, Prewrite prewrite = Prewrite::immediate) {
    return file_.extend(*budget_, min_size_bytes, prewrite);
  }
  // Does nothing to a smaller file. Frames beyond the new size are lost.
  Task<Result<>> shrink(std::uint64_t max_size_bytes) { return file_.shrink(*budget_, max_size_bytes); }
  // True while a new file has blocks that are allocated but unwritten, until the first reset().
  [[nodiscard]] bool needs_prewrite() const { return sequence_ == 0 && file_.has_unwritten_blocks(); }
  // Writes some of those blocks. Does nothing unless needs_prewrite().
  Task<Result<>> prewrite_blocks();
  // Durably discards all frames, and stores `annotation` in the same atomic write.
  // REQUIRES: sequence > 0; `annotation` has at most 200 bytes.
  Task<Result<>> reset(std::uint64_t sequence, Bytes annotation = {});
  // Writes and syncs one frame. After a failure the frame may or may not be read by a later open().
  Task<Result<>> append(BytesView payload);
  // append() without a copy. REQUIRES: `frame` is frame_header_bytes, which this fills, and then the payload.
  Task<Result<>> append_in_place(Bytes& frame);

 private:
  [[nodiscard]] Bytes encode_header() const;
  Task<Result<>> write_durably(std::uint64_t offset, BytesView bytes);
  [[nodiscard]] std::optional<BytesView> parse_frame(BytesView contents, std::size_t offset,
                                                     bool is_padding = false) const;
  [[nodiscard]] Bytes encode_frame_header(BytesView payload, std::uint64_t offset, bool is_padding) const;

  Runtime* runtime_;
  DiskBudget* budget_;
  DurableFile file_;
  std::uint64_t sequence_ = 0;
  std::uint64_t salt_ = 0;
  Bytes annotation_;
  Result<> damage_;
  Bytes last_frame_;  // From load_frames() to make_writable().
  std::uint64_t loaded_end_offset_ = 0;
  std::optional<std::uint64_t> append_offset_;
};

}  // namespace tabletdb::storage
