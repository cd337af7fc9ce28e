#include "runtime/real/curl_http_client.h"

#include <pthread.h>

namespace tabletdb::real {

namespace {

// A restore has dozens of requests in flight for each shard, and a new connection costs a handshake.
constexpr long max_idle_connection_count = 256;
// libcurl shortens this when a transfer has a timer.
constexpr int poll_timeout_ms = 60'000;

CURLM* create_multi_handle() {
  curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* handle = curl_multi_init();
  curl_multi_setopt(handle, CURLMOPT_MAXCONNECTS, max_idle_connection_count);
  return handle;
}

}  // namespace

CurlHttpClient::CurlHttpClient()
    : multi_handle_(create_multi_handle(), curl_multi_cleanup),
      thread_(&CurlHttpClient::run_transfers, this) {}

CurlHttpClient::~CurlHttpClient() {
  post_command([this] { is_stop_requested_ = true; });
  thread_.join();
}

Task<Result<HttpResponse>> CurlHttpClient::send(HttpRequest request, std::stop_token stop) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  const TaskContext context = co_await get_task_context();
  const auto on_body = std::exchange(request.on_body, nullptr);
  const auto transfer =
      std::make_shared<HttpTransfer>(std::move(request), on_body != nullptr, *context.executor, pacer_);
  post_command([this, transfer] { start_transfer(transfer); });

  HttpTransfer::Output& output = transfer->get_output();
  while (!stop.stop_requested()) {
    if (!output.streamed_body.empty()) {
      const Bytes piece = std::exchange(output.streamed_body, {});
      on_body(piece);
      if (transfer->acknowledge_streamed_bytes(piece.size())) {
        post_command([transfer] { transfer->resume(); });
      }
    } else if (output.result) {
      co_return *std::move(output.result);
    } else {
      co_await output.changed.wait(stop);
    }
  }
  post_command([this, transfer] { finish_transfer(transfer->get_handle(), CURLE_ABORTED_BY_CALLBACK); });
  co_return std::unexpected(check_stop(stop).error());
}

void CurlHttpClient::post_command(Executor::Callback command) {
  commands_.push(std::move(command), [this] { curl_multi_wakeup(multi_handle_.get()); });
}

void CurlHttpClient::run_transfers() {
  pthread_setname_np(pthread_self(), "http");
  while (!is_stop_requested_) {
    if (commands_.begin_sleep()) {
      const int timeout_ms =
          pacer_.has_sockets() ? static_cast<int>(DelayBasedRate::update_interval / 1ms) : poll_timeout_ms;
      curl_multi_poll(multi_handle_.get(), nullptr, 0, timeout_ms, nullptr);
      commands_.end_sleep();
    }
    commands_.run_callbacks();
    int unused_count = 0;
    curl_multi_perform(multi_handle_.get(), &unused_count);
    pacer_.update_rates();
    while (const CURLMsg* message = curl_multi_info_read(multi_handle_.get(), &unused_count)) {
      finish_transfer(message->easy_handle, message->data.result);
    }
  }
}

void CurlHttpClient::start_transfer(const std::shared_ptr<HttpTransfer>& transfer) {
  CURL* handle = transfer->create_handle();
  if (curl_multi_add_handle(multi_handle_.get(), handle) == CURLM_OK) {
    transfers_[handle] = transfer;
  } else {
    transfer->finish(CURLE_FAILED_INIT);
  }
}

void CurlHttpClient::finish_transfer(CURL* handle, CURLcode code) {
  if (const auto entry = transfers_.extract(handle)) {
    curl_multi_remove_handle(multi_handle_.get(), handle);
    // A NAT or load balancer drops the state of many connections at once, and each would fail one attempt.
    if (entry.mapped()->has_used_stale_s3_connection()) {
      curl_multi_setopt(multi_handle_.get(), CURLMOPT_NETWORK_CHANGED, CURLMNWC_CLEAR_CONNS);
    }
    entry.mapped()->finish(code);
  }
}

}  // namespace tabletdb::real
