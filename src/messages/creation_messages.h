#pragma once

#include "topology/records.h"

namespace tabletdb::messages {

// Succeeds once the replicas of a new table that are in the receiver's view and on its shard admit writes.
struct AwaitWritableRequest {
  static constexpr std::string_view verb = "replica.await_writable";
  using Response = Acknowledgement;

  TableId table;
};

}  // namespace tabletdb::messages
