"""Chooses the faults and injects them one after another."""

import contextlib
import random
import time

from tools.faults.availability import RECOVERY_SECONDS
from tools.faults.damage import DAMAGE_FAULTS, IsRebuilt
from tools.faults.environment import Environment
from tools.faults.injection import FAULTS, MIN_HOLD_SECONDS, Injector
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS


class FaultSchedule:
    """As a context manager, records on exit a fault whose rebuild has not ended."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._random = random.Random(environment.settings.seed)
        self._due_names: list[str] = []
        self._damage_record = contextlib.ExitStack()
        self._rebuild: tuple[IsRebuilt, float] | None = None

    def __enter__(self) -> "FaultSchedule":
        return self

    def __exit__(self, *exception: object) -> None:
        self._damage_record.close()

    def inject_next_fault(self) -> None:
        """Returns when the next fault is due."""
        environment, settings = self._environment, self._environment.settings
        start_time = time.monotonic()
        interval_seconds = self._random.uniform(settings.min_fault_interval, settings.max_fault_interval)
        if name := self._choose_name():
            max_seconds = max(MIN_HOLD_SECONDS, interval_seconds - RECOVERY_SECONDS - 1)
            injector = Injector(environment, self._random, name, max_seconds)
            if name in FAULTS:
                FAULTS[name](injector)
            else:
                injector.target_node = next(
                    node for node in injector.nodes if node.name not in environment.leaving_node_names
                )
                environment.damage_count += 1
                environment.damaged_node_name = injector.target_node.name
                self._damage_record.enter_context(injector.record_fault([injector.target_node]))
                self._rebuild = DAMAGE_FAULTS[name](injector), time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        self.poll_rebuild()
        time.sleep(max(RECOVERY_SECONDS, start_time + interval_seconds - time.monotonic()))

    def poll_rebuild(self) -> bool:
        """Returns true if no destroyed data remains to be rebuilt."""
        if self._rebuild is not None:
            is_rebuilt, deadline = self._rebuild
            if is_rebuilt():
                self._damage_record.close()
                self._rebuild = self._environment.damaged_node_name = None
            elif time.monotonic() > deadline:
                name = self._environment.damaged_node_name
                raise TimeoutError(
                    f"the replicas of {name} are not rebuilt after {PROGRESS_TIMEOUT_SECONDS} s"
                )
        return self._rebuild is None

    def _choose_name(self) -> str | None:
        """Draws without replacement, so that a short run has many kinds of fault."""
        for _ in range(2):
            for name in self._due_names:
                if name in FAULTS or self._rebuild is None:
                    self._due_names.remove(name)
                    return name
            names = [name for name in self._environment.settings.faults if name not in self._due_names]
            self._due_names += self._random.sample(names, len(names))
        return None
