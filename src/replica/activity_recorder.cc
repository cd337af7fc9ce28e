#include "replica/activity_recorder.h"

#include <ranges>

namespace tabletdb::replica {

namespace {

constexpr std::size_t max_tracked_partition_count = 128;
constexpr std::size_t max_tracked_key_bytes = 256;
// In each period. Later requests are sampled.
constexpr std::uint64_t unsampled_request_count = 256;
constexpr int sampling_bit_count = 5;

PartitionActivity& add_partition_sample(ActivityRecorder::Period& period, TableId table, Token token,
                                        BytesView key, std::uint64_t weight) {
  auto& partitions = period.partitions;
  if (partitions.size() >= max_tracked_partition_count && !partitions.contains({table, token})) {
    auto ranks = partitions | std::views::values | std::views::transform(&PartitionActivity::rank);
    const std::uint64_t min_rank = std::ranges::min(ranks);
    boost::unordered::erase_if(partitions, [&](auto& entry) { return (entry.second.rank -= min_rank) == 0; });
  }
  PartitionActivity& partition = partitions[{table, token}];
  if (partition.rank == 0 && key.size() <= max_tracked_key_bytes) {
    partition.key = key;
  }
  partition.rank += weight;
  return partition;
}

}  // namespace

void ActivityRecorder::record_write(const storage::ReplicaDescriptor& replica, BytesView partition,
                                    TimePoint start_time, TimePoint now) {
  Period& period = window_.get_current(now);
  TabletActivity& tablet = get_tablet(period, replica);
  for (Activity* activity : {&tablet.activity, tablet.table_total}) {
    activity->writes.record_request(now - start_time, false);
    activity->written_bytes += partition.size();
  }
  if (const std::uint64_t weight = draw_sample_weight(period); weight > 0) {
    ByteReader reader(partition);
    const auto token = reader.read_little_endian<Token>();
    add_partition_sample(period, replica.table, token, reader.read_length_prefixed(), weight).write_count +=
        weight;
  }
}

void ActivityRecorder::record_read(const storage::ReplicaDescriptor& replica, const ReadCommand& command,
                                   std::uint64_t byte_count, TimePoint start_time, TimePoint now) {
  Period& period = window_.get_current(now);
  TabletActivity& tablet = get_tablet(period, replica);
  for (Activity* activity : {&tablet.activity, tablet.table_total}) {
    activity->reads.record_request(now - start_time, false);
    activity->read_bytes += byte_count;
  }
  if (const std::uint64_t weight = draw_sample_weight(period); weight > 0 && command.partition_key) {
    add_partition_sample(period, replica.table, command.first_token, *command.partition_key, weight)
        .read_count += weight;
  }
}

ActivityRecorder::TabletActivity& ActivityRecorder::get_tablet(Period& period,
                                                               const storage::ReplicaDescriptor& replica) {
  TabletActivity& tablet = period.tablets[{replica.table, replica.range.depth, replica.range.index}];
  if (tablet.table_total == nullptr) {
    tablet.table_total = &table_totals_[replica.table];
  }
  return tablet;
}

// A fixed stride would miss a partition whose requests have the same period. This is Knuth's MMIX generator.
std::uint64_t ActivityRecorder::draw_sample_weight(Period& period) {
  if (++period.request_count <= unsampled_request_count) {
    return 1;
  }
  sampler_state_ = (sampler_state_ * 6364136223846793005U) + 1442695040888963407U;
  return sampler_state_ >> (64 - sampling_bit_count) == 0 ? 1U << sampling_bit_count : 0;
}

}  // namespace tabletdb::replica
