"""python -m tools.faults: checks a cluster of real processes under faults."""

import sys

from tools.faults.damage import DAMAGE_FAULTS
from tools.faults.harness import run_harness
from tools.faults.injection import FAULTS
from tools.faults.scenario import Scenario
from tools.faults.settings import parse_settings

if __name__ == "__main__":
    settings = parse_settings(FAULTS, DAMAGE_FAULTS)
    sys.exit(run_harness("tools.faults", settings, lambda environment: Scenario(environment).run()))
