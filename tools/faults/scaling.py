"""Adds nodes while the faults go on."""

import time

from tools.faults.environment import Environment
from tools.faults.settings import ADDED_NODE_COUNT


class Scaler:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._has_scaled_out = False

    def advance(self) -> None:
        if not self._has_scaled_out:
            self._has_scaled_out = True
            start_time = time.time()
            self._environment.add_nodes(ADDED_NODE_COUNT)
            self._environment.record_operation("scale_out", start_time)

    def finish(self) -> None:
        pass
