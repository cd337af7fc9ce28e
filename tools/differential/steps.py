"""The steps of a test case, and their JSON form for replay."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

# Stands for the keyspace of a run in statement texts, because each run of a case has a new one.
KEYSPACE_PLACEHOLDER = "keyspace_placeholder"
UNSET = "unset"


@dataclass(frozen=True)
class Statement:
    text: str
    # Each is hexadecimal, UNSET or None for null.
    values: list[str | None] = field(default_factory=list)
    # If not empty, the values are sent with these names.
    names: list[str] = field(default_factory=list)
    is_prepared: bool = False


@dataclass(frozen=True)
class Request:
    kind: Literal["schema", "write", "read"]
    statements: list[Statement]
    features: list[str] = field(default_factory=list)
    # If set, the statements are sent as one BATCH message of this type.
    batch_type: int | None = None
    page_size: int | None = None
    timestamp: int | None = None
    # Selects the tabletdb coordinator, modulo the number of nodes.
    node_index: int = 0
    # Appended to the text for tabletdb alone: the table option `tablets`.
    tabletdb_suffix: str = ""
    is_serial: bool = False


@dataclass(frozen=True)
class Maintenance:
    """An operator command on the tabletdb cluster. `seed` selects the tablet and the nodes."""

    command: str
    table: str
    seed: int


@dataclass(frozen=True)
class Sleep:
    seconds: float


type Step = Request | Maintenance | Sleep


def save_steps(path: Path, steps: list[Step]) -> None:
    lines = (json.dumps({"step": type(step).__name__, **dataclasses.asdict(step)}) for step in steps)
    path.write_text("\n".join(lines) + "\n")


def load_steps(path: Path) -> list[Step]:
    step_classes = {step_class.__name__: step_class for step_class in (Request, Maintenance, Sleep)}
    steps: list[Step] = []
    for line in path.read_text().splitlines():
        fields = json.loads(line)
        if "statements" in fields:
            fields["statements"] = [Statement(**statement) for statement in fields["statements"]]
        steps.append(step_classes[fields.pop("step")](**fields))
    return steps


def format_step(step: Step) -> str:
    if not isinstance(step, Request):
        return f"-- {step}"
    lines = []
    for statement in step.statements:
        notes = ["prepared"] if statement.is_prepared else []
        if statement.values:
            names = statement.names or [""] * len(statement.values)
            values = ({None: "null", UNSET: UNSET}.get(value, f"0x{value}") for value in statement.values)
            notes.append(", ".join(f"{n}={v}".lstrip("=") for n, v in zip(names, values, strict=True)))
        if step.batch_type is not None:
            notes.append(f"in BATCH message of type {step.batch_type}")
        if step.is_serial:
            notes.append("at SERIAL")
        if step.kind == "write":
            notes.append(f"default timestamp {step.timestamp}")
        if step.page_size:
            notes.append(f"page size {step.page_size}")
        lines.append(f"{statement.text};" + (f" -- {'; '.join(notes)}" if notes else ""))
    return "\n".join(lines)
