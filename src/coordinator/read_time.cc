#include "coordinator/read_time.h"

#include "model/dead_data.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::coordinator {

namespace {

Result<bool> expires_between(const PackedResult& result, WallSeconds start, WallSeconds end) {
  ASSIGN_OR_RETURN(ReadResult unpacked, unpack_result(result));
  return std::ranges::any_of(unpacked.partitions, [&](Partition& partition) {
    remove_dead_data(partition, start);
    return has_dead_data(partition, end);
  });
}

}  // namespace

std::optional<WallSeconds> try_get_read_time(const Runtime& runtime) {
  const ClockBounds bounds = runtime.cluster_clock.get_bounds();
  const auto time = std::chrono::floor<std::chrono::seconds>(bounds.upper);
  return bounds.is_synchronized && time <= bounds.lower ? std::optional(time) : std::nullopt;
}

Task<Result<WallSeconds>> wait_for_read_time(const Runtime& runtime, const PackedResult& result) {
  if (const std::optional<WallSeconds> time = try_get_read_time(runtime)) {
    co_return *time;
  }
  const ClockBounds bounds = runtime.cluster_clock.get_bounds();
  const auto start = std::chrono::floor<std::chrono::seconds>(bounds.lower);
  const WallSeconds end =
      bounds.is_synchronized ? std::chrono::floor<std::chrono::seconds>(bounds.upper) : last_expiry_time;
  CO_ASSIGN_OR_RETURN(const bool may_have_expired, expires_between(result, start, end));
  if (!may_have_expired) {
    co_return start;
  }
  CO_RETURN_IF_ERROR(co_await wait_for_synchronization(runtime));
  const WallSeconds time = runtime.cluster_clock.get_upper_bound_seconds();
  CO_RETURN_IF_ERROR(co_await wait_for_cluster_time(runtime, time));
  co_return time;
}

bool has_expired_during_read(const PackedResult& result, WallSeconds read_time, Duration read_duration) {
  if (read_duration < 1s) {
    return false;
  }
  const WallSeconds start = read_time - std::chrono::ceil<std::chrono::seconds>(read_duration);
  return expires_between(result, start, read_time).value_or(false);
}

}  // namespace tabletdb::coordinator
