#include "cli/cluster_file.h"

#include <algorithm>
#include <fstream>

#include <boost/describe/class.hpp>
#include <boost/json.hpp>

#include "cli/process.h"

namespace tabletdb::cli {

BOOST_DESCRIBE_STRUCT(LocalEtcd, (), (name, pid, url, peer_url, data_directory))
BOOST_DESCRIBE_STRUCT(LocalNode, (),
                      (name, pid, host, cql_port, admin_port, data_directory, rack, shard_count,
                       disk_capacity_bytes, shard_memory_bytes))
BOOST_DESCRIBE_STRUCT(ClusterFile, (),
                      (format_version, name, address_prefix, rack_count, etcd_members, nodes))

bool ClusterFile::has_running_process() const {
  const auto is_running = [](const auto& process) {
    return is_daemon_running(process.pid, process.data_directory);
  };
  return std::ranges::any_of(etcd_members, is_running) || std::ranges::any_of(nodes, is_running);
}

bool ClusterFile::is_located_in(const std::filesystem::path& directory) const {
  std::error_code error;
  return std::filesystem::equivalent(get_directory(), directory, error);
}

Result<ClusterFile> load_cluster_file(const std::filesystem::path& directory) {
  const std::string path = directory / ClusterFile::file_name;
  std::ifstream input(path);
  if (!input) {
    return make_error(ErrorCode::not_found, "cannot read {}; `tabletdb cluster up` creates it", path);
  }
  boost::system::error_code error;
  auto cluster = boost::json::try_value_to<ClusterFile>(boost::json::parse(input, error));
  if (!cluster) {
    return make_error(ErrorCode::corruption, "{} is malformed: {}", path,
                      (error ? error : cluster.error()).message());
  }
  if (cluster->format_version != ClusterFile::current_format_version) {
    return make_error(ErrorCode::unsupported, "{} has format version {}, but this release reads version {}",
                      path, cluster->format_version, ClusterFile::current_format_version);
  }
  if (!cluster->is_located_in(directory) && cluster->has_running_process() &&
      std::filesystem::exists(cluster->get_directory() / ClusterFile::file_name)) {
    return make_error(ErrorCode::conflict,
                      "{} is a copy of {}, whose cluster is running at the same addresses",
                      directory.string(), cluster->get_directory().string());
  }
  return *std::move(cluster);
}

Result<> save_cluster_file(const std::filesystem::path& directory, const ClusterFile& cluster) {
  const std::string path = directory / ClusterFile::file_name;
  if (std::ofstream output(path + ".tmp"); !(output << to_json_object(cluster) << '\n' << std::flush)) {
    return make_error(ErrorCode::io, "cannot write {}.tmp", path);
  }
  std::filesystem::rename(path + ".tmp", path);
  return {};
}

boost::json::object to_json_object(const ClusterFile& cluster) {
  boost::json::object object = boost::json::value_from(cluster).as_object();
  object["etcd"] = boost::json::value_from(cluster.etcd_members.at(0));
  return object;
}

}  // namespace tabletdb::cli
