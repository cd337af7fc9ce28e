#include "topology/etcd/etcd_pager.h"

#include <algorithm>

namespace tabletdb::topology::etcd {

namespace {

// A small first page finds a member that responds.
constexpr std::size_t first_page_key_count = 256;
constexpr std::size_t max_page_key_count = 4096;
constexpr std::size_t target_page_bytes = 2 * mebibyte;
// A range ends with the keys that share the common prefix of the previous page, without this many characters.
// The key of a tablet ends in binary digits, so such a range has about 16 pages.
constexpr std::size_t range_suffix_size = 3;

std::size_t compute_page_limit(const std::vector<KeyValue>& entries) {
  std::size_t byte_count = 1;
  for (const KeyValue& entry : entries) {
    byte_count += entry.key.size() + (entry.value ? entry.value->size() : 0);
  }
  return std::clamp(target_page_bytes * entries.size() / byte_count, 1UZ, max_page_key_count);
}

}  // namespace

Pager::Pager(const std::string& prefix)
    : prefix_size_(prefix.size()),
      prefix_end_(compute_prefix_end(prefix)),
      request_{prefix, prefix_end_, first_page_key_count} {}

bool Pager::advance_past(const Response& page) {
  if (request_.revision == 0) {
    request_.revision = page.revision;
  }
  if (!page.has_more) {
    request_.key = std::exchange(request_.range_end, prefix_end_);
    return request_.key != prefix_end_;
  }
  const std::string& last_key = page.entries.back().key;
  const std::size_t common_size =
      std::ranges::mismatch(last_key, page.entries.front().key).in1 - last_key.begin();
  if (common_size > prefix_size_ + range_suffix_size) {
    request_.range_end = compute_prefix_end(last_key.substr(0, common_size - range_suffix_size));
  }
  request_.key = last_key + '\0';
  request_.limit = compute_page_limit(page.entries);
  return true;
}

bool Pager::reduce_limit() { return std::exchange(request_.limit, (request_.limit + 3) / 4) > 1; }

}  // namespace tabletdb::topology::etcd
