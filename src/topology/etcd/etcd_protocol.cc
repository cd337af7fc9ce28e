// The gateway follows the proto3 JSON mapping: bytes are base64, 64-bit integers are strings, and a field
// with its default value is omitted.
#include "topology/etcd/etcd_protocol.h"

#include <charconv>

#include <boost/json.hpp>
#include <openssl/evp.h>

namespace tabletdb::topology::etcd {

namespace {

namespace json = boost::json;

std::string encode_base64(BytesView bytes) {
  std::string text(((bytes.size() + 2) / 3 * 4) + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size()));
  return text;
}

std::optional<Bytes> decode_base64(std::string_view text) {
  Bytes bytes(text.size(), '\0');
  const int padded_size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                          reinterpret_cast<const unsigned char*>(text.data()), text.size());
  const int size = padded_size - (text.ends_with('=') ? 1 : 0) - (text.ends_with("==") ? 1 : 0);
  if (size < 0) {
    return std::nullopt;
  }
  bytes.resize(size);
  return bytes;
}

const json::value* find_field(const json::value& parent, std::string_view pointer) {
  boost::system::error_code error;
  return parent.find_pointer(pointer, error);
}

std::string_view get_string(const json::value& parent, std::string_view pointer) {
  const json::value* field = find_field(parent, pointer);
  return field != nullptr && field->is_string() ? field->get_string() : std::string_view("");
}

bool get_flag(const json::value& parent, std::string_view pointer) {
  const json::value* field = find_field(parent, pointer);
  return field != nullptr && *field == true;
}

Revision get_revision(const json::value& parent, std::string_view pointer) {
  const std::string_view text = get_string(parent, pointer);
  Revision revision = 0;
  std::from_chars(text.begin(), text.end(), revision);
  return revision;
}

std::span<const json::value> get_elements(const json::value& parent, std::string_view pointer) {
  const json::value* field = find_field(parent, pointer);
  return field != nullptr && field->is_array() ? std::span(field->get_array())
                                               : std::span<const json::value>();
}

std::unexpected<Error> make_malformed_error(BytesView body) {
  return make_error(ErrorCode::connection_lost, "the response is not in etcd's format: {:?}",
                    body.substr(0, 200));
}

// A unary call has its status at the top level, and a stream below "error". Since etcd 3.6 a status has
// only "code" and "message".
std::unexpected<Error> convert_status(const json::value& root) {
  constexpr int invalid_argument = 3;
  constexpr int permission_denied = 7;
  constexpr int unauthenticated = 16;
  const bool is_stream = find_field(root, "/error/message") != nullptr;
  const json::value& details = is_stream ? root.at("error") : root;
  const std::string_view message =
      get_string(details, find_field(details, "/message") != nullptr ? "/message" : "/error");
  const json::value* status =
      find_field(details, find_field(details, "/grpc_code") != nullptr ? "/grpc_code" : "/code");
  ErrorCode code = ErrorCode::connection_lost;
  if (message.ends_with("has been compacted")) {
    code = ErrorCode::not_found;
  } else if (message == "etcdserver: no leader" || message == "etcdserver: too many requests") {
    code = ErrorCode::unavailable;
  } else if (message.ends_with("is a future revision")) {
    code = ErrorCode::conflict;
  } else if (message.ends_with("database space exceeded")) {
    code = ErrorCode::disk_full;
  } else if (message.contains("larger than max") ||
             (status != nullptr &&
              (*status == invalid_argument || *status == permission_denied || *status == unauthenticated))) {
    code = ErrorCode::invalid_argument;
  }
  // The transaction that crosses the quota is applied, and gets the same error as those that are refused.
  const bool may_be_applied = code == ErrorCode::connection_lost || code == ErrorCode::disk_full;
  return may_be_applied ? make_error(code, "{}", message) : make_refusal(code, "{}", message);
}

bool append_entry(const json::value& parent, const std::string& pointer, std::vector<KeyValue>& entries) {
  const std::optional<Bytes> key = decode_base64(get_string(parent, pointer + "/key"));
  std::optional<Bytes> value = decode_base64(get_string(parent, pointer + "/value"));
  if (!key || !value) {
    return false;
  }
  entries.push_back({*key, get_string(parent, "/type") == "DELETE" ? std::nullopt : std::move(value)});
  return true;
}

}  // namespace

std::string compute_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  if (prefix.empty()) {
    return {'\0'};  // etcd's notation for no upper bound.
  }
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

Bytes format_range_request(const RangeRequest& request) {
  return json::serialize(json::object{{"key", encode_base64(request.key)},
                                      {"range_end", encode_base64(request.range_end)},
                                      {"limit", request.limit},
                                      {"revision", request.revision}});
}

Bytes format_transaction_request(const Transaction& transaction) {
  json::array conditions;
  for (const auto& [key, value] : transaction.conditions) {
    // The default comparison is equality. A key that does not exist has creation revision 0.
    conditions.push_back(
        value
            ? json::object{{"key", encode_base64(key)}, {"target", "VALUE"}, {"value", encode_base64(*value)}}
            : json::object{{"key", encode_base64(key)}, {"target", "CREATE"}, {"create_revision", 0}});
  }
  for (const std::string& prefix : transaction.unchanged_prefixes) {
    conditions.push_back(json::object{{"key", encode_base64(prefix)},
                                      {"range_end", encode_base64(compute_prefix_end(prefix))},
                                      {"target", "MOD"},
                                      {"result", "LESS"},
                                      {"mod_revision", transaction.checked_revision + 1}});
  }
  json::array changes;
  for (const auto& [key, value] : transaction.changes) {
    json::object request{{"key", encode_base64(key)}};
    if (value) {
      request["value"] = encode_base64(*value);
    }
    changes.push_back(json::object{{value ? "request_put" : "request_delete_range", std::move(request)}});
  }
  return json::serialize(json::object{{"compare", std::move(conditions)}, {"success", std::move(changes)}});
}

Bytes format_watch_request(const std::string& prefix, Revision start_revision) {
  // Without fragments, the gateway of etcd 3.4.16 fails on a backlog of more than 4 MiB.
  return json::serialize(
      json::object{{"create_request", json::object{{"key", encode_base64(prefix)},
                                                   {"range_end", encode_base64(compute_prefix_end(prefix))},
                                                   {"start_revision", start_revision},
                                                   {"fragment", true}}}});
}

Bytes format_compaction_request(Revision revision) {
  return json::serialize(json::object{{"revision", revision}});
}

Result<Response> parse_response(BytesView body) {
  boost::system::error_code error;
  json::monotonic_resource memory;
  const json::value root = json::parse(body, error, &memory);
  if (find_field(root, "/error") != nullptr || find_field(root, "/code") != nullptr) {
    return convert_status(root);
  }
  const json::value* stream_message = find_field(root, "/result");
  const json::value& message = stream_message != nullptr ? *stream_message : root;
  if (const Revision compacted = get_revision(message, "/compact_revision"); compacted > 0) {
    return make_error(ErrorCode::not_found, "the history before revision {} has been compacted", compacted);
  }
  if (get_flag(message, "/canceled")) {
    return make_error(ErrorCode::connection_lost, "the watch was cancelled: {}",
                      get_string(message, "/cancel_reason"));
  }
  Response response{.revision = get_revision(message, "/header/revision"),
                    .has_more = get_flag(message, "/more") || get_flag(message, "/fragment"),
                    .has_succeeded = get_flag(message, "/succeeded"),
                    .is_watch_created = get_flag(message, "/created"),
                    .raft_index = get_revision(message, "/raftIndex")};
  bool is_valid = response.revision > 0;
  for (const json::value& entry : get_elements(message, "/kvs")) {
    is_valid &= append_entry(entry, "", response.entries);
  }
  for (const json::value& event : get_elements(message, "/events")) {
    is_valid &= append_entry(event, "/kv", response.entries);
    response.last_event_revision = get_revision(event, "/kv/mod_revision");
  }
  if (!is_valid || (response.has_more && response.entries.empty())) {
    return make_malformed_error(body);
  }
  return response;
}

}  // namespace tabletdb::topology::etcd
