// The distributions from which the simulator draws its decisions.
#pragma once

#include "base/time.h"
#include "runtime/random.h"

namespace tabletdb::simulation {

// Returns a value in [0, count). REQUIRES: count > 0.
inline std::uint64_t choose_below(Random& random, std::uint64_t count) { return random() % count; }

inline bool choose_one_in(Random& random, std::uint64_t count) { return choose_below(random, count) == 0; }

// Returns a value in [minimum, 10 * minimum); 1 in 64 values is multiplied by 8, to reorder operations.
inline Duration choose_latency(Random& random, Duration minimum) {
  const Duration latency = minimum + Duration(choose_below(random, 9 * minimum.count()));
  return choose_one_in(random, 64) ? 8 * latency : latency;
}

}  // namespace tabletdb::simulation
