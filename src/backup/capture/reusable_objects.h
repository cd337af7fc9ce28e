// Chooses the object of each file of one backup: the one that a source of its catalog entry lists, or a new
// one of the entry's generation. Runs on the leader's shard 0.
#pragma once

#include "backup/objects/backup_catalog.h"
#include "backup/objects/file_index.h"

namespace tabletdb::backup {

// The manifests of the newest complete backups of `tables`. Beyond the newest one of each table, they add up
// to at most `max_file_count` files.
[[nodiscard]] std::set<std::string> select_sources(const BackupCatalog& catalog,
                                                   const std::vector<std::string>& tables,
                                                   std::uint64_t max_file_count);

class ReusableObjects {
 public:
  // Skips the sources that are missing or corrupt.
  Task<Result<>> load_sources(ObjectStore& store, Random& random, const CatalogEntry& entry,
                              std::stop_token stop);
  // For an entry of generation 0 without a list of captures, which has no sources.
  void set_loaded() { is_loaded_ = true; }
  void set_stale() { is_loaded_ = false; }
  Task<> clear();

  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // REQUIRES for these three: is_loaded().
  [[nodiscard]] Generation get_generation(FileId file) const;
  [[nodiscard]] Generation get_own_generation() const { return own_generation_; }
  [[nodiscard]] const std::set<std::string>& get_source_keys() const { return source_keys_; }

 private:
  // Returns false if the index may have wrong values from a corrupt manifest.
  Task<Result<bool>> scan_sources(ObjectStore& store, Random& random, std::stop_token stop);

  bool is_loaded_ = false;
  Generation own_generation_ = 0;
  std::set<std::string> source_keys_;
  FileIndex objects_;
};

}  // namespace tabletdb::backup
