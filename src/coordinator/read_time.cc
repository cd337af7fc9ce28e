#include "coordinator/read_time.h"

#include "model/dead_data.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::coordinator {

namespace {

bool expires_between(Partition partition, WallSeconds start, WallSeconds end) {
  remove_dead_data(partition, start);
  return has_dead_data(partition, end);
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
  CO_ASSIGN_OR_RETURN(ReadResult unpacked, unpack_result(result));
  if (std::ranges::none_of(unpacked.partitions, [&](Partition& partition) {
        return expires_between(std::move(partition), start, end);
      })) {
    co_return start;
  }
  unpacked = {};
  CO_RETURN_IF_ERROR(co_await wait_for_synchronization(runtime));
  const WallSeconds time = runtime.cluster_clock.get_upper_bound_seconds();
  CO_RETURN_IF_ERROR(co_await wait_for_cluster_time(runtime, time));
  co_return time;
}

}  // namespace tabletdb::coordinator
