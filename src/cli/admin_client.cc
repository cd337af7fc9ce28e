#include "cli/admin_client.h"

#include <algorithm>
#include <memory>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <curl/curl.h>
#include <fmt/ranges.h>

#include "base/time.h"

namespace tabletdb::cli {

namespace {

constexpr std::chrono::milliseconds probe_timeout = 2s;
constexpr std::chrono::milliseconds command_timeout = 6h;

std::size_t append_body(char* data, std::size_t /*element_size*/, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

Result<std::string> post(const std::string& url, const std::string& body, std::chrono::milliseconds timeout) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  std::string response;
  curl_easy_setopt(handle.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PROTOCOLS_STR, "http");
  curl_easy_setopt(handle.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.count()));
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &response);
  if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
    return make_error(ErrorCode::connection_lost, "{}: {}", url, curl_easy_strerror(code));
  }
  return response;
}

}  // namespace

bool is_http_server_up(const std::string& url) { return post(url, "", probe_timeout).has_value(); }

Result<> AdminClient::select_node() {
  const auto url = std::ranges::find_if(urls_, is_http_server_up);
  if (url == urls_.end()) {
    return make_error(ErrorCode::unavailable, "no node answers at {}", fmt::join(urls_, ", "));
  }
  selected_url_ = url->substr(0, url->find_last_not_of('/') + 1);
  return {};
}

Result<json::object> AdminClient::call(std::string_view command, const json::object& arguments) {
  if (selected_url_.empty()) {
    RETURN_IF_ERROR(select_node());
  }
  const std::string url = fmt::format("{}/v1/{}", selected_url_, command);
  const Result<std::string> body = post(url, json::serialize(arguments), command_timeout);
  if (!body) {
    selected_url_.clear();
    return std::unexpected(body.error());
  }
  boost::system::error_code error;
  json::parse_options options;
  options.allow_invalid_utf8 = true;
  json::value response = json::parse(*body, error, {}, options);
  if (!response.is_object()) {
    return make_error(ErrorCode::invalid_argument, "{} is not a tabletdb admin API", url);
  }
  if (const json::value* message = response.get_object().if_contains("error")) {
    return make_error(ErrorCode::internal, "{}", std::string_view(message->as_string()));
  }
  return std::move(response.get_object());
}

}  // namespace tabletdb::cli
