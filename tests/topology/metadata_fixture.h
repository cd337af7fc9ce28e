// Simulated nodes that have only their metadata objects, and one simulated etcd.
#pragma once

#include <deque>

#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"
#include "topology/catalog.h"
#include "topology/simulated_metadata_store.h"

namespace tabletdb::topology {

class MetadataFixture : public testing::Test {
 protected:
  struct Client {
    Client(simulation::SimulatedProcess& owner, SimulatedMetadataServer& server)
        : process(owner),
          runtime(process.get_runtime()),
          store(server.connect(runtime, [this] { return is_reachable; })),
          catalog(runtime, *store, view) {}

    [[nodiscard]] const Topology& get_topology() const { return *view.get_snapshot(); }

    simulation::SimulatedProcess& process;
    Runtime& runtime;
    bool is_reachable = true;
    std::unique_ptr<MetadataStore> store;
    TopologyView view;
    Catalog catalog;
  };

  explicit MetadataFixture(std::uint64_t seed = 1) : simulation(seed) {}

  Client& add_client() {
    return clients.emplace_back(simulation.start_process(fmt::format("10.0.0.{}", clients.size() + 1), 2),
                                server);
  }

  // Runs `task`, which may belong to any client: the simulator has one thread.
  template <typename T>
  T run(Task<T> task) {
    return simulation.run(client.runtime.executor, [&] { return std::move(task); });
  }

  static NodeRecord make_node(std::uint64_t number) {
    return {.id = {0, number},
            .name = fmt::format("node{}", number),
            .host = fmt::format("10.0.1.{}", number),
            .shard_count = 2,
            .capacity_bytes = gibibyte};
  }

  // Three nodes, and the keyspace "fleet".
  void create_cluster() {
    for (std::uint64_t number = 1; number <= 3; ++number) {
      ASSERT_TRUE(run(client.catalog.register_node(make_node(number), {})));
    }
    ASSERT_TRUE(run(create_keyspace(client)));
  }
  static Task<Result<>> create_keyspace(Client& creator) {
    return creator.catalog.create_keyspace({.name = "fleet", .replication_factor = 3}, {});
  }
  static Task<Result<TableId>> create_table(Client& creator, std::string name, std::uint32_t tablet_count = 4,
                                            TableState state = TableState::serving) {
    return creator.catalog.create_table(
        {.keyspace = "fleet", .name = std::move(name), .options = {.initial_tablet_count = tablet_count}},
        state, {}, {});
  }

  static TabletChange make_split(const TabletRecord& parent) {
    TabletChange change{parent, {parent, parent}};
    change.replacements[0].range = parent.range.get_child(0);
    change.replacements[1].range = parent.range.get_child(1);
    return change;
  }

  std::size_t count_keys(std::string_view prefix) {
    return run(client.store->list_prefix(std::string(prefix), {})).value().entries.size();
  }

  static std::vector<TabletRecord> list_tablets(const TopologyView& view, TableId table) {
    std::vector<TabletRecord> tablets;
    for (const TabletPointer& tablet : view.get_snapshot()->list_tablets(table)) {
      tablets.push_back(*tablet);
    }
    return tablets;
  }

  simulation::Simulation simulation;
  SimulatedMetadataServer server;
  std::deque<Client> clients;
  Client& client = add_client();
  Client& peer = add_client();
};

}  // namespace tabletdb::topology
