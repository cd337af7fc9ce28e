#include "backup/stream/stream_objects.h"

#include <charconv>

#include "backup/stream/segment.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view gap_suffix = ".gap";
constexpr std::string_view complete_suffix = ".complete";

std::string_view get_stream_object_name(std::string_view key) { return key.substr(key.rfind('/') + 1); }

// Removes the number and the character that follows it from `text`.
std::optional<std::int64_t> take_number(std::string_view& text) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || number < 0) {
    return std::nullopt;
  }
  text.remove_prefix(std::min<std::size_t>(end - text.begin() + 1, text.size()));
  return number;
}

Result<Bytes> decompress_object(BytesView object) {
  ASSIGN_OR_RETURN(const auto frames, split_segment(object));
  if (frames.size() != 1) {
    return make_error(ErrorCode::corruption, "it has {} frames instead of 1", frames.size());
  }
  return decompress_block(frames.front());
}

}  // namespace

std::string get_stream_directory(StreamId stream, std::string_view name) {
  return fmt::format("archive/{}/{}", stream, name);
}

std::string get_checkpoint_directory(StreamId stream, Hour hour) {
  return get_stream_directory(stream, fmt::format("checkpoints-{}", hour.time_since_epoch().count()));
}

std::string get_segment_directory(StreamId stream, Hour hour) {
  return get_stream_directory(stream, fmt::format("segments-{}", hour.time_since_epoch().count()));
}

std::string get_unknown_schema_key(StreamId stream) {
  return get_stream_directory(stream, "schemas/unknown");
}

std::string get_shutdown_key(StreamId stream) { return get_stream_directory(stream, "stops/shutdown"); }

std::string get_disabled_key(StreamId stream) { return get_stream_directory(stream, "stops/disabled"); }

std::string get_fence_support_key(StreamId stream) { return get_stream_directory(stream, "stops/fenceable"); }

std::string get_fence_request_key(StreamId stream) { return get_stream_directory(stream, "stops/fence"); }

std::string get_fence_key(StreamId stream) { return get_stream_directory(stream, "stops/fenced"); }

std::string get_copy_key(const std::string& key) { return key + ".copy"; }

std::string get_checkpoint_copy_key(std::string key) {
  constexpr std::string_view digits = "0123456789abcdef";
  const std::size_t nonce_start = key.find('-', key.find('-', key.rfind('/')) + 1) + 1;
  char& digit = key[std::min(key.find_first_of("-.", nonce_start), key.size()) - 1];
  digit = digits[(digits.find(digit) ^ 1) % digits.size()];
  return key;
}

Task<Result<bool>> has_object(ObjectStore& store, std::string key, std::stop_token stop) {
  const Result<std::uint64_t> size = co_await store.get_object_size(std::move(key), std::move(stop));
  if (!size && size.error().code != ErrorCode::not_found) {
    co_return std::unexpected(size.error());
  }
  co_return size.has_value();
}

std::string get_hour_key(StreamId stream, Hour hour) {
  return fmt::format("{}/{}", get_stream_directory(stream, "hours"), hour.time_since_epoch().count());
}

std::string get_checkpoint_key(StreamId stream, const Checkpoint& checkpoint, std::uint64_t nonce,
                               std::optional<WallTime> creation_time) {
  const auto [start, end] = checkpoint.interval;
  return fmt::format("{}/{:017}-{:017}-{:016x}{}{}", get_checkpoint_directory(stream, get_hour(end)),
                     end.time_since_epoch().count(), start.time_since_epoch().count(), nonce,
                     creation_time ? fmt::format("-{:017}", creation_time->time_since_epoch().count()) : "",
                     checkpoint.gap_cause.empty() ? complete_suffix : gap_suffix);
}

std::optional<Hour> parse_hour_key(std::string_view key) {
  std::string_view name = get_stream_object_name(key);
  const auto count = take_number(name);
  if (!count || !(name.empty() || name == "copy")) {
    return std::nullopt;
  }
  return Hour(std::chrono::hours(*count));
}

std::optional<CheckpointName> parse_checkpoint_key(const std::string& key) {
  std::string_view name = get_stream_object_name(key);
  const auto end = take_number(name);
  const auto start = take_number(name);
  if (!end || !start || !(name.ends_with(gap_suffix) || name.ends_with(complete_suffix))) {
    return std::nullopt;
  }
  const auto to_time = [](std::int64_t count) { return WallTime(WallTime::duration(count)); };
  CheckpointName result{key, {to_time(*start), to_time(*end)}, name.ends_with(gap_suffix)};
  if (const std::size_t separator = name.find('-'); separator != std::string_view::npos) {
    name.remove_prefix(separator + 1);
    result.creation_time = take_number(name).transform(to_time);
  }
  return result;
}

Task<Result<>> write_compressed_object(ObjectStore& store, std::string key, Bytes contents,
                                       std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(Bytes object, BlockCompressor().compress_block(contents));
  co_return co_await store.put_whole_object(std::move(key), std::move(object), std::move(stop));
}

Task<Result<Bytes>> read_compressed_object(ObjectStore& store, std::string key, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await store.read_whole_object(key, std::move(stop)));
  Result<Bytes> contents = decompress_object(object);
  if (!contents) {
    co_return add_context(contents.error(), "{} is damaged", store.describe_object(key));
  }
  co_return contents;
}

}  // namespace tabletdb::backup
