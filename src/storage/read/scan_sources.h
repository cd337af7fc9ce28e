// The memtables and files of a token range of a replica, for a reader that merges them itself. They delay no
// flush, split or removal. Single shard.
#pragma once

#include "storage/files/file_stream.h"

namespace tabletdb::storage {

struct ScanSources {
  std::vector<std::unique_ptr<PartitionStream>> memtable_streams;
  std::vector<SourceFile> files;
  std::shared_ptr<SectionCache> cache;
};

}  // namespace tabletdb::storage
