// The contents of a simulated file, and an undo log of the writes that a power loss can revert.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "runtime/random.h"

namespace tabletdb::simulation {

// Decides which unsynced changes survive one power loss: none, all, or a random fraction.
class PowerLoss {
 public:
  explicit PowerLoss(Random& random);

  [[nodiscard]] bool choose_survival();

 private:
  Random& random_;
  std::uint64_t survival_percent_;
};

class Inode {
 public:
  explicit Inode(std::uint64_t number) : number_(number) {}

  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] const Bytes& get_contents() const { return contents_; }
  [[nodiscard]] std::uint64_t get_write_count() const { return write_count_; }

  void write(std::uint64_t offset, BytesView bytes);
  // Durable at once.
  void truncate(std::uint64_t size);
  // Makes the first `write_count` writes durable, except those that an earlier failed sync covered.
  void complete_sync(std::uint64_t write_count);
  // As in Linux, the unsynced writes stay readable, but no later sync makes them durable.
  void fail_sync();
  [[nodiscard]] bool has_failed_sync(std::uint64_t begin, std::uint64_t end) const;
  // Reverts each unsynced sector, and independently the size, to one of its earlier versions.
  void lose_power(PowerLoss& power_loss);
  void flip_bit(std::uint64_t offset) { contents_.at(offset) ^= 1; }

  std::uint32_t link_count = 0;
  std::uint32_t open_count = 0;

 private:
  enum class WriteState : std::uint8_t { unsynced, sync_failed, durable };
  struct WriteRecord {
    std::uint64_t index;
    std::uint64_t offset;
    std::uint64_t size;
    std::uint64_t old_file_size;
    Bytes old_bytes;  // Shorter than `size` if the write extended the file.
    WriteState state = WriteState::unsynced;
  };

  void revert_range(const WriteRecord& record, std::uint64_t begin, std::uint64_t end);

  std::uint64_t number_;
  Bytes contents_;
  std::uint64_t write_count_ = 0;
  std::vector<WriteRecord> undo_log_;
};

}  // namespace tabletdb::simulation
