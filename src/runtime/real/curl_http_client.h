// HttpClient on libcurl's multi interface. One thread runs all transfers of a machine and keeps their
// connections for reuse. REQUIRES: the executors of its callers outlive it.
#pragma once

#include <map>
#include <thread>

#include "runtime/real/http_transfer.h"
#include "runtime/real/post_queue.h"

namespace tabletdb::real {

class CurlHttpClient final : public HttpClient {
 public:
  CurlHttpClient();
  // REQUIRES: every send() has returned.
  ~CurlHttpClient() override;

  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override;

 private:
  void post_command(Executor::Callback command);

  // These run on the HTTP thread.
  void run_transfers();
  void start_transfer(const std::shared_ptr<HttpTransfer>& transfer);
  void finish_transfer(CURL* handle, CURLcode code);

  std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> multi_handle_;
  std::map<CURL*, std::shared_ptr<HttpTransfer>> transfers_;
  SocketPacer pacer_;
  bool is_stop_requested_ = false;
  PostQueue commands_;
  std::thread thread_;
};

}  // namespace tabletdb::real
