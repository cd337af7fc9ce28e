// A primary with continuous backup, and a second cluster that receives copies of its store.
#pragma once

#include "backup/replay/replay_dispatch.h"
#include "runtime/path.h"
#include "tests/archive/archive_fixture.h"
#include "tests/cql/server_fixture.h"

namespace tabletdb::backup {

using testing::HasSubstr;

// Through a new connection to the first node that serves.
inline cql::CqlResult<Bytes> try_statement(BackupCluster& cluster, std::string_view text) {
  std::size_t node_index = 0;
  while (!cluster.is_serving(node_index)) {
    ++node_index;
  }
  return cql::SimulatedClient(cluster, node_index).run_query(text);
}

inline void run_statements(BackupCluster& cluster, const std::vector<std::string>& statements) {
  for (const std::string& text : statements) {
    ASSERT_THAT(try_statement(cluster, text), cql::SucceedsWithSuffix("")) << text;
  }
}

// The results of DESCRIBE and SELECT for the keyspace "k", by statement. An error is "missing".
inline std::map<std::string, Bytes> dump_keyspace(BackupCluster& cluster) {
  std::map<std::string, Bytes> results;
  for (const std::string text : {"DESCRIBE KEYSPACE k", "SELECT * FROM k.a", "SELECT * FROM k.b",
                                 "SELECT * FROM k.c", "SELECT * FROM k.counts"}) {
    const cql::CqlResult<Bytes> result = try_statement(cluster, text);
    EXPECT_TRUE(result || result.error().code == cql::CqlErrorCode::invalid) << result.error().message;
    Bytes& body = results[text] = result.value_or("missing");
    if (body.contains("Stale read")) {
      ByteReader reader(BytesView(body).substr(sizeof(std::uint16_t)));
      std::ignore = cql::read_string(reader);
      body = Bytes(reader.get_remaining());
    }
  }
  return results;
}

// Each element changes the rows and the schema of the keyspace "k" further.
inline const std::vector<std::vector<std::string>> keyspace_history = {
    {"CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
     "CREATE TYPE k.point (x int)",
     "CREATE TABLE k.a (p int, c int, v text, w frozen<point>, s set<int>, PRIMARY KEY (p, c))",
     "CREATE TABLE k.b (p int PRIMARY KEY, v text) WITH default_time_to_live = 86400",
     "CREATE TABLE k.counts (p int PRIMARY KEY, n counter)",
     "INSERT INTO k.a (p, c, v, w, s) VALUES (1, 1, 'one', {x: 1}, {1, 2})",
     "INSERT INTO k.a (p, c, v) VALUES (1, 2, 'two')",
     "INSERT INTO k.a (p, c, v) VALUES (2, 1, 'x') IF NOT EXISTS",
     "INSERT INTO k.b (p, v) VALUES (1, 'first')", "UPDATE k.counts SET n = n + 5 WHERE p = 1"},
    {"ALTER TYPE k.point ADD y int", "ALTER TABLE k.a ADD added int", "ALTER TABLE k.a DROP v",
     "ALTER TABLE k.a ADD v text",
     "UPDATE k.a SET added = 7, w = {x: 2, y: 3}, s = s - {1} WHERE p = 1 AND c = 1",
     "DELETE FROM k.a WHERE p = 1 AND c > 1", "UPDATE k.a SET v = 'y' WHERE p = 2 AND c = 1 IF v = null",
     "TRUNCATE k.b", "INSERT INTO k.b (p, v) VALUES (2, 'unexpiring') USING TTL 0",
     "UPDATE k.counts SET n = n - 2 WHERE p = 1", "CREATE TABLE k.c (p text PRIMARY KEY, v int)",
     "BEGIN BATCH INSERT INTO k.c (p, v) VALUES ('a', 1); INSERT INTO k.a (p, c) VALUES (3, 3); APPLY BATCH",
     "INSERT INTO k.c (p, v) VALUES ('imported', 2) USING TIMESTAMP 1000"},
    {"DROP TABLE k.c", "CREATE TABLE k.c (p int PRIMARY KEY, other blob)",
     "INSERT INTO k.c (p, other) VALUES (1, 0x01)", "DROP TABLE k.a", "DROP TYPE k.point",
     "ALTER TABLE k.b WITH comment = 'altered'", "UPDATE k.counts SET n = n + 1 WHERE p = 2"},
    {"DROP KEYSPACE k"}};

class ReplayFixture : public testing::Test {
 protected:
  explicit ReplayFixture(std::uint64_t seed = 1, std::size_t second_node_count = 3,
                         std::uint64_t primary_disk_bytes = 64 * mebibyte)
      : primary({.seed = seed, .disk_capacity_bytes = primary_disk_bytes}),
        second({.seed = seed + 100, .node_count = second_node_count}) {}

  // No write of the primary has an arrival time near the result.
  WallTime pause_primary() {
    primary.run_for(500ms);
    const WallTime time = primary.get_wall_time();
    primary.run_for(500ms);
    return time;
  }

  // Waits for the watermark, and gives the second cluster the new objects and the time of the primary.
  WallTime ship_store() {
    const WallTime watermark = primary.run_until_archived();
    copy_new_objects();
    second.get_simulation().run_for(std::max<Duration>(primary.get_wall_time() - second.get_wall_time(), 0s));
    return watermark;
  }

  void copy_new_objects() {
    std::vector<std::string> paths = primary.get_store_disk().list_files(test_location);
    std::erase_if(paths, [this](const std::string& path) {
      return !copied_paths_.insert(path).second &&
             (!path.contains("/stops/") || primary.get_store_disk().get_file_contents(path).value_or("") ==
                                               second.get_store_disk().get_file_contents(path).value_or(""));
    });
    std::ranges::stable_partition(paths,
                                  [](const std::string& path) { return !path.contains("/checkpoints-"); });
    server::Shard& shard = *second.list_serving_shards().front();
    FileSystem& file_system = second.get_process(second.get_node_index(shard.rpc->get_local_address().node))
                                  .mount_disk(second.get_store_disk());
    second.run_on_shard(shard, [&](server::Shard&) -> Task<> {
      for (const std::string& path : paths) {
        require(co_await file_system.create_directories(split_path(path).directory));
        Bytes contents = require(primary.get_store_disk().get_file_contents(path));
        require(co_await write_file_atomically(file_system, path, std::move(contents)));
      }
    });
  }

  // Returns when the stream is complete again, from a new base backup on.
  void create_gap() {
    primary.run_until_archived();
    primary.set_store_down(true);
    primary.write_for(3s);
    for (std::size_t index = 0; index < primary.get_node_count(); ++index) {
      primary.crash_node(index);
    }
    primary.set_store_down(false);
    for (std::size_t index = 0; index < primary.get_node_count(); ++index) {
      primary.begin_restart_node(index);
    }
    primary.run_for(20s);
    primary.run_until_progress([](const auto& progress) { return progress.last_gap_end_time.has_value(); },
                               7min);
    primary.run_until_restorable();
  }

  static Result<JobStatus> start_recovery(BackupCluster& cluster, std::optional<WallTime> time,
                                          StartRestoreRequest restore = {}) {
    restore.location = test_location;
    return cluster.call_operator(StartRecoveryRequest{std::move(restore), time});
  }

  archive::ArchiveCluster primary;
  BackupCluster second;

 private:
  std::set<std::string> copied_paths_;
};

}  // namespace tabletdb::backup
