#include "simulation/simulated_connection.h"

#include "simulation/random_choice.h"

namespace tabletdb::simulation {

Pipe::Pipe(Network& network, Link& link)
    : network_(network),
      link_(link),
      capacity_bytes_(64 * kibibyte << choose_below(network.get_random(), 3)) {}

std::size_t Pipe::write_some(BytesView bytes) {
  if (read_offset_ > buffer_.size() / 2) {
    buffer_.erase(0, read_offset_);
    arrived_offset_ -= read_offset_;
    transmitted_offset_ -= read_offset_;
    read_offset_ = 0;
  }
  // As in Linux, the buffers of a long path grow, so that they do not limit its rate.
  if (const auto reverse = reverse_pipe.lock();
      reverse && link_.propagation_delay + reverse->link_.propagation_delay > 0s) {
    capacity_bytes_ = 4 * mebibyte;
  }
  bytes = bytes.substr(0, capacity_bytes_ - (buffer_.size() - read_offset_));
  buffer_.append(bytes);
  queued_writes_.emplace_back(bytes.size(), network_.queue_bytes(link_, bytes.size()));
  start_delivery();
  return bytes.size();
}

std::size_t Pipe::read_some(std::span<char> output) {
  std::size_t size = std::min(output.size(), arrived_offset_ - read_offset_);
  if (size == 0) {
    return 0;
  }
  if (choose_one_in(network_.get_random(), 8)) {
    size = 1 + choose_below(network_.get_random(), size);
  }
  read_offset_ += buffer_.copy(output.data(), size, read_offset_);
  writable.notify_all();
  return size;
}

void Pipe::end_stream() {
  is_ended_ = true;
  start_delivery();
}

void Pipe::truncate_in_flight_bytes() {
  buffer_.resize(buffer_.size() - choose_below(network_.get_random(), buffer_.size() - arrived_offset_ + 1) *
                                      choose_below(network_.get_random(), 2));
  transmitted_offset_ = std::min(transmitted_offset_, buffer_.size());
}

void Pipe::reset() {
  buffer_.clear();
  read_offset_ = arrived_offset_ = transmitted_offset_ = 0;
  is_ended_ = has_end_arrived_ = true;
  readable.notify_all();
  writable.notify_all();
}

void Pipe::start_delivery() {
  if (is_delivering_ || has_end_arrived_ || (arrived_offset_ == buffer_.size() && !is_ended_)) {
    return;
  }
  is_delivering_ = true;
  const TimePoint start_time =
      std::max(network_.get_time(), queued_writes_.empty() ? TimePoint() : queued_writes_.front().second);
  for (; !queued_writes_.empty() && queued_writes_.front().second <= start_time; queued_writes_.pop_front()) {
    transmitted_offset_ = std::min(transmitted_offset_ + queued_writes_.front().first, buffer_.size());
  }
  network_.transmit(link_, [self = shared_from_this()] { self->complete_delivery(); }, start_time);
}

void Pipe::complete_delivery() {
  is_delivering_ = false;
  arrived_offset_ = transmitted_offset_;
  has_end_arrived_ = is_ended_ && arrived_offset_ == buffer_.size();
  readable.notify_all();
  if (const auto reverse = has_end_arrived_ ? reverse_pipe.lock() : nullptr) {
    reverse->writable.notify_all();
  }
  start_delivery();
}

SimulatedConnection::SimulatedConnection(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output,
                                         Endpoint peer)
    : input_(std::move(input)), output_(std::move(output)), peer_(std::move(peer)) {
  input_->reverse_pipe = output_;
}

Task<Result<std::size_t>> SimulatedConnection::read_some(std::span<char> buffer) {
  while (!is_shut_down_) {
    if (const std::size_t size = input_->read_some(buffer); size > 0) {
      co_return size;
    }
    if (input_->has_end_arrived()) {
      break;
    }
    co_await input_->readable.wait();
  }
  co_return make_connection_lost_error();
}

Task<Result<>> SimulatedConnection::write(BytesView bytes) {
  // A real write always suspends, and reads `bytes` only after that.
  co_await yield();
  while (!is_shut_down_ && !input_->has_end_arrived()) {
    bytes.remove_prefix(output_->write_some(bytes));
    if (bytes.empty()) {
      co_return {};
    }
    co_await output_->writable.wait();
  }
  co_return make_connection_lost_error();
}

void SimulatedConnection::shut_down() {
  if (!std::exchange(is_shut_down_, true)) {
    unlink();
    output_->end_stream();
    input_->readable.notify_all();
    output_->writable.notify_all();
  }
}

void SimulatedConnection::abort() {
  output_->truncate_in_flight_bytes();
  shut_down();
}

void SimulatedConnection::reset() {
  input_->reset();
  output_->reset();
  shut_down();
}

std::unexpected<Error> SimulatedConnection::make_connection_lost_error() const {
  return make_error(ErrorCode::connection_lost, "the connection to {} was closed", peer_);
}

}  // namespace tabletdb::simulation
