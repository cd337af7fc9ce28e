// A challenge is an error after which a driver sends its request to the same node again, unless the
// application has stopped waiting for it. The answer can arrive on another connection, so the shards of a
// node share this registry. Thread-safe.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "model/partition.h"
#include "topology/statement_record.h"

namespace tabletdb::cql {

struct Challenge {
  Bytes key;  // A digest of the client's host and the statement.
  std::optional<Timestamp> client_timestamp;
  // A request with another timestamp is an answer only from this one on. Earlier ones were already in flight.
  Timestamp min_answer_timestamp = no_timestamp;
  WallTime min_send_time;                             // Of the challenge.
  std::vector<topology::RequestId> earlier_requests;  // They had committed by then.
};

class ChallengeRegistry {
 public:
  // Call just before the challenge is sent.
  void insert_challenge(Challenge challenge, TimePoint now);
  // Returns the newest challenge that a request can answer, but prefers one with its timestamp. Call when the
  // request arrives. A challenge is not consumed, because concurrent requests can take each other's, but it
  // proves nothing about the change that its answer commits.
  [[nodiscard]] std::optional<Challenge> find_challenge(BytesView key,
                                                        std::optional<Timestamp> client_timestamp,
                                                        TimePoint now);

 private:
  void remove_expired_challenges(TimePoint now);

  std::mutex mutex_;
  std::deque<std::pair<TimePoint, Challenge>> challenges_;  // With their expiry times; the oldest is first.
};

}  // namespace tabletdb::cql
