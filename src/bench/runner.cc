#include "bench/runner.h"

#include <atomic>
#include <csignal>
#include <filesystem>

#include <unistd.h>

#include "runtime/real/secrets_directory.h"
#include "runtime/real_machine.h"

namespace tabletdb::bench {

namespace {

constexpr Duration window_duration = 1s;
// The last worker to finish sends it, to wake the main thread.
constexpr int finished_signal = SIGUSR2;

// Blocks the signals in this thread and in those that it creates, so that they can be waited for.
sigset_t block_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGUSR1, finished_signal}) {
    sigaddset(&signals, signal);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

// Returns -1 at the deadline.
int wait_for_signal(const sigset_t& signals, TimePoint deadline) {
  const Duration remaining = std::max(deadline - std::chrono::steady_clock::now(), Duration::zero());
  const timespec timeout{remaining / 1s, (remaining % 1s).count()};
  return sigtimedwait(&signals, nullptr, &timeout);
}

class Runner {
 public:
  Runner(RealMachine& machine, const RunOptions& options, const Reporter& reporter)
      : machine_(machine), runtimes_(machine.get_runtimes()), options_(options), reporter_(reporter) {}

  Result<Statistics> run(const sigset_t& signals) {
    ASSIGN_OR_RETURN(WriteHistory history,
                     options_.is_verification ? load_expected_history() : open_history());
    if (options_.worker.scan_partition_count > 0 && !history.has_rows(Table::positions)) {
      return make_error(ErrorCode::invalid_argument,
                        "--scan-partitions needs a --state with rows of positions");
    }
    const auto worker_count = std::min(options_.thread_count, history.get_workload().vehicle_count);
    for (std::uint32_t index = 0; index < worker_count; ++index) {
      workers_.push_back(
          std::make_unique<Worker>(*runtimes_[index], history, options_.worker, index, worker_count));
    }
    const Result<> outcome = connect_workers();
    if (outcome) {
      run_workers(history, signals);
    }
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      machine_.run_blocking(index, [&] { return workers_[index]->close(); });
    }
    RETURN_IF_ERROR(outcome);
    if (!options_.is_verification) {
      RETURN_IF_ERROR(save_history(history, options_.state_path));
    } else if (is_interrupted_) {
      return make_error(ErrorCode::cancelled, "the verification was interrupted");
    }
    reporter_.print_summary(total_, window_start_ - start_time_, history.count_acknowledged_rows());
    return total_;
  }

 private:
  template <typename Function>
  auto run_on_shard(std::size_t shard_index, Function function) {
    typename std::invoke_result_t<Function>::Value result;
    machine_.run_blocking(shard_index, [&]() -> Task<> { result = co_await function(); });
    return result;
  }

  template <typename Function>
  void for_each_worker(Function function) {
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      machine_.run_blocking(index, [&]() -> Task<> {
        function(*workers_[index]);
        co_return;
      });
    }
  }

  Result<WriteHistory> load_history(const std::string& path) {
    ASSIGN_OR_RETURN(const Bytes bytes,
                     run_on_shard(0, [&] { return read_whole_file(runtimes_[0]->file_system, path); }));
    return WriteHistory::deserialize(bytes).transform_error([&](const Error& error) {
      return Error{error.code, fmt::format("{} is not a valid state file: {}", path, error)};
    });
  }

  Result<> save_history(const WriteHistory& history, const std::string& path) {
    if (path.empty()) {
      return {};
    }
    const Bytes bytes = history.serialize();
    const std::string absolute_path = std::filesystem::absolute(path);
    return run_on_shard(
        0, [&] { return write_file_atomically(runtimes_[0]->file_system, absolute_path, bytes); });
  }

  Result<WriteHistory> load_expected_history() {
    ASSIGN_OR_RETURN(WriteHistory history, load_history(options_.state_path));
    if (!options_.checkpoint_path.empty()) {
      ASSIGN_OR_RETURN(const WriteHistory checkpoint, load_history(options_.checkpoint_path));
      RETURN_IF_ERROR(history.restrict_to_checkpoint(checkpoint));
    }
    return history;
  }

  Result<WriteHistory> open_history() {
    if (!options_.state_path.empty()) {
      if (auto history = load_history(options_.state_path);
          history || history.error().code != ErrorCode::not_found) {
        return history;
      }
    }
    if (!options_.schema.uses_existing_tables) {
      RETURN_IF_ERROR(run_on_shard(0, [&] {
        return create_schema(*runtimes_[0], options_.worker.session, options_.worker.keyspace,
                             options_.schema, options_.workload.position_kind);
      }));
    }
    WriteHistory history(options_.workload);
    // An unwritable path fails now, and not after the run.
    RETURN_IF_ERROR(save_history(history, options_.state_path));
    return history;
  }

  Result<> connect_workers() {
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      RETURN_IF_ERROR(run_on_shard(index, [&] { return workers_[index]->connect(); }));
    }
    return {};
  }

  Task<> run_worker(Worker& worker) {
    co_await (options_.is_verification ? worker.run_verification() : worker.run_load());
    if (--running_count_ == 0) {
      kill(getpid(), finished_signal);
    }
  }

  void run_workers(const WriteHistory& history, const sigset_t& signals) {
    start_time_ = window_start_ = std::chrono::steady_clock::now();
    running_count_ = workers_.size();
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      Executor& executor = runtimes_[index]->executor;
      executor.post([this, &executor, index] { spawn_detached({&executor}, run_worker(*workers_[index])); });
    }
    for (TimePoint window_end = start_time_ + window_duration; running_count_ > 0;) {
      const int signal = wait_for_signal(signals, window_end);
      if (signal == SIGUSR1) {
        save_checkpoint(history);
      } else if (signal > 0 && signal != finished_signal) {
        is_interrupted_ = true;
        for_each_worker([](Worker& worker) { worker.request_stop(); });
      } else if (const TimePoint now = std::chrono::steady_clock::now(); now >= window_end) {
        end_window();
        window_end += ((now - window_end) / window_duration + 1) * window_duration;
      }
    }
    end_window();
  }

  void end_window() {
    Statistics window;
    for_each_worker([&](Worker& worker) { window.merge(worker.take_statistics()); });
    const TimePoint now = std::chrono::steady_clock::now();
    reporter_.print_window(window,
                           std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now()),
                           now - std::exchange(window_start_, now));
    total_.merge(window);
  }

  // A failure is reported, and the load goes on.
  void save_checkpoint(const WriteHistory& history) {
    if (options_.is_verification || options_.checkpoint_path.empty()) {
      return reporter_.print_error({ErrorCode::invalid_argument, "SIGUSR1 needs a load with --checkpoint"});
    }
    WriteHistory checkpoint(history.get_workload());
    for_each_worker([&](const Worker& worker) { worker.copy_history(checkpoint); });
    if (const Result<> saved = save_history(checkpoint, options_.checkpoint_path); !saved) {
      return reporter_.print_error(saved.error());
    }
    reporter_.print_checkpoint(options_.checkpoint_path, checkpoint.count_acknowledged_rows());
  }

  RealMachine& machine_;
  std::vector<Runtime*> runtimes_;
  const RunOptions& options_;
  const Reporter& reporter_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::atomic<std::size_t> running_count_ = 0;
  bool is_interrupted_ = false;
  TimePoint start_time_;
  TimePoint window_start_;
  Statistics total_;
};

}  // namespace

Result<Statistics> run_benchmark(RunOptions options, const Reporter& reporter) {
  RealMachineOptions machine_options{.shard_count = options.thread_count};
  if (const real::SecretsDirectory secrets{options.secrets_directory}; !secrets.path.empty()) {
    machine_options.tls = secrets.get_client_files();
    ASSIGN_OR_RETURN(const std::string password, secrets.read_secret(real::SecretsDirectory::password_file));
    options.worker.session.login = encode_login(real::superuser_name, password);
  }
  const sigset_t signals = block_signals();
  ASSIGN_OR_RETURN(const auto machine,
                   RealMachine::create(machine_options, Logger::create_asynchronous(LogLevel::warning)));
  return Runner(*machine, options, reporter).run(signals);
}

}  // namespace tabletdb::bench
