// The MachineMemory of one simulated process. The next process gets a copy after a kill, and an empty one
// after a power loss, so the old process cannot change it while it closes.
#pragma once

#include <map>

#include "runtime/machine_memory.h"

namespace tabletdb::simulation {

class SimulatedMachineMemory final : public MachineMemory {
 public:
  [[nodiscard]] std::shared_ptr<SimulatedMachineMemory> create_copy() const {
    auto copy = std::make_shared<SimulatedMachineMemory>();
    for (const auto& [name, words] : segments_) {
      copy->segments_[name] = std::make_shared<Words>(*words);
    }
    return copy;
  }

  std::vector<std::uint64_t> read_segment(const std::string& name) override {
    return segments_.contains(name) ? *segments_.at(name) : Words();
  }
  Result<Segment> create_segment(const std::string& name, std::size_t word_count) override {
    const auto words = segments_[name] = std::make_shared<Words>(word_count);
    return Segment(words, words->data());
  }
  void remove_segment(const std::string& name) override { segments_.erase(name); }

 private:
  using Words = std::vector<std::uint64_t>;

  std::map<std::string, std::shared_ptr<Words>> segments_;
};

}  // namespace tabletdb::simulation
