"""The check of the include order, on a small source tree."""

from pathlib import Path

import pytest

from tools.ci.check_layers import find_violations

MODULES = {"base": "", "storage": "tabletdb_base", "replica": "tabletdb_storage", "cql": "tabletdb_base"}


@pytest.mark.parametrize(
    ("path", "included_path", "expected_message"),
    [
        ("replica/a.cc", "base/a.h", None),
        ("storage/log/a.cc", "storage/log/a.h", None),
        ("storage/shard_storage.cc", "storage/tablet/a.h", None),
        ("replica/a.cc", "cql/a.h", "does not link to cql"),
        ("storage/log/a.h", "replica/a.h", "does not link to replica"),
        ("storage/log/a.h", "storage/files/a.h", "files is a higher layer"),
        ("storage/tablet/a.cc", "storage/shard_storage.h", "shard_storage is a higher layer"),
        ("storage/cache/a.cc", "storage/log/a.h", "add storage/cache to STORAGE_PARTS"),
    ],
)
def test_include_order(tmp_path: Path, path: str, included_path: str, expected_message: str | None) -> None:
    for module, dependency in MODULES.items():
        (tmp_path / module).mkdir()
        (tmp_path / module / "CMakeLists.txt").write_text(f"add_module({module} {dependency})\n")
    (tmp_path / path).parent.mkdir(exist_ok=True)
    (tmp_path / path).write_text(f'#include <map>\n#include "{included_path}"\n')

    violations = list(find_violations(tmp_path))

    if expected_message is None:
        assert violations == []
    else:
        [violation] = violations
        assert violation.startswith(f"src/{path}:2: ")
        assert expected_message in violation
