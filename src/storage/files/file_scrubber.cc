#include "storage/files/file_scrubber.h"

#include "storage/files/file_checksum.h"

namespace tabletdb::storage {

namespace {

// The period is divided into slots. The first bits of an id are the index of the file's slot.
constexpr int scrub_slot_bits = 12;
constexpr std::int64_t scrub_slot_count = 1 << scrub_slot_bits;
// Leaves the disk to the catch-up and the cold reads that follow a start.
constexpr Duration scrub_start_delay = 10min;
// A start repeats the slots of this time, in which the node may have been down.
constexpr Duration scrub_repeated_time = 1h;
// The rate limit as a multiple of the average rate, so that a late scrub catches up.
constexpr double scrub_rate_factor = 4;
constexpr std::uint64_t min_scrub_bytes_per_second = mebibyte;
constexpr std::uint64_t scrub_read_bytes = 256 * kibibyte;

}  // namespace

Task<> FileScrubber::run(Duration period, std::stop_token stop) {
  const Duration slot_duration = period / scrub_slot_count;
  // Only the first slot depends on the wall clock, so a step of that clock stops nothing.
  const Duration start_time = runtime_.executor.get_wall_time().time_since_epoch() - scrub_repeated_time;
  auto slot_number = static_cast<std::uint64_t>(start_time / slot_duration);
  TimePoint due_time = runtime_.executor.get_time() - scrub_repeated_time - (start_time % slot_duration);
  for (Duration delay = scrub_start_delay; co_await sleep_for(delay, stop); ++slot_number) {
    const double average_rate = static_cast<double>(registry_.get_space_usage().live_bytes) /
                                std::chrono::duration<double>(period).count();
    rate_limiter_.set_rate(
        std::max(min_scrub_bytes_per_second, static_cast<std::uint64_t>(scrub_rate_factor * average_rate)));
    const FileId first{slot_number << (64 - scrub_slot_bits), 0};
    const FileId last{first.high | (UINT64_MAX >> scrub_slot_bits), UINT64_MAX};
    for (const FileId file : registry_.list_file_ids(first, last)) {
      co_await scrub_file(file, stop);
    }
    due_time += slot_duration;
    delay = std::max(due_time - runtime_.executor.get_time(), Duration());
  }
}

std::optional<FilePin> FileScrubber::try_pin_live_file(FileId file) const {
  std::optional<FilePin> pin = registry_.try_pin(file, FileHolder::reader);
  if (!pin || !pin->is_held_by(FileHolder::live_set) || pin->is_damaged()) {
    return std::nullopt;
  }
  return pin;
}

// The file is pinned for one read at a time, so that its deletion does not wait for the throttles.
Task<> FileScrubber::scrub_file(FileId file, std::stop_token stop) {
  FileChecksum checksum;
  while (co_await runtime_.background_throttle.wait_for_cpu(stop) && !stop.stop_requested()) {
    std::optional<FilePin> pin = try_pin_live_file(file);
    if (!pin) {
      co_return;
    }
    const std::uint64_t offset = checksum.get_size_bytes();
    if (offset >= pin->get_info().size_bytes) {
      // An open descriptor still reads a file whose name is gone. The second pass decides, because the file
      // can have been replaced between two reads.
      const bool has_name = (co_await runtime_.file_system.get_file_status(pin->get_path())).has_value();
      if (!has_name || !checksum.verify(pin->get_info())) {
        std::ignore = co_await pin->verify(stop);
      }
      co_return;
    }
    const Result<Bytes> bytes =
        co_await pin->read(offset, std::min(scrub_read_bytes, pin->get_info().size_bytes - offset));
    pin.reset();
    if (!bytes) {
      co_return;  // The DamageMonitor has seen the error.
    }
    checksum.update(*bytes);
    scrubbed_bytes_ += bytes->size();
    std::ignore = co_await rate_limiter_.acquire(round_up_to_blocks(bytes->size()), stop);
  }
}

}  // namespace tabletdb::storage
