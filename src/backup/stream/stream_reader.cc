#include "backup/stream/stream_reader.h"

#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t stream_read_concurrency = 16;

template <typename T>
Task<Result<std::vector<T>>> read_stream_directory(ObjectStore& store, std::string directory,
                                                   DamagedEntries damaged_entries, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(auto listing, co_await store.list_objects(std::move(directory), stop));
  // Some S3 tools store an empty object for each directory.
  std::erase_if(listing, [](const auto& entry) { return entry.first.ends_with('/'); });
  std::vector<T> values;
  const auto read_value = [&](const auto& entry) -> Task<Result<>> {
    Result<T> value = co_await read_archive_object<T>(store, entry.first, stop);
    if (value) {
      values.push_back(*std::move(value));
    } else if (const ErrorCode code = value.error().code;
               code != ErrorCode::not_found &&
               (code != ErrorCode::corruption || damaged_entries == DamagedEntries::fail)) {
      co_return std::unexpected(std::move(value).error());
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(listing, stream_read_concurrency, read_value));
  std::ranges::sort(values, {}, &T::start_time);
  co_return values;
}

Task<Result<std::vector<CheckpointName>>> list_checkpoints_of_hour(ObjectStore& store, StreamId stream,
                                                                   Hour hour, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await store.list_objects(get_checkpoint_directory(stream, hour), stop));
  std::vector<CheckpointName> names;
  for (const std::string& key : listing | std::views::keys) {
    if (std::optional<CheckpointName> name = parse_checkpoint_key(key);
        name && (names.empty() || names.back().key != get_checkpoint_copy_key(key))) {
      names.push_back(*std::move(name));
    }
  }
  co_return names;
}

Task<Result<std::vector<CheckpointName>>> list_checkpoints_once(ObjectStore& store, StreamId stream,
                                                                TimeInterval interval, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto hours, co_await list_hours(store, stream, stop));
  std::vector<CheckpointName> names;
  auto hour = hours.lower_bound(get_hour(interval.start));
  while (hour != hours.end() && (names.empty() || names.back().interval.start < interval.end)) {
    std::map<Hour, std::vector<CheckpointName>> pages;
    do {
      pages.try_emplace(*hour++);
    } while (hour != hours.end() && *hour <= get_hour(interval.end));
    const auto list_page = [&](auto& page) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(page.second, co_await list_checkpoints_of_hour(store, stream, page.first, stop));
      std::erase_if(page.second,
                    [&](const CheckpointName& name) { return name.interval.end <= interval.start; });
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(pages, stream_read_concurrency, list_page));
    names.append_range(pages | std::views::values | std::views::join | std::views::as_rvalue);
  }
  co_return names;
}

template <typename T>
Task<Result<T>> read_either_copy(ObjectStore& store, std::string key, std::string copy_key,
                                 std::stop_token stop) {
  Result<T> value = co_await read_archive_object<T>(store, std::move(key), stop);
  if (value || (value.error().code != ErrorCode::corruption && value.error().code != ErrorCode::not_found)) {
    co_return value;
  }
  Result<T> copy = co_await read_archive_object<T>(store, std::move(copy_key), stop);
  co_return copy || copy.error().code != ErrorCode::not_found ? std::move(copy) : std::move(value);
}

// Takes the changes of each checkpoint from the end of the previous one.
std::vector<SchemaVersion> join_schemas(std::span<const Checkpoint> checkpoints, TimeInterval interval) {
  std::vector<SchemaVersion> schemas;
  WallTime known_until = interval.start;
  for (const Checkpoint& checkpoint : checkpoints) {
    if (!checkpoint.gap_cause.empty() || !checkpoint.interval.overlaps({known_until, interval.end}) ||
        known_until >= interval.end) {
      continue;
    }
    for (const SchemaVersion& schema : checkpoint.schemas) {
      const WallTime time = std::max(schema.time, known_until);
      if (time > interval.end) {
        break;
      }
      if (!schemas.empty() && schemas.back().time == time) {
        schemas.pop_back();
      }
      if (schemas.empty() || schemas.back().key != schema.key) {
        schemas.push_back({time, schema.key});
      }
    }
    known_until = checkpoint.interval.end;
  }
  // Of two leaders, only the one that has ended a checkpoint there must have known every earlier change.
  for (const Checkpoint& checkpoint : checkpoints) {
    if (checkpoint.gap_cause.empty() && checkpoint.interval.end == interval.end &&
        !checkpoint.schemas.empty() &&
        (schemas.empty() || schemas.back().key != checkpoint.schemas.back().key)) {
      schemas.push_back({interval.end, checkpoint.schemas.back().key});
    }
  }
  return schemas;
}

}  // namespace

Task<Result<std::vector<StreamInfo>>> list_streams(ObjectStore& store, std::stop_token stop,
                                                   DamagedEntries damaged_entries) {
  return read_stream_directory<StreamInfo>(store, std::string(streams_directory), damaged_entries,
                                           std::move(stop));
}

Task<Result<std::vector<BaseBackup>>> list_base_backups(ObjectStore& store, StreamId stream,
                                                        std::stop_token stop,
                                                        DamagedEntries damaged_entries) {
  return read_stream_directory<BaseBackup>(store, get_stream_directory(stream, "bases"), damaged_entries,
                                           std::move(stop));
}

Task<Result<std::set<Hour>>> list_hours(ObjectStore& store, StreamId stream, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await store.list_objects(get_stream_directory(stream, "hours"), stop));
  std::set<Hour> hours;
  for (const std::string& key : listing | std::views::keys) {
    if (const std::optional<Hour> hour = parse_hour_key(key)) {
      hours.insert(*hour);
    }
  }
  co_return hours;
}

Task<Result<std::vector<CheckpointName>>> list_checkpoints(ObjectStore& store, StreamId stream, WallTime time,
                                                           std::stop_token stop) {
  return list_checkpoints_around(store, stream, {time, WallTime::max()}, std::move(stop));
}

Task<Result<std::vector<CheckpointName>>> list_checkpoints_around(ObjectStore& store, StreamId stream,
                                                                  TimeInterval interval,
                                                                  std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(auto names, co_await list_checkpoints_once(store, stream, interval, stop));
  WallTime listed_until = interval.start;
  auto name = names.begin();
  for (; name != names.end() && name->interval.start <= listed_until; ++name) {
    listed_until = name->interval.end;
  }
  if (name == names.end()) {
    co_return names;
  }
  // A listing is no snapshot, so it can have a new checkpoint without its predecessor. The next one has both.
  const WallTime watermark = names.back().interval.end;
  names.erase(name, names.end());
  CO_ASSIGN_OR_RETURN(const auto later_names,
                      co_await list_checkpoints_once(store, stream, {listed_until, watermark}, stop));
  std::ranges::copy_if(later_names, std::back_inserter(names),
                       [&](const CheckpointName& later) { return later.interval.end <= watermark; });
  co_return names;
}

Task<Result<std::optional<WallTime>>> find_watermark(ObjectStore& store, StreamId stream,
                                                     std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto hours, co_await list_hours(store, stream, stop));
  for (const Hour hour : hours | std::views::reverse) {
    CO_ASSIGN_OR_RETURN(const auto names, co_await list_checkpoints_of_hour(store, stream, hour, stop));
    if (!names.empty()) {
      co_return names.back().interval.end;
    }
  }
  co_return std::nullopt;
}

std::vector<TimeInterval> find_gaps(std::span<const CheckpointName> checkpoints, TimeInterval interval) {
  std::vector<TimeInterval> complete_intervals;
  for (const CheckpointName& name : checkpoints) {
    if (!name.is_gap && name.interval.overlaps(interval)) {
      complete_intervals.push_back(name.interval);
    }
  }
  std::ranges::sort(complete_intervals, {}, &TimeInterval::start);
  std::vector<TimeInterval> gaps;
  WallTime covered_until = interval.start;
  for (const TimeInterval& complete : complete_intervals) {
    if (complete.start > covered_until) {
      gaps.push_back({covered_until, complete.start});
    }
    covered_until = std::max(covered_until, complete.end);
  }
  if (covered_until < interval.end) {
    gaps.push_back({covered_until, interval.end});
  }
  return gaps;
}

std::vector<TimeInterval> find_lost_intervals(std::vector<CheckpointName> checkpoints,
                                              TimeInterval interval) {
  for (CheckpointName& name : checkpoints) {
    name.is_gap = false;
  }
  return find_gaps(checkpoints, interval);
}

Task<Result<Checkpoint>> read_checkpoint(ObjectStore& store, std::string key, std::stop_token stop) {
  return read_either_copy<Checkpoint>(store, key, get_checkpoint_copy_key(key), std::move(stop));
}

Task<Result<SchemaSnapshot>> read_schema(ObjectStore& store, std::string key, std::stop_token stop) {
  return read_either_copy<SchemaSnapshot>(store, key, get_copy_key(key), std::move(stop));
}

Task<Result<ReplayPlan>> plan_replay(ObjectStore& store, StreamId stream, TimeInterval interval,
                                     ReplayStart start, std::stop_token stop) {
  ReplayPlan plan{.arrival_interval = interval};
  if (start == ReplayStart::base_backup) {
    plan.arrival_interval.start -= max_arrival_spread;
  }
  CO_ASSIGN_OR_RETURN(auto names,
                      co_await list_checkpoints_around(store, stream, plan.arrival_interval, stop));
  plan.gaps = find_gaps(names, interval);
  if (!plan.gaps.empty()) {
    co_return plan;
  }
  std::erase_if(names,
                [&](const CheckpointName& name) { return !name.interval.overlaps(plan.arrival_interval); });
  std::vector<Checkpoint> checkpoints(names.size());
  const auto load_checkpoint = [&](std::size_t index) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(checkpoints[index], co_await read_checkpoint(store, names[index].key, stop));
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(std::views::iota(0UZ, names.size()),
                                                    stream_read_concurrency, load_checkpoint));
  std::ranges::stable_sort(checkpoints, {},
                           [](const Checkpoint& checkpoint) { return checkpoint.interval.start; });
  std::set<std::string_view> keys;
  for (const Checkpoint& checkpoint : checkpoints) {
    for (const SegmentInfo& segment : checkpoint.segments) {
      if (segment.overlaps(plan.arrival_interval) && keys.insert(segment.key).second) {
        plan.segments.push_back(segment);
      }
    }
    if (checkpoint.interval.end <= interval.end) {
      plan.purge_horizons = checkpoint.purge_horizons;
    }
    co_await maybe_yield();
  }
  std::ranges::stable_sort(plan.segments, {}, &SegmentInfo::min_arrival_time);
  plan.schemas = join_schemas(checkpoints, interval);
  co_return plan;
}

Task<Result<Bytes>> read_segment(ObjectStore& store, SegmentInfo segment, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(Bytes contents, co_await store.read_whole_object(segment.key, std::move(stop)));
  if (contents.size() != segment.size_bytes) {
    co_return make_error(ErrorCode::corruption, "{} has {} bytes instead of {}",
                         store.describe_object(segment.key), contents.size(), segment.size_bytes);
  }
  co_return contents;
}

}  // namespace tabletdb::backup
