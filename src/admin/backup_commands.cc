// Commands that pass to the backup service of this node.
#include "admin/command.h"
#include "admin/json_conversion.h"

namespace tabletdb::admin {

namespace {

constexpr Duration backup_call_timeout = 2min;

template <typename Request>
CommandResult call_backup_service(const Command& command, Request request) {
  rpc::RpcService& rpc = command.context.rpc;
  const rpc::CallOptions options{.timeout = backup_call_timeout, .stop = command.stop};
  CO_ASSIGN_OR_RETURN(const auto response, co_await rpc.call(rpc.get_local_address(), request, options));
  co_return to_json_object(response);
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
  CO_ASSIGN_OR_RETURN(const std::string backup_id, command.get_string("backup"));
  request.backup = BackupId::parse(backup_id);
  if (!backup_id.empty() && !request.backup) {
    co_return make_error(ErrorCode::invalid_argument, "backup id '{}' is not 32 hexadecimal digits",
                         backup_id);
  }
  co_return co_await call_backup_service(command, std::move(request));
}

CommandResult list_jobs(const Command& command) {
  return call_backup_service(command, backup::ListJobsRequest{});
}

}  // namespace tabletdb::admin
