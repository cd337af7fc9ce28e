#include "backup/store/s3_lifecycle.h"

#include <algorithm>
#include <ctime>

#include <pugixml.hpp>

namespace tabletdb::backup {

namespace {

bool can_select_keys(pugi::xml_node rule, std::string_view key_prefix) {
  const std::string_view rule_prefix = rule.select_node(".//Prefix").node().child_value();
  return !rule.select_node("Filter//Tag") &&
         (key_prefix.starts_with(rule_prefix) || rule_prefix.starts_with(key_prefix));
}

bool has_expiry_action(pugi::xml_node rule) {
  const auto transitions = rule.children("Transition");
  return rule.select_node("Expiration/Days | Expiration/Date") ||
         std::any_of(transitions.begin(), transitions.end(), [](pugi::xml_node transition) {
           return is_archive_class(transition.child_value("StorageClass"));
         });
}

}  // namespace

bool is_archive_class(std::string_view storage_class) {
  return storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE";
}

bool is_lifecycle_configuration(std::string_view body) {
  pugi::xml_document document;
  return document.load_buffer(body.data(), body.size()) && document.child("LifecycleConfiguration");
}

bool has_expiry_rule(std::string_view configuration, std::string_view key_prefix) {
  pugi::xml_document document;
  document.load_buffer(configuration.data(), configuration.size());
  const auto rules = document.document_element().children("Rule");
  return std::any_of(rules.begin(), rules.end(), [&](pugi::xml_node rule) {
    return std::string_view(rule.child_value("Status")) == "Enabled" && can_select_keys(rule, key_prefix) &&
           has_expiry_action(rule);
  });
}

std::optional<WallTime> parse_modification_time(const std::string& last_modified) {
  for (const char* format : {"%Y-%m-%dT%H:%M:%S", "%a, %d %b %Y %H:%M:%S"}) {
    if (std::tm fields{}; strptime(last_modified.c_str(), format, &fields) != nullptr) {
      return WallSeconds(std::chrono::seconds(timegm(&fields)));
    }
  }
  return std::nullopt;
}

bool is_modified_since(const std::string& last_modified, WallTime time) {
  return parse_modification_time(last_modified) >= time;
}

}  // namespace tabletdb::backup
