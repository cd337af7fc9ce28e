// The source of the values that depend on the clock or on random numbers: UUIDs, the current time and the
// positions of list elements. One for each request; single shard.
#pragma once

#include "model/partition.h"
#include "runtime/random.h"

namespace tabletdb::cql {

class ValueGenerator {
 public:
  // `time` is in microseconds, and greater than that of the shard's earlier requests. `random` must outlive
  // the generator. Unless `is_synchronized`, every use of the time throws CqlException.
  ValueGenerator(Timestamp time, Random& random, bool is_synchronized = true)
      : time_(time), random_(random), is_synchronized_(is_synchronized) {}

  // Not a use of the time: whoever stores them calls note_timestamp() and note_content().
  [[nodiscard]] Timestamp get_default_timestamp() const { return time_; }
  [[nodiscard]] WallSeconds get_seconds() const {
    return WallSeconds(std::chrono::seconds(time_ / 1'000'000));
  }
  void note_timestamp(Timestamp timestamp);
  void note_content(const Partition& content, bool has_list_edits);
  // True if the time orders this request's result before that of later requests.
  [[nodiscard]] bool needs_commit_wait() const { return needs_commit_wait_; }
  [[nodiscard]] WallTime get_commit_time() const { return WallTime(WallTime::duration(time_ + 1)); }
  // True if the request has stored an expiry or deletion time that follows from its time.
  [[nodiscard]] bool has_dated_content() const { return has_dated_content_; }
  [[nodiscard]] bool is_time_refused() const { return is_time_refused_; }

  // True if another evaluation of the request would get other values.
  [[nodiscard]] bool is_used() const { return is_used_; }
  [[nodiscard]] Timestamp get_time();
  // Each is greater than the last.
  [[nodiscard]] Bytes generate_time_uuid();
  [[nodiscard]] Bytes generate_random_uuid();
  // A cell path after those of all earlier elements or, if `is_prepended`, before them.
  [[nodiscard]] Bytes generate_list_path(bool is_prepended);
  // Orders the paths by `time` instead of the request's time.
  void set_list_time(Timestamp time) { list_time_ = time; }

 private:
  // Distinguishes this request from those of other shards that have the same time.
  std::uint64_t get_request_id();
  void require_synchronization();

  Timestamp time_;
  std::reference_wrapper<Random> random_;
  bool is_synchronized_;
  bool is_time_refused_ = false;
  bool needs_commit_wait_ = false;
  bool has_dated_content_ = false;
  std::optional<Timestamp> list_time_;
  std::optional<std::uint64_t> request_id_;
  std::uint32_t time_uuid_count_ = 0;
  std::uint32_t list_path_count_ = 0;
  bool is_used_ = false;
};

// A cell path after those of all prepended elements, and before those of all others.
[[nodiscard]] Bytes encode_list_position(BytesView position);

inline constexpr std::int64_t uuid_ticks_per_millisecond = 10'000;
// The time of a version 1 UUID at the Unix epoch.
inline constexpr std::int64_t uuid_epoch_ticks = 0x01B21DD213814000;

[[nodiscard]] Bytes serialize_time_uuid(std::uint64_t ticks, std::uint64_t low_bits);

}  // namespace tabletdb::cql
