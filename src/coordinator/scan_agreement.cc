#include "coordinator/scan_agreement.h"

#include <bitset>

#include "topology/read_quorum.h"

namespace tabletdb::coordinator {

namespace {

using ResponseSet = std::bitset<topology::max_replication_factor>;

// The segments of one response that have yet to be compared.
struct SegmentCursor {
  std::span<messages::ScanSegment> segments;
  Token first_token = 0;  // Of segments.front().
  bool is_confirmed = true;

  // REQUIRES: a segment ends at or after `token`.
  void advance_to(Token token) {
    for (; segments.front().last_token < token; segments = segments.subspan(1)) {
      first_token = segments.front().last_token + 1;
    }
  }
};

// Returns the responses of a quorum whose current segments start at `token` and are equal, or none.
ResponseSet find_equal_segments(std::span<const SegmentCursor> cursors, Token token, const Quorum& quorum,
                                WallSeconds last_time) {
  for (const SegmentCursor& candidate : cursors) {
    ResponseSet members;
    std::size_t unconfirmed_count = 0;
    for (const auto& [index, cursor] : std::views::enumerate(cursors)) {
      const messages::ScanSegment& segment = cursor.segments.front();
      if (cursor.first_token == token && !segment.is_refused && segment.next_expiry_time > last_time &&
          segment.last_token == candidate.segments.front().last_token &&
          segment.digest == candidate.segments.front().digest) {
        members.set(index);
        unconfirmed_count += cursor.is_confirmed ? 0 : 1;
      }
    }
    if (members.count() - unconfirmed_count >= quorum.required_count ||
        members.count() >=
            topology::get_required_response_count(*quorum.tablet, quorum.required_count, unconfirmed_count)) {
      return members;
    }
  }
  return {};
}

void append_piece(std::vector<ScanPiece>& pieces, ScanPiece piece) {
  if (pieces.empty() || pieces.back().groups.has_value() != piece.groups.has_value()) {
    return pieces.push_back(std::move(piece));
  }
  pieces.back().last_token = piece.last_token;
  if (piece.groups) {
    pieces.back().groups->append_range(std::views::as_rvalue(*piece.groups));
  }
}

}  // namespace

ScanAgreement find_agreement(const messages::ScanRequest& request,
                             std::span<messages::ScanResponse> responses, const Quorum& quorum,
                             WallSeconds last_time) {
  std::vector<SegmentCursor> cursors;
  Token common_last_token = max_token;
  for (messages::ScanResponse& response : responses) {
    cursors.emplace_back(response.segments, request.first_token, response.is_confirmed);
    common_last_token = std::min(common_last_token, response.segments.back().last_token);
  }
  ScanAgreement agreement{.outvoted_counts = std::vector<std::size_t>(responses.size())};
  for (Token token = request.first_token;; token = agreement.pieces.back().last_token + 1) {
    ScanPiece piece{.first_token = token, .last_token = max_token, .time = request.now};
    for (SegmentCursor& cursor : cursors) {
      cursor.advance_to(token);
      piece.last_token = std::min(piece.last_token, cursor.segments.front().last_token);
    }
    const ResponseSet members = find_equal_segments(cursors, token, quorum, last_time);
    for (std::size_t index = 0; members.any() && index < cursors.size(); ++index) {
      if (!members[index]) {
        ++agreement.outvoted_counts[index];
      } else if (!piece.groups) {
        piece.last_token = cursors[index].segments.front().last_token;
        piece.groups = std::move(cursors[index].segments.front().groups);
      }
    }
    append_piece(agreement.pieces, std::move(piece));
    if (agreement.pieces.back().last_token >= common_last_token) {
      return agreement;
    }
  }
}

}  // namespace tabletdb::coordinator
