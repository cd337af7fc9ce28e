// A restore of single partitions whose stored keys are not in the encoding of INSERT JSON.
#include "model/key_encoding.h"

#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

struct KeyCase {
  std::string name;
  DataType type;
  std::string json;
  std::vector<Bytes> selected_keys;
  std::vector<Bytes> other_keys;
};

class RestoredKey : public testing::TestWithParam<KeyCase> {};

TEST_P(RestoredKey, IsFoundInEveryEncoding) {
  BackupCluster cluster({.node_count = 1});
  TableSchema schema = test::make_test_schema(cluster.create_table("other", 1, 1).keyspace, "events");
  schema.columns[0].type = GetParam().type;
  schema.options.initial_tablet_count = 8;
  schema.id = require(cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::serving, {}, {});
  }));
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(1s);
  for (const std::vector<Bytes>* keys : {&GetParam().selected_keys, &GetParam().other_keys}) {
    for (const Bytes& key : *keys) {
      Partition partition = test::make_row_write(schema, 0, 0, "value", 1);
      partition.key = require(encode_partition_key(std::array{key}));
      cluster.write_to_slots(schema.id, partition, {0});
    }
  }
  cluster.expect_complete(cluster.start_backup());
  const StartRestoreRequest request{.location = test_location,
                                    .tables = {"test_rf1.events"},
                                    .target_table = "copy",
                                    .partitions = {fmt::format(R"({{"key": {}}})", GetParam().json)}};
  cluster.expect_complete(require(cluster.call_operator(request)).id);

  const TableId copy = cluster.get_shard(0).view.get_snapshot()->find_table("test_rf1", "copy")->schema.id;
  std::vector<Bytes> restored_keys;
  for (server::Shard* shard : cluster.list_serving_shards()) {
    for (const auto& replica : shard->storage->list_replicas()) {
      if (replica->get_descriptor().table != copy) {
        continue;
      }
      const ReadCommand command = storage::create_scan_command(replica->get_descriptor().range);
      const ReadResult result =
          require(cluster.run_on_shard(*shard, [&](server::Shard&) { return replica->read(command); }));
      for (const Partition& partition : result.partitions) {
        restored_keys.push_back(partition.key.bytes);
      }
    }
  }
  EXPECT_THAT(restored_keys, testing::UnorderedElementsAreArray(GetParam().selected_keys));
}

Bytes pad_with_zeros(std::size_t zero_count, BytesView suffix) {
  return Bytes(zero_count, '\0').append(suffix);
}

INSTANTIATE_TEST_SUITE_P(
    Types, RestoredKey,
    testing::Values(
        KeyCase{"Varint",
                {TypeKind::varint},
                "1",
                {"\1", pad_with_zeros(1, "\1"), pad_with_zeros(300, "\1")},
                {"\2", "\1\1"}},
        KeyCase{
            "NegativeVarint", {TypeKind::varint}, "-128", {"\x80", "\xFF\x80"}, {pad_with_zeros(1, "\x80")}},
        KeyCase{"Decimal",
                {TypeKind::decimal},
                "1",
                {pad_with_zeros(4, "\1"), pad_with_zeros(6, "\1")},
                {pad_with_zeros(3, "\1\x0A")}},
        KeyCase{"Boolean", {TypeKind::boolean}, "true", {"\1", "\2", "\xFF"}, {pad_with_zeros(1, "")}}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tabletdb::backup
