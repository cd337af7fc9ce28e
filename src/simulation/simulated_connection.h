// A simulated TCP connection: two bounded byte pipes with latency and bandwidth.
#pragma once

#include <deque>

#include "runtime/transport.h"
#include "simulation/network.h"

namespace tabletdb::simulation {

using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// One direction of a connection.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(Network& network, Link& link);

  // Return the number of bytes that were copied, which can be 0.
  std::size_t write_some(BytesView bytes);
  std::size_t read_some(std::span<char> output);
  // The end of the stream follows the bytes that were written.
  void end_stream();
  // Drops a random suffix of the bytes that have not arrived.
  void truncate_in_flight_bytes();
  // Drops all bytes and ends the stream without latency.
  void reset();
  [[nodiscard]] bool has_end_arrived() const { return has_end_arrived_; }

  Condition readable;
  Condition writable;
  std::weak_ptr<Pipe> reverse_pipe;

 private:
  void start_delivery();
  void complete_delivery();

  Network& network_;
  Link& link_;
  std::size_t capacity_bytes_;
  // Offsets into buffer_: read_offset_ <= arrived_offset_ <= transmitted_offset_ <= buffer_.size().
  Bytes buffer_;
  std::size_t read_offset_ = 0;
  std::size_t arrived_offset_ = 0;
  std::size_t transmitted_offset_ = 0;
  // The sizes of the writes after transmitted_offset_, with the times at which they have passed the link.
  std::deque<std::pair<std::size_t, TimePoint>> queued_writes_;
  bool is_delivering_ = false;
  bool is_ended_ = false;
  bool has_end_arrived_ = false;
};

class SimulatedConnection final : public Connection, public AutoUnlinkHook {
 public:
  SimulatedConnection(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output, Endpoint peer);
  ~SimulatedConnection() override { shut_down(); }

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override;
  Task<Result<>> write(BytesView bytes) override;
  void shut_down() override;
  [[nodiscard]] Endpoint get_peer() const override { return peer_; }

  // shut_down(), but bytes in flight can be lost.
  void abort();
  // Breaks both ends without latency.
  void reset();

 private:
  [[nodiscard]] std::unexpected<Error> make_connection_lost_error() const;

  std::shared_ptr<Pipe> input_;
  std::shared_ptr<Pipe> output_;
  Endpoint peer_;
  bool is_shut_down_ = false;
};

}  // namespace tabletdb::simulation
