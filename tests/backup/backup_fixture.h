// A cluster with one table that has rows.
#pragma once

#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {

class BackupFixture : public testing::Test {
 protected:
  BackupFixture() { cluster.write_rows(schema, rows); }

  BackupId take_backup() { return cluster.expect_complete(cluster.start_backup()).id; }
  BackupId start_stalled_backup() {
    cluster.set_upload_rate(stalled_rate);
    return cluster.run_until_transferring(cluster.start_backup()).id;
  }
  void set_schedule(std::uint64_t retained_count) {
    require(cluster.call_operator(SetScheduleRequest{test_location, "", 20s, retained_count}));
  }
  Schedule get_schedule() { return require(cluster.call_operator(GetScheduleRequest{})).schedule.value(); }

  BackupCluster cluster;
  TableSchema schema = cluster.create_table("events", 3, 4, make_unsplit_options());
  RowMap rows = generate_rows(0, 200, 1000);
};

}  // namespace tabletdb::backup
