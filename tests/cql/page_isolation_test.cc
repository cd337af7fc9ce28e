// A page takes a partition from one read, so a batch between two reads cannot hide or double a row.

#include "cql/execution/page_builder.h"
#include "model/reconcile.h"
#include "tests/cql/schema_fixture.h"

namespace tabletdb::cql {
namespace {

class PageIsolation : public SchemaFixture {
 protected:
  PageIsolation() { create_table("CREATE TABLE t (p int, c int, v int, PRIMARY KEY (p, c))"); }

  void apply_statement(const std::string& text) {
    WriteSet writes;
    add_mutations(text, writes);
    stored.key = writes.get_mutations().front().partition.key;
    merge_partition(stored, writes.get_mutations().front().partition);
  }

  // Leaves one live row: the last if it was the first, and otherwise the first.
  void move_live_row() {
    const bool is_first_live = stored.rows.front().marker.is_present();
    Row& live = is_first_live ? stored.rows.front() : stored.rows.back();
    Row& dead = is_first_live ? stored.rows.back() : stored.rows.front();
    std::swap(live, dead);
    std::swap(live.clustering_key, dead.clustering_key);
  }

  [[nodiscard]] ReadResult read_partition(const ReadCommand& command) const {
    ReadResult result{{stored}};
    if (command.resume_after && !command.resume_after->clustering_bound) {
      return {};
    }
    if (command.resume_after) {
      clip_partition(result.partitions[0], {.start = *command.resume_after->clustering_bound});
    }
    std::size_t row_count = 0;
    std::size_t byte_count = 0;
    for (const Row& row : result.partitions[0].rows) {
      byte_count += estimate_size(row);
      if (++row_count >= command.row_limit || byte_count >= command.byte_limit) {
        truncate_result(result, get_position_after_row(stored.key, row.clustering_key, false), false);
        break;
      }
    }
    return result;
  }

  Page read_during_batches(std::string_view text) {
    const SelectPlan plan = plan_select(text);
    PageBuilder builder(plan, {{}, now}, {});
    int snapshot_read_count = 0;
    while (!builder.is_complete()) {
      const ReadCommand command = builder.plan_reads(builder.get_min_read_bytes()).front();
      snapshot_read_count += builder.needs_snapshot() ? 1 : 0;
      builder.add_result(pack_result(read_partition(command), false), now);
      if (snapshot_read_count == 1 && builder.needs_snapshot()) {
        builder.restart_snapshot();  // The first snapshot is lost after one read.
      }
      if (snapshot_read_count <= 1) {
        move_live_row();
      }
    }
    return builder.finish_page();
  }

  Partition stored;
};

TEST_F(PageIsolation, PartitionThatAlwaysHasOneRowReturnsOneRow) {
  for (const int dead_row_count : {1, 100, 20'000, 100'000}) {
    stored = {};
    for (int index = 0; index < dead_row_count; ++index) {
      apply_statement(fmt::format("DELETE FROM t WHERE p = 1 AND c = {}", index));
    }
    apply_statement(fmt::format("INSERT INTO t (p, c, v) VALUES (1, {}, 1)", dead_row_count));
    const Partition initial = stored;
    for (const std::string_view text :
         {"SELECT v FROM t WHERE p = 1 LIMIT 1", "SELECT v FROM t WHERE p = 1", "SELECT DISTINCT p FROM t",
          "SELECT v FROM t PER PARTITION LIMIT 1", "SELECT v FROM t WHERE v = 1 LIMIT 1 ALLOW FILTERING",
          "SELECT count(*) FROM t", "SELECT count(*) FROM t GROUP BY p LIMIT 1"}) {
      stored = initial;
      const Page page = read_during_batches(text);
      EXPECT_TRUE(page.row_count == 1 && page.rows.back() == 1) << text << ", " << dead_row_count;
    }
  }
}

}  // namespace
}  // namespace tabletdb::cql
