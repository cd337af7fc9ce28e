#include "cql/execution/statement_order.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "model/token.h"

namespace tabletdb::cql {

namespace {

using topology::ChangeKind;
using topology::StatementChange;

// These bound the size of a record. Above them it is less exact, which only causes more challenges.
constexpr std::size_t max_change_count = 64;
constexpr std::size_t max_change_property_count = 2048;
constexpr std::size_t max_record_property_count = 4 * max_change_property_count;
constexpr std::size_t max_copy_id_count = 256;
// An application can time out while its driver still waits, and would answer a challenge. This only chooses
// between a challenge and a refusal.
constexpr WallTime::duration min_application_timeout = 1s;

std::uint32_t compute_digest(BytesView bytes) { return static_cast<std::uint32_t>(compute_token(bytes)); }

void normalize_properties(std::vector<std::uint32_t>& digests) {
  std::ranges::sort(digests);
  digests.erase(std::ranges::unique(digests).begin(), digests.end());
}

void limit_properties(StatementChange& change) {
  if (change.property_digests.size() > max_change_property_count) {
    change.property_digests.clear();
  }
}

bool is_whole_object_change(const StatementChange& change) { return change.property_digests.empty(); }

bool covers_properties(const StatementChange& outer, const StatementChange& inner) {
  return is_whole_object_change(outer) ||
         (!is_whole_object_change(inner) &&
          std::ranges::includes(outer.property_digests, inner.property_digests));
}

// A statement that is ordered after the result is ordered after both.
void merge_change(StatementChange& merged, const StatementChange& other) {
  if (merged.request.connection_id != other.request.connection_id) {
    merged.request.connection_id = 0;
  }
  merged.request.sequence = std::max(merged.request.sequence, other.request.sequence);
  merged.max_send_time = std::max(merged.max_send_time, other.max_send_time);
  merged.client_timestamp =
      merged.client_host == other.client_host && merged.client_timestamp && other.client_timestamp
          ? std::max(merged.client_timestamp, other.client_timestamp)
          : std::nullopt;
  merged.kind = std::max(merged.kind, other.kind);
  std::ranges::copy(other.property_digests, std::back_inserter(merged.property_digests));
  normalize_properties(merged.property_digests);
  limit_properties(merged);
}

// Merges the oldest changes, but none of some properties with one of the whole object.
void limit_changes(std::vector<StatementChange>& changes) {
  const auto add_properties = [](std::size_t count, const StatementChange& change) {
    return count + change.property_digests.size();
  };
  while (changes.size() > max_change_count ||
         std::ranges::fold_left(changes, 0UZ, add_properties) > max_record_property_count) {
    const auto are_alike = [&](std::size_t left, std::size_t right) {
      return is_whole_object_change(changes[left]) == is_whole_object_change(changes[right]);
    };
    const std::size_t removed_index = are_alike(0, 1) ? 1 : 2;
    merge_change(changes[are_alike(0, removed_index) ? 0 : 1], changes[removed_index]);
    changes.erase(changes.begin() + static_cast<std::ptrdiff_t>(removed_index));
  }
}

}  // namespace

StatementOrder::StatementOrder(ClientSession session, StatementChange change,
                               const std::vector<std::string>& properties, std::optional<Challenge> challenge)
    : session_(std::move(session)), change_(std::move(change)), challenge_(std::move(challenge)) {
  std::ranges::transform(properties, std::back_inserter(change_.property_digests), compute_digest);
  normalize_properties(change_.property_digests);
}

OrderCheck StatementOrder::check_record(const topology::StatementRecord& record, bool is_changed) const {
  OrderCheck check;
  for (const StatementChange& other : record.changes) {
    if (is_changed ? !conflicts_with(other) : !is_whole_object_change(other)) {
      continue;
    }
    check.conflicting_changes.push_back(other);
    if (!is_ordered_after(other)) {
      check.verdict = OrderVerdict::unproven;
    }
  }
  if (check.verdict == OrderVerdict::unproven && is_overtaken_by(check.conflicting_changes.back())) {
    check.verdict = OrderVerdict::overtaken;
  }
  if (is_changed && is_copy(record)) {
    check.verdict = OrderVerdict::copy;
  }
  return check;
}

void StatementOrder::add_to_record(topology::StatementRecord& record, bool has_effect) const {
  if (has_effect || change_.kind == ChangeKind::removal) {
    const ChangeKind kind = has_effect ? change_.kind : ChangeKind::removal_without_effect;
    std::erase_if(record.changes,
                  [&](const StatementChange& other) { return other.kind <= kind && replaces(other); });
    record.changes.emplace_back(change_).kind = kind;
    limit_properties(record.changes.back());
    limit_changes(record.changes);
  }
  std::vector<topology::CopyId>& ids = record.copy_ids;
  if (change_.client_timestamp && !std::ranges::binary_search(ids, get_copy_id())) {
    ids.insert(std::ranges::upper_bound(ids, get_copy_id()), get_copy_id());
    if (ids.size() > max_copy_id_count) {
      ids.erase(ids.begin());
    }
  }
}

// If the statement is earlier than a change, or can be a copy of it, more delayed requests can follow it. An
// answer is sent after the challenge, which is a time that the timestamp of that change relates to its clock.
Challenge StatementOrder::build_challenge(Bytes key, const OrderCheck& check, WallTime now) const {
  Challenge challenge{.key = std::move(key),
                      .client_timestamp = change_.client_timestamp,
                      .min_answer_timestamp = change_.client_timestamp.value_or(no_timestamp),
                      .min_send_time = now};
  for (const StatementChange& other : check.conflicting_changes) {
    challenge.earlier_requests.push_back(other.request);
    const bool is_earlier = other.client_timestamp >= change_.client_timestamp;
    if (!was_sent_after(other) && has_same_clock(other) &&
        (is_earlier || may_be_unrecognized_copy_of(other))) {
      const Timestamp age = (now - std::min(now, other.max_send_time)).count();
      // Every repeated removal is a possible copy. With the full age, a slower clock at the same address
      // could not answer until the record expires.
      const Timestamp min_elapsed = is_earlier ? age : age / 2;
      challenge.min_answer_timestamp = std::max(
          challenge.min_answer_timestamp, clamp_client_timestamp(*other.client_timestamp) + min_elapsed);
    }
  }
  return challenge;
}

bool StatementOrder::conflicts_with(const StatementChange& other) const {
  const auto is_changed_by_other = [&](std::uint32_t digest) {
    return std::ranges::binary_search(other.property_digests, digest);
  };
  return is_whole_object_change(other) ||
         std::ranges::any_of(change_.property_digests, is_changed_by_other) ||
         (change_.kind == ChangeKind::removal && is_changed_by_other(compute_digest(rows_property)));
}

bool StatementOrder::is_ordered_after(const StatementChange& other) const {
  if (challenge_ && std::ranges::contains(challenge_->earlier_requests, other.request)) {
    return true;
  }
  // A speculative execution is sent after the first, and on another connection.
  if (may_be_unrecognized_copy_of(other)) {
    return session_.copy_behavior != CopyBehavior::new_timestamp && was_sent_after(other);
  }
  const bool is_restore = other.client_host.empty() && other.client_timestamp;
  return was_sent_after(other) || precedes_challenge(other) ||
         ((is_restore || has_same_clock(other)) && other.client_timestamp < change_.client_timestamp);
}

// Only a removal undoes writes, which leave no record. One without effect that precedes the challenge is
// harmless: it has found its object as another removal left it.
bool StatementOrder::may_be_unrecognized_copy_of(const StatementChange& other) const {
  const bool has_copy_id =
      session_.copy_behavior == CopyBehavior::shared_timestamp && change_.client_timestamp;
  const ChangeKind min_kind =
      precedes_challenge(other) ? ChangeKind::removal : ChangeKind::removal_without_effect;
  return change_.kind == ChangeKind::removal && !has_copy_id && covers_properties(other, change_) &&
         other.kind >= min_kind;
}

bool StatementOrder::was_sent_after(const StatementChange& other) const {
  return other.max_send_time < session_.min_send_time ||
         (other.request.connection_id == change_.request.connection_id &&
          other.request.sequence < change_.request.sequence);
}

bool StatementOrder::precedes_challenge(const StatementChange& other) const {
  return challenge_ && other.max_send_time < challenge_->min_send_time;
}

bool StatementOrder::has_same_clock(const StatementChange& other) const {
  return other.client_host == change_.client_host && other.client_timestamp && change_.client_timestamp;
}

bool StatementOrder::is_overtaken_by(const StatementChange& other) const {
  const Timestamp timestamp = clamp_client_timestamp(change_.client_timestamp.value_or(0));
  if (has_same_clock(other) && timestamp + min_application_timeout.count() >= *other.client_timestamp) {
    return false;
  }
  WallTime send_time = change_.max_send_time;
  if (change_.client_timestamp && (session_.min_lag || has_same_clock(other))) {
    send_time = std::min(send_time, WallTime(WallTime::duration(timestamp + session_.min_lag.value_or(0))));
  }
  return other.max_send_time != WallTime::max() && send_time < other.max_send_time - min_application_timeout;
}

// The Python driver answers a challenge even after another execution has returned.
bool StatementOrder::is_copy(const topology::StatementRecord& record) const {
  const std::vector<topology::CopyId>& ids = record.copy_ids;
  return change_.client_timestamp &&
         (std::ranges::binary_search(ids, get_copy_id()) ||
          (has_challenged_timestamp() && ids.size() >= max_copy_id_count && get_copy_id() < ids.front()));
}

// True if each statement that is ordered after this one is also ordered after `other`.
bool StatementOrder::replaces(const StatementChange& other) const {
  const bool has_earlier_timestamp =
      has_same_clock(other) ? other.client_timestamp >= change_.client_timestamp : has_challenged_timestamp();
  return covers_properties(change_, other) && !has_earlier_timestamp && is_ordered_after(other);
}

bool StatementOrder::has_challenged_timestamp() const {
  return challenge_ && change_.client_timestamp && challenge_->client_timestamp == change_.client_timestamp;
}

topology::CopyId StatementOrder::get_copy_id() const {
  return {change_.client_timestamp.value_or(no_timestamp),
          compute_digest(encode(change_.kind) + encode(change_.property_digests))};
}

}  // namespace tabletdb::cql
