"""Prints figures, and compares them with their targets."""

import math
from dataclasses import dataclass

from tools.bench.trial import Figures


@dataclass(frozen=True)
class Target:
    figure: str
    limit: float
    is_minimum: bool = False

    def compute_ratio(self, value: float) -> float:
        """The factor by which `value` misses the target. At most 1 if it meets it."""
        numerator, denominator = (self.limit, value) if self.is_minimum else (value, self.limit)
        return numerator / denominator if denominator else math.inf if numerator else 0


def format_number(value: float) -> str:
    return f"{value:{'.0f' if value >= 100 else '.3g'}}"


def format_figures(figures: Figures) -> str:
    return " ".join(f"{name}={format_number(value)}" for name, value in figures.items())


def format_targets(figures: Figures, targets: list[Target]) -> str:
    """Each figure is followed by its ratio to the target, and by ! if it misses the target."""
    words = []
    for target in targets:
        ratio = target.compute_ratio(figures[target.figure])
        ratio_text = f"({ratio:.2f}x)" if target.limit else ""
        words.append(
            f"{target.figure}={format_number(figures[target.figure])}{ratio_text}{'!' * (ratio > 1)}"
        )
    return " ".join(words)
