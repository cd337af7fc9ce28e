#include "storage/log/durable_file.h"

#include <algorithm>

#include "runtime/path.h"

namespace tabletdb::storage {

Task<Result<>> DurableFile::open_if_present() {
  auto file = co_await runtime_->file_system.open_file(path_, OpenMode::read_write);
  if (!file && file.error().code == ErrorCode::not_found) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(file_, std::move(file));
  co_return {};
}

Task<Result<>> DurableFile::load_size() {
  CO_ASSIGN_OR_RETURN(const FileStatus status, co_await runtime_->file_system.get_file_status(path_));
  size_bytes_ = status.size_bytes;
  co_return {};
}

Task<Result<>> DurableFile::create_unless_open() {
  if (!file_) {
    CO_ASSIGN_OR_RETURN(file_, co_await runtime_->file_system.open_file(path_, OpenMode::create_new));
  }
  co_return {};
}

Task<Result<>> DurableFile::open_or_create() {
  file_.reset();
  CO_RETURN_IF_ERROR(co_await open_if_present());
  co_return co_await create_unless_open();
}

Task<Result<>> DurableFile::write_by_path(std::uint64_t offset, BytesView bytes) {
  if (offset == 0) {
    CO_RETURN_IF_ERROR(co_await open_or_create());
  } else {
    CO_ASSIGN_OR_RETURN(file_, co_await runtime_->file_system.open_file(path_, OpenMode::read_write));
  }
  const std::unique_ptr<File> file = std::move(file_);
  CO_RETURN_IF_ERROR(co_await file->write(offset, bytes));
  CO_RETURN_IF_ERROR(co_await file->sync());
  if (!is_name_durable_) {
    CO_RETURN_IF_ERROR(co_await runtime_->file_system.sync_directory(split_path(path_).directory));
    is_name_durable_ = true;
  }
  co_return {};
}

Task<> DurableFile::close() {
  if (file_) {
    co_await file_->close();
  }
}

Task<Result<>> DurableFile::write_zeros(std::uint64_t offset, std::uint64_t end_offset) {
  const Bytes zeros(std::min(end_offset - offset, mebibyte), '\0');
  for (; offset < end_offset; offset += zeros.size()) {
    CO_RETURN_IF_ERROR(co_await file_->write(offset, BytesView(zeros).substr(0, end_offset - offset)));
  }
  co_return {};
}

void DurableFile::update_charge(DiskBudget& budget, std::uint64_t size_bytes) {
  charge_ = budget.add_charge(
      {.file = FileId::generate(runtime_->random), .allocated_bytes = round_up_to_blocks(size_bytes)});
}

Task<Result<>> DurableFile::shrink(DiskBudget& budget, std::uint64_t max_size_bytes) {
  if (size_bytes_ > max_size_bytes) {
    CO_RETURN_IF_ERROR(co_await file_->truncate(max_size_bytes));
    size_bytes_ = max_size_bytes;
    update_charge(budget, size_bytes_);
  }
  co_return {};
}

Task<Result<>> DurableFile::extend(DiskBudget& budget, std::uint64_t min_size_bytes, Prewrite prewrite) {
  const std::uint64_t target_bytes = std::max(size_bytes_, min_size_bytes);
  update_charge(budget, target_bytes);
  if (target_bytes == size_bytes_) {
    co_return {};
  }
  if (prewrite == Prewrite::deferred) {
    unwritten_bytes_ = target_bytes - size_bytes_;
    CO_RETURN_IF_ERROR(co_await file_->allocate(size_bytes_, unwritten_bytes_));
  } else {
    CO_RETURN_IF_ERROR(co_await write_zeros(size_bytes_, target_bytes));
  }
  CO_RETURN_IF_ERROR(co_await file_->sync());
  size_bytes_ = target_bytes;
  co_return {};
}

Task<Result<>> DurableFile::prewrite_blocks() {
  const std::uint64_t offset = size_bytes_ - unwritten_bytes_;
  const Bytes zeros(std::min(unwritten_bytes_, prewrite_bytes), '\0');
  unwritten_bytes_ -= zeros.size();
  CO_RETURN_IF_ERROR(co_await file_->write(offset, zeros));
  co_return co_await file_->write_back(offset, zeros.size(), PageRetention::evict);
}

}  // namespace tabletdb::storage
