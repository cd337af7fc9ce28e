// Draws the requests of one worker, for the vehicles that it owns. Single thread.
#pragma once

#include <deque>
#include <variant>

#include <boost/random/discrete_distribution.hpp>

#include "bench/read_checker.h"
#include "runtime/random.h"

namespace tabletdb::bench {

struct RequestMix {
  double zipf_exponent = 0.99;    // Vehicle v has the weight 1 / (v + 1)^zipf_exponent.
  double read_fraction = 0.1;     // Of all requests.
  double payload_fraction = 0.1;  // Of all requests; the others use the table positions.
  double history_fraction = 0.2;  // Of the reads; the others ask for the latest row.
  double late_fraction = 0.05;    // Of the writes. REQUIRES: less than 1.
  std::uint32_t history_rows = 100;
  double overwrite_fraction = 0;  // Of the writes.
  std::uint32_t batch_rows = 1;   // Of a write of new rows, unless the partition ends before.
  bool is_round_robin = false;    // Replaces the weights of the vehicles.
};

// Consecutive rows of one partition.
struct WriteRequest {
  RowKey first;
  std::uint32_t row_count = 1;
};

using Request = std::variant<WriteRequest, ReadRequest>;

class RequestGenerator {
 public:
  // REQUIRES: worker_index < worker_count <= vehicle_count.
  RequestGenerator(WriteHistory& history, RequestMix mix, std::uint32_t worker_index,
                   std::uint32_t worker_count);

  // The fraction of all requests that this worker's vehicles receive.
  [[nodiscard]] double get_share() const { return share_; }
  // Marks a write as sent.
  Request generate_request();
  void record_acknowledgement(RowKey key);
  bool draw_boolean(double probability);

 private:
  // Rows that a vehicle recorded while it was offline.
  struct Backlog {
    RowKey first;
    std::uint32_t row_count = 0;
  };

  SeriesKey draw_series();
  WriteRequest generate_write();
  ReadRequest generate_read();

  WriteHistory& history_;
  RequestMix mix_;
  std::uint32_t worker_index_;
  std::uint32_t worker_count_;
  Random random_;
  boost::random::discrete_distribution<std::uint32_t> vehicle_distribution_;
  double share_ = 0;
  std::uint32_t next_vehicle_;
  std::deque<Backlog> backlogs_;
  std::optional<RowKey> last_acknowledged_;
};

}  // namespace tabletdb::bench
