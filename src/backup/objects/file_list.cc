#include "backup/objects/file_list.h"

namespace tabletdb::backup {

namespace {

constexpr std::uint32_t first_format_version_with_generations = 3;

GenerationMap decode_generations_of(ByteReader& reader, const std::vector<storage::FileInfo>& files) {
  std::vector<Generation> generations;
  if (reader.get_format_version() >= first_format_version_with_generations) {
    decode_value(reader, generations);
  }
  if (!generations.empty() && generations.size() != files.size()) {
    reader.set_failed();
  }
  GenerationMap generations_by_file;
  for (const auto& [file, generation] : std::views::zip(files, generations)) {
    if (generation != 0) {
      generations_by_file.emplace(file.id, generation);
    }
  }
  return generations_by_file;
}

// In the order of `files`, or empty if `generations` is.
std::vector<Generation> list_generations(const std::vector<storage::FileInfo>& files,
                                         const GenerationMap& generations) {
  std::vector<Generation> ordered_generations;
  for (const storage::FileInfo& file : files) {
    if (!generations.empty()) {
      ordered_generations.push_back(find_generation(generations, file.id));
    }
  }
  return ordered_generations;
}

}  // namespace

FileList::FileList(const std::vector<storage::FileInfo>& files, const GenerationMap& generations) {
  if (files.empty()) {
    return;
  }
  Summary summary{.file_count = files.size()};
  for (const storage::FileInfo& file : files) {
    summary.total_bytes += file.size_bytes;
    summary.allocated_bytes += storage::round_up_to_blocks(file.size_bytes);
    summary.max_expiry_time = std::max(summary.max_expiry_time, file.max_expiry_time);
  }
  Bytes entries;
  ByteWriter writer(entries, newest_format_version);
  encode_value(writer, files);
  encode_value(writer, list_generations(files, generations));
  entries.shrink_to_fit();
  contents_ = std::make_shared<Contents>(summary, std::move(entries));
}

FileList FileList::replace_entries(decltype(Contents::entries) entries) const {
  FileList list;
  list.contents_ = std::make_shared<Contents>(contents_->summary, std::move(entries));
  return list;
}

std::vector<storage::FileInfo> FileList::decode_files() const {
  std::vector<storage::FileInfo> files;
  if (!empty()) {
    files.reserve(contents_->summary.file_count);
    ByteReader reader(std::get<Bytes>(contents_->entries));
    reader.set_format_version(newest_format_version);
    decode_value(reader, files);
  }
  return files;
}

GenerationMap FileList::decode_generations() const {
  if (empty()) {
    return {};
  }
  ByteReader reader(std::get<Bytes>(contents_->entries));
  reader.set_format_version(newest_format_version);
  std::vector<storage::FileInfo> files;
  decode_value(reader, files);
  return decode_generations_of(reader, files);
}

FileList FileList::copy_to_spool(Spool& spool) const {
  return empty() ? *this
                 : replace_entries(SpooledEntries{&spool, spool.append(std::get<Bytes>(contents_->entries))});
}

FileList FileList::copy_summary() const { return empty() ? *this : replace_entries({}); }

Task<Result<FileList>> FileList::copy_to_memory() const {
  const auto* spooled = empty() ? nullptr : std::get_if<SpooledEntries>(&contents_->entries);
  if (spooled == nullptr) {
    co_return *this;
  }
  CO_ASSIGN_OR_RETURN(Bytes entries, co_await spooled->spool->read(spooled->extent));
  co_return replace_entries(std::move(entries));
}

Task<Result<std::vector<storage::FileInfo>>> FileList::read_files() const {
  CO_ASSIGN_OR_RETURN(const FileList list, co_await copy_to_memory());
  co_return list.decode_files();
}

void encode_custom(ByteWriter& writer, const FileList& list) {
  if (!list.empty() && writer.get_format_version() == newest_format_version) {
    return writer.write_raw(std::get<Bytes>(list.contents_->entries));
  }
  const std::vector<storage::FileInfo> files = list.decode_files();
  const std::vector<Generation> generations = list_generations(files, list.decode_generations());
  encode_value(writer, files);
  if (writer.get_format_version() >= first_format_version_with_generations) {
    encode_value(writer, generations);
  } else if (!generations.empty()) {
    writer.require_format_version(first_format_version_with_generations);
  }
}

void decode_custom(ByteReader& reader, FileList& list) {
  std::vector<storage::FileInfo> files;
  decode_value(reader, files);
  list = FileList(files, decode_generations_of(reader, files));
}

}  // namespace tabletdb::backup
