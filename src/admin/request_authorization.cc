#include "admin/request_authorization.h"

#include <string>

#include <boost/url/authority_view.hpp>
#include <openssl/crypto.h>

namespace tabletdb::admin {

namespace {

namespace http = boost::beast::http;

bool is_same_origin(std::string_view origin, std::string_view host) {
  return origin == std::string("http://").append(host) || origin == std::string("https://").append(host);
}

// The owner of a DNS name can point it at this node (DNS rebinding), which makes their page same-origin.
bool is_trusted_host(std::string_view host, std::string_view advertised_host) {
  const auto authority = boost::urls::parse_authority(host);
  return authority && !authority->has_userinfo() &&
         (authority->host_type() != boost::urls::host_type::name || authority->host() == "localhost" ||
          authority->host() == advertised_host);
}

bool has_token(std::string_view authorization, std::string_view token) {
  constexpr std::string_view scheme = "Bearer ";
  return authorization.size() == scheme.size() + token.size() &&
         boost::beast::iequals(authorization.substr(0, scheme.size()), scheme) &&
         CRYPTO_memcmp(&authorization[scheme.size()], token.data(), token.size()) == 0;
}

}  // namespace

std::optional<Refusal> authorize_request(const http::fields& headers, std::string_view token,
                                         std::string_view advertised_host) {
  const std::string_view host = headers[http::field::host];
  // Browsers attach Origin to every POST, and to every cross-origin request whose response a page can read.
  if (headers.count(http::field::origin) != 0 && !is_same_origin(headers[http::field::origin], host)) {
    return Refusal{http::status::forbidden,
                   "the Origin header names a web page that this node did not serve"};
  }
  if (token.empty() && !host.empty() && !is_trusted_host(host, advertised_host)) {
    return Refusal{
        http::status::forbidden,
        "a node without an admin token requires its own name, an IP address or localhost in the Host header"};
  }
  if (!token.empty() && !has_token(headers[http::field::authorization], token)) {
    return Refusal{http::status::unauthorized,
                   "the admin token is missing or wrong; pass --secrets with this cluster's client "
                   "directory, or send `Authorization: Bearer TOKEN`"};
  }
  return std::nullopt;
}

}  // namespace tabletdb::admin
