// cluster.json: the processes of a cluster on this machine.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include <boost/json/value.hpp>

#include "base/result.h"

namespace tabletdb::cli {

struct LocalEtcd {
  std::string name;
  int pid = 0;
  std::string url;
  std::string peer_url;
  std::string data_directory;
};

struct LocalNode {
  std::string name;
  int pid = 0;
  std::string host;
  std::uint16_t cql_port = 0;
  std::uint16_t admin_port = 0;
  std::string data_directory;
  std::string rack;
  std::size_t shard_count = 0;
  std::uint64_t disk_capacity_bytes = 0;
  std::uint64_t shard_memory_bytes = 0;
};

struct ClusterFile {
  static constexpr int current_format_version = 1;
  static constexpr std::string_view file_name = "cluster.json";
  static constexpr std::string_view secrets_directory_name = "secrets";

  int format_version = current_format_version;
  std::string name;
  std::string address_prefix;  // "127.x.y."
  std::size_t rack_count = 1;
  std::vector<LocalEtcd> etcd_members;  // The file repeats the first one as "etcd".
  std::vector<LocalNode> nodes;

  // Where the cluster was last started. The file is elsewhere if that directory was renamed or copied.
  [[nodiscard]] std::filesystem::path get_directory() const {
    return std::filesystem::path(etcd_members.at(0).data_directory).parent_path();
  }
  [[nodiscard]] bool is_located_in(const std::filesystem::path& directory) const;
  [[nodiscard]] bool has_running_process() const;
  [[nodiscard]] bool is_secure() const { return etcd_members.at(0).url.starts_with("https:"); }
  [[nodiscard]] std::string get_admin_url(const LocalNode& node) const {
    return fmt::format("{}://{}:{}", is_secure() ? "https" : "http", node.host, node.admin_port);
  }
};

Result<ClusterFile> load_cluster_file(const std::filesystem::path& directory);
Result<> save_cluster_file(const std::filesystem::path& directory, const ClusterFile& cluster);
[[nodiscard]] boost::json::object to_json_object(const ClusterFile& cluster);

}  // namespace tabletdb::cli
