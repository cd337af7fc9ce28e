// Scans a token range on many tablets at once, and hands the results to a PageBuilder in token order. Each
// tablet is a *lane*, whose task requests one part of it after the other. Single shard.
#pragma once

#include <deque>

#include "coordinator/coordinator.h"
#include "cql/execution/page_builder.h"

namespace tabletdb::cql {

class ParallelScan {
 public:
  struct Options {
    Consistency consistency = Consistency::quorum;
    TokenRange tokens;
    // The later lanes pause while the results so far may complete the page, or take this much memory.
    std::uint64_t needed_row_count = 0;
    std::size_t memory_limit_bytes = 0;
  };

  // Starts the first lanes. `plan` must outlive the scan. REQUIRES: close() completes before destruction.
  ParallelScan(coordinator::Coordinator& coordinator, const SelectPlan& plan, messages::ScanQuery query,
               const Options& options);
  // Cancels the requests in flight.
  Task<> close() { return tasks_.close(); }

  // Returns true once the next piece is ready, and false at the deadline.
  Task<bool> wait_for_piece(TimePoint deadline);
  // Passes on one group of the next piece, or its end. Throws CqlException. REQUIRES: the piece is ready.
  void feed_builder(PageBuilder& builder);
  // Includes the expected size of the responses in flight.
  [[nodiscard]] std::size_t get_memory_bytes() const { return buffered_bytes_ + requested_bytes_; }

 private:
  struct Lane {
    TokenRange tokens;
    std::deque<coordinator::ScanPiece> pieces;
    std::uint64_t expected_row_count = 0;  // Of the tokens that it has yet to request.
  };

  [[nodiscard]] bool can_read_ahead() const;
  void start_lanes();
  Task<> run_lane(std::shared_ptr<Lane> lane);
  void append_piece(Lane& lane, coordinator::ScanPiece piece);
  void merge_groups(std::vector<messages::ScanGroup>& groups) const;

  coordinator::Coordinator& coordinator_;
  const SelectPlan& plan_;
  messages::ScanQuery query_;
  messages::ScanQuery first_lane_query_;  // Asks for larger results, because all of them go into the page.
  Options options_;
  std::size_t max_lane_count_ = 0;
  std::size_t lane_limit_;  // Rises with each response, so that a page that fills soon wastes little.
  std::optional<Token> next_token_;  // Of the first lane that has not started.
  std::deque<std::shared_ptr<Lane>> lanes_;
  std::size_t running_lane_count_ = 0;
  std::size_t requested_bytes_ = 0;
  std::size_t buffered_bytes_ = 0;
  std::uint64_t received_row_count_ = 0;
  std::size_t next_group_index_ = 0;  // In the next piece.
  Condition piece_added_;
  Condition piece_removed_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::cql
