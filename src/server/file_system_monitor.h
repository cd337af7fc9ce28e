// Tells the disk budget what only the file system knows. Both tasks run until `stop` is requested.
#pragma once

#include <stop_token>

#include "runtime/file_system.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::server {

Task<> monitor_free_space(FileSystem& file_system, std::string data_directory, storage::DiskBudget& budget,
                          std::stop_token stop);

// Charges the blocks that no writer accounts for: the directories, the identity file, and the extent trees of
// files other than SSTables.
Task<> charge_metadata_blocks(FileSystem& file_system, std::string data_directory,
                              storage::DiskBudget& budget, std::stop_token stop);

}  // namespace tabletdb::server
