// The real runtime: one thread with one io_uring event loop for each shard, and the control thread.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "runtime/http_client.h"
#include "runtime/process_statistics.h"
#include "runtime/runtime.h"

namespace tabletdb {

struct RealMachineOptions {
  std::size_t shard_count = 1;
  std::vector<int> pinned_cpus;  // Empty, or one CPU number for each shard.
  std::string source_host;       // The IP address that Transport::connect() binds, unless empty.
  // If set, every connection of every Transport uses TLS, and a listener requires a client certificate unless
  // its port is one of `tls_client_ports`.
  std::optional<TlsFiles> tls;
  std::set<std::uint16_t> tls_client_ports;
  // A shard polls for events before it sleeps, which lowers the write p99 at a light load by 30%. Off,
  // because such a load then uses whole cores; turn it on if each shard has its own. See
  // journal/sustained-writes.md.
  bool polls_when_idle = false;
};

class RealMachine {
 public:
  // Starts the threads, which block SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGUSR1 and SIGUSR2. Fails with a
  // message that names io_uring if the kernel forbids it.
  static Result<std::unique_ptr<RealMachine>> create(const RealMachineOptions& options, const Logger& logger);
  // Stops and joins the threads. REQUIRES: every task has ended.
  ~RealMachine();

  [[nodiscard]] std::vector<Runtime*> get_runtimes();
  [[nodiscard]] HttpClient& get_http_client();
  // Has its own thread, so that signing and encrypting large bodies delays no request of the other client.
  [[nodiscard]] HttpClient& get_bulk_http_client();
  // Thread-safe.
  [[nodiscard]] ProcessStatistics read_statistics() const;
  // Runs the task on a shard and blocks until it ends. REQUIRES: not called from a shard's thread.
  void run_blocking(std::size_t shard_index, std::function<Task<>()> function);

 private:
  struct State;

  RealMachine();

  std::unique_ptr<State> state_;
};

}  // namespace tabletdb
