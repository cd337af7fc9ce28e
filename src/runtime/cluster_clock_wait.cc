#include "runtime/cluster_clock_wait.h"

namespace tabletdb {

namespace {

// A new estimate can end a wait early.
constexpr WallTime::duration clock_poll_interval = 10ms;

}  // namespace

ClockStatus get_clock_status(const Runtime& runtime) {
  const ClockBounds bounds = runtime.cluster_clock.get_bounds();
  if (!bounds.is_synchronized) {
    return {};
  }
  const WallTime::duration uncertainty = bounds.upper - bounds.lower;
  return {true, runtime.executor.get_wall_time() - (bounds.lower + (uncertainty / 2)), uncertainty};
}

WallTime get_guaranteed_upper_bound(const Runtime& runtime) {
  const ClockBounds bounds = runtime.cluster_clock.get_bounds();
  return bounds.is_synchronized ? bounds.upper : WallTime::max();
}

std::unexpected<Error> make_unsynchronized_error() {
  return make_error(ErrorCode::unavailable,
                    "this node does not know the cluster time: it must reach a node that does, or a "
                    "majority of all nodes whose clocks agree");
}

Task<Result<>> wait_for_synchronization(const Runtime& runtime) {
  const TimePoint deadline = runtime.executor.get_deadline(clock_synchronization_timeout);
  while (!runtime.cluster_clock.get_bounds().is_synchronized) {
    if (runtime.executor.get_time() >= deadline) {
      co_return make_unsynchronized_error();
    }
    co_await sleep_for(clock_poll_interval);
  }
  co_return {};
}

Task<Result<>> wait_for_cluster_time(const Runtime& runtime, WallTime time) {
  while (true) {
    const ClockBounds bounds = runtime.cluster_clock.get_bounds();
    if (bounds.lower >= time) {
      co_return {};
    }
    if (!bounds.is_synchronized) {
      CO_RETURN_IF_ERROR(co_await wait_for_synchronization(runtime));
    } else if (time - bounds.upper > max_clock_uncertainty) {
      co_return make_error(ErrorCode::unavailable, "the cluster time was set back during the request");
    } else {
      co_await sleep_for(std::min(time - bounds.lower, clock_poll_interval));
    }
  }
}

}  // namespace tabletdb
