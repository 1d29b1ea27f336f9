"""Which items a response may hold, and which it owes.

Each reason for leaving items out is a Rule, and `rules_of` lists those of one exchange. The checks of
eligibility, length and recall all go by that list and know no reason themselves. So a request field that
narrows the catalog needs one more Rule here, and its name in record.py, and nothing else.

A Rule lives as long as the judgement of its response. Its tests take rows of the generation's export, in any
order, and return one boolean for each. They are called many times and from several threads, so they may keep
no state.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from harness import bloom
from harness.cap import RowCap
from harness.item_log import changes_in_force
from harness.record import Condition, Exchange
from harness.reference import Reference
from harness.verdict import Promise

if TYPE_CHECKING:
    from harness.attributes import Attributes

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

    in_force = in_force_for(reference, exchange)
    return [
        *(condition_rule(each, reference.attributes, in_force) for each in exchange.request.filter),
        *_log_rules(reference, exchange, in_force),
        *(
            [Rule("eligibility", "an item is in the Bloom filter", seen)]
            if exchange.request.exclude_bloom
            else []
        ),
        Rule("coverage", "an item comes from a missing shard", on_missing_shard),
        Rule("eligibility", "an item was excluded", _among(reference.known_rows(exchange.request.excluded))),
        Rule("eligibility", "an item was taken down", _among(down.surely), _among(down.possibly)),
    ]


def cap_of(reference: Reference, exchange: Exchange) -> RowCap | None:
    """An item whose value is being changed counts for no value, and is not owed."""
    if (cap := exchange.request.cap) is None:
        return None
    groups = partial(reference.attributes[cap.attribute].groups, in_force=in_force_for(reference, exchange))
    return RowCap(groups, cap.most, reference.known_rows(exchange.request.earlier))


def owed(rules: list[Rule], rows: np.ndarray) -> np.ndarray:
    """Which rows count for the length and the recall."""
    places = np.arange(len(rows))
    for rule in rules:
        places = places[~(rule.excuses or rule.bars)(rows[places])]
    counted = np.zeros(len(rows), bool)
    counted[places] = True
    return counted


def in_force_for(reference: Reference, exchange: Exchange) -> range:
    return changes_in_force(reference.changes, exchange.received_ns, exchange.response.position)


def condition_rule(condition: Condition, attributes: "Attributes", in_force: range) -> Rule:
    histories = {name: attributes[name] for name in condition.attributes()}

    def passes(rows: np.ndarray, asked: Condition = condition) -> np.ndarray:
        """Which pass by some of the values that they may have, and which by all."""
        if not asked.either:
            return np.stack(histories[asked.attribute].passes(asked, rows, in_force))
        branches = [np.all([passes(rows, one) for one in branch], axis=0) for branch in asked.either]
        return np.asarray(np.any(branches, axis=0))

    fault = f"an item fails the test of {condition.attribute or 'an either'}"
    return Rule("eligibility", fault, lambda rows: ~passes(rows)[0], lambda rows: ~passes(rows)[1])


def _log_rules(reference: Reference, exchange: Exchange, in_force: range) -> Iterator[Rule]:
    def early(rows: np.ndarray) -> np.ndarray:
        return np.asarray(reference.started_ns[rows] > exchange.received_ns)

    def beyond_position(rows: np.ndarray) -> np.ndarray:
        return np.asarray(reference.positions[rows] > exchange.response.position)

    if len(reference.ids) > reference.catalog:
        yield Rule(
            "one generation", "an item was served before it was added to this run", early, beyond_position
        )
    if reference.changes and (cap := exchange.request.cap):
        history = reference.attributes[cap.attribute]
        held = reference.known_rows(np.concatenate([exchange.request.earlier, exchange.response.item_ids]))
        for excuse in (
            partial(history.changing, in_force=in_force),
            history.perhaps_full(held, cap.most, in_force),
        ):
            yield Rule("eligibility", "", lambda rows: np.zeros(len(rows), bool), excuse)


def _among(sorted_rows: np.ndarray) -> RowTest:
    return lambda rows: np.searchsorted(sorted_rows, rows, "right") > np.searchsorted(sorted_rows, rows)
