// MachineMemory as POSIX shared memory, which Linux keeps in /dev/shm.
#pragma once

#include "runtime/machine_memory.h"

namespace tabletdb::real {

class SharedMemory final : public MachineMemory {
 public:
  std::vector<std::uint64_t> read_segment(const std::string& name) override;
  Result<Segment> create_segment(const std::string& name, std::size_t word_count) override;
  void remove_segment(const std::string& name) override;
};

}  // namespace tabletdb::real
