#include "backup/objects/backup_manifest.h"

#include <algorithm>
#include <charconv>
#include <generator>

#include <fmt/chrono.h>
#include <xxhash.h>

#include "backup/store/object_download.h"
#include "base/codec.h"

namespace tabletdb::backup {

namespace {

// An object is the magic, the XXH3-64 of the rest, and the versioned encoding of the manifest.
constexpr BytesView manifest_magic = "TDBBACKUP";
constexpr std::size_t manifest_header_bytes = manifest_magic.size() + sizeof(std::uint64_t);
constexpr std::size_t manifest_chunk_bytes = mebibyte;
constexpr std::uint64_t max_manifest_read_ahead_bytes = 8 * mebibyte;
constexpr Duration manifest_retry_timeout = 10min;
constexpr std::size_t id_digit_count = 32;
constexpr std::string_view manifest_extension = ".manifest";

Result<> check_tables(const BackupManifest& manifest) {
  for (const TableBackup& table : manifest.tables) {
    if (!std::ranges::all_of(table.spare_captures, &TabletRange::is_valid, &Capture::range) ||
        !std::ranges::all_of(table.captures, &TabletRange::is_valid, &Capture::range) ||
        (!table.ranges.empty() &&
         (!is_ring_tiled(table.ranges) || !manifest.keyspaces.contains(table.schema.keyspace)))) {
      return make_error(ErrorCode::corruption, "table {} has invalid ranges or no keyspace",
                        table.schema.name);
    }
  }
  return {};
}

class ManifestChecksum {
 public:
  ManifestChecksum() { XXH3_64bits_reset(state_.get()); }
  void add_bytes(BytesView bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }
  [[nodiscard]] std::uint64_t get_value() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> state_{XXH3_createState(), XXH3_freeState};
};

template <typename... Values>
Result<Bytes> encode_values(FormatVersion version, const Values&... values) {
  Bytes bytes;
  ByteWriter writer(bytes, version);
  (encode_value(writer, values), ...);
  if (writer.has_newer_value()) {
    return make_error(ErrorCode::invalid_argument, "the backup manifest needs a format version above {}",
                      version);
  }
  return bytes;
}

// A capture is encoded later, because its file list must be read first.
using ManifestPiece = std::variant<Result<Bytes>, const Capture*>;

Task<Result<Bytes>> encode_piece(ManifestPiece piece, FormatVersion version,
                                 const GenerationLookup& get_generation) {
  co_await maybe_yield();
  if (auto* bytes = std::get_if<Result<Bytes>>(&piece)) {
    co_return std::move(*bytes);
  }
  Capture capture = *std::get<const Capture*>(piece);
  CO_ASSIGN_OR_RETURN(capture.files, co_await capture.files.copy_to_memory());
  if (get_generation) {
    const std::vector<storage::FileInfo> files = capture.files.decode_files();
    GenerationMap generations;
    for (const storage::FileInfo& file : files) {
      if (const Generation generation = get_generation(file.id); generation != 0) {
        generations.emplace(file.id, generation);
      }
    }
    capture.files = FileList(files, generations);
  }
  co_return encode_values(version, capture);
}

// In small pieces, so that a large manifest is never in memory whole. The bindings fail to compile if a field
// is added.
std::generator<ManifestPiece> generate_pieces(const BackupManifest& manifest, FormatVersion version) {
  const auto& [id, start_time, series, keyspaces, tables, roles, has_role_definitions, racks,
               has_only_named_tables, snapshot_time, stored_format_version] = manifest;
  co_yield encode_values(version, version, id, start_time, series, keyspaces, tables.size());
  for (const auto& [schema, ranges, captures, batch_partitions, replica_shards, spare_captures,
                    lifetime_bound] : tables) {
    co_yield encode_values(version, schema, ranges, captures.size());
    for (const Capture& capture : captures) {
      co_yield &capture;
    }
    co_yield encode_values(version, spare_captures.size());
    for (const Capture& capture : spare_captures) {
      co_yield &capture;
    }
    co_yield encode_values(version, lifetime_bound, replica_shards.size());
    for (const auto& shards : replica_shards) {
      co_yield encode_values(version, shards);
    }
    co_yield encode_values(version, batch_partitions.size());
    for (const Partition& partition : batch_partitions | std::views::values) {
      co_yield encode_values(version, partition);
    }
  }
  co_yield encode_values(version, roles, has_role_definitions, racks, has_only_named_tables);
  if (version > 2) {
    co_yield encode_values(version, snapshot_time);
  }
}

// Decodes the object while it is downloaded.
class ManifestReader {
 public:
  // Receives each file list as soon as it is decoded, and may replace it.
  using ListHandler = std::function<Task<Result<>>(FileList& files, bool is_spare)>;

  ManifestReader(ObjectStore& store, std::string key, ListHandler handle_list, std::stop_token stop)
      : store_(store), key_(std::move(key)), handle_list_(std::move(handle_list)), stop_(std::move(stop)) {}

  Task<Result<BackupManifest>> read_manifest() {
    CO_RETURN_IF_ERROR(co_await download_chunk());
    const Bytes first_header = buffer_.substr(0, manifest_header_bytes);
    ByteReader header(buffer_);
    const bool has_magic = header.read_raw(manifest_magic.size()) == manifest_magic;
    const auto expected_checksum = header.read_little_endian<std::uint64_t>();
    BackupManifest manifest;
    Result<> result = read_format_version(header);
    if (result) {
      manifest.stored_format_version = format_version_ = header.get_format_version();
      position_ = buffer_.size() - header.get_remaining().size();
      result = co_await read_body(manifest);
    }
    if (!result && result.error().code != ErrorCode::corruption &&
        result.error().code != ErrorCode::unsupported) {
      co_return std::unexpected(result.error());
    }
    while (!is_at_end_) {
      position_ = buffer_.size();
      CO_RETURN_IF_ERROR(co_await download_chunk());
    }
    if (!has_magic || checksum_.get_value() != expected_checksum) {
      // An earlier release can replace its pending manifest between two range requests.
      CO_ASSIGN_OR_RETURN(const Bytes current_header, co_await read_manifest_header(store_, key_, stop_));
      if (current_header != first_header) {
        co_return make_error(ErrorCode::conflict, "the manifest {} was replaced during its download",
                             store_.describe_object(key_));
      }
      result = make_error(ErrorCode::corruption, "its {} bytes do not match its checksum", downloaded_bytes_);
    }
    if (!result) {
      co_return make_error(result.error().code, "the manifest {} cannot be read: {}",
                           store_.describe_object(key_), result.error());
    }
    co_return manifest;
  }

 private:
  Task<Result<>> download_chunk() {
    buffer_.erase(0, std::exchange(position_, 0));
    const std::uint64_t offset = downloaded_bytes_;
    const std::size_t size =
        std::max({manifest_chunk_bytes, buffer_.size(), std::min(offset, max_manifest_read_ahead_bytes)});
    const auto add_range = [this](Bytes range) -> Task<Result<>> {
      checksum_.add_bytes(BytesView(range).substr(
          downloaded_bytes_ == 0 ? std::min(manifest_header_bytes, range.size()) : 0));
      downloaded_bytes_ += range.size();
      buffer_ += range;
      co_return {};
    };
    buffer_.reserve(buffer_.size() + (offset == 0 ? 0 : size));
    // The caller repeats the first range, which wastes nothing.
    const DownloadOptions options{.range_bytes = manifest_chunk_bytes,
                                  .retry_timeout = offset == 0 ? Duration() : manifest_retry_timeout};
    CO_RETURN_IF_ERROR(co_await download_ranges(store_, key_, offset, size, options, add_range, stop_));
    is_at_end_ = downloaded_bytes_ < offset + size;
    co_return {};
  }

  template <typename... Values>
  Task<Result<>> read_values(Values&... values) {
    co_await maybe_yield();
    while (true) {
      ByteReader reader(BytesView(buffer_).substr(position_));
      reader.set_format_version(format_version_);
      (decode_value(reader, values = Values()), ...);
      if (!reader.has_failed()) {
        position_ = buffer_.size() - reader.get_remaining().size();
        co_return {};
      }
      if (is_at_end_) {
        co_return make_error(ErrorCode::corruption, "its encoding is malformed");
      }
      CO_RETURN_IF_ERROR(co_await download_chunk());
    }
  }

  Task<Result<>> read_body(BackupManifest& manifest) {
    std::size_t table_count = 0;
    CO_RETURN_IF_ERROR(co_await read_values(manifest.id, manifest.start_time, manifest.series,
                                            manifest.keyspaces, table_count));
    while (manifest.tables.size() < table_count) {
      CO_RETURN_IF_ERROR(co_await read_table(manifest.tables.emplace_back()));
    }
    if (format_version_ > 1) {
      CO_RETURN_IF_ERROR(co_await read_values(manifest.roles, manifest.has_role_definitions, manifest.racks,
                                              manifest.has_only_named_tables));
    }
    if (format_version_ > 2) {
      CO_RETURN_IF_ERROR(co_await read_values(manifest.snapshot_time));
    }
    if (position_ != buffer_.size()) {
      co_return make_error(ErrorCode::corruption, "it has bytes after its end");
    }
    co_return check_tables(manifest);
  }

  Task<Result<>> read_captures(std::vector<Capture>& captures, std::size_t range_count, bool is_spare) {
    std::size_t count = 0;
    CO_RETURN_IF_ERROR(co_await read_values(count));
    captures.reserve(std::min<std::size_t>(count, range_count * topology::max_replication_factor));
    while (captures.size() < count) {
      CO_RETURN_IF_ERROR(co_await read_values(captures.emplace_back()));
      CO_RETURN_IF_ERROR(co_await handle_list_(captures.back().files, is_spare));
    }
    co_return {};
  }

  Task<Result<>> read_table(TableBackup& table) {
    CO_RETURN_IF_ERROR(co_await read_values(table.schema, table.ranges));
    CO_RETURN_IF_ERROR(co_await read_captures(table.captures, table.ranges.size(), /*is_spare=*/false));
    if (format_version_ == 1) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await read_captures(table.spare_captures, table.ranges.size(), /*is_spare=*/true));
    std::size_t count = 0;
    CO_RETURN_IF_ERROR(co_await read_values(table.lifetime_bound, count));
    while (table.replica_shards.size() < count) {
      CO_RETURN_IF_ERROR(co_await read_values(table.replica_shards.emplace_back()));
    }
    CO_RETURN_IF_ERROR(co_await read_values(count));
    for (; count > 0; --count) {
      Partition partition;
      CO_RETURN_IF_ERROR(co_await read_values(partition));
      PartitionKey key = partition.key;
      table.batch_partitions.emplace(std::move(key), std::move(partition));
    }
    co_return {};
  }

  ObjectStore& store_;
  std::string key_;
  ListHandler handle_list_;
  std::stop_token stop_;
  ManifestChecksum checksum_;
  Bytes buffer_;
  std::size_t position_ = 0;  // In `buffer_`.
  std::uint64_t downloaded_bytes_ = 0;
  bool is_at_end_ = false;
  FormatVersion format_version_ = 0;
};

Task<Result<BackupManifest>> download_manifest(ObjectStore& store, std::string key,
                                               ManifestReader::ListHandler handle_list,
                                               std::stop_token stop) {
  while (true) {
    ManifestReader reader(store, key, handle_list, stop);
    Result<BackupManifest> manifest = co_await reader.read_manifest();
    if (manifest || manifest.error().code != ErrorCode::conflict) {
      co_return manifest;
    }
  }
}

}  // namespace

std::string describe_late_snapshot(WallTime start_time, std::optional<WallTime> snapshot_time) {
  const auto delay = std::chrono::ceil<std::chrono::seconds>(snapshot_time.value_or(start_time) - start_time);
  return delay <= 1min
             ? ""
             : fmt::format("it can have writes and deletions from up to {} s after its start", delay.count());
}

std::string get_qualified_name(const TableSchema& schema) {
  return fmt::format("{}.{}", schema.keyspace, schema.name);
}

std::string get_manifest_key(BackupId backup, WallTime start_time) {
  return fmt::format("{}/{:%Y%m%dT%H%M%S}Z-{}{}", manifests_directory, start_time, backup,
                     manifest_extension);
}

std::string get_cataloged_manifest_key(BackupId backup, WallTime start_time, Generation generation,
                                       std::uint64_t nonce) {
  return fmt::format("{}/{:%Y%m%dT%H%M%S}Z-{}-{:016x}-{}{}", manifests_directory, start_time, generation,
                     nonce, backup, manifest_extension);
}

std::string get_pending_manifest_key(BackupId backup) {
  return fmt::format("{}/{}{}", pending_directory, backup, manifest_extension);
}

std::string get_capture_list_key(BackupId backup, std::uint64_t nonce) {
  return fmt::format("{}/{:016x}-{}{}", pending_directory, nonce, backup, manifest_extension);
}

std::string get_probe_key(BackupId backup) {
  return fmt::format("{}/probe-{}{}", pending_directory, backup, manifest_extension);
}

std::optional<BackupId> parse_manifest_key(std::string_view key) {
  const std::size_t suffix_size = id_digit_count + manifest_extension.size();
  if (key.size() < suffix_size || !key.ends_with(manifest_extension)) {
    return std::nullopt;
  }
  return BackupId::parse(key.substr(key.size() - suffix_size, id_digit_count));
}

std::optional<Generation> parse_manifest_generation(std::string_view key) {
  if (std::ranges::count(key, '-') != 3) {
    return std::nullopt;
  }
  const std::string_view digits = key.substr(key.find('-') + 1);
  Generation generation = 0;
  std::from_chars(digits.begin(), digits.end(), generation);
  return generation;
}

Task<> clear_captures(BackupManifest& manifest) {
  for (TableBackup& table : manifest.tables) {
    for (std::vector<Capture>* captures : std::array{&table.captures, &table.spare_captures}) {
      for (; !captures->empty(); captures->pop_back()) {
        co_await maybe_yield();
      }
    }
  }
}

Task<Result<>> visit_captures(const BackupManifest& manifest, CaptureVisitor visit) {
  for (const TableBackup& table : manifest.tables) {
    for (const Capture& capture : table.captures) {
      CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
      visit(capture, files);
      co_await maybe_yield();
    }
  }
  co_return {};
}

std::uint64_t compute_total_bytes(std::span<const storage::FileInfo> files) {
  return std::ranges::fold_left(files | std::views::transform(&storage::FileInfo::size_bytes),
                                std::uint64_t{0}, std::plus());
}

bool is_ring_tiled(const std::vector<TabletRange>& ranges) {
  const auto is_discontinuous = [](TabletRange left, TabletRange right) {
    return left.get_last_token() == max_token || left.get_last_token() + 1 != right.get_first_token();
  };
  return !ranges.empty() && std::ranges::all_of(ranges, &TabletRange::is_valid) &&
         ranges.front().get_first_token() == min_token && ranges.back().get_last_token() == max_token &&
         std::ranges::adjacent_find(ranges, is_discontinuous) == ranges.end();
}

Task<Result<>> write_manifest(ObjectStore& store, std::string key, const BackupManifest& manifest,
                              const VersionGate& gate, std::stop_token stop,
                              GenerationLookup get_generation) {
  // Another node can already write files in the required version.
  const FormatVersion version = gate.get_required_version();
  ManifestChecksum checksum;
  std::uint64_t size_bytes = manifest_header_bytes;
  for (ManifestPiece&& piece : generate_pieces(manifest, version)) {
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await encode_piece(std::move(piece), version, get_generation));
    checksum.add_bytes(bytes);
    size_bytes += bytes.size();
  }
  Bytes chunk(manifest_magic);
  ByteWriter(chunk).write_little_endian<std::uint64_t>(checksum.get_value());
  std::generator<ManifestPiece> pieces = generate_pieces(manifest, version);
  auto next_piece = pieces.begin();
  const auto encode_chunk = [&]() -> Task<Result<Bytes>> {
    for (; next_piece != pieces.end() && chunk.size() < manifest_chunk_bytes; ++next_piece) {
      CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await encode_piece(*next_piece, version, get_generation));
      chunk += bytes;
    }
    co_return std::exchange(chunk, {});
  };
  co_return co_await store.put_object(std::move(key), size_bytes, encode_chunk, std::move(stop));
}

Task<Result<>> write_probe(ObjectStore& store, BackupId backup, std::stop_token stop) {
  const BackupManifest manifest{.id = backup};
  const VersionGate gate(first_rolling_version);
  co_return co_await write_manifest(store, get_probe_key(backup), manifest, gate, std::move(stop));
}

Task<Result<BackupManifest>> read_manifest(ObjectStore& store, std::string key, Spool* spool,
                                           std::stop_token stop) {
  const auto move_to_spool = [spool](FileList& files, bool /*is_spare*/) -> Task<Result<>> {
    if (spool == nullptr) {
      co_return {};
    }
    files = files.copy_to_spool(*spool);
    co_return co_await spool->spill();
  };
  return download_manifest(store, std::move(key), move_to_spool, std::move(stop));
}

Task<Result<BackupManifest>> scan_manifest(ObjectStore& store, std::string key, FileVisitor visit,
                                           std::stop_token stop) {
  const auto visit_and_discard = [visit = std::move(visit)](FileList& files,
                                                            bool is_spare) -> Task<Result<>> {
    if (visit) {
      const GenerationMap generations = files.decode_generations();
      for (const storage::FileInfo& file : files.decode_files()) {
        visit(file, find_generation(generations, file.id), is_spare);
      }
    }
    files = files.copy_summary();
    co_return {};
  };
  return download_manifest(store, std::move(key), visit_and_discard, std::move(stop));
}

Task<Result<Bytes>> read_manifest_header(ObjectStore& store, std::string key, std::stop_token stop) {
  return store.read_object(std::move(key), 0, manifest_header_bytes, std::move(stop));
}

Task<Result<std::vector<std::string>>> list_manifest_keys(ObjectStore& store, std::string_view directory,
                                                          std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await store.list_objects(std::string(directory), stop));
  std::vector<std::string> keys(std::from_range, listing | std::views::keys);
  std::erase_if(keys, [](const std::string& key) { return !parse_manifest_key(key); });
  co_return keys;
}

}  // namespace tabletdb::backup
