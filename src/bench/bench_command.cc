#include "bench/bench_command.h"

#include <map>
#include <memory>
#include <utility>

#include "bench/runner.h"

namespace tabletdb::bench {

namespace {

constexpr int failure_exit_code = 1;
constexpr int wrong_answer_exit_code = 3;
constexpr std::size_t default_verification_concurrency = 64;

struct Arguments {
  RunOptions options;
  bool are_failures_allowed = false;
};

CLI::Option* add_seconds_option(CLI::App& command, const std::string& name,
                                std::function<void(Duration)> set_duration, const std::string& description) {
  const auto convert = [set_duration = std::move(set_duration)](double seconds) {
    set_duration(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds)));
  };
  return command.add_option_function<double>(name, convert, description)->check(CLI::Range(0.001, 1e9));
}

void apply_reference_profile(RunOptions& options) {
  options.worker.session.uses_routing = true;
  options.worker.consistency = Consistency::quorum;
  options.worker.mix = {.zipf_exponent = 0,
                        .read_fraction = 0,
                        .payload_fraction = 0,
                        .late_fraction = 0,
                        .is_round_robin = true};
  options.schema.table_options[std::to_underlying(Table::positions)] = "tablets = {'initial_count': 256}";
}

void add_common_options(CLI::App& command, RunOptions& options) {
  const std::map<std::string, Consistency> levels{{"ONE", Consistency::one},
                                                  {"LOCAL_ONE", Consistency::local_one},
                                                  {"QUORUM", Consistency::quorum},
                                                  {"LOCAL_QUORUM", Consistency::local_quorum},
                                                  {"ALL", Consistency::all}};
  WorkerOptions& worker = options.worker;
  command.option_defaults()->always_capture_default();
  // Applied during parsing, so that every other option overrides it.
  command
      .add_option_function<std::string>(
          "--profile", [&options](const std::string&) { apply_reference_profile(options); },
          "reference: only round-robin QUORUM inserts into positions, with 256 tablets and routing")
      ->check(CLI::IsMember({"reference"}))
      ->trigger_on_parse();
  command.add_flag("--routing,!--no-routing", worker.session.uses_routing,
                   "Send each request to a shard that owns its token");
  command.add_option("--application", worker.session.application,
                     "The application name, by which the server tells the clients of one host apart");
  command.add_flag("!--no-discovery", worker.session.discovers_nodes, "Connect only to --hosts");
  command.add_option("--hosts", worker.session.hosts, "IP addresses of some nodes, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->default_str("");
  command.add_option("--port", worker.session.port, "CQL port of every node");
  command.add_option("--secrets", options.secrets_directory, "Client directory of a secured cluster")
      ->envname("TABLETDB_SECRETS");
  command.add_option("--keyspace", worker.keyspace, "Keyspace of the two tables");
  command
      .add_option_function<std::string>(
          "--consistency",
          [&worker, levels](const std::string& name) { worker.consistency = levels.at(name); },
          "Consistency level")
      ->transform(CLI::IsMember(levels, CLI::ignore_case))
      ->default_str("LOCAL_ONE");
  command.add_option("--threads", options.thread_count, "Client threads")->check(CLI::Range(1, 256));
  command.add_option("--connections", worker.session.connections_per_node, "For each thread and node")
      ->check(CLI::Range(1, 256));
  command.add_option("--concurrency", worker.concurrency, "Requests in flight when there is no fixed rate")
      ->check(CLI::Range(1, 1'000'000));
  add_seconds_option(
      command, "--timeout", [&worker](Duration timeout) { worker.session.timeout = timeout; },
      "Seconds from the intended send time until a request has failed")
      ->default_str("10");
  command.add_option("--retries", worker.max_retry_count, "Immediate retries of a request that fails")
      ->check(CLI::Range(0, 100));
}

void add_load_options(CLI::App& command, Arguments& arguments) {
  RunOptions& options = arguments.options;
  WorkerOptions& worker = options.worker;
  command.add_option("--state", options.state_path, "Continue from this file if it exists, and save to it");
  command.add_option("--checkpoint", options.checkpoint_path, "Save the state to this file on SIGUSR1");
  command
      .add_option("--rate", worker.requests_per_second, "Requests per second; default: as fast as possible")
      ->check(CLI::Range(0.01, 1e9));
  add_seconds_option(
      command, "--duration", [&worker](Duration duration) { worker.duration = duration; },
      "Seconds to run; default: until SIGINT or SIGTERM");
  command.add_option("--requests", worker.request_count, "Stop after about this many requests");
  command.add_option("--scan-partitions", worker.scan_partition_count,
                     "Only scan positions, by token ranges of this many partitions");
  command.add_flag("--allow-failures", arguments.are_failures_allowed, "Exit with 0 despite failed requests");
}

void add_mix_options(CLI::App& command, RequestMix& mix) {
  command.option_defaults()->group("Request mix");
  const CLI::Range fraction(0.0, 1.0);
  command.add_option("--zipf-exponent", mix.zipf_exponent, "Skew of the vehicles; 0 is uniform")
      ->check(CLI::Range(0.0, 3.0));
  command.add_option("--read-fraction", mix.read_fraction, "Reads among the requests")->check(fraction);
  command.add_option("--payload-fraction", mix.payload_fraction, "Requests for sensor_payloads")
      ->check(fraction);
  command.add_option("--history-fraction", mix.history_fraction, "History reads among the reads")
      ->check(fraction);
  command.add_option("--history-rows", mix.history_rows, "Rows in the range of a history read")
      ->check(CLI::Range(1U, Workload::max_rows_per_partition));
  command.add_option("--late-fraction", mix.late_fraction, "Writes that upload a late backlog")
      ->check(CLI::Range(0.0, 0.9));
  command.add_option("--overwrite-fraction", mix.overwrite_fraction, "Writes that repeat an earlier row")
      ->check(fraction);
  command.add_option("--batch-rows", mix.batch_rows, "Rows of one partition in each write")
      ->check(CLI::Range(1, 65'535));
  command.add_flag("--round-robin,!--no-round-robin", mix.is_round_robin,
                   "Take the vehicles in turn instead of drawing them");
}

void add_data_options(CLI::App& command, Workload& workload, SchemaOptions& schema) {
  command.option_defaults()->group("Data (ignored when --state exists)");
  command.add_option("--seed", workload.seed, "Seed of all values");
  command.add_option("--vehicles", workload.vehicle_count, "Vehicle count")
      ->check(CLI::Range(1, 100'000'000));
  command.add_option("--first-vehicle", workload.first_vehicle_id, "The lowest vehicle_id");
  command.add_flag("--existing-tables", schema.uses_existing_tables,
                   "Use the tables of another load, whose vehicles must not overlap with these");
  command.add_option("--rows-per-partition", workload.rows_per_partition, "Rows of a vehicle on one day")
      ->check(CLI::Range(1U, Workload::max_rows_per_partition));
  command.add_option("--payload-bytes", workload.payload_bytes, "Size of a sensor payload")
      ->check(CLI::Range(std::uint64_t{0}, 8 * mebibyte));
  CLI::Option* const full_precision = command.add_flag_callback(
      "--full-precision", [&workload] { workload.position_kind = PositionKind::full_precision; },
      "Do not round lat and lon");
  command
      .add_flag_callback(
          "--untuned", [&workload] { workload.position_kind = PositionKind::untuned; },
          "Add two text columns and a map to positions")
      ->excludes(full_precision);
  command.add_option("--replication", schema.replication, "Replication map of a new keyspace");
  command.add_option("--positions-options", schema.table_options[std::to_underlying(Table::positions)],
                     "Text after WITH in CREATE TABLE positions");
  command.add_option("--payloads-options", schema.table_options[std::to_underlying(Table::sensor_payloads)],
                     "Text after WITH in CREATE TABLE sensor_payloads");
}

int run_command(const Arguments& arguments, bool is_json) {
  // Not required() in the parser, which would then require it for `bench` in `bench verify --hosts`.
  if (arguments.options.worker.session.hosts.empty()) {
    throw CLI::RequiredError("--hosts");
  }
  const Reporter reporter(is_json);
  const Result<Statistics> statistics = run_benchmark(arguments.options, reporter);
  if (!statistics) {
    reporter.print_error(statistics.error());
    return failure_exit_code;
  }
  if (statistics->has_wrong_answer()) {
    return wrong_answer_exit_code;
  }
  return statistics->has_failure() && !arguments.are_failures_allowed ? failure_exit_code : 0;
}

}  // namespace

void add_bench_command(CLI::App& app, const bool& is_json, int& exit_code) {
  const auto load = std::make_shared<Arguments>();
  const auto verification = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("bench", "Offer load to a CQL cluster and check every answer");
  command.require_subcommand(0, 1);

  CLI::App& verify = *command.add_subcommand("verify", "Read back everything that `bench` has written");
  verification->options.is_verification = true;
  verification->options.worker.concurrency = default_verification_concurrency;
  add_common_options(verify, verification->options);
  verify.add_option("--state", verification->options.state_path, "State file of the load")->required();
  verify.add_option("--checkpoint", verification->options.checkpoint_path,
                    "Require only the rows that were acknowledged in this earlier state");

  add_common_options(command, load->options);
  add_load_options(command, *load);
  add_mix_options(command, load->options.worker.mix);
  add_data_options(command, load->options.workload, load->options.schema);

  command.callback([load, verification, &verify, &is_json, &exit_code] {
    exit_code = run_command(verify.parsed() ? *verification : *load, is_json);
  });
}

}  // namespace tabletdb::bench
