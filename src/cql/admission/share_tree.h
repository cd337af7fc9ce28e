// The hierarchy by which a shard divides its capacity: role, client, kind of request, connection. The active
// children of a node have equal shares, so more connections give a client no larger share, and more clients
// give a role none. A node exists while a connection or a request refers to it. Single shard.
#pragma once

#include <map>
#include <memory>
#include <string>

#include <boost/intrusive/set.hpp>

#include "cql/admission/excess_timer.h"
#include "cql/client_description.h"

namespace tabletdb::cql {

// The name of the client's node among the children of its role.
[[nodiscard]] std::string format_client_key(const ClientIdentity& client);

class ShareNode : public boost::intrusive::set_base_hook<> {
 public:
  using Pointer = std::shared_ptr<ShareNode>;

  ShareNode() = default;
  explicit ShareNode(Pointer parent) : parent_(std::move(parent)) {}
  ShareNode(const ShareNode&) = delete;
  ShareNode& operator=(const ShareNode&) = delete;
  ~ShareNode();

  // REQUIRES: all children of `parent` have the type Node.
  template <std::derived_from<ShareNode> Node = ShareNode>
  [[nodiscard]] static std::shared_ptr<Node> find_or_create_child(const Pointer& parent,
                                                                  const std::string& name) {
    const std::string key = '/' + name;  // Never empty.
    std::weak_ptr<ShareNode>& entry = parent->named_children_[key];
    Pointer child = entry.lock();
    if (!child) {
      child = std::make_shared<Node>(parent);
      child->name_ = key;
      entry = child;
    }
    return std::static_pointer_cast<Node>(std::move(child));
  }

  // These are for leaves. A leaf is active while it has requests, whether they run or not.
  void add_request();
  void remove_request();
  void change_running_cost(std::size_t removed_cost, std::size_t added_cost);
  void change_waiting_cost(std::size_t removed_cost, std::size_t added_cost);
  void set_waiting(bool should_wait);

  // The same on every node of the cluster.
  [[nodiscard]] std::uint64_t hash_name() const { return std::hash<std::string>()(name_); }
  // Of the subtree.
  [[nodiscard]] bool has_requests() const { return active_count_ > 0; }
  [[nodiscard]] bool is_waiting() const { return is_linked(); }
  [[nodiscard]] std::size_t get_running_cost() const { return running_cost_; }
  [[nodiscard]] std::size_t get_total_cost() const { return running_cost_ + waiting_cost_; }
  // The node's share is the capacity divided by this. An inactive node is counted as active.
  [[nodiscard]] std::size_t compute_share_divisor() const;
  // Follows the waiting child with the lowest running cost at each level; among equal ones, that whose cost
  // changed longest ago. Null if no leaf waits.
  [[nodiscard]] ShareNode* find_next_leaf();
  // Used only in the node of a client.
  [[nodiscard]] ExcessTimer& get_excess_timer() { return excess_timer_; }
  [[nodiscard]] const ExcessTimer& get_excess_timer() const { return excess_timer_; }

 private:
  struct HasLowerCost {
    bool operator()(const ShareNode& left, const ShareNode& right) const {
      return left.running_cost_ < right.running_cost_;
    }
  };

  Pointer parent_;
  std::size_t active_count_ = 0;  // Of requests in a leaf, and otherwise of children.
  std::size_t running_cost_ = 0;
  std::size_t waiting_cost_ = 0;
  boost::intrusive::multiset<ShareNode, boost::intrusive::compare<HasLowerCost>> waiting_children_;
  ExcessTimer excess_timer_;
  std::string name_;  // Empty for the root and the leaves.
  std::map<std::string, std::weak_ptr<ShareNode>> named_children_;
};

}  // namespace tabletdb::cql
