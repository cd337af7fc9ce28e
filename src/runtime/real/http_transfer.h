// One HTTP exchange as a libcurl easy handle. The HTTP thread runs it; the caller's shard receives its
// output.
#pragma once

#include <atomic>
#include <memory>

#include <curl/curl.h>

#include "runtime/condition.h"
#include "runtime/http_client.h"
#include "runtime/real/socket_pacer.h"

namespace tabletdb::real {

class HttpTransfer : public std::enable_shared_from_this<HttpTransfer> {
 public:
  // Used only on the caller's shard.
  struct Output {
    Bytes streamed_body;
    std::optional<Result<HttpResponse>> result;
    Condition changed;
  };

  // If `is_streaming`, the body goes to Output::streamed_body.
  HttpTransfer(HttpRequest request, bool is_streaming, Executor& caller, SocketPacer& pacer);

  [[nodiscard]] Output& get_output() { return output_; }
  // On the caller's shard. Returns true if the transfer may be paused, and then needs resume().
  [[nodiscard]] bool acknowledge_streamed_bytes(std::size_t byte_count);

  // The rest is called on the HTTP thread. The handle is null if libcurl could not allocate it.
  CURL* create_handle();
  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }
  // True if a reused connection to S3 has ended before the response started.
  [[nodiscard]] bool has_used_stale_s3_connection() const {
    return is_repeated_ && request_.s3_credentials.has_value();
  }
  void resume();
  // Destroys the handle and posts the result. REQUIRES: the handle is not in a multi handle.
  void finish(CURLcode code);

 private:
  void set_method_and_body();
  void set_headers();
  void set_callbacks();
  int handle_request_start();
  std::size_t handle_body(BytesView bytes);
  [[nodiscard]] Result<HttpResponse> build_result(CURLcode code);

  HttpRequest request_;
  bool is_streaming_;
  Executor& caller_;
  SocketPacer& pacer_;
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers_{nullptr, curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::unique_ptr<CURL, void (*)(CURL*)> handle_{nullptr, curl_easy_cleanup};
  Bytes body_;
  bool may_have_been_sent_ = false;
  bool is_repeated_ = false;
  std::atomic<std::size_t> unacknowledged_bytes_ = 0;
  Output output_;
};

}  // namespace tabletdb::real
