// Chooses the range requests that list one prefix at one revision.
//
// etcd walks its index over the whole range of a request, whatever the limit, so pages that all end at the
// end of the prefix would take quadratic time. The gateway of etcd 3.4.16 returns at most 4 MiB.
#pragma once

#include "topology/etcd/etcd_protocol.h"

namespace tabletdb::topology::etcd {

class Pager {
 public:
  explicit Pager(const std::string& prefix);

  [[nodiscard]] const RangeRequest& get_request() const { return request_; }
  // Takes the response to get_request(). Returns false if it was the last page.
  [[nodiscard]] bool advance_past(const Response& page);
  // For a response that was too large. Returns false if the request was for one key.
  [[nodiscard]] bool reduce_limit();

 private:
  std::size_t prefix_size_;
  std::string prefix_end_;
  RangeRequest request_;
};

}  // namespace tabletdb::topology::etcd
