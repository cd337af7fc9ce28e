"""Keeps a copy of a filled cluster, because copying it is several times faster than filling it."""

import logging
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.bench.model.cluster import ModelCluster
from tools.bench.model.load import ModelLoad


def copy_directories(source: Path, destination: Path) -> None:
    """Copies the subdirectories of `source` in parallel, and waits until they are on the disk."""
    directories = [path for path in source.iterdir() if path.is_dir() and any(path.iterdir())]
    with ThreadPoolExecutor(len(directories)) as pool:
        list(
            pool.map(
                lambda path: shutil.copytree(path, destination / path.name, dirs_exist_ok=True), directories
            )
        )
    os.sync()


def save_cache(cluster_directory: Path, state: Path, cache_directory: Path) -> None:
    """The run does not need the copy. A partial one is deleted, because it can leave the disk full."""
    shutil.rmtree(cache_directory, ignore_errors=True)  # An interrupted copy has no state file.
    try:
        copy_directories(cluster_directory, cache_directory)
        shutil.copy(state, cache_directory)
    except OSError as error:
        shutil.rmtree(cache_directory, ignore_errors=True)
        logging.warning("cannot keep the fill in %s: %.300s", cache_directory, error)


def start_filled_cluster(
    cluster: ModelCluster, racks: list[int], load: ModelLoad, fraction: float, cache_directory: Path | None
) -> None:
    """Starts a node for each element of `racks`. A missing `cache_directory` is created by a real fill."""
    if cache_directory and (cache_directory / load.state.name).exists():
        logging.info("copying the data from %s", cache_directory)
        with cluster.stop_temporarily():
            shutil.rmtree(cluster.directory / "etcd", ignore_errors=True)
            copy_directories(cache_directory, cluster.directory)
        shutil.copy(cache_directory / load.state.name, load.state)
    cluster.start_nodes(racks)
    cluster.wait_for_nodes()
    load.fill_disks(cluster, fraction)
    if cache_directory and not (cache_directory / load.state.name).exists():
        logging.info("copying the data to %s", cache_directory)
        with cluster.stop_temporarily():
            save_cache(cluster.directory, load.state, cache_directory)
        cluster.wait_for_nodes()
        load.fill_disks(cluster, fraction)
