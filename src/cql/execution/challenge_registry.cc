#include "cql/execution/challenge_registry.h"

#include <ranges>

namespace tabletdb::cql {

namespace {

// Also lets an application repeat the statement whose driver does not.
constexpr Duration challenge_lifetime = 10s;
constexpr std::size_t max_challenge_count = 4096;

}  // namespace

void ChallengeRegistry::insert_challenge(Challenge challenge, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  challenges_.emplace_back(now + challenge_lifetime, std::move(challenge));
  remove_expired_challenges(now);
}

std::optional<Challenge> ChallengeRegistry::find_challenge(BytesView key,
                                                           std::optional<Timestamp> client_timestamp,
                                                           TimePoint now) {
  const std::scoped_lock lock(mutex_);
  remove_expired_challenges(now);
  std::optional<Challenge> newest;
  for (const Challenge& challenge : challenges_ | std::views::values | std::views::reverse) {
    if (challenge.key != key) {
      continue;
    }
    if (challenge.client_timestamp == client_timestamp) {
      return challenge;
    }
    if (!newest && challenge.client_timestamp && client_timestamp >= challenge.min_answer_timestamp) {
      newest = challenge;
    }
  }
  return newest;
}

void ChallengeRegistry::remove_expired_challenges(TimePoint now) {
  while (challenges_.size() > max_challenge_count ||
         (!challenges_.empty() && challenges_.front().first <= now)) {
    challenges_.pop_front();
  }
}

}  // namespace tabletdb::cql
