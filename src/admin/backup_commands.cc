// Commands that pass to the backup service of this node.
#include <sstream>

#include <boost/json/value_to.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "admin/command.h"
#include "admin/json_conversion.h"
#include "archive/archive_messages.h"
#include "backup/replay/replay_messages.h"

namespace tabletdb::admin {

namespace {

constexpr Duration backup_call_timeout = 2min;
constexpr std::uint64_t max_interval_seconds = 10UL * 365 * 24 * 3600;

template <typename Request>
CommandResult call_backup_service(const Command& command, Request request) {
  rpc::RpcService& rpc = command.context.rpc;
  const rpc::CallOptions options{.timeout = backup_call_timeout, .stop = command.stop};
  CO_ASSIGN_OR_RETURN(const auto response, co_await rpc.call(rpc.get_local_address(), request, options));
  co_return to_json_object(response);
}

// A cluster whose format is too old for the call has no continuous backup.
template <typename Request>
CommandResult call_archive_service(const Command& command, Request request) {
  if (command.context.runtime.version_gate.get_required_version() < backup::archive_format_version) {
    co_return to_json_object(archive::StatusResponse{});
  }
  co_return co_await call_backup_service(command, request);
}

Result<BackupId> get_id(const Command& command, std::string_view name) {
  ASSIGN_OR_RETURN(const std::string text, command.get_string(name));
  if (const std::optional<BackupId> id = BackupId::parse(text)) {
    return *id;
  }
  return make_error(ErrorCode::invalid_argument, "backup id '{}' is not 32 hexadecimal digits", text);
}

Result<std::optional<BackupId>> get_optional_id(const Command& command, std::string_view name) {
  if (command.get_string(name) == "") {
    return std::nullopt;
  }
  return get_id(command, name);
}

Result<std::vector<std::string>> get_strings(const Command& command, std::string_view name) {
  const json::value* value = command.arguments.if_contains(name);
  if (value == nullptr) {
    return {};
  }
  auto strings = json::try_value_to<std::vector<std::string>>(*value);
  if (!strings || strings->empty()) {
    return make_error(ErrorCode::invalid_argument, "argument '{}' must be a non-empty list of strings", name);
  }
  return *std::move(strings);
}

// A token is a string, because many JSON libraries round a number of 64 bits.
Result<Token> get_token(const Command& command, std::string_view name, Token default_token) {
  ASSIGN_OR_RETURN(const std::string text, command.get_string(name));
  Token token = default_token;
  if (!text.empty() && !boost::conversion::try_lexical_convert(text, token)) {
    return make_error(ErrorCode::invalid_argument,
                      "argument '{}' is '{}', but must be a signed integer of 64 bits", name, text);
  }
  return token;
}

// Returns nothing for "latest".
Result<std::optional<WallTime>> parse_recovery_time(const std::string& text) {
  if (text == "latest") {
    return std::nullopt;
  }
  std::istringstream input(text.ends_with('Z') ? text.substr(0, text.size() - 1) + "+00:00" : text);
  WallTime time;
  std::chrono::minutes offset{};
  std::chrono::from_stream(input, "%FT%T%Ez", time, static_cast<std::string*>(nullptr), &offset);
  if (input.fail() || std::chrono::abs(offset) >= 24h ||
      input.peek() != std::istringstream::traits_type::eof()) {
    return make_error(ErrorCode::invalid_argument,
                      "argument 'time' is '{}', but must be 'latest' or a time with its zone and at most 6 "
                      "decimals, as in 2026-01-31T14:05:00Z or 2026-01-31T15:05:00.25+01:00",
                      text);
  }
  return time;
}

template <typename Request>
Result<Request> create_table_request(const Command& command) {
  Request request;
  ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  ASSIGN_OR_RETURN(request.keyspace, command.get_string("keyspace"));
  ASSIGN_OR_RETURN(request.tables, get_strings(command, "table"));
  return request;
}

}  // namespace

CommandResult start_backup(const Command& command) {
  CO_ASSIGN_OR_RETURN(auto request, create_table_request<backup::StartBackupRequest>(command));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult start_restore(const Command& command) {
  CO_ASSIGN_OR_RETURN(auto request, create_table_request<backup::StartRestoreRequest>(command));
  CO_ASSIGN_OR_RETURN(request.partitions, get_strings(command, "partition"));
  CO_ASSIGN_OR_RETURN(request.first_token, get_token(command, "first_token", min_token));
  CO_ASSIGN_OR_RETURN(request.last_token, get_token(command, "last_token", max_token));
  CO_ASSIGN_OR_RETURN(request.includes_roles, command.get_flag("roles"));
  CO_ASSIGN_OR_RETURN(request.target_table, command.get_string("target_table"));
  CO_ASSIGN_OR_RETURN(request.target_keyspace, command.get_string("target_keyspace"));
  CO_ASSIGN_OR_RETURN(request.backup, get_optional_id(command, "backup"));
  if (!command.arguments.contains("time")) {
    co_return co_await call_backup_service(command, std::move(request));
  }
  backup::StartRecoveryRequest recovery{.restore = std::move(request)};
  CO_ASSIGN_OR_RETURN(recovery.time, command.get_string("time").and_then(parse_recovery_time));
  co_return co_await call_backup_service(command, std::move(recovery));
}

CommandResult start_standby(const Command& command) {
  backup::StartRecoveryRequest request{.is_standby = true};
  CO_ASSIGN_OR_RETURN(request.restore.location, command.get_string("location"));
  CO_ASSIGN_OR_RETURN(request.restore.backup, get_optional_id(command, "backup"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult promote_standby(const Command& command) {
  CO_ASSIGN_OR_RETURN(const bool is_forced, command.get_flag("force"));
  CO_ASSIGN_OR_RETURN(const bool accepts_data_loss, command.get_flag("accept_data_loss"));
  if (accepts_data_loss && !is_forced && !command.context.runtime.version_gate.is_active(5)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "--accept-data-loss needs format version 5. Run `tabletdb upgrade finalize`, or run "
                         "`promote`, which replays the rest, and after its refusal `promote --force`");
  }
  co_return co_await call_backup_service(command,
                                         backup::PromoteRequest{is_forced, accepts_data_loss && !is_forced});
}

CommandResult list_jobs(const Command& command) {
  CO_ASSIGN_OR_RETURN(json::object jobs, co_await call_backup_service(command, backup::ListJobsRequest{}));
  const json::array warnings = co_await list_backup_warnings(command);
  jobs["warnings"] = warnings;
  co_return jobs;
}

Task<json::array> list_backup_warnings(const Command& command) {
  constexpr Duration warning_call_timeout = 1s;  // `status` must work without etcd.
  constexpr Duration max_normal_lag = 1min;
  rpc::RpcService& rpc = command.context.rpc;
  const rpc::CallOptions options{.timeout = warning_call_timeout, .stop = command.stop};
  const auto topology = command.get_topology();
  json::array warnings;
  const auto add_warning = [&](const std::string& warning, const std::string& cause) {
    warnings.emplace_back(cause.empty() ? warning : warning + ": " + cause);
  };
  if (topology->get_cluster().is_fenced) {
    add_warning("The cluster is fenced, because its standby was promoted",
                "it refuses writes until `tabletdb backup continuous disable`");
  }
  if (!topology->get_cluster().continuous_backup.empty()) {
    const auto status = co_await rpc.call(rpc.get_local_address(), archive::StatusRequest{}, options);
    if (const auto stream = status.value_or(archive::StatusResponse()).stream) {
      const archive::StreamProgress& progress = stream->progress;
      if (stream->lag > max_normal_lag) {
        add_warning(fmt::format("The continuous backup lacks the writes of the last {} s", stream->lag / 1s),
                    progress.message);
      } else if (!progress.earliest_restore_time) {
        add_warning(progress.last_gap_cause.empty()
                        ? "The continuous backup has no base backup"
                        : "The continuous backup has a gap, because " + progress.last_gap_cause,
                    progress.message);
      }
    }
  }
  if (!topology->get_cluster().backup_schedule.empty()) {
    const auto response = co_await rpc.call(rpc.get_local_address(), backup::GetScheduleRequest{}, options);
    if (!response) {
      add_warning("The backup schedule cannot be read", response.error().message);
    } else if (response->schedule && !response->schedule->message.empty()) {
      add_warning("The backup schedule", response->schedule->message);
    }
  }
  co_return warnings;
}

CommandResult list_backups(const Command& command) {
  backup::ListBackupsRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult start_verification(const Command& command) {
  backup::StartVerificationRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  CO_ASSIGN_OR_RETURN(request.backup, get_optional_id(command, "id"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult start_deletion(const Command& command) {
  backup::StartDeletionRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  CO_ASSIGN_OR_RETURN(request.backup, get_id(command, "id"));
  CO_ASSIGN_OR_RETURN(request.is_forced, command.get_flag("force"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult cancel_job(const Command& command) {
  CO_ASSIGN_OR_RETURN(const BackupId job, get_id(command, "id"));
  co_return co_await call_backup_service(command, backup::CancelJobRequest{job});
}

CommandResult set_schedule(const Command& command) {
  CO_ASSIGN_OR_RETURN(auto request, create_table_request<backup::SetScheduleRequest>(command));
  CO_ASSIGN_OR_RETURN(const auto interval_seconds, command.get_number("every"));
  CO_ASSIGN_OR_RETURN(const auto retained_count, command.get_number("keep"));
  if (interval_seconds > max_interval_seconds) {
    co_return make_error(ErrorCode::invalid_argument, "argument 'every' is {} s, but must be at most {} s",
                         *interval_seconds, max_interval_seconds);
  }
  request.interval = std::chrono::seconds(interval_seconds.value_or(0));
  request.retained_count = retained_count.value_or(0);
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult get_schedule(const Command& command) {
  return call_backup_service(command, backup::GetScheduleRequest{});
}

CommandResult clear_schedule(const Command& command) {
  return call_backup_service(command, backup::ClearScheduleRequest{});
}

CommandResult enable_continuous_backup(const Command& command) {
  if (!command.context.runtime.version_gate.is_active(backup::archive_format_version)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "continuous backup needs format version {}; run `tabletdb upgrade finalize`",
                         backup::archive_format_version);
  }
  archive::EnableRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult disable_continuous_backup(const Command& command) {
  return call_archive_service(command, archive::DisableRequest{});
}

CommandResult get_continuous_backup_status(const Command& command) {
  return call_archive_service(command, archive::StatusRequest{});
}

}  // namespace tabletdb::admin
