"""The checksums of format version 1 miss a block of another file, so such files are rewritten."""

import pytest

from tests.integration.conftest import open_session
from tests.integration.test_stored_formats import assert_contents, directory  # noqa: F401
from tools.support.local_cluster import LocalCluster, wait_until


@pytest.mark.parametrize("format_version", [1])
def test_files_of_version_1_are_rewritten_without_a_command(directory, format_version):  # noqa: F811
    stored_files = list((directory / "cluster").rglob("*.sst"))
    assert stored_files
    with LocalCluster(directory / "cluster") as cluster:
        cluster.restart_nodes()
        cluster.run("compaction", "resume")  # The stored cluster has paused it.
        wait_until(lambda: not any(path.exists() for path in stored_files), "the stored files are replaced")
        with open_session(cluster) as session:
            assert_contents(session, directory / "cluster-rows.json", format_version)
