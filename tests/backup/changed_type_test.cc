// A user-defined type changes before one of the tables of its keyspace is captured again.
#include "tests/backup/backup_fixture.h"
#include "topology/user_types.h"

namespace tabletdb::backup {
namespace {

class ChangedType : public BackupFixture {
 protected:
  ChangedType() {
    depots = cluster.create_table("depots", 3, 1).id;
    update_schema([&](topology::KeyspaceSchema& target) {
      target.keyspace.user_types["point"] = point;
      TableSchema& table = std::ranges::find(target.tables, depots, [](const topology::TableRecord& record) {
                             return record.schema.id;
                           })->schema;
      table.columns.push_back({ColumnId{3}, "where", freeze_type(point)});
      ++table.next_column_id;
    });
    backup = start_stalled_backup();
  }

  void update_schema(const std::function<void(topology::KeyspaceSchema&)>& update) {
    const auto apply_update = [&](topology::KeyspaceSchema& target) -> Result<> {
      update(target);
      for (topology::TableRecord& table : target.tables) {
        topology::substitute_user_types(table.schema.columns.back().type, target.keyspace.user_types);
      }
      return {};
    };
    require(cluster.run([&](server::Shard& shard) {
      return shard.catalog->update_keyspace_schema("test_rf3", apply_update, {});
    }));
  }
  void drop_depots() {
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(depots, {}); }));
  }
  // The table "depots" has no file, so it keeps its first captures.
  JobStatus finish_with_second_captures() {
    cluster.release_all_pins();
    cluster.set_upload_rate(0);
    return cluster.run_until_finished(backup);
  }

  DataType point{TypeKind::user_defined, {{TypeKind::bigint}}, false, "test_rf3", "point", {"x"}};
  TableId depots;
  BackupId backup;
};

TEST_F(ChangedType, IsRestoredWithItsRenamedField) {
  update_schema(
      [](topology::KeyspaceSchema& target) { target.keyspace.user_types["point"].field_names = {"y"}; });
  EXPECT_THAT(finish_with_second_captures().message, testing::HasSubstr("were captured again"));
  EXPECT_EQ(cluster.restore_rows("events").size(), rows.size());
}

TEST_F(ChangedType, IsRestoredAfterItsDrop) {
  drop_depots();
  update_schema([](topology::KeyspaceSchema& target) { target.keyspace.user_types.clear(); });
  EXPECT_THAT(finish_with_second_captures().message, testing::HasSubstr("were captured again"));
  EXPECT_EQ(cluster.restore_rows("events").size(), rows.size());
}

TEST_F(ChangedType, FailsTheBackupIfAnotherTypeHasItsName) {
  drop_depots();
  point.parameters = {{TypeKind::blob}};
  update_schema([&](topology::KeyspaceSchema& target) { target.keyspace.user_types["point"] = point; });
  const JobStatus job = finish_with_second_captures();
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, testing::HasSubstr("a type of the table test_rf3.depots"));
}

}  // namespace
}  // namespace tabletdb::backup
