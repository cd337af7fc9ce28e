#pragma once

#include "model/partition_key_codec.h"

namespace tabletdb::cql {

// A key is a JSON object of its columns, as for INSERT JSON.
[[nodiscard]] PartitionKeyCodec create_json_key_codec();

}  // namespace tabletdb::cql
