#include "backup/replay/stream_end.h"

#include <xxhash.h>

#include "backup/replay/replay_dispatch.h"
#include "backup/stream/stream_reader.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

Task<Result<std::string>> describe_stream_end(ObjectStore& store, StreamId stream, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto streams, co_await list_streams(store, stop, DamagedEntries::skip));
  const auto own = std::ranges::find(streams, stream, &StreamInfo::id);
  for (const StreamInfo& later : std::ranges::subrange(own, streams.end()) | std::views::drop(1)) {
    if (later.cluster != own->cluster) {
      continue;
    }
    // A correction of the clocks leaves a disabled stream that starts later, and a failed `enable` one that
    // this stream has outlasted.
    CO_ASSIGN_OR_RETURN(const bool is_later_disabled,
                        co_await has_object(store, get_disabled_key(later.id), stop));
    CO_ASSIGN_OR_RETURN(const auto watermark, co_await find_watermark(store, stream, stop));
    if (!is_later_disabled && watermark < later.start_time + max_arrival_spread) {
      co_return fmt::format("the continuous backup was enabled again at {}",
                            format_wall_time(later.start_time));
    }
  }
  CO_ASSIGN_OR_RETURN(const bool is_disabled, co_await has_object(store, get_disabled_key(stream), stop));
  co_return is_disabled ? "the continuous backup was disabled" : "";
}

Task<Result<std::optional<WallTime>>> find_shutdown_time(ObjectStore& store, StreamId stream,
                                                         std::stop_token stop) {
  constexpr std::size_t report_read_concurrency = 16;
  const auto shutdown = co_await read_archive_object<StreamShutdown>(store, get_shutdown_key(stream), stop);
  const auto check_report = [&](const auto& entry) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Bytes contents, co_await read_compressed_object(store, entry.first, stop));
    if (XXH3_64bits(contents.data(), contents.size()) != entry.second) {
      co_return make_error(ErrorCode::not_found, "a later process has replaced {}", entry.first);
    }
    co_return {};
  };
  Result<> result = shutdown.transform([](const StreamShutdown&) {});
  if (result) {
    result = co_await for_each_concurrently(shutdown->report_hashes, report_read_concurrency, check_report);
  }
  if (result) {
    co_return shutdown->end_time;
  }
  if (result.error().code == ErrorCode::not_found || result.error().code == ErrorCode::corruption) {
    co_return std::nullopt;
  }
  co_return std::unexpected(result.error());
}

}  // namespace tabletdb::backup
