#include "topology/metadata_guard.h"

#include <algorithm>

#include "runtime/condition.h"
#include "topology/metadata_keys.h"

namespace tabletdb::topology {

namespace {

constexpr Duration minority_poll_interval = 20ms;
constexpr int max_minority_poll_count = 100;

class GuardedStore final : public MetadataStore {
 public:
  GuardedStore(MetadataGuard& guard, MetadataStore& store) : guard_(guard), store_(store) {}

  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override {
    CO_RETURN_IF_ERROR(guard_.check_usable());
    co_return co_await store_.get_value(std::move(key), stop);
  }

  Task<Result<Listing>> list_prefix(std::string prefix, std::stop_token stop) override {
    CO_RETURN_IF_ERROR(guard_.check_usable());
    const Revision minimum = guard_.get_revision();
    CO_ASSIGN_OR_RETURN(Listing listing, co_await store_.list_prefix(std::move(prefix), stop));
    guard_.observe_revision(listing.revision, minimum);
    CO_RETURN_IF_ERROR(guard_.check_usable());
    co_return listing;
  }

  Task<Result<Revision>> commit(Transaction transaction, std::stop_token stop) override {
    const auto is_tablet = [](const KeyValue& entry) { return entry.key.starts_with(tablet_prefix); };
    for (int poll_count = 0; guard_.is_in_minority() && std::ranges::any_of(transaction.changes, is_tablet);
         ++poll_count) {
      co_await sleep_for(minority_poll_interval, stop);
      if (poll_count == max_minority_poll_count || stop.stop_requested()) {
        co_return make_refusal(
            ErrorCode::unavailable,
            "most nodes have not answered since this node started, so it changes no tablet; "
            "start or remove them");
      }
    }
    // A tablet change expects the record of the view, but a schema change expects what it has read from etcd.
    const auto is_schema = [](const KeyValue& entry) { return entry.key.starts_with(schema_prefix); };
    if (std::ranges::any_of(transaction.changes, is_schema)) {
      if (const auto listing = co_await list_prefix(std::string(recovery_prefix), stop); !listing) {
        co_return make_refusal(ErrorCode::unavailable, "{}", listing.error());
      }
    }
    CO_RETURN_IF_ERROR(guard_.check_usable());
    const bool has_put =
        std::ranges::any_of(transaction.changes, [](const KeyValue& entry) { return !!entry.value; });
    const Revision minimum = guard_.get_revision() + (has_put ? 1 : 0);
    transaction.conditions.push_back({.key = std::string(freeze_key)});
    CO_ASSIGN_OR_RETURN(const Revision revision, co_await store_.commit(std::move(transaction), stop));
    guard_.observe_revision(revision, minimum);
    co_return revision;
  }

  Task<Error> watch_prefix(std::string prefix, Revision revision, std::function<void(Listing)> on_changes,
                           std::stop_token stop) override {
    const auto observe_changes = [&](Listing changes) {
      guard_.observe_revision(changes.revision, 0);
      on_changes(std::move(changes));
    };
    co_return co_await store_.watch_prefix(std::move(prefix), revision, observe_changes, stop);
  }

  Task<Result<>> compact_history(Revision revision, std::stop_token stop) override {
    return store_.compact_history(revision, std::move(stop));
  }

 private:
  MetadataGuard& guard_;
  MetadataStore& store_;
};

}  // namespace

std::unique_ptr<MetadataStore> MetadataGuard::wrap_store(MetadataStore& store) {
  return std::make_unique<GuardedStore>(*this, store);
}

void MetadataGuard::set_verified(Revision revision) {
  revision_ = revision;
  has_revision_decreased_ = false;
  is_frozen_ = false;
  is_verified_ = true;
}

Result<> MetadataGuard::check_usable() const {
  if (is_frozen_ || has_revision_decreased_) {
    return make_refusal(ErrorCode::unavailable,
                        "etcd is older than the nodes' records, so the metadata is frozen until "
                        "`tabletdb metadata rebuild`");
  }
  if (!is_verified_) {
    return make_refusal(ErrorCode::unavailable, "this node has not reached etcd since its start");
  }
  return {};
}

void MetadataGuard::observe_revision(Revision revision, Revision minimum) {
  if (revision < minimum) {
    has_revision_decreased_ = true;
  }
  for (Revision highest = revision_; highest < revision;) {
    revision_.compare_exchange_weak(highest, revision);
  }
}

}  // namespace tabletdb::topology
