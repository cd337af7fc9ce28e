// Replaces base/supported_version.cc, which the linker then leaves in its library.
#include "base/format_version.h"

namespace tabletdb {

const FormatVersion newest_supported_version = newest_format_version - 1;

}  // namespace tabletdb
