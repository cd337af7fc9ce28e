// An S3 bucket whose SSTables are generated, and whose other objects are in a directory. It answers on the
// caller's shard, which therefore also spends the time and the memory for the responses. Single shard.
#pragma once

#include "backup/store/directory_store.h"
#include "benchmarks/backup/generated_files.h"
#include "runtime/http_client.h"

namespace tabletdb::backup_benchmark {

class SimulatedBucket final : public HttpClient {
 public:
  // The first listing has the files of `generation_count` backups. If `is_uploading`, later ones have those
  // of one more.
  SimulatedBucket(FileSystem& file_system, std::string directory, GeneratedFiles files,
                  std::size_t generation_count, bool is_uploading);

  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override;

 private:
  using Parameters = std::map<std::string, std::string>;

  Task<Result<Bytes>> list_objects(Parameters parameters);
  Task<Result<>> append_part(std::string key, std::uint64_t part_number, Bytes body);
  Task<Result<>> complete_upload(std::string key);
  Task<Result<HttpResponse>> respond(HttpRequest request);

  FileSystem& file_system_;
  std::string directory_;
  backup::WriterIdentity writer_;
  backup::DirectoryStore objects_{file_system_, directory_, writer_};
  GeneratedFiles files_;
  std::size_t generation_count_;
  bool is_uploading_;
  std::size_t listing_count_ = 0;
  std::vector<bool> is_deleted_;  // By number.
};

}  // namespace tabletdb::backup_benchmark
