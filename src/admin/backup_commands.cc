// Commands that pass to the backup service of this node.
#include "admin/command.h"
#include "admin/json_conversion.h"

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

}  // namespace

CommandResult start_backup(const Command& command) {
  backup::StartBackupRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  CO_ASSIGN_OR_RETURN(request.keyspace, command.get_string("keyspace"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult start_restore(const Command& command) {
  backup::StartRestoreRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  CO_ASSIGN_OR_RETURN(request.target_keyspace, command.get_string("target_keyspace"));
  CO_ASSIGN_OR_RETURN(request.backup, get_optional_id(command, "backup"));
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult list_jobs(const Command& command) {
  return call_backup_service(command, backup::ListJobsRequest{});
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
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult cancel_job(const Command& command) {
  CO_ASSIGN_OR_RETURN(const BackupId job, get_id(command, "id"));
  co_return co_await call_backup_service(command, backup::CancelJobRequest{job});
}

CommandResult set_schedule(const Command& command) {
  backup::SetScheduleRequest request;
  CO_ASSIGN_OR_RETURN(request.location, command.get_string("location"));
  CO_ASSIGN_OR_RETURN(request.keyspace, command.get_string("keyspace"));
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

}  // namespace tabletdb::admin
