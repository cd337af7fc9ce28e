#include "tests/backup/minio_process.h"

#include <array>
#include <csignal>
#include <random>

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runtime/condition.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::backup {

namespace {

// The kernel assigns the port to no other socket while `descriptor` is open, but MinIO can listen on it.
std::uint16_t reserve_port(int descriptor) {
  const int is_enabled = 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      bind(descriptor, generic_address, size) != 0 || getsockname(descriptor, generic_address, &size) != 0) {
    test::abort_test(Error{ErrorCode::io, "cannot bind a loopback port"});
  }
  return ntohs(address.sin_port);
}

}  // namespace

MinioProcess::MinioProcess(const std::filesystem::path& directory)
    : port_reservation_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  std::random_device random;
  credentials_ = {"us-east-1", "tabletdb-test", fmt::format("{:08x}{:08x}", random(), random())};
  const std::string address = fmt::format("127.0.0.1:{}", reserve_port(port_reservation_.get()));
  endpoint_ = "http://" + address;
  const std::string data_directory = directory / "data";
  const std::string log_path = directory / "minio.log";
  std::filesystem::create_directories(directory / "data" / bucket);
  const std::array variables{std::string("MINIO_KMS_SECRET_KEY=test-key:") + std::string(43, 'A') + "=",
                             "HOME=" + directory.string(), "MINIO_ROOT_USER=" + credentials_.access_key_id,
                             "MINIO_ROOT_PASSWORD=" + credentials_.secret_access_key};
  const std::array<const char*, 7> environment{variables[0].c_str(),
                                               variables[1].c_str(),
                                               variables[2].c_str(),
                                               variables[3].c_str(),
                                               "MINIO_BROWSER=off",
                                               "MINIO_UPDATE=off",
                                               nullptr};
  pid_ = fork();
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const int log = open(log_path.c_str(), O_WRONLY | O_CREAT, 0600);
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
    execle(MINIO_PROGRAM, "minio", "server", "--address", address.c_str(), data_directory.c_str(), nullptr,
           environment.data());
    _exit(1);
  }
}

MinioProcess::~MinioProcess() {
  if (pid_ > 0) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
}

Task<bool> MinioProcess::wait_until_ready(HttpClient& client) const {
  for (int attempt = 0; attempt < 1200; ++attempt) {
    const auto response = co_await client.send({.url = endpoint_ + "/minio/health/cluster"}, {});
    if (response && response->status == 200) {
      co_return true;
    }
    co_await sleep_for(50ms);
  }
  co_return false;
}

}  // namespace tabletdb::backup
