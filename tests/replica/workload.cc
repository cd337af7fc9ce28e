#include "tests/replica/workload.h"

#include <gtest/gtest.h>

namespace tabletdb::test {

namespace {

constexpr std::size_t writer_count = 4;
constexpr std::size_t reader_count = 2;

Duration draw_delay(Random& random, Duration max_delay) { return Duration(random() % max_delay.count()); }

}  // namespace

Bytes make_value(std::int64_t key, std::int64_t position, std::size_t size_bytes) {
  Random random(static_cast<std::uint64_t>((position * Workload::key_count) + key));
  Bytes value;
  for (ByteWriter writer(value); value.size() < size_bytes;) {
    writer.write_little_endian(random());
  }
  value.resize(size_bytes);
  return value;
}

Workload::Workload(SimulatedCluster& cluster, server::Shard& client, TableSchema schema)
    : cluster_(cluster), client_(client), schema_(std::move(schema)) {}

RowMap::value_type Workload::add_attempted_row(std::size_t value_bytes) {
  const auto key = static_cast<std::int64_t>(client_.runtime.random() % key_count);
  const auto position = static_cast<std::int64_t>(attempted_.size());
  return *attempted_.emplace(std::pair(key, position), make_value(key, position, value_bytes)).first;
}

void Workload::write_rows(std::size_t row_count, std::size_t value_bytes) {
  RowMap rows;
  while (rows.size() < row_count) {
    rows.insert(add_attempted_row(value_bytes));
  }
  cluster_.write_rows(schema_, rows);
  promised_.merge(rows);
}

void Workload::start(Duration max_delay) {
  clients_.emplace(client_.runtime.executor);
  for (std::size_t index = 0; index < writer_count; ++index) {
    clients_->spawn(run_writer(max_delay, clients_->get_stop_token()));
  }
  for (std::size_t index = 0; index < reader_count; ++index) {
    clients_->spawn(run_reader(max_delay, clients_->get_stop_token()));
  }
}

void Workload::stop() {
  if (clients_) {
    cluster_.run_on_shard(client_, [&](server::Shard&) { return clients_->close(); });
    clients_.reset();
  }
}

void Workload::verify_table() {
  stop();
  check_rows(promised_, cluster_.read_all_rows(schema_));
}

Task<> Workload::run_writer(Duration max_delay, std::stop_token stop) {
  while (co_await sleep_for(draw_delay(client_.runtime.random, max_delay), stop)) {
    const RowMap::value_type row = add_attempted_row(32);
    const auto result = co_await write_row(client_, schema_, row.first.first, row.first.second, row.second);
    if (result) {
      promised_.insert(row);
    }
    ++(result ? write_count_ : failure_count_);
  }
}

Task<> Workload::run_reader(Duration max_delay, std::stop_token stop) {
  while (co_await sleep_for(draw_delay(client_.runtime.random, max_delay), stop)) {
    const auto key = static_cast<std::int64_t>(client_.runtime.random() % key_count);
    const RowMap expected(promised_.lower_bound({key, 0}), promised_.lower_bound({key + 1, 0}));
    const auto rows = co_await read_rows(client_, schema_, key);
    if (rows) {
      check_rows(expected, *rows);
    }
    ++(rows ? read_count_ : failure_count_);
  }
}

void Workload::check_rows(const RowMap& expected, const RowMap& actual) {
  if (testing::Test::HasFailure()) {
    return;
  }
  for (const auto& [id, value] : expected) {
    ASSERT_TRUE(actual.contains(id)) << "a read misses key " << id.first << ", position " << id.second;
  }
  for (const auto& [id, value] : actual) {
    const auto attempt = attempted_.find(id);
    ASSERT_TRUE(attempt != attempted_.end() && attempt->second == value)
        << "a read returns an unwritten value for key " << id.first << ", position " << id.second;
  }
  promised_.insert(actual.begin(), actual.end());
}

}  // namespace tabletdb::test
