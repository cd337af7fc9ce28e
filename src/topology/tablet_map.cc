#include "topology/tablet_map.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <span>

namespace tabletdb::topology {

struct TabletMap::RangeNode {
  TabletPointer record;  // Null if there is none, or if the children cover the range.
  std::array<std::shared_ptr<RangeNode>, 2> children;
  bool is_covered = false;  // Every token of the range has a record in this subtree.
};

// A digital search tree: the bits of the id's hash select the path.
struct TabletMap::TableNode {
  TableId table;
  std::shared_ptr<RangeNode> root;
  std::array<std::shared_ptr<TableNode>, 2> children;
};

namespace {

using RangeNode = TabletMap::RangeNode;

// Bounds the nodes that a large insertion creates before it replaces them by those of the model.
constexpr std::size_t unshared_tablet_count = 1024;

// Creates the node, or copies it if it is shared.
// REQUIRES: the caller holds a copy of the map as it was before the change. A use count of 1 then means that
// this change created the node, and so that no other thread has seen it.
template <typename Node>
Node& make_exclusive(std::shared_ptr<Node>& node) {
  if (node.use_count() != 1) {
    node = node ? std::make_shared<Node>(*node) : std::make_shared<Node>();
  }
  return *node;
}

// The child, of the ancestor at `depth`, that leads to `range`.
std::size_t get_side(TabletRange range, std::uint8_t depth) {
  return (range.index >> (range.depth - depth - 1)) & 1;
}

bool is_covered(const RangeNode* node) { return node != nullptr && node->is_covered; }

struct Descent {
  const RangeNode* node = nullptr;
  const TabletPointer* inherited = nullptr;  // The deepest record strictly above `node`.
};

Descent descend(const RangeNode* root, TabletRange range) {
  Descent descent{.node = root};
  for (std::uint8_t depth = 0; descent.node != nullptr && depth < range.depth; ++depth) {
    if (descent.node->record) {
      descent.inherited = &descent.node->record;
    }
    descent.node = descent.node->children[get_side(range, depth)].get();
  }
  return descent;
}

// True if some token below `node` has no record, or only one that is older than `version`.
bool has_older_token(const RangeNode* node, bool is_inherited_older, RecordVersion version) {
  if (node == nullptr) {
    return is_inherited_older;
  }
  const bool is_older = node->record ? node->record->version < version : is_inherited_older;
  return has_older_token(node->children[0].get(), is_older, version) ||
         has_older_token(node->children[1].get(), is_older, version);
}

void update_coverage(RangeNode& node) {
  const bool are_children_covered = is_covered(node.children[0].get()) && is_covered(node.children[1].get());
  if (are_children_covered) {
    node.record = nullptr;
  }
  node.is_covered = are_children_covered || node.record != nullptr;
}

// Removes the records whose version is at most `version`.
void prune_subtree(std::shared_ptr<RangeNode>& pointer, RecordVersion version) {
  if (!pointer) {
    return;
  }
  RangeNode& node = make_exclusive(pointer);
  if (node.record && node.record->version <= version) {
    node.record = nullptr;
  }
  prune_subtree(node.children[0], version);
  prune_subtree(node.children[1], version);
  update_coverage(node);
  if (!node.record && !node.children[0] && !node.children[1]) {
    pointer = nullptr;
  }
}

void insert_record(std::shared_ptr<RangeNode>& pointer, std::uint8_t depth, const TabletPointer& tablet) {
  if (depth == tablet->range.depth) {
    prune_subtree(pointer, tablet->version);
    make_exclusive(pointer).record = tablet;
  } else {
    insert_record(make_exclusive(pointer).children[get_side(tablet->range, depth)], depth + 1, tablet);
  }
  update_coverage(*pointer);
}

// Visits only the nodes that this change has created. REQUIRES: as for make_exclusive.
void share_subtree(std::shared_ptr<RangeNode>& node, const std::shared_ptr<RangeNode>& model) {
  if (node.use_count() != 1 || !model) {
    return;
  }
  share_subtree(node->children[0], model->children[0]);
  share_subtree(node->children[1], model->children[1]);
  if (node->record == model->record && node->children == model->children) {
    node = model;
  }
}

bool are_ordered_and_disjoint(std::span<const TabletPointer> tablets) {
  return std::ranges::adjacent_find(tablets, [](const TabletPointer& left, const TabletPointer& right) {
           return left->table != right->table ||
                  left->range.get_last_token() >= right->range.get_first_token();
         }) == tablets.end();
}

// Returns `model` where that has the same records. REQUIRES: are_ordered_and_disjoint(tablets), and they are
// in one range of `depth`.
std::shared_ptr<RangeNode> build_subtree(std::span<const TabletPointer> tablets, std::uint8_t depth,
                                         const std::shared_ptr<RangeNode>& model) {
  if (tablets.empty()) {
    return nullptr;
  }
  RangeNode node;
  if (tablets.front()->range.depth == depth) {
    node.record = tablets.front();
  } else {
    const auto middle = std::ranges::partition_point(
        tablets, [depth](const TabletPointer& tablet) { return get_side(tablet->range, depth) == 0; });
    node.children = {build_subtree({tablets.begin(), middle}, depth + 1, model ? model->children[0] : model),
                     build_subtree({middle, tablets.end()}, depth + 1, model ? model->children[1] : model)};
  }
  update_coverage(node);
  return model && model->record == node.record && model->children == node.children
             ? model
             : std::make_shared<RangeNode>(std::move(node));
}

void append_records(const RangeNode* node, std::vector<TabletPointer>& tablets) {
  if (node == nullptr) {
    return;
  }
  if (node->record) {
    tablets.push_back(node->record);
  }
  append_records(node->children[0].get(), tablets);
  append_records(node->children[1].get(), tablets);
}

}  // namespace

std::vector<TabletPointer> TabletMap::insert_tablets(std::vector<TabletPointer> tablets,
                                                     const TabletMap* model) {
  const TabletMap original = *this;  // For make_exclusive.
  // A new table arrives whole, and inserting its tablets one by one would stall the shard.
  if (!tablets.empty() && find_root(tablets.front()->table) == nullptr && are_ordered_and_disjoint(tablets)) {
    const TableNode* model_node = model != nullptr ? model->find_table(tablets.front()->table) : nullptr;
    get_mutable_root(tablets.front()->table) =
        build_subtree(tablets, 0, model_node != nullptr ? model_node->root : nullptr);
    return tablets;
  }
  std::vector<TabletPointer> inserted;
  for (const auto batch : tablets | std::views::chunk(unshared_tablet_count)) {
    for (TabletPointer& tablet : batch) {
      const auto [node, inherited] = descend(find_root(tablet->table), tablet->range);
      if (has_older_token(node, inherited == nullptr || (*inherited)->version < tablet->version,
                          tablet->version)) {
        insert_record(get_mutable_root(tablet->table), 0, tablet);
        inserted.push_back(std::move(tablet));
      }
    }
    if (model != nullptr) {
      share_new_nodes(tables_, *model);
    }
  }
  std::erase_if(inserted, [this](const TabletPointer& tablet) {
    const RangeNode* node = descend(find_root(tablet->table), tablet->range).node;
    return node == nullptr || node->record != tablet;
  });
  return inserted;
}

void TabletMap::erase_table(TableId table) {
  if (find_root(table) != nullptr) {
    const TabletMap original = *this;  // For make_exclusive.
    get_mutable_root(table) = nullptr;
  }
}

TabletPointer TabletMap::find_tablet(TableId table, Token token) const {
  const auto [node, inherited] =
      descend(find_root(table), TabletRange::from_token(token, TabletRange::max_depth));
  if (node != nullptr) {
    return node->record;
  }
  return inherited != nullptr ? *inherited : nullptr;
}

std::vector<TabletPointer> TabletMap::list_tablets(TableId table, TabletRange range) const {
  const auto [node, inherited] = descend(find_root(table), range);
  std::vector<TabletPointer> tablets;
  if (inherited != nullptr && !is_covered(node)) {
    tablets.push_back(*inherited);
  }
  append_records(node, tablets);
  return tablets;
}

void TabletMap::share_new_nodes(const std::shared_ptr<TableNode>& node, const TabletMap& model) {
  if (node.use_count() != 1) {
    return;
  }
  if (const TableNode* model_node = model.find_table(node->table)) {
    share_subtree(node->root, model_node->root);
  }
  share_new_nodes(node->children[0], model);
  share_new_nodes(node->children[1], model);
}

const TabletMap::TableNode* TabletMap::find_table(TableId table) const {
  const TableNode* node = tables_.get();
  for (std::size_t path = hash_value(table); node != nullptr && node->table != table; path >>= 1) {
    node = node->children[path & 1].get();
  }
  return node;
}

const RangeNode* TabletMap::find_root(TableId table) const {
  const TableNode* node = find_table(table);
  return node != nullptr ? node->root.get() : nullptr;
}

std::shared_ptr<RangeNode>& TabletMap::get_mutable_root(TableId table) {
  std::shared_ptr<TableNode>* node = &tables_;
  for (std::size_t path = hash_value(table); *node && (*node)->table != table; path >>= 1) {
    node = &make_exclusive(*node).children[path & 1];
  }
  make_exclusive(*node).table = table;
  return (*node)->root;
}

}  // namespace tabletdb::topology
