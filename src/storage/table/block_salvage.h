// Reads what is left of a damaged SSTable. Single shard.
#pragma once

#include "storage/table/sstable_reader.h"

namespace tabletdb::storage {

struct SalvagedFile {
  std::unique_ptr<PartitionStream> intact_data;  // Ascending.
  std::vector<FileInfo> lost_parts;              // Copies of the file's FileInfo, with narrower tokens.
};

// Reads the whole file to find its intact blocks. The stream fails if one of those is damaged later. A file
// of format version 1 is lost whole, because a block of another file would pass for one of its own.
Task<Result<SalvagedFile>> salvage_blocks(std::shared_ptr<ByteSource> source, FileInfo file,
                                          std::stop_token stop);

}  // namespace tabletdb::storage
