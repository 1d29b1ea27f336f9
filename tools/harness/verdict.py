"""What the checker found."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

Promise = Literal[
    "one generation", "cutover", "canary", "model", "coverage", "eligibility", "length", "form", "recall"
]

_MOST_EXAMPLES = 3


class BrokenError(Exception):
    def __init__(self, promise: Promise, how: str) -> None:
        self.promise, self.how = promise, how


def require(holds: object, promise: Promise, how: str) -> None:
    if not holds:
        raise BrokenError(promise, how)


@dataclass
class Verdict:
    events: int = 0
    responses: int = 0
    generations: list[int] = field(default_factory=list)
    broken: Counter[Promise] = field(default_factory=Counter)
    examples: dict[Promise, list[str]] = field(default_factory=dict)
    recalls: list[float] = field(default_factory=list)
    short_recalls: list[float] = field(default_factory=list)  # those of them whose mean is promised

    def fail(self, promise: Promise, example: str, times: int = 1) -> None:
        self.broken[promise] += times
        examples = self.examples.setdefault(promise, [])
        if len(examples) < _MOST_EXAMPLES:
            examples.append(example)

    def add_findings(self, other: "Verdict") -> None:
        self.broken += other.broken
        for promise, examples in other.examples.items():
            self.examples[promise] = (self.examples.get(promise, []) + examples)[:_MOST_EXAMPLES]
        self.recalls += other.recalls
        self.short_recalls += other.short_recalls

    @property
    def passed(self) -> bool:
        """A record without a single answer proves nothing, and does not pass."""
        return self.responses > 0 and not self.broken

    def require_pass(self) -> "Verdict":
        if not self.passed:
            raise AssertionError(str(self))
        return self

    def recall(self) -> dict[str, float]:
        if not self.recalls:
            return {}
        worst, p01, p1, median = np.percentile(self.recalls, [0, 0.1, 1, 50]).tolist()
        return {"mean": float(np.mean(self.recalls)), "median": median, "p1": p1, "p0.1": p01, "worst": worst}

    def to_json(self) -> dict[str, Any]:
        counts = {"events": self.events, "responses": self.responses, "generations": self.generations}
        return {"passed": self.passed, **counts, "recall": self.recall(), "broken": dict(self.broken)}

    def __str__(self) -> str:
        lines = [
            f"{'PASS' if self.passed else 'FAIL'}: {self.events:,} requests held against the cutovers, "
            f"{self.responses:,} responses against brute force, in {len(self.generations)} generations"
        ]
        if recall := self.recall():
            lines.append("  recall: " + ", ".join(f"{name} {value:.4f}" for name, value in recall.items()))
        for promise, times in self.broken.items():
            lines.append(f"  {promise}: broken {times:,} times")
            lines += [f"    {example}" for example in self.examples[promise]]
        return "\n".join(lines)
