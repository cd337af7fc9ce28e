#include "backup/restore/import_plan.h"

#include <gmock/gmock.h>

namespace tabletdb::backup {
namespace {

using storage::FileInfo;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t repaired_epoch = 4;
constexpr std::uint64_t unrepaired_epoch = 5;
constexpr WallSeconds plan_purge_horizon(1000s);

FileInfo make_captured_file(std::uint64_t number, Timestamp min_timestamp, Timestamp max_timestamp,
                            std::uint64_t epoch, std::uint64_t size_bytes = mebibyte) {
  return {.id = {0, number},
          .size_bytes = size_bytes,
          .min_timestamp = min_timestamp,
          .max_timestamp = max_timestamp,
          .min_expiry_time = WallSeconds::max(),
          .epoch = epoch,
          .summary = storage::ContentSummary()};
}

std::vector<std::uint64_t> list_numbers(const std::vector<FileId>& ids) {
  return std::ranges::to<std::vector>(ids | std::views::transform(&FileId::low));
}

std::set<std::uint64_t> collect_numbers(const ImportPlan& plan) {
  return std::ranges::to<std::set>(plan.files |
                                   std::views::transform([](const FileInfo& file) { return file.id.low; }));
}

// Each slot has an old, repaired file and a new one. The first slot is the smaller one.
class ImportPlans : public testing::Test {
 protected:
  ImportPlan plan_single_replica() { return plan_replica_imports(tablet, 1, true).at(0); }

  CapturedTablet tablet{.slots = {{{make_captured_file(1, 0, 99, repaired_epoch),
                                    make_captured_file(2, 100, 199, unrepaired_epoch)},
                                   true},
                                  {{make_captured_file(3, 0, 99, repaired_epoch, 2 * mebibyte),
                                    make_captured_file(4, 100, 200, unrepaired_epoch)},
                                   true}},
                        .repaired_version = unrepaired_epoch,
                        .purge_horizon = plan_purge_horizon};
  std::vector<FileInfo>& first_files = tablet.slots[0].files;
  std::vector<FileInfo>& second_files = tablet.slots[1].files;
};

TEST_F(ImportPlans, SkipRepairedFilesAndMergeOnlyTheDuplicates) {
  const ImportPlan plan = plan_single_replica();
  EXPECT_THAT(collect_numbers(plan), ElementsAre(1, 2, 4));
  EXPECT_THAT(list_numbers(plan.adopted_files), ElementsAre(1));
  EXPECT_THAT(plan.unrepaired_files, IsEmpty());
}

TEST_F(ImportPlans, AdoptAFewDuplicates) {
  second_files[1].size_bytes = 4 * kibibyte;
  second_files[0].size_bytes = 3 * mebibyte;
  EXPECT_THAT(list_numbers(plan_single_replica().adopted_files), ElementsAre(1, 2, 4));
}

TEST_F(ImportPlans, SkipTheIntervalsWithEqualDigests) {
  tablet.repaired_version = 0;
  first_files[1].digest = 10;
  second_files[1].digest = 3;
  second_files.push_back(make_captured_file(5, 150, 160, unrepaired_epoch));
  EXPECT_THAT(collect_numbers(plan_single_replica()), ElementsAre(1, 2, 3, 4, 5));
  second_files[2].digest = 6;
  EXPECT_THAT(collect_numbers(plan_single_replica()), ElementsAre(1, 2, 3, 4, 5));
  second_files[2].digest = 7;
  EXPECT_THAT(collect_numbers(plan_single_replica()), ElementsAre(1, 2, 3));
}

TEST_F(ImportPlans, KeepTheTombstonesThatTheOtherCaptureMayHavePurged) {
  second_files[0].min_expiry_time = plan_purge_horizon;
  EXPECT_THAT(collect_numbers(plan_single_replica()), ElementsAre(1, 2, 4));
  // This one can hide a row of file 4, and have a row that file 3 hides.
  second_files.push_back(make_captured_file(5, 99, 100, repaired_epoch));
  second_files[2].min_expiry_time = plan_purge_horizon;
  EXPECT_THAT(collect_numbers(plan_single_replica()), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(ImportPlans, MergeFilesOfFormatVersion1AndOfALargerRange) {
  tablet.slots.pop_back();
  tablet.range = TabletRange().get_child(1);
  first_files[0].first_token = -1;
  EXPECT_THAT(list_numbers(plan_single_replica().adopted_files), ElementsAre(2));
  first_files[1].summary.reset();
  EXPECT_THAT(plan_single_replica().adopted_files, IsEmpty());
}

TEST_F(ImportPlans, TakeEveryFileIfNoSlotCoversTheTablet) {
  tablet.slots[0].is_complete = tablet.slots[1].is_complete = false;
  for (const ImportPlan& plan : plan_replica_imports(tablet, 3, true)) {
    EXPECT_THAT(collect_numbers(plan), ElementsAre(1, 2, 3, 4));
  }
}

TEST_F(ImportPlans, PutEachUnrepairedFileOnExactlyAMajority) {
  for (std::size_t replica_count = 1; replica_count <= topology::max_replication_factor; ++replica_count) {
    const std::vector<ImportPlan> plans = plan_replica_imports(tablet, replica_count, true);
    for (const std::uint64_t number : {2, 4}) {
      const auto has_file = [&](const ImportPlan& plan) { return collect_numbers(plan).contains(number); };
      EXPECT_EQ(std::ranges::count_if(plans, has_file), (replica_count / 2) + 1) << replica_count;
      for (const ImportPlan& plan : plans) {
        EXPECT_EQ(std::ranges::contains(plan.unrepaired_files, number, &FileId::low),
                  has_file(plan) && replica_count > 2);
      }
      EXPECT_TRUE(std::ranges::all_of(plan_replica_imports(tablet, replica_count, false), has_file));
    }
  }
}

}  // namespace
}  // namespace tabletdb::backup
