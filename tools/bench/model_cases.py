"""The variants of tools.bench.model as cases. Each runs in a process of its own, which has new namespaces."""

import functools
import json
import subprocess
import sys
from collections.abc import Callable

from tools.bench.model.settings import VARIANTS
from tools.bench.trial import Figures, Trial, UnsupportedError
from tools.support.local_cluster import REPOSITORY, CommandError

MIN_SHARD_MEBIBYTES = 128


def measure_variant(name: str, trial: Trial) -> Figures:
    system = trial.require_tabletdb()
    if system.is_secure:
        raise UnsupportedError
    result_file = system.directory / "figures.json"
    command = [
        "taskset",
        "-c",
        ",".join(map(str, system.layout.cpus)),
        sys.executable,
        "-m",
        "tools.bench.model",
    ]
    command += [
        name,
        f"--binary={system.cluster.binary.resolve()}",
        f"--directory={system.directory}",
        f"--json={result_file}",
    ]
    command += [f"--shard-mib={trial.scale_count(VARIANTS[name].shard_mebibytes, MIN_SHARD_MEBIBYTES)}"]
    process = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)
    if process.returncode != 0:
        raise CommandError(f"the model exited with {process.returncode}: {process.stdout}")
    figures: Figures = json.loads(result_file.read_text())
    trial.failed_request_count += int(figures.pop("failed", 0))
    return figures


MODEL_CASES: dict[str, Callable[[Trial], Figures]] = {
    f"model-{name}": functools.partial(measure_variant, name) for name in VARIANTS
}
