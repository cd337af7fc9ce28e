#include "base/format_registry.h"

namespace tabletdb {

namespace {

std::vector<RegisteredFormat>& get_format_registry() {
  static std::vector<RegisteredFormat> formats;
  return formats;
}

}  // namespace

const std::vector<RegisteredFormat>& list_registered_formats() { return get_format_registry(); }

bool append_registered_format(const RegisteredFormat& format) noexcept {
  get_format_registry().push_back(format);
  return true;
}

}  // namespace tabletdb
