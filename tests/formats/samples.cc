// Each sample calls a production encoder. A writer that consults a VersionGate must get one of `version`.
#include <fmt/ranges.h>
#include <xxhash.h>

#include "backup/objects/backup_manifest.h"
#include "backup/objects/versioned_object.h"
#include "backup/store/directory_store.h"
#include "coordinator/batch_log_entry.h"
#include "cql/execution/paging_state.h"
#include "model/key_encoding.h"
#include "model/paxos_state.h"
#include "replica/sync/hashed_page.h"
#include "rpc/frame.h"
#include "simulation/simulation.h"
#include "storage/log/commit_log.h"
#include "storage/log/manifest.h"
#include "tests/formats/description.h"
#include "tests/sstable/memory_file.h"
#include "topology/metadata_keys.h"

namespace tabletdb::formats {

namespace {

constexpr Timestamp sample_timestamp = 1'700'000'000'000'000;
constexpr WallSeconds sample_time{std::chrono::seconds(1'700'000'000)};
constexpr std::size_t max_printed_bytes = 128;
constexpr std::uint64_t sample_file_bytes = 64 * kibibyte;

template <typename T>
T get_sample_value(Result<T> result) {
  if (!result) {
    throw std::runtime_error("cannot create a sample: " + result.error().message);
  }
  if constexpr (!std::is_void_v<T>) {
    return *std::move(result);
  }
}

template <std::integral T>
Bytes to_big_endian(T value) {
  Bytes bytes;
  ByteWriter(bytes).write_big_endian(value);
  return bytes;
}

// Has every kind of cell and tombstone, and columns for the integer and decimal encodings of an SSTable.
Partition create_sample_partition() {
  const Liveness live{sample_timestamp};
  const Liveness expiring{sample_timestamp + 1, 60, sample_time};
  const Liveness deleted{sample_timestamp + 2, 0, sample_time};
  Partition partition{.key = get_sample_value(encode_partition_key(std::array<Bytes, 2>{"vehicle", "7"})),
                      .deletion = {sample_timestamp - 9, sample_time},
                      .static_cells = {{ColumnId{9}, CellKind::value, live, "", "static"}},
                      .range_tombstones = {{{"\x01", "\x02"}, {sample_timestamp - 5, sample_time}}}};
  partition.rows.push_back(
      {.clustering_key = to_big_endian(0x40000000),
       .marker = expiring,
       .deletion = {sample_timestamp - 1, sample_time},
       .cells = {{ColumnId{2}, CellKind::deleted, deleted},
                 {ColumnId{3}, CellKind::expired, expiring},
                 {ColumnId{4}, CellKind::collection_deleted, {sample_timestamp - 1, 0, sample_time}},
                 {ColumnId{4}, CellKind::value, expiring, "path", "element"}}});
  for (std::int32_t index = 1; index <= 40; ++index) {
    const Liveness liveness{sample_timestamp + (std::int64_t{index} * 1000)};
    const auto speed_bits = std::bit_cast<std::uint64_t>(static_cast<double>(5000 + (index * 7)) / 100);
    partition.rows.push_back(
        {.clustering_key = to_big_endian(0x40000000 + (index * 10)),
         .marker = liveness,
         .cells = {{ColumnId{0}, CellKind::value, liveness, "", to_big_endian(index * index)},
                   {ColumnId{1}, CellKind::value, liveness, "", to_big_endian(speed_bits)}}});
  }
  return partition;
}

Bytes encode_sample_keys() {
  Bytes keys;
  const Bytes uuid_value = to_big_endian(0x0123'4567'89AB'1DEF) + to_big_endian(0x8123'4567'89AB'CDEF);
  const Bytes element = to_big_endian(1) + "a";
  const auto make_composite = [](TypeKind kind, std::size_t count) {
    return DataType{
        .kind = kind, .parameters = std::vector(count, DataType{TypeKind::text}), .is_frozen = true};
  };
  using enum TypeKind;
  for (const auto& [type, value] : std::initializer_list<std::pair<DataType, Bytes>>{
           {{blob}, Bytes("a\0b", 3)},
           {{text}, "text"},
           {{boolean}, "\x01"},
           {{tinyint}, "\xFE"},
           {{smallint}, to_big_endian<std::int16_t>(-2)},
           {{int32}, to_big_endian(-2)},
           {{bigint}, to_big_endian(-2L)},
           {{varint}, "\xFE\x01"},
           {{decimal}, to_big_endian(2) + "\x7B"},
           {{float32}, to_big_endian(0xC0100000)},
           {{float64}, to_big_endian(0xC002'0000'0000'0000)},
           {{date}, to_big_endian(20'000)},
           {{time}, to_big_endian(20'000L)},
           {{timestamp}, to_big_endian(20'000L)},
           {{uuid}, uuid_value},
           {{timeuuid}, uuid_value},
           {{inet}, to_big_endian(0x7F000001)},
           {make_composite(list, 1), to_big_endian(1) + element},
           {make_composite(map, 2), to_big_endian(1) + element + element},
           {make_composite(tuple, 2), element + to_big_endian(-1)}}) {
    append_comparable(keys, type, value, /*is_descending=*/false);
    append_comparable(keys, type, value, /*is_descending=*/true);
  }
  return keys;
}

class SampleWriter {
 public:
  explicit SampleWriter(FormatVersion version) : version_(version) {
    runtime_.version_gate = VersionGate(version);
  }

  Description describe() {
    add_row_samples();
    add_message_samples();
    simulation_.run(runtime_.executor, [this]() -> Task<> {
      get_sample_value(co_await add_record_file_sample());
      get_sample_value(co_await add_commit_log_sample());
      get_sample_value(co_await add_backup_sample());
      get_sample_value(co_await add_repair_sample());
      add_paxos_sample();
    });
    return std::move(lines_);
  }

 private:
  void add_sample(std::string_view name, BytesView bytes) {
    if (bytes.empty() || bytes.contains("\x28\xB5\x2F\xFD")) {
      throw std::runtime_error(
          fmt::format("sample '{}' is empty, or depends on the version of Zstandard", name));
    }
    lines_.insert(bytes.size() <= max_printed_bytes
                      ? fmt::format("sample {}: {:02x}", name, fmt::join(std::as_bytes(std::span(bytes)), ""))
                      : fmt::format("sample {}: {} bytes with XXH3 {:016x}", name, bytes.size(),
                                    XXH3_64bits(bytes.begin(), bytes.size())));
  }

  void add_row_samples() {
    add_sample("partition", encode(partition_));
    add_sample("partition key", encode(partition_.key));
    add_sample("comparable values", encode_sample_keys());
    add_sample("read result", encode_stored(ReadResult{.partitions = {partition_}}, version_));
    const storage::PartitionChunk chunk{partition_};
    add_sample("SSTable", storage::write_memory_file({&chunk, 1}, 1, version_ >= 4)->contents);
    const coordinator::Mutation mutation{&schema_, partition_};
    const Row entry =
        coordinator::create_entry_row({{5, "batch"}, coordinator::encode_logged_mutations({&mutation, 1})});
    add_sample("batch log entry",
               encode(Partition{coordinator::compute_batch_log_partition_key({}), {}, {}, {}, {entry}}));
  }

  void add_message_samples() {
    Bytes frame;
    rpc::append_frame(frame, {rpc::FrameType::request, 1, 2, rpc::get_verb_id("verb"), 3s, true}, "payload");
    add_sample("RPC frame", frame);
    add_sample("RPC handshake", rpc::encode_handshake({{1, 2}, {3, 4}, {5, 6}}, {version_, version_}));
    add_sample("paging state", cql::encode_paging_state({.table = schema_.id, .returned_row_count = 7}));
    add_sample("etcd keys", topology::format_tablet_key(schema_.id, TabletRange().get_child(1)) +
                                topology::format_table_name_key("keyspace", "table") +
                                Bytes(topology::cluster_key));
    topology::Topology topology;
    topology.apply(
        {.keyspaces = {{.version = 1, .name = schema_.keyspace, .replication_factor = 3}},
         .tables = {std::make_shared<topology::TableRecord>(1, topology::TableState::serving, schema_)}});
    add_sample("schema version", topology.get_schema_version());
  }

  Task<Result<>> add_record_file_sample() {
    storage::RecordFile file(runtime_, budget_, "/record-file");
    CO_RETURN_IF_ERROR(co_await file.load_header());
    CO_RETURN_IF_ERROR(co_await file.make_writable(sample_file_bytes));
    runtime_.random = Random(1);  // Fixes the salt.
    CO_RETURN_IF_ERROR(co_await file.reset(1, "annotation"));
    CO_RETURN_IF_ERROR(co_await file.append("payload"));
    co_await file.close();
    CO_ASSIGN_OR_RETURN(const Bytes contents,
                        co_await read_whole_file(runtime_.file_system, file.get_path()));
    add_sample("log segment or manifest file", contents);
    co_return {};
  }

  Task<Result<>> write_commit_log(const std::string& directory) {
    storage::DiskHealth health(runtime_.executor);
    const storage::Manifest manifest(runtime_, budget_, health, sample_file_bytes);
    storage::CommitLog log(runtime_, budget_, health, manifest, sample_file_bytes);
    CO_RETURN_IF_ERROR(co_await runtime_.file_system.create_directories(directory));
    CO_RETURN_IF_ERROR(co_await log.load(directory, {}));
    CO_RETURN_IF_ERROR(co_await log.make_writable());
    // The second record continues in another segment.
    const storage::CommitLog::Location first = log.append({1, 2}, "record");
    const storage::CommitLog::Location second = log.append({3, 4}, Bytes(sample_file_bytes, 'x'));
    const Result<> result = co_await log.commit();
    co_await log.close();
    co_return result;
  }

  Task<Result<>> add_commit_log_sample() {
    CO_RETURN_IF_ERROR(co_await write_commit_log("/log"));
    std::map<std::uint64_t, std::vector<Bytes>> frames_by_sequence;
    for (const std::string& path : simulation_.get_disk(host).list_files("/log")) {
      storage::RecordFile segment(runtime_, budget_, path);
      CO_RETURN_IF_ERROR(co_await segment.load_header());
      CO_ASSIGN_OR_RETURN(frames_by_sequence[segment.get_sequence()], co_await segment.load_frames());
      co_await segment.close();
    }
    add_sample("commit log records", encode(frames_by_sequence));
    co_return {};
  }

  Task<Result<>> add_backup_sample() {
    backup::WriterIdentity writer{.name = "writer"};
    backup::DirectoryStore store(runtime_.file_system, "/backups", writer);
    const backup::Capture capture{
        .slot = 1, .files = backup::FileList({{.id = {1, 2}, .size_bytes = 3}}, {{{1, 2}, 7}})};
    backup::BackupManifest manifest{.id = {4, 5}, .start_time = sample_time, .racks = {{{6, 7}, "rack"}}};
    manifest.tables.push_back({.schema = schema_,
                               .ranges = {TabletRange()},
                               .captures = {capture},
                               .batch_partitions = {{partition_.key, partition_}},
                               .spare_captures = {capture, capture}});
    const std::string key = backup::get_cataloged_manifest_key(manifest.id, manifest.start_time, 7, 8);
    CO_RETURN_IF_ERROR(co_await backup::write_manifest(store, key, manifest, runtime_.version_gate, {}));
    CO_ASSIGN_OR_RETURN(const Bytes contents, co_await store.read_object(key, 0, mebibyte, {}));
    add_sample("backup manifest", contents);
    add_sample("backup keys", key + backup::get_capture_list_key(manifest.id, 8) +
                                  backup::get_probe_key(manifest.id) + backup::get_file_key({1, 2}, 7));

    Random random(1);
    const auto set_contents = [](std::optional<Bytes>) -> Task<Result<Bytes>> { co_return "contents"; };
    backup::DirectoryStore catalog_store(runtime_.file_system, "/catalog-location", writer);
    CO_RETURN_IF_ERROR(
        co_await backup::write_next_version(catalog_store, "catalog", random, set_contents, {}));
    Bytes objects;
    for (const std::string& path : simulation_.get_disk(host).list_files("/catalog-location")) {
      CO_ASSIGN_OR_RETURN(const Bytes object, co_await read_whole_file(runtime_.file_system, path));
      objects += path + object;
    }
    add_sample("backup catalog objects", objects);
    co_return {};
  }

  void add_paxos_sample() {
    if (version_ < 4) {
      return;
    }
    const Proposal proposal{9000,  WallSeconds(7s), {100, {{5, 8000}, {6, 9000}}},
                            false, {8, 9},          {.key = partition_.key}};
    add_sample("paxos state", encode(create_promise_write(partition_.key, proposal.ballot, proposal.time)) +
                                  encode(create_proposal_write(proposal, /*is_committed=*/false)) +
                                  encode(create_proposal_write(proposal, /*is_committed=*/true)));
  }

  Task<Result<>> add_repair_sample() {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await replica::HashedPage::create(
                            pack_result({.partitions = {partition_}}, /*is_reversed=*/false), {}));
    Bytes hashes;
    for (const replica::HashedPage::Item& item : page->get_items()) {
      hashes += to_big_endian(item.hash);
    }
    add_sample("repair hashes", hashes);
    co_return {};
  }

  static constexpr const char* host = "10.0.0.1";

  FormatVersion version_;
  simulation::Simulation simulation_{1};
  Runtime& runtime_ = simulation_.start_process(host).get_runtime();
  storage::DiskBudget budget_{gibibyte};
  const Partition partition_ = create_sample_partition();
  const TableSchema schema_{.id = {8, 9}, .keyspace = "keyspace", .name = "table"};
  Description lines_;
};

}  // namespace

Description describe_samples(FormatVersion version) { return SampleWriter(version).describe(); }

}  // namespace tabletdb::formats
