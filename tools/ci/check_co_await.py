"""Rejects co_await as an operand that C++ evaluates conditionally.

GCC 15 evaluates the awaited call in `c ? co_await f() : x` and `c && co_await f()` even when `c` is false.
"""

import re
import sys
from pathlib import Path

COMMENT_OR_LITERAL = re.compile(r"""//[^\n]*|"(?:\\.|[^"\\\n])*"|(?<!\w)'(?:\\.|[^'\\\n])'""")
CONDITIONAL_CO_AWAIT = re.compile(r"\s(?:&&|\|\||\?)\s[^;{}]*?\bco_await\b")


def find_violations(path: Path) -> list[str]:
    code = COMMENT_OR_LITERAL.sub("", path.read_text())
    return [
        f"{path}:{code.count('\n', 0, match.end()) + 1}: put this co_await in a statement of its own"
        for match in CONDITIONAL_CO_AWAIT.finditer(code)
    ]


if __name__ == "__main__":
    violations = [violation for name in sys.argv[1:] for violation in find_violations(Path(name))]
    sys.exit("\n".join(violations) or 0)
