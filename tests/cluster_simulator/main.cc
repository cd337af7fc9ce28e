// Runs a range of seeds, each in a child process, so that an abort is reported like any other violation.
#include <fstream>

#include <CLI/CLI.hpp>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef TABLETDB_SANITIZED
#include <mimalloc-new-delete.h>
#endif

#include "base/codec.h"
#include "runtime/allocation_cache.h"
#include "tests/cluster_simulator/simulator.h"

namespace tabletdb::simulator {
namespace {

constexpr rlim_t max_cpu_seconds = 300;

struct Options {
  std::pair<std::uint64_t, std::uint64_t> seeds{1, 100};
  std::size_t job_count = 1;
  std::set<std::string> disabled_actions;
  bool is_upgrade = false;
  bool has_transactions = false;
  bool is_verbose = false;
};

struct Child {
  std::uint64_t seed = 0;
  int report_descriptor = -1;
};

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

std::pair<pid_t, Child> start_child(std::uint64_t seed, const Options& options) {
  const Child child{seed, memfd_create("report", 0)};
  std::fflush(stdout);
  const pid_t pid = child.report_descriptor < 0 ? -1 : fork();
  if (pid < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a child process");
  }
  if (pid == 0) {
    const rlimit limit{max_cpu_seconds, max_cpu_seconds};
    setrlimit(RLIMIT_CPU, &limit);
    const auto allocation_cache = std::make_unique<AllocationCache>();
    std::ofstream(get_descriptor_path(child.report_descriptor))
        << encode(run_seed(seed, options.disabled_actions, options.is_upgrade, options.has_transactions));
    std::exit(0);
  }
  return {pid, child};
}

SeedReport read_report(const Child& child, int status) {
  std::ifstream input(get_descriptor_path(child.report_descriptor));
  SeedReport report = decode<SeedReport>(Bytes(std::istreambuf_iterator(input), {})).value_or(SeedReport());
  close(child.report_descriptor);
  if (WIFSIGNALED(status)) {
    report.violation = {"P3", fmt::format("the process ended by signal {}", WTERMSIG(status))};
  } else if (status != 0) {
    report.violation = {"P3", fmt::format("the process exited with status {}", WEXITSTATUS(status))};
  }
  return report;
}

// Returns the number of failed seeds.
std::size_t run_seeds(const Options& options) {
  std::map<pid_t, Child> children;
  Counters totals;
  std::size_t seed_count = 0;
  std::size_t failure_count = 0;
  for (std::uint64_t seed = options.seeds.first; seed <= options.seeds.second || !children.empty();) {
    if (seed <= options.seeds.second && children.size() < options.job_count) {
      children.insert(start_child(seed++, options));
      continue;
    }
    int status = 0;
    rusage usage{};
    const Child child = children.extract(wait3(&status, 0, &usage)).mapped();
    const SeedReport report = read_report(child, status);
    const auto cpu_ms = ((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000) +
                        ((usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1000);
    totals["cpu_ms"] += cpu_ms;
    for (const auto& [name, count] : report.counters) {
      totals[name] += count;
    }
    ++seed_count;
    if (report.violation) {
      ++failure_count;
      fmt::println("seed {} FAILED {}: {}\n  {}", child.seed, report.violation->promise,
                   report.violation->message, report.configuration);
    } else if (options.is_verbose) {
      fmt::println("seed {} passed in {} ms with digest {:016x}: {}", child.seed, cpu_ms, report.digest,
                   report.configuration);
    }
  }
  for (const auto& [name, count] : totals) {
    fmt::println("{:>12} {}", count, name);
  }
  fmt::println("{} seeds passed, {} failed", seed_count - failure_count, failure_count);
  return failure_count;
}

int run_program(int argument_count, char** arguments) {
  CLI::App application("Runs whole simulated clusters under faults, and checks every promise.");
  Options options;
  std::vector<std::uint64_t> seeds;
  application.add_option("--seeds", seeds, "One seed, or an inclusive range FIRST-LAST")
      ->delimiter('-')
      ->expected(1, 2)
      ->required();
  application.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::PositiveNumber);
  application.add_option("--disable", options.disabled_actions, "Operations and faults to leave out")
      ->delimiter(',')
      ->check(CLI::IsMember(list_action_names()));
  application.add_flag("--upgrade", options.is_upgrade, "Mix two binary versions, and finalize the upgrade");
  application.add_flag("--transactions", options.has_transactions, "Add transactions and serial reads")
      ->excludes("--upgrade");
  application.add_flag("--verbose", options.is_verbose, "Also print the seeds that pass");
  CLI11_PARSE(application, argument_count, arguments);
  options.seeds = std::minmax(seeds.front(), seeds.back());
  return run_seeds(options) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tabletdb::simulator

int main(int argument_count, char** arguments) try {
  return tabletdb::simulator::run_program(argument_count, arguments);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
