// An object file of its own, so that a program can replace the definition; see tests/upgrade.
#include "base/format_version.h"

namespace tabletdb {

const FormatVersion newest_supported_version = newest_format_version;

}  // namespace tabletdb
