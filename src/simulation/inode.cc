#include "simulation/inode.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "simulation/random_choice.h"

namespace tabletdb::simulation {

namespace {

constexpr std::uint64_t sector_bytes = 512;
constexpr std::array<std::uint64_t, 5> survival_percents{0, 20, 50, 90, 100};

}  // namespace

PowerLoss::PowerLoss(Random& random)
    : random_(random), survival_percent_(survival_percents[choose_below(random, survival_percents.size())]) {}

bool PowerLoss::choose_survival() { return choose_below(random_, 100) < survival_percent_; }

void Inode::write(std::uint64_t offset, BytesView bytes) {
  if (bytes.empty()) {
    return;
  }
  const std::uint64_t old_size = contents_.size();
  undo_log_.push_back({write_count_++, offset, bytes.size(), old_size,
                       contents_.substr(std::min(offset, old_size), bytes.size())});
  contents_.resize(std::max(old_size, offset));
  contents_.replace(offset, bytes.size(), bytes);
}

void Inode::truncate(std::uint64_t size) {
  contents_.resize(size);
  std::erase_if(undo_log_, [size](const WriteRecord& record) { return record.offset >= size; });
  for (WriteRecord& record : undo_log_) {
    record.size = std::min(record.size, size - record.offset);
    record.old_file_size = std::min(record.old_file_size, size);
  }
}

void Inode::complete_sync(std::uint64_t write_count) {
  for (WriteRecord& record : undo_log_) {
    if (record.index < write_count && record.state == WriteState::unsynced) {
      record.state = WriteState::durable;
    }
  }
  undo_log_.erase(undo_log_.begin(), std::ranges::find_if(undo_log_, [](const WriteRecord& record) {
                    return record.state != WriteState::durable;
                  }));
}

void Inode::fail_sync() {
  for (WriteRecord& record : undo_log_) {
    if (record.state == WriteState::unsynced) {
      record.state = WriteState::sync_failed;
    }
  }
}

bool Inode::has_failed_sync(std::uint64_t begin, std::uint64_t end) const {
  return std::ranges::any_of(undo_log_, [&](const WriteRecord& record) {
    return record.state == WriteState::sync_failed && record.offset < end &&
           begin < record.offset + record.size;
  });
}

void Inode::lose_power(PowerLoss& power_loss) {
  if (undo_log_.empty()) {
    return;
  }
  // Going from the newest write to the oldest, a version that survives also preserves all older writes.
  std::vector<bool> is_sector_final(contents_.size() / sector_bytes + 1);
  bool is_size_final = false;
  std::uint64_t file_size = contents_.size();
  for (const WriteRecord& record : std::views::reverse(undo_log_)) {
    const auto survives = [&] { return record.state == WriteState::durable || power_loss.choose_survival(); };
    const std::uint64_t end = record.offset + record.size;
    for (std::uint64_t sector = record.offset / sector_bytes; sector * sector_bytes < end; ++sector) {
      is_sector_final[sector] = is_sector_final[sector] || survives();
      if (!is_sector_final[sector]) {
        revert_range(record, std::max(record.offset, sector * sector_bytes),
                     std::min(end, (sector + 1) * sector_bytes));
      }
    }
    is_size_final = is_size_final || survives();
    if (!is_size_final) {
      file_size = record.old_file_size;
    }
  }
  contents_.resize(file_size);
  undo_log_.clear();
}

void Inode::revert_range(const WriteRecord& record, std::uint64_t begin, std::uint64_t end) {
  Bytes old_bytes =
      record.old_bytes.substr(std::min(begin - record.offset, record.old_bytes.size()), end - begin);
  old_bytes.resize(end - begin);
  contents_.replace(begin, old_bytes.size(), old_bytes);
}

}  // namespace tabletdb::simulation
