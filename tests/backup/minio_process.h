// A MinIO server with one empty bucket on a free loopback port. It ends with this object or this process.
#pragma once

#include <filesystem>

#include <boost/scope/unique_fd.hpp>
#include <sys/types.h>

#include "runtime/http_client.h"

namespace tabletdb::backup {

class MinioProcess {
 public:
  static constexpr std::string_view bucket = "backups";

  // Returns before the server is ready. Its data and minio.log are in `directory`.
  explicit MinioProcess(const std::filesystem::path& directory);
  ~MinioProcess();
  MinioProcess(const MinioProcess&) = delete;
  MinioProcess& operator=(const MinioProcess&) = delete;

  // Returns false on a timeout.
  Task<bool> wait_until_ready(HttpClient& client) const;
  [[nodiscard]] const std::string& get_endpoint() const { return endpoint_; }
  [[nodiscard]] const AwsCredentials& get_credentials() const { return credentials_; }

 private:
  boost::scope::unique_fd port_reservation_;
  std::string endpoint_;
  AwsCredentials credentials_;
  pid_t pid_ = -1;
};

}  // namespace tabletdb::backup
