// Named segments of memory that outlive a process, but not a restart of its machine. No call blocks.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace tabletdb {

class MachineMemory {
 public:
  // Points to the first word, and keeps the segment mapped. Any thread may store through it.
  using Segment = std::shared_ptr<std::uint64_t>;

  virtual ~MachineMemory() = default;

  // Returns no words unless this user has created such a segment.
  [[nodiscard]] virtual std::vector<std::uint64_t> read_segment(const std::string& name) = 0;
  // The words are zero. An earlier segment loses the name, also after a failure.
  [[nodiscard]] virtual Result<Segment> create_segment(const std::string& name, std::size_t word_count) = 0;
  virtual void remove_segment(const std::string& name) = 0;
};

}  // namespace tabletdb
