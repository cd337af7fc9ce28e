// File I/O for a mount that can stop answering, such as a hard NFS mount. It uses neither the event loop, on
// which io_uring starts some calls, nor a thread that the data directory needs. Single shard.
#pragma once

#include <map>

#include "runtime/file_system.h"
#include "runtime/real/detached_thread_pool.h"

namespace tabletdb::real {

class RemoteFileSystems {
 public:
  // Each `root` has its own threads. After `stop`, the slow calls of the result and of its files fail with
  // `cancelled`, and may still take effect.
  [[nodiscard]] std::shared_ptr<FileSystem> open_file_system(const std::string& root, std::stop_token stop);

 private:
  std::map<std::string, std::weak_ptr<DetachedThreadPool>> pools_;
};

}  // namespace tabletdb::real
