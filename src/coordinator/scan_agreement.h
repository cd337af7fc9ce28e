// Finds the segments of a scan for which a quorum has the same data. Pure functions.
#pragma once

#include "coordinator/quorum.h"
#include "messages/scan_messages.h"

namespace tabletdb::coordinator {

// The result of a scan for the tokens from first_token to last_token.
struct ScanPiece {
  Token first_token = 0;
  Token last_token = 0;
  // Absent if no quorum has agreed, so that the rows must be read and reconciled.
  std::optional<std::vector<messages::ScanGroup>> groups;
  WallSeconds time;  // As of which `groups` was evaluated.
};

struct ScanAgreement {
  std::vector<ScanPiece> pieces;  // Consecutive, and at least one.
  // For each response, the number of segments on which a quorum has agreed without it.
  std::vector<std::size_t> outvoted_counts;
};

// `last_time` is the last second in which a replica can have read its data.
// REQUIRES: each of `responses` has segments, and answers `request`.
[[nodiscard]] ScanAgreement find_agreement(const messages::ScanRequest& request,
                                           std::span<messages::ScanResponse> responses, const Quorum& quorum,
                                           WallSeconds last_time);

}  // namespace tabletdb::coordinator
