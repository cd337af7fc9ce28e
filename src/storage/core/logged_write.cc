#include "storage/core/logged_write.h"

#include "storage/core/pending_writes.h"

namespace tabletdb::storage {

LoggedWrite::LoggedWrite(std::unique_ptr<PendingWrite> write) : write_(std::move(write)) {}
LoggedWrite::LoggedWrite(LoggedWrite&&) noexcept = default;
LoggedWrite& LoggedWrite::operator=(LoggedWrite&&) noexcept = default;
LoggedWrite::~LoggedWrite() = default;

}  // namespace tabletdb::storage
