// Decides whether an HTTP request may use the admin API. Pure functions.
#pragma once

#include <optional>
#include <string_view>

#include <boost/beast/http/fields.hpp>
#include <boost/beast/http/status.hpp>

namespace tabletdb::admin {

struct Refusal {
  boost::beast::http::status status;  // `unauthorized` or `forbidden`.
  std::string_view message;           // Repeats nothing from the request.
};

// Returns nothing if the request is allowed. `token` is empty if the node has none.
[[nodiscard]] std::optional<Refusal> authorize_request(const boost::beast::http::fields& headers,
                                                       std::string_view token,
                                                       std::string_view advertised_host);

}  // namespace tabletdb::admin
