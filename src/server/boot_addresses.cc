#include "server/boot_addresses.h"

#include "server/address_checks.h"
#include "server/boot_retry.h"
#include "server/position_file.h"

namespace tabletdb::server {

bool has_address_of(const NodeOptions& options, const topology::NodeRecord& record) {
  return record.host == options.host && record.rpc_port == options.rpc_port;
}

bool has_ip_address_of(const NodeOptions& options, const topology::NodeRecord& record) {
  return has_address_of(options, record) && record.resolved_address == options.resolved_address;
}

Result<> check_ports(Transport& transport, const NodeOptions& options) {
  for (const std::uint16_t port :
       {options.rpc_port, options.cql_port, options.shard_aware_port, options.admin_port}) {
    RETURN_IF_ERROR(transport.listen(options.get_listen_endpoint(port)));
  }
  return {};
}

Task<Result<>> check_addresses(Shard& shard, rpc::RpcService& rpc, const NodeOptions& options,
                               NodeId local_node, const std::optional<topology::NodeRecord>& own_record,
                               std::stop_token stop) {
  const TimePoint deadline = shard.runtime.executor.get_deadline(options.check_timeout);
  const Endpoint advertised{options.host, options.rpc_port};
  if (const Endpoint local = options.get_listen_endpoint(options.rpc_port); local != advertised) {
    CO_RETURN_IF_ERROR(co_await retry_transient_errors(
        shard.runtime, stop,
        [&] { return check_advertised_address(shard, local_node, local, advertised, stop); }, deadline));
  }
  if (!own_record || has_ip_address_of(options, *own_record)) {
    co_return {};
  }
  const topology::NodeRecord& record = *own_record;
  const auto check_original_stopped = [&]() -> Task<Result<>> {
    if (record.name != options.name && !options.accept_new_address) {
      co_return make_error(ErrorCode::invalid_argument, "this node has the other name {}", options.name);
    }
    CO_RETURN_IF_ERROR(co_await check_unreachable(shard, rpc, record, stop));
    CO_ASSIGN_OR_RETURN(
        const SavedPositions saved,
        co_await load_positions(shard.runtime.file_system, options.data_directory, record.id));
    if (options.accept_new_address || (saved.is_stopped && saved.boot_count >= record.boot_count)) {
      co_return {};
    }
    co_return co_await check_address_vacated(shard, rpc, record, has_address_of(options, record), stop);
  };
  if (const Result<> result =
          co_await retry_transient_errors(shard.runtime, stop, check_original_stopped, deadline);
      !result) {
    co_return make_error(
        result.error().code,
        "{} may be a copy of the directory of node {} at {}: {}. Nothing was changed. To add a node, start "
        "with an empty directory. If this is that node, and its old process has ended, start once with "
        "--accept-new-address",
        options.data_directory, record.name, record.get_address(0).endpoint, result.error());
  }
  shard.runtime.logger.info("this node has moved from {}",
                            Endpoint{record.get_ip_address(), record.rpc_port});
  co_return {};
}

}  // namespace tabletdb::server
