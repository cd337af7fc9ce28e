// A blocking client of the admin HTTP API.
#pragma once

#include <string>
#include <vector>

#include <boost/json/value.hpp>

#include "base/result.h"

namespace tabletdb::cli {

namespace json = boost::json;

class AdminClient {
 public:
  explicit AdminClient(std::vector<std::string> urls) : urls_(std::move(urls)) {}

  // Uses the first node that answers a probe. Fails with `unavailable` if none does, and with
  // `connection_lost` if the outcome is unknown.
  Result<json::object> call(std::string_view command, const json::object& arguments = {});

 private:
  Result<> select_node();

  std::vector<std::string> urls_;
  std::string selected_url_;
};

// True if an HTTP server at `url` answers within two seconds, with any status.
[[nodiscard]] bool is_http_server_up(const std::string& url);

}  // namespace tabletdb::cli
