#include "backup/capture/derived_capture.h"

#include "backup/restore/import_plan.h"

namespace tabletdb::backup {

Task<Result<LoadedCapture>> load_capture(Capture capture) {
  CO_ASSIGN_OR_RETURN(auto files, co_await capture.files.read_files());
  co_return LoadedCapture{std::move(capture), std::move(files)};
}

bool can_derive_capture(const Capture& capture, const Capture& base) {
  return capture.slot != base.slot && capture.range == base.range && capture.basis == base.basis &&
         capture.late_file_indexes.empty() && base.late_file_indexes.empty() && !capture.is_unconfirmed &&
         !base.is_unconfirmed;
}

// A restore that merges the two captures reads no other file of `capture`.
std::vector<storage::FileInfo> list_distinct_files(const LoadedCapture& capture, const LoadedCapture& base) {
  const CapturedTablet tablet{
      .range = base.capture.range,
      .repaired_version = std::min(capture.capture.repaired_version, base.capture.repaired_version),
      .purge_horizon = base.capture.basis.purge_horizon,
      .purged_write_time = std::max(capture.capture.purged_write_time, base.capture.purged_write_time)};
  return list_unmatched_files(tablet, {capture.files, true}, {base.files, true});
}

Capture derive_capture(const LoadedCapture& capture, const LoadedCapture& base) {
  std::vector<storage::FileInfo> files = base.files;
  files.append_range(list_distinct_files(capture, base));
  Capture derived = capture.capture;
  derived.files = FileList(files);
  derived.purged_write_time = std::max(derived.purged_write_time, base.capture.purged_write_time);
  derived.max_lifetime = std::max(derived.max_lifetime, base.capture.max_lifetime);
  derived.repaired_version = std::min(derived.repaired_version, base.capture.repaired_version);
  merge_marks(derived.nanosecond_marks, base.capture.nanosecond_marks, derived.range);
  derived.repair_time = std::min(derived.repair_time, base.capture.repair_time);
  return derived;
}

}  // namespace tabletdb::backup
