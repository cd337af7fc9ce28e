// The SSTables that a boot finds in the directory but not in the manifest. Internal to storage. Single shard.
#pragma once

#include <map>

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

class FileRegistry;

// REQUIRES: the registry has an entry for each file of the manifest.
class UnlistedFiles {
 public:
  UnlistedFiles(Runtime& runtime, DiskBudget& budget, FileRegistry& registry, TaskGroup& tasks)
      : runtime_(runtime), budget_(budget), registry_(registry), tasks_(tasks) {}

  Task<Result<std::vector<std::string>>> find_paths();
  // While a listed file is missing, the unlisted ones are only renamed: one of them can be its replacement,
  // whose manifest edit was lost.
  Task<Result<>> remove_files();

 private:
  Task<> remove_retained_files(std::map<std::string, DiskBudget::Charge> files);

  Runtime& runtime_;
  DiskBudget& budget_;
  FileRegistry& registry_;
  TaskGroup& tasks_;
};

}  // namespace tabletdb::storage
