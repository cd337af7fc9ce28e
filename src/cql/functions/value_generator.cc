#include "cql/functions/value_generator.h"

#include "cql/cql_error.h"
#include "cql/values/value.h"
#include "model/dead_data.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::cql {

namespace {

constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;

std::uint64_t set_uuid_variant(std::uint64_t low_bits) { return (low_bits >> 2) | sign_bit; }

}  // namespace

void ValueGenerator::require_synchronization() {
  if (!is_synchronized_) {
    is_time_refused_ = true;
    throw_error(CqlErrorCode::is_bootstrapping, "The request depends on the time, but {}",
                make_unsynchronized_error().error());
  }
}

void ValueGenerator::note_timestamp(Timestamp timestamp) {
  if (timestamp == time_) {
    require_synchronization();
    needs_commit_wait_ = true;
  }
}

void ValueGenerator::note_content(const Partition& content, bool has_list_edits) {
  if (has_list_edits || has_dead_data(content, last_expiry_time)) {
    require_synchronization();
    has_dated_content_ = true;
  }
}

Timestamp ValueGenerator::get_time() {
  note_timestamp(time_);
  is_used_ = true;
  return time_;
}

Bytes ValueGenerator::generate_time_uuid() {
  const std::int64_t ticks = uuid_epoch_ticks + (get_time() * (uuid_ticks_per_millisecond / 1000));
  return serialize_time_uuid(ticks + time_uuid_count_++, set_uuid_variant(get_request_id()));
}

Bytes ValueGenerator::generate_random_uuid() {
  is_used_ = true;
  const std::uint64_t high_bits = (random_() & ~std::uint64_t{0xF000}) | 0x4000;
  return serialize_integer(high_bits) + serialize_integer(set_uuid_variant(random_()));
}

// 15 bytes, which Bytes holds without an allocation: the time, 32 bits of the request id, and a 24-bit
// counter. max_expanded_request_bytes keeps the counter in range.
// The time of a generated path is positive.
Bytes encode_list_position(BytesView position) { return serialize_integer(sign_bit) + Bytes(position); }

Bytes ValueGenerator::generate_list_path(bool is_prepended) {
  const std::uint64_t mask = is_prepended ? ~std::uint64_t{0} : 0;
  const std::uint64_t suffix = (get_request_id() << 24) | list_path_count_++;
  return serialize_integer((static_cast<std::uint64_t>(list_time_.value_or(get_time())) | sign_bit) ^ mask) +
         serialize_integer(suffix ^ mask).substr(1);
}

std::uint64_t ValueGenerator::get_request_id() {
  is_used_ = true;
  if (!request_id_) {
    request_id_ = random_();
  }
  return *request_id_;
}

Bytes serialize_time_uuid(std::uint64_t ticks, std::uint64_t low_bits) {
  const std::uint64_t high_bits =
      (ticks << 32) | ((ticks >> 16) & 0xFFFF0000) | 0x1000 | ((ticks >> 48) & 0xFFF);
  return serialize_integer(high_bits) + serialize_integer(low_bits);
}

}  // namespace tabletdb::cql
