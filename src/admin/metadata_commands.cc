// Commands that recover etcd.
#include "admin/command.h"
#include "admin/json_conversion.h"
#include "messages/recovery_messages.h"

namespace tabletdb::admin {

namespace {

constexpr Duration rebuild_timeout = 5min;

}  // namespace

Task<std::string> get_freeze_reason(const Command& command) {
  rpc::RpcService& rpc = command.context.rpc;
  const auto status =
      co_await rpc.call(rpc.get_local_address(), messages::MetadataStatusRequest{}, {.stop = command.stop});
  co_return status ? status->freeze_reason : "";
}

CommandResult rebuild_metadata(const Command& command) {
  const json::value* flag = command.arguments.if_contains("skip_unreachable");
  if (flag != nullptr && !flag->is_bool()) {
    co_return make_error(ErrorCode::invalid_argument, "argument 'skip_unreachable' must be a boolean");
  }
  const messages::RebuildMetadataRequest request{.skip_unreachable = flag != nullptr && flag->get_bool()};
  rpc::RpcService& rpc = command.context.rpc;
  CO_ASSIGN_OR_RETURN(const messages::RebuildReport report,
                      co_await rpc.call(rpc.get_local_address(), request,
                                        {.timeout = rebuild_timeout, .stop = command.stop}));
  co_return to_json_object(report);
}

}  // namespace tabletdb::admin
