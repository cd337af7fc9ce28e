"""Verifies a Spin model, or that one of the mutants listed in its header comment fails."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

MUTANT_LINE = re.compile(r"^ \*   (\d+) ", re.MULTILINE)


def list_mutants(model: Path) -> list[int]:
    return [int(mutant) for mutant in MUTANT_LINE.findall(model.read_text())]


def check_model(model: Path, mutant: int) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        shutil.copy(model, directory)
        command = ["spin", f"-DMUTANT={mutant}", "-search", "-O2", "-E", "-DCOLLAPSE", "-w26", model.name]
        output = subprocess.run(command, cwd=directory, capture_output=True, text=True).stdout
    state_count = re.search(r"(\S+) states, stored", output)
    if mutant == 0:
        is_passing = "errors: 0" in output and "not completed" not in output and "too small" not in output
    else:
        is_passing = "assertion violated" in output and "errors: 1" in output
    expectation = f"mutant {mutant} of {model.name} fails" if mutant else f"{model.name} holds"
    if is_passing and state_count:
        print(f"PASS: {expectation}, {state_count[1]} states")
    else:
        print(f"FAIL: expected that {expectation}\n{output}")
    return is_passing and state_count is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--mutant", type=int, default=0, help="0 selects the correct model [%(default)s]")
    arguments = parser.parse_args()
    if not shutil.which("spin"):
        sys.exit("the models need spin and gcc; on Debian, install the package spin")
    sys.exit(0 if check_model(arguments.model, arguments.mutant) else 1)


if __name__ == "__main__":
    main()
