#pragma once

#include "base/endpoint.h"
#include "model/ids.h"

namespace tabletdb {

// The target of an internode call.
struct ShardAddress {
  NodeId node;
  Endpoint endpoint;
  ShardIndex shard = 0;
};

// The response of a call that returns nothing but success.
struct Acknowledgement {};

}  // namespace tabletdb
