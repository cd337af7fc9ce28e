// The captures of a range have mostly the same rows in different files. So one of them, the base, and a few
// files of another have all data of both, and are as good as two whole captures. Pure functions.
#pragma once

#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

struct LoadedCapture {
  Capture capture;
  std::vector<storage::FileInfo> files;
};

Task<Result<LoadedCapture>> load_capture(Capture capture);

// True if the two have different slots of one range and basis, and precede the snapshot time.
[[nodiscard]] bool can_derive_capture(const Capture& capture, const Capture& base);

// REQUIRES for these two: can_derive_capture().

// The files of `capture` that can change what `base` has.
[[nodiscard]] std::vector<storage::FileInfo> list_distinct_files(const LoadedCapture& capture,
                                                                 const LoadedCapture& base);
// A replacement for `capture`, which has those files and the ones of `base`.
[[nodiscard]] Capture derive_capture(const LoadedCapture& capture, const LoadedCapture& base);

}  // namespace tabletdb::backup
