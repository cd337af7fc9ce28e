"""Checks with Porcupine that registers and counters stay linearizable under faults during a scale-out."""

import argparse
import random
import sys
import time
from pathlib import Path

from tools.demo.processes import PeriodicThread
from tools.faults import transactions
from tools.faults.damage import DAMAGE_FAULTS
from tools.faults.environment import Environment
from tools.faults.harness import run_harness
from tools.faults.injection import FAULTS, Injector
from tools.faults.maintenance import Maintenance
from tools.faults.network import drop_packets
from tools.faults.settings import Settings
from tools.support.local_cluster import open_driver_session

INITIAL_NODE_COUNT = 4
ADDED_NODE_COUNT = 2
# A pause between a promise and a proposal lets one round overtake another.
FAULT_NAMES = ["pause_node"] * 6 + ["isolate_node", "partition_node", "kill_node", "step_clock"]
LAST_FAULT_NAME = "empty_disk"
MAX_HOLD_SECONDS = 1.5
FAULT_INTERVAL_SECONDS = 0.5
COMMAND_INTERVAL_SECONDS = 0.1
# The added nodes need over 100 s for their share of the filler table at this rate.
FILLER_ROW_COUNT = 600
FILLER_ROW_BYTES = 64_000
STREAM_BYTES_PER_SECOND = 100_000
REQUIRED_COUNTS = (
    "operation complete_run ok",
    "operation tablet move ok",
    *(f"fault {name} during a scale-out" for name in {*FAULT_NAMES, LAST_FAULT_NAME}),
)


def isolate_node(injector: Injector) -> None:
    """Unlike partition_node, which can affect only etcd, it always cuts the node off from its peers."""
    node, *others = injector.nodes
    with injector.record_fault([node]), drop_packets([node.host], [other.host for other in others], False):
        injector.hold_fault()


def create_filler_table(environment: Environment) -> None:
    generator = random.Random(environment.settings.seed)
    with open_driver_session(environment.list_nodes()) as session:
        replication = {"class": "SimpleStrategy", "replication_factor": 3}
        session.execute(f"CREATE KEYSPACE filler WITH replication = {replication}")
        session.execute(
            "CREATE TABLE filler.rows (id int PRIMARY KEY, value blob) WITH tablets = {'initial_count': 32}"
        )
        insert = session.prepare("INSERT INTO filler.rows (id, value) VALUES (?, ?)")
        for index in range(FILLER_ROW_COUNT):
            session.execute(insert, (index, generator.randbytes(FILLER_ROW_BYTES)))
    environment.cluster.run("flush")


def count_filler_replicas(environment: Environment, node_names: set[str]) -> int:
    tablets = environment.retry_command("tablet", "list", "filler")["tablets"]
    return sum(replica["node"] in node_names for tablet in tablets for replica in tablet["replicas"])


def run_scale_out(environment: Environment) -> None:
    generator = random.Random(environment.settings.seed)
    initial_names = set(environment.disks)
    environment.cluster.run("throttle", f"--stream={STREAM_BYTES_PER_SECOND}")
    start_time = time.time()
    environment.add_nodes(ADDED_NODE_COUNT)
    added_names = environment.disks.keys() - initial_names
    maintenance = Maintenance(environment, transactions.KEYSPACE)
    commands = PeriodicThread(maintenance.run_random_command, COMMAND_INTERVAL_SECONDS)
    faults = FAULTS | {"isolate_node": isolate_node}
    for name in generator.sample(FAULT_NAMES, len(FAULT_NAMES)):
        faults[name](Injector(environment, generator, name, MAX_HOLD_SECONDS))
        time.sleep(FAULT_INTERVAL_SECONDS)
    injector = Injector(environment, generator, LAST_FAULT_NAME, MAX_HOLD_SECONDS)
    with injector.record_fault([injector.target_node]):
        is_rebuilt = DAMAGE_FAULTS[LAST_FAULT_NAME](injector)
    replica_count = count_filler_replicas(environment, added_names)
    environment.retry_command("throttle", "--stream=0")
    environment.wait_for_progress(is_rebuilt, "the rebuild has ended")
    commands.stop()
    environment.wait_for_progress(
        lambda: count_filler_replicas(environment, added_names) > replica_count,
        "the scale-out has continued after the last fault",
    )
    environment.record_operation("scale_out", start_time)


def run_scenario(environment: Environment) -> None:
    start_time = time.time()
    environment.start_cluster()
    create_filler_table(environment)
    with transactions.check_transactions(environment):
        run_scale_out(environment)
    environment.require_running_nodes()
    environment.record_operation("complete_run", start_time)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tools.faults.linearizability", description=__doc__)
    parser.add_argument("transaction_program", type=Path, help="The build of tools/transactions")
    parser.add_argument("--seed", type=int, default=Settings.seed, help="Selects the faults")
    parser.add_argument("--output-directory", type=Path, help="A new directory for the logs")
    settings = Settings(nodes=INITIAL_NODE_COUNT, **vars(parser.parse_args()))
    return run_harness("tools.faults.linearizability", settings, run_scenario, REQUIRED_COUNTS)


if __name__ == "__main__":
    sys.exit(main())
