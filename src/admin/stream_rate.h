// Measures the rate of a planned scale-out. The moves with which it would begin run as trials
// (replica/transfer/bandwidth_probe.h), and an existing node substitutes for each new one.
#pragma once

#include "admin/command.h"
#include "balancer/move_preview.h"

namespace tabletdb::admin {

// In bytes per second for the whole cluster. 0 if the stream limit decided the rate, or no source has a file.
Task<Result<std::uint64_t>> measure_stream_rate(const Command& command, const topology::Topology& topology,
                                                balancer::MovePreview preview);

}  // namespace tabletdb::admin
