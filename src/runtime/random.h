#pragma once

#include <boost/random/xoshiro.hpp>

namespace tabletdb {

// 256 bits of state, seeded from the kernel in production and from the seed in the simulator.
// A UniformRandomBitGenerator of 64-bit values; not for secrets.
using Random = boost::random::xoshiro256pp;

}  // namespace tabletdb
