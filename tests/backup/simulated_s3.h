// One S3 bucket in memory, on simulated time. Any simulated process may use it.
#pragma once

#include "runtime/http_client.h"

namespace tabletdb::backup {

class SimulatedS3 final : public HttpClient {
 public:
  static constexpr std::string_view endpoint = "http://s3.test";
  static constexpr std::string_view location = "s3://bucket?endpoint=http://s3.test";

  struct Object {
    Bytes contents;
    std::string entity_tag;
    std::string origin;  // The only user metadata.
  };
  struct Fault {
    std::optional<Result<HttpResponse>> response;  // Absent: no response until the request times out.
    bool is_applied = false;                       // The bucket executes the request all the same.
  };

  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override;
  void put_object(const std::string& key, Bytes contents, std::string origin = "");
  [[nodiscard]] std::size_t get_open_upload_count() const { return parts_.size(); }

  std::map<std::string, Object> objects;
  Duration latency = 1ms;
  std::function<Duration(const HttpRequest&)> get_extra_latency;
  std::function<std::optional<Fault>(const HttpRequest&)> select_fault;
  // Of the bodies of the requests that were executed, and of their responses.
  std::uint64_t uploaded_bytes = 0;
  std::uint64_t downloaded_bytes = 0;

 private:
  using Parameters = std::map<std::string, std::string>;

  HttpResponse execute_request(HttpRequest& request);
  HttpResponse execute_multipart_request(HttpRequest& request, const std::string& key,
                                         Parameters& parameters);
  [[nodiscard]] HttpResponse list_objects(Parameters& parameters) const;

  std::map<std::string, std::map<int, Bytes>> parts_;  // By upload id and part number.
  std::map<std::string, std::string> origins_;         // By upload id.
  std::uint64_t upload_count_ = 0;
};

[[nodiscard]] HttpResponse make_error_response(int status, std::string_view code);

}  // namespace tabletdb::backup
