"""Which items a response may hold, and which it owes.

Each reason for leaving items out is a Rule, and `rules_of` lists those of one exchange. The checks of
eligibility, length and recall all go by that list and know no reason themselves. So a request field that
narrows the catalog needs one more Rule here, and its name in record.py, and nothing else.

A Rule lives as long as the judgement of its response. Its tests take rows of the generation's export, in any
order, and return one boolean for each. They are called many times and from several threads, so they may keep
no state.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from harness import bloom
from harness.cap import RowCap
from harness.record import Condition, Exchange, Request
from harness.reference import Reference
from harness.verdict import Promise

RowTest = Callable[[np.ndarray], np.ndarray]


@dataclass
class Rule:
    promise: Promise
    fault: str  # What to report of a response that holds a barred row.
    bars: RowTest
    excuses: RowTest | None = None  # Rows that may be absent. They are more while a change takes effect.


@dataclass
class TakenDown:
    """Sorted rows that a response must not hold, and those that it may lack."""

    surely: np.ndarray
    possibly: np.ndarray


def rules_of(reference: Reference, exchange: Exchange, down: TakenDown) -> list[Rule]:
    def on_missing_shard(rows: np.ndarray) -> np.ndarray:
        return np.isin(reference.shard_of_row[rows], exchange.response.missing_shards)

    def seen(rows: np.ndarray) -> np.ndarray:
        return bloom.may_hold(exchange.request.exclude_bloom, reference.ids[rows])

    return [
        *(_condition_rule(reference, condition) for condition in exchange.request.filter),
        *(
            [Rule("eligibility", "an item is in the Bloom filter", seen)]
            if exchange.request.exclude_bloom
            else []
        ),
        Rule("coverage", "an item comes from a missing shard", on_missing_shard),
        Rule("eligibility", "an item was excluded", _among(reference.known_rows(exchange.request.excluded))),
        Rule("eligibility", "an item was taken down", _among(down.surely), _among(down.possibly)),
    ]


def cap_of(reference: Reference, request: Request) -> RowCap | None:
    if request.cap is None:
        return None
    return RowCap(reference.attributes[request.cap.attribute].groups, request.cap.most)


def owed(rules: list[Rule], rows: np.ndarray) -> np.ndarray:
    """Which rows count for the length and the recall."""
    places = np.arange(len(rows))
    for rule in rules:
        places = places[~(rule.excuses or rule.bars)(rows[places])]
    counted = np.zeros(len(rows), bool)
    counted[places] = True
    return counted


def _condition_rule(reference: Reference, condition: Condition) -> Rule:
    column, fault = (
        reference.attributes[condition.attribute],
        f"an item fails the test of {condition.attribute}",
    )
    return Rule("eligibility", fault, lambda rows: ~column.passes(condition, rows))


def _among(sorted_rows: np.ndarray) -> RowTest:
    return lambda rows: np.searchsorted(sorted_rows, rows, "right") > np.searchsorted(sorted_rows, rows)
