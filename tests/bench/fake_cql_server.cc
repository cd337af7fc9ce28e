#include "tests/bench/fake_cql_server.h"

#include <arpa/inet.h>

namespace tabletdb::bench {

namespace {

std::int64_t decode_bigint(BytesView value) { return ByteReader(value).read_big_endian<std::int64_t>(); }

Opcode write_error(ByteWriter& response, std::int32_t code, std::string_view message) {
  response.write_big_endian(code);
  write_short_bytes(response, message);
  return Opcode::error;
}

Opcode write_rows(ByteWriter& response, const std::vector<Bytes>& rows, BytesView paging_state = {}) {
  response.write_big_endian<std::int32_t>(2);                             // Kind: Rows.
  response.write_big_endian<std::int32_t>(paging_state.empty() ? 4 : 6);  // No_metadata, Has_more_pages.
  response.write_big_endian<std::int32_t>(1);
  if (!paging_state.empty()) {
    write_value(response, paging_state);
  }
  response.write_big_endian<std::int32_t>(rows.size());
  for (const Bytes& row : rows) {
    response.write_raw(row);
  }
  return Opcode::result;
}

Opcode write_range_page(ByteWriter& response, const std::map<std::int64_t, Bytes>& partition,
                        std::int64_t start_ms, std::int64_t end_ms) {
  std::vector<Bytes> rows;
  for (auto row = partition.lower_bound(start_ms); row != partition.end() && row->first < end_ms; ++row) {
    if (rows.size() == FakeCluster::page_row_count) {
      return write_rows(response, rows, row->second.substr(4, 8));
    }
    rows.push_back(row->second);
  }
  return write_rows(response, rows);
}

Opcode write_addresses(ByteWriter& response, const std::vector<std::string>& hosts) {
  std::vector<Bytes> rows;
  for (const std::string& host : hosts) {
    ByteWriter row(rows.emplace_back());
    row.write_big_endian<std::int32_t>(4);
    row.write_little_endian(inet_addr(host.c_str()));
  }
  return write_rows(response, rows);
}

}  // namespace

FakeCqlServer::FakeCqlServer(Runtime& runtime, FakeCluster& cluster, const std::string& host)
    : cluster_(cluster),
      listener_(runtime.transport.listen({host, FakeCluster::port}).value()),
      tasks_(runtime.executor) {
  cluster.hosts.push_back(host);
  tasks_.spawn(accept_connections());
}

Task<> FakeCqlServer::close() {
  listener_->shut_down();
  co_await tasks_.close();
}

Task<> FakeCqlServer::accept_connections() {
  while (auto connection = co_await listener_->accept()) {
    tasks_.spawn(serve_connection(*std::move(connection)));
  }
}

Task<> FakeCqlServer::serve_connection(std::unique_ptr<Connection> connection) {
  const std::stop_callback on_close(tasks_.get_stop_token(), [&] { connection->shut_down(); });
  Bytes input;
  std::vector<char> buffer(64 * kibibyte);
  while (const auto size = co_await connection->read_some(buffer)) {
    input.append(buffer.data(), *size);
    BytesView remaining = input;
    Bytes output;
    while (const auto request = take_frame(remaining, request_version).value()) {
      Bytes body;
      ByteWriter response(body);
      const Opcode opcode = handle_request(*request, response);
      append_frame(output, {response_version, 0, request->stream, opcode, body});
    }
    input.erase(0, input.size() - remaining.size());
    std::ignore = co_await connection->write(output);
  }
}

Opcode FakeCqlServer::handle_request(const Frame& request, ByteWriter& response) {
  ByteReader reader(request.body);
  switch (request.opcode) {
    case Opcode::startup:
      return Opcode::ready;
    case Opcode::prepare:
      response.write_big_endian<std::int32_t>(4);  // Kind: Prepared.
      write_short_bytes(response, *prepared_statements_.emplace(read_value(reader)).first);
      return Opcode::result;
    case Opcode::execute:
      return execute_statement(reader, response);
    default:
      return write_addresses(response, cluster_.hosts);
  }
}

Opcode FakeCqlServer::execute_statement(ByteReader& request, ByteWriter& response) {
  const Bytes statement(read_short_bytes(request));
  if (!prepared_statements_.contains(statement)) {
    return write_error(response, 0x2500, "unprepared");
  }
  ++execute_count_;
  request.read_big_endian<std::uint16_t>();  // Consistency.
  const bool has_paging_state = (request.read_big_endian<std::uint8_t>() & 0x08) != 0;
  std::vector<BytesView> values(request.read_big_endian<std::uint16_t>());
  std::ranges::generate(values, [&] { return read_value(request); });
  request.read_big_endian<std::int32_t>();  // Page size.
  auto& partition =
      cluster_.partitions[fmt::format("{}{}{}", statement.contains("payload"), values[0], values[1])];

  if (statement.contains("LIMIT 1")) {
    return write_rows(response,
                      partition.empty() ? std::vector<Bytes>() : std::vector{partition.rbegin()->second});
  }
  if (statement.starts_with("SELECT")) {
    const BytesView start = has_paging_state ? read_value(request) : values[2];
    return write_range_page(response, partition, decode_bigint(start), decode_bigint(values[3]));
  }
  const auto is_due = [count = ++cluster_.write_count](std::size_t interval) {
    return interval != 0 && count % interval == 0;
  };
  if (!is_due(cluster_.lost_write_interval)) {
    ByteWriter row(partition.insert_or_assign(decode_bigint(values[2]), Bytes()).first->second);
    for (const BytesView value : std::span(values).subspan(2)) {
      write_value(row, value);
    }
  }
  if (is_due(cluster_.failed_write_interval)) {
    return write_error(response, 0x1100, "planted write timeout");
  }
  response.write_big_endian<std::int32_t>(1);  // Kind: Void.
  return Opcode::result;
}

}  // namespace tabletdb::bench
