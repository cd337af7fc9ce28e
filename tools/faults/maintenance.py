"""The operator's work that runs during the faults: moves, splits, merges, compactions and flushes."""

import random

from tools.faults import schema
from tools.faults.environment import Environment

# The relative frequencies of the commands, of which one runs at a time.
COMMAND_WEIGHTS = {"move": 60, "flush": 12, "split": 3, "merge": 2, "compact_history": 4, "compact_all": 0.3}
MAX_TABLET_COUNT = 96


class Maintenance:
    def __init__(self, environment: Environment, keyspace: str = schema.KEYSPACE) -> None:
        self._keyspace = keyspace
        self._environment = environment
        self._random = random.Random(f"{environment.settings.seed}/maintenance")

    def run_random_command(self) -> None:
        environment = self._environment
        kind = self._random.choices(list(COMMAND_WEIGHTS), list(COMMAND_WEIGHTS.values()))[0]
        if kind == "flush":
            environment.try_operation("flush", self._keyspace)
        elif kind == "compact_history":
            environment.try_operation("compact", self._keyspace, "--detach")
        elif kind == "compact_all":
            environment.try_operation("compact", "--detach")
        elif listing := environment.try_command("tablet", "list", self._keyspace):
            tablets = listing["tablets"]
            tablet = self._random.choice(tablets)
            if kind == "merge" or (kind == "split" and len(tablets) < MAX_TABLET_COUNT):
                environment.try_operation(f"tablet {kind}", tablet["table"], tablet["range"])
            elif kind == "move":
                source = self._random.choice(tablet["replicas"])["node"]
                holders = {replica["node"] for replica in tablet["replicas"]} - {source}
                destination = self._random.choice(sorted(environment.disks.keys() - holders))
                arguments = [tablet["table"], tablet["range"], "--from", source, "--to", destination]
                environment.try_operation("tablet move", *arguments)
