#include "base/format_version.h"

namespace tabletdb {

Result<> VersionGate::check_supported(FormatVersion required_version) const {
  if (required_version > supported_.newest) {
    return make_refusal(ErrorCode::invalid_argument,
                        "the cluster's format version is {}, but this release reads versions 1 to {}; a node "
                        "cannot go back to an older release after `tabletdb upgrade finalize`",
                        required_version, supported_.newest);
  }
  return {};
}

Result<> VersionGate::make_version_error(FormatVersion version, std::string_view description) const {
  return make_refusal(ErrorCode::invalid_argument,
                      "{} needs format version {}, but the cluster is at version {}", description, version,
                      active_);
}

}  // namespace tabletdb
