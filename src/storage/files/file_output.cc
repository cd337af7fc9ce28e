#include "storage/files/file_output.h"

#include "storage/files/file_registry.h"

namespace tabletdb::storage {

namespace {

constexpr std::uint32_t write_back_bytes = mebibyte;
// PageRetention::evict leaves this much at the end of a file, where every first read begins.
constexpr std::uint32_t retained_tail_bytes = 64 * kibibyte;
// Fewer pages cost the kernel less to reclaim later than the four switches of thread to evict them.
constexpr std::uint32_t min_evicted_bytes = 192 * kibibyte;

}  // namespace

Task<Result<>> FileOutput::create_if_missing() {
  if (!descriptor_) {
    CO_ASSIGN_OR_RETURN(descriptor_,
                        co_await file_system_->open_file(file_.get_path(), OpenMode::create_new));
  }
  co_return {};
}

Task<Result<>> FileOutput::reopen(std::uint64_t offset) {
  CO_ASSIGN_OR_RETURN(descriptor_, co_await file_system_->open_file(file_.get_path(), OpenMode::read_write));
  size_bytes_ = written_back_bytes_ = offset;
  co_return {};
}

Task<Result<>> FileOutput::append(BytesView bytes, SpaceReservation& space) {
  SpaceReservation& allocated = file_.entry_->reservation;
  const std::uint64_t needed_bytes = round_up_to_blocks(size_bytes_ + bytes.size());
  if (needed_bytes > allocated.get_bytes()) {
    CO_RETURN_IF_ERROR(allocated.take_from(space, needed_bytes - allocated.get_bytes()));
  }
  CO_RETURN_IF_ERROR(co_await create_if_missing());
  CO_RETURN_IF_ERROR(co_await descriptor_->write(size_bytes_, bytes));
  size_bytes_ += bytes.size();
  co_return co_await write_back();
}

Task<Result<>> FileOutput::write_back() {
  while (write_back_outcome_ && size_bytes_ - written_back_bytes_ >= write_back_bytes) {
    write_back_outcome_ = co_await descriptor_->write_back(written_back_bytes_, write_back_bytes, retention_);
    written_back_bytes_ += write_back_bytes;
  }
  co_return write_back_outcome_;
}

Task<Result<FilePin>> FileOutput::finish() {
  CO_RETURN_IF_ERROR(write_back_outcome_);
  CO_RETURN_IF_ERROR(co_await create_if_missing());
  CO_RETURN_IF_ERROR(co_await descriptor_->sync());
  if (retention_ == PageRetention::evict &&
      size_bytes_ >= written_back_bytes_ + min_evicted_bytes + retained_tail_bytes) {
    const std::uint64_t evicted_bytes = size_bytes_ - written_back_bytes_ - retained_tail_bytes;
    CO_RETURN_IF_ERROR(co_await descriptor_->write_back(written_back_bytes_, evicted_bytes, retention_));
  }
  co_await descriptor_->close();
  descriptor_.reset();
  co_return std::move(file_);
}

}  // namespace tabletdb::storage
