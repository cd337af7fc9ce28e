// Boots the storage of a shard from a directory in which the fuzzer's input replaces one file.
#pragma once

#include "base/bytes.h"

namespace tabletdb::fuzz {

enum class ShardFile : std::uint8_t { log_segment, manifest };

// The contents of the file in the valid directory, without its unused space.
[[nodiscard]] Bytes get_original_contents(ShardFile file);

// Returns true if the shard opens and every replica can be read, written, flushed and compacted.
// If `contents` is shorter than the original file, the shard boots twice: with the truncated file, and with
// one that is padded with zeros. The result is that of the second boot.
bool recover_shard(ShardFile file, BytesView contents);

}  // namespace tabletdb::fuzz
