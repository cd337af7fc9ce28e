#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace tabletdb::server {

// Documented in docs/cli.md.
struct NodeOptions {
  std::string name;  // Empty: the host.
  std::string cluster_name = "tabletdb";
  std::string rack = "rack1";
  std::string host = "127.0.0.1";
  std::uint16_t cql_port = 9042;
  std::uint16_t rpc_port = 7000;
  std::uint16_t admin_port = 9180;
  std::string data_directory;
  std::uint64_t disk_capacity_bytes = 0;  // 0: the size of the file system.
  std::uint64_t shard_memory_bytes = 512 * mebibyte;
};

}  // namespace tabletdb::server
