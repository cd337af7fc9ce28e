// Decides whether a schema or role statement may follow the recorded changes of an object. It may if its
// client provably still waited for it after each conflicting change was sent. Otherwise that change can be a
// repetition of it, and the client gets a challenge. journal/order-of-schema-statements.md has the proofs.
// Does no I/O.
#pragma once

#include "cql/execution/challenge_registry.h"
#include "cql/execution/client_session.h"

namespace tabletdb::cql {

// The property of a table that TRUNCATE changes. It conflicts with every removal.
inline constexpr std::string_view rows_property = "the rows";

// Each verdict overrides the previous ones.
enum class OrderVerdict : std::uint8_t {
  ordered,
  unproven,   // The answer to a challenge can prove the order.
  overtaken,  // A conflicting change was sent so much later that the application has probably timed out.
  copy,       // Another execution of this request has committed.
};

struct OrderCheck {
  OrderVerdict verdict = OrderVerdict::ordered;
  std::vector<topology::StatementChange> conflicting_changes;
};

class StatementOrder {
 public:
  // `change` is that of the statement, without its property digests. `challenge` is the one that it answers.
  StatementOrder(ClientSession session, topology::StatementChange change,
                 const std::vector<std::string>& properties, std::optional<Challenge> challenge);

  // `is_changed` is false for an object that encloses the one which the statement changes.
  [[nodiscard]] OrderCheck check_record(const topology::StatementRecord& record, bool is_changed) const;
  // Adds the statement, and removes the changes for which it now stands.
  void add_to_record(topology::StatementRecord& record, bool has_effect) const;
  // `now` is a lower bound of the cluster time.
  [[nodiscard]] Challenge build_challenge(Bytes key, const OrderCheck& check, WallTime now) const;

  [[nodiscard]] const topology::StatementChange& get_change() const { return change_; }
  [[nodiscard]] const std::optional<Challenge>& get_challenge() const { return challenge_; }

 private:
  [[nodiscard]] bool conflicts_with(const topology::StatementChange& other) const;
  [[nodiscard]] bool is_ordered_after(const topology::StatementChange& other) const;
  [[nodiscard]] bool may_be_unrecognized_copy_of(const topology::StatementChange& other) const;
  [[nodiscard]] bool was_sent_after(const topology::StatementChange& other) const;
  [[nodiscard]] bool precedes_challenge(const topology::StatementChange& other) const;
  [[nodiscard]] bool has_same_clock(const topology::StatementChange& other) const;
  [[nodiscard]] bool is_overtaken_by(const topology::StatementChange& other) const;
  [[nodiscard]] bool is_copy(const topology::StatementRecord& record) const;
  [[nodiscard]] bool replaces(const topology::StatementChange& other) const;
  [[nodiscard]] bool has_challenged_timestamp() const;
  [[nodiscard]] topology::CopyId get_copy_id() const;

  ClientSession session_;  // At the statement's arrival.
  topology::StatementChange change_;
  std::optional<Challenge> challenge_;
};

}  // namespace tabletdb::cql
