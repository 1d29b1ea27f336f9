"""Judges what clients sent and got against the promises in docs/concepts/guarantees.md."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path
from typing import Any

import numpy as np

from harness import answers, canaries, routes
from harness.cluster import Cluster, Load
from harness.eligibility import TakenDown
from harness.export import Export
from harness.record import Exchange, Request, Response, events_of, read_events, read_exchanges
from harness.reference import Reference
from harness.timeline import Publication, Takedown, Timeline
from harness.verdict import Verdict

References = Callable[[str, str], Reference]


def check_record(record: Path, timeline: Timeline, shards: int) -> Verdict:
    return check(list(read_exchanges(record)), read_events(record), timeline, shards)


def check_load(cluster: Cluster, load: Load) -> Verdict:
    """Waits for the load to end. Leaves the timeline beside its record, for check.py."""
    load.summary()
    cluster.timeline.write(load.record.with_suffix(".timeline.json"))
    return check_record(load.record, cluster.timeline, cluster.shards)


@contextmanager
def checked_load(cluster: Cluster, export: Export, *flags: object, rate: int = 200) -> Iterator[Load]:
    """Keeps traffic flowing from a second before the block to a second after it, which must pass."""
    load = cluster.start_load(export, rate, 3600, *flags)
    cluster.wait_for_traffic(load)
    time.sleep(1)
    yield load
    time.sleep(1)
    load.stop()
    check_load(cluster, load).require_pass()


def check_answers(cluster: Cluster, pairs: Iterable[tuple[dict[str, Any], dict[str, Any]]]) -> Verdict:
    """Judges requests and responses in proto3 JSON as if they had been exchanged just now."""
    now = time.time_ns()
    exchanges = [
        Exchange(number, now, now, Request.from_json(request), Response.from_json(response))
        for number, (request, response) in enumerate(pairs, 1)
    ]
    return check(exchanges, events_of(exchanges), cluster.timeline, cluster.shards)


def check(exchanges: list[Exchange], events: np.ndarray, timeline: Timeline, shards: int) -> Verdict:
    """`events` covers every request, and `exchanges` is a sample of the answered ones."""
    answered = events[events["code"] == 0]
    verdict = Verdict(len(events), len(exchanges), np.unique(answered["generation"]).tolist())
    _check_cutovers(answered, timeline, verdict)
    _check_flags(answered, shards, verdict)
    canaries.judge(exchanges, timeline, verdict)
    routes.judge(exchanges, timeline, verdict)

    @lru_cache(maxsize=4)  # Rollbacks name the same few exports again and again.
    def references(export: str, index: str) -> Reference:
        return Reference(Export(Path(export)), Path(index), timeline)

    samples = defaultdict(list)
    for exchange in exchanges:
        samples[exchange.response.generation].append(exchange)
    unclaimed = [entry for entry in timeline.publications if entry.outcome == "unknown"]
    for generation in sorted({*verdict.generations, *samples}):
        received = answered["received_ns"][answered["generation"] == generation]
        sample = samples[generation]
        source = timeline.publication(generation) or _claim(unclaimed, sample, references)
        if source is None or source.outcome == "refused":
            verdict.fail("cutover", f"generation {generation} was served but never published", len(received))
        elif early := int(np.count_nonzero(received < source.started_ns)):
            verdict.fail("cutover", f"generation {generation} was served before its publish began", early)
        elif sample:
            _judge(references(source.export, source.index), sample, timeline.takedowns, verdict)
    answers.judge_mean(verdict)
    return verdict


def _check_cutovers(answered: np.ndarray, timeline: Timeline, verdict: Verdict) -> None:
    for entry in timeline.publications:
        if entry.outcome == "acknowledged":
            others = [one.generation or 0 for one in timeline.publications if one.model != entry.model]
            own = answered[~np.isin(answered["generation"], others)] if others else answered
            older = own["received_ns"][own["generation"] < entry.generation]
            if stale := int(np.count_nonzero(older > entry.ended_ns)):
                late = f"up to {(older.max() - entry.ended_ns) / 1e6:.1f} ms after"
                verdict.fail("cutover", f"older than {entry.generation}, {late} its acknowledgement", stale)


def _check_flags(answered: np.ndarray, shards: int, verdict: Verdict) -> None:
    if wrong := int(np.count_nonzero((answered["missing"] > 0) != (answered["partial"] > 0))):
        verdict.fail("coverage", "partial and missing_shards disagree", wrong)
    if empty := int(np.count_nonzero(answered["missing"] >= shards)):
        verdict.fail("coverage", "answered with every shard missing", empty)


def _claim(
    unclaimed: list[Publication], sample: list[Exchange], references: References
) -> Publication | None:
    """A publisher that was killed never printed its id, so it is known by its tower. Each has one id."""
    for entry in unclaimed:
        if not sample or answers.from_tower(references(entry.export, entry.index), sample[0]):
            unclaimed.remove(entry)
            return entry
    return None


def _judge(reference: Reference, sample: list[Exchange], takedowns: list[Takedown], verdict: Verdict) -> None:
    groups = defaultdict(list)
    for exchange in sample:
        groups[tuple(_in_force(takedown, exchange) for takedown in takedowns)].append(exchange)
    for states, exchanges in groups.items():
        surely: set[int] = set()
        possibly: set[int] = set()
        for takedown, (begun, done) in zip(takedowns, states):
            if takedown.action == "add":
                possibly.update(takedown.ids if begun else ())
                surely.update(takedown.ids if done else ())
            else:
                surely.difference_update(takedown.ids if begun else ())
                possibly.difference_update(takedown.ids if done else ())
        rows = (reference.known_rows(np.fromiter(ids, np.int64)) for ids in (surely, possibly))
        answers.judge(reference, exchanges, TakenDown(*rows), verdict)


def _in_force(takedown: Takedown, exchange: Exchange) -> tuple[bool, bool]:
    """Whether the change may have reached this response, and whether it must have."""
    return exchange.received_ns > takedown.started_ns, exchange.received_ns > takedown.ended_ns
