"""Verifies each Spin model in models/, and that each mutant listed in its header comment fails."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.local_cluster import REPOSITORY

MUTANT_LINE = re.compile(r"^ \*   (\d+) ", re.MULTILINE)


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
    name = f"mutant {mutant} fails" if mutant else "holds"
    verdict = f"yes, {state_count[1]} states" if is_passing and state_count else f"NO\n{output}"
    print(f"{model.name} {name}: {verdict}", flush=True)
    return is_passing


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("models", nargs="*", type=Path, help="default: all")
    arguments = parser.parse_args()
    if not shutil.which("spin"):
        sys.exit("the models need spin and gcc; on Debian, install the package spin")
    checks = [
        (model, int(mutant))
        for model in arguments.models or sorted((REPOSITORY / "models").glob("*.pml"))
        for mutant in ["0", *MUTANT_LINE.findall(model.read_text())]
    ]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda check: check_model(*check), checks))
    print(f"models: {results.count(True)} passed, {results.count(False)} failed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
