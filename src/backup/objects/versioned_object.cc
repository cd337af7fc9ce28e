#include "backup/objects/versioned_object.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include <xxhash.h>

#include "runtime/retry.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view promise_extension = ".promise";
constexpr std::string_view version_extension = ".version";
// Before a write. On a full volume, the removal of the older ones frees the space for it.
constexpr std::size_t retained_version_count = 2;
constexpr std::uint64_t rounds_per_epoch = 16;
constexpr std::size_t max_version_attempt_count = 32;
// Two writers that retry at once would keep outbidding each other.
constexpr RetryPolicy ballot_retry_policy{10ms, 1500ms, max_version_attempt_count};

// An object is the XXH3-64 of the contents, and the contents.
Bytes add_version_checksum(BytesView contents) {
  Bytes object;
  ByteWriter(object).write_little_endian<std::uint64_t>(XXH3_64bits(contents.data(), contents.size()));
  return object.append(contents);
}

// The keys sort by ballot. Both lists are ascending.
struct BallotListing {
  std::vector<std::string> promise_keys;
  std::vector<std::string> version_keys;
  std::optional<std::uint64_t> max_round;
};

std::uint64_t parse_leading_number(std::string_view name) {
  std::uint64_t number = 0;
  std::from_chars(name.begin(), name.end(), number);
  return number;
}

Task<Result<BallotListing>> list_ballots(ObjectStore& store, std::string directory, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await store.list_objects(directory, stop));
  BallotListing listing;
  for (const std::string& key : objects | std::views::keys) {
    const std::string_view name = std::string_view(key).substr(directory.size() + 1);
    const std::uint64_t round = parse_leading_number(name);
    if (name.starts_with(fmt::format("{:020}-", round)) &&
        (name.ends_with(promise_extension) || name.ends_with(version_extension))) {
      (name.ends_with(promise_extension) ? listing.promise_keys : listing.version_keys).push_back(key);
      listing.max_round = std::max(listing.max_round.value_or(0), round);
    }
  }
  co_return listing;
}

// Fails with `not_found` if the version has been deleted since the listing.
Task<Result<std::optional<Bytes>>> read_listed_version(ObjectStore& store, const BallotListing& listing,
                                                       std::stop_token stop) {
  if (listing.version_keys.empty()) {
    co_return std::nullopt;
  }
  const std::string& key = listing.version_keys.back();
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await store.read_whole_object(key, stop));
  Bytes contents = object.substr(std::min(object.size(), sizeof(std::uint64_t)));
  if (add_version_checksum(contents) != object) {
    co_return make_error(ErrorCode::corruption, "{} does not match its checksum", store.describe_object(key));
  }
  co_return contents;
}

// One attempt to change the value. Its steps fail with `not_found` if another writer has a higher ballot.
class Ballot {
 public:
  Ballot(ObjectStore& store, std::string directory, std::stop_token stop)
      : store_(store), directory_(std::move(directory)), stop_(std::move(stop)) {}

  // Returns the contents from which the next version must derive.
  Task<Result<std::optional<Bytes>>> prepare(std::uint64_t nonce) {
    CO_ASSIGN_OR_RETURN(round_, co_await select_round());
    key_prefix_ = fmt::format("{}/{:020}-{:016x}", directory_, round_, nonce);
    if (round_ % rounds_per_epoch == 0) {
      CO_RETURN_IF_ERROR(co_await store_.put_whole_object(get_epoch_key(get_epoch()), Bytes(), stop_));
    }
    CO_RETURN_IF_ERROR(co_await store_.put_whole_object(get_promise_key(), Bytes(), stop_));
    CO_ASSIGN_OR_RETURN(listing_, co_await list_ballots(store_, directory_, stop_));
    CO_ASSIGN_OR_RETURN(auto contents, co_await read_listed_version(store_, listing_, stop_));
    // Only the deletions of a higher ballot can have hidden a version from the listing.
    CO_RETURN_IF_ERROR(co_await check_is_highest());
    co_await delete_earlier_objects(retained_version_count);
    co_return contents;
  }

  Task<Result<>> commit(Bytes contents) {
    const std::string key = key_prefix_ + std::string(version_extension);
    const Bytes object = add_version_checksum(contents);
    Result<> result = co_await store_.put_whole_object(key, object, stop_);
    if (!result && result.error().code == ErrorCode::io && listing_.version_keys.size() > 1) {
      co_await delete_earlier_objects(1);
      result = co_await store_.put_whole_object(key, object, stop_);
    }
    CO_RETURN_IF_ERROR(result);
    co_return co_await check_is_highest();
  }

 private:
  [[nodiscard]] std::string get_promise_key() const { return key_prefix_ + std::string(promise_extension); }

  [[nodiscard]] std::uint64_t get_epoch() const { return round_ / rounds_per_epoch; }
  [[nodiscard]] std::string get_epoch_directory() const { return directory_ + "-epochs"; }
  [[nodiscard]] std::string get_epoch_key(std::uint64_t epoch) const {
    return fmt::format("{}/{}", get_epoch_directory(), epoch);
  }

  // No round is skipped within an epoch, and no epoch, so each epoch up to the highest ballot has its marker.
  Task<Result<std::uint64_t>> select_round() {
    CO_ASSIGN_OR_RETURN(const BallotListing listing, co_await list_ballots(store_, directory_, stop_));
    if (listing.max_round) {
      co_return *listing.max_round + 1;
    }
    // The operator may have deleted the directory, and not the markers.
    std::uint64_t epoch = 0;
    const auto skip_epoch = [&](std::string_view key, std::uint64_t /*size_bytes*/) {
      epoch = std::max(epoch, parse_leading_number(key.substr(key.rfind('/') + 1)) + 1);
    };
    CO_RETURN_IF_ERROR(co_await store_.visit_objects(get_epoch_directory(), skip_epoch, stop_));
    const std::uint64_t round = epoch * rounds_per_epoch;
    co_return round;
  }

  Task<Result<>> check_is_highest() {
    CO_ASSIGN_OR_RETURN(const BallotListing listing, co_await list_ballots(store_, directory_, stop_));
    if (!listing.promise_keys.empty() && listing.promise_keys.back() == get_promise_key()) {
      const auto marker_bytes = co_await store_.get_object_size(get_epoch_key(get_epoch() + 1), stop_);
      if (!marker_bytes && marker_bytes.error().code == ErrorCode::not_found) {
        co_return {};
      }
      CO_RETURN_IF_ERROR(marker_bytes);
    }
    co_return make_error(ErrorCode::not_found, "another writer has a higher ballot");
  }

  // Ends at the first failure. The next ballot deletes what remains.
  Task<> delete_earlier_objects(std::size_t version_count) {
    std::vector<std::string> keys = listing_.promise_keys;
    std::erase_if(keys, [this](const std::string& key) {
      return parse_leading_number(key.substr(directory_.size() + 1)) / rounds_per_epoch >= get_epoch();
    });
    const std::vector<std::string>& versions = listing_.version_keys;
    keys.append_range(versions |
                      std::views::take(versions.size() - std::min(versions.size(), version_count)));
    for (const std::string& key : keys) {
      if (const Result<> result = co_await store_.delete_object(key, stop_); !result) {
        break;
      }
    }
  }

  ObjectStore& store_;
  std::string directory_;
  std::stop_token stop_;
  std::uint64_t round_ = 0;
  std::string key_prefix_;
  BallotListing listing_;  // From after the promise.
};

std::unexpected<Error> make_contention_error(const ObjectStore& store, std::string_view directory) {
  return make_error(ErrorCode::unavailable, "{} has changed during each of {} attempts",
                    store.describe_object(directory), max_version_attempt_count);
}

}  // namespace

Task<Result<std::optional<Bytes>>> read_newest_version(ObjectStore& store, std::string directory,
                                                       std::stop_token stop) {
  for (std::size_t attempt = 0; attempt < max_version_attempt_count; ++attempt) {
    CO_ASSIGN_OR_RETURN(const BallotListing listing, co_await list_ballots(store, directory, stop));
    auto contents = co_await read_listed_version(store, listing, stop);
    if (contents || contents.error().code != ErrorCode::not_found) {
      co_return contents;
    }
  }
  co_return make_contention_error(store, directory);
}

Task<Result<>> write_next_version(ObjectStore& store, std::string directory, Random& random,
                                  VersionChange change, std::stop_token stop) {
  Retry retry(random, ballot_retry_policy, stop);
  for (bool may_retry = true; may_retry;) {
    Ballot ballot(store, directory, stop);
    auto contents = co_await ballot.prepare(random());
    Result<> result = contents.transform([](const std::optional<Bytes>&) {});
    if (result) {
      CO_ASSIGN_OR_RETURN(Bytes new_contents, co_await change(*std::move(contents)));
      result = co_await ballot.commit(std::move(new_contents));
    }
    if (result || result.error().code != ErrorCode::not_found) {
      co_return result;
    }
    may_retry = co_await retry.wait();
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  co_return make_contention_error(store, directory);
}

}  // namespace tabletdb::backup
