"""Judges what clients sent and got against the promises in docs/concepts/guarantees.md."""

import os
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import lru_cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from harness import answers, canaries, routes
from harness.cluster import Cluster, Load
from harness.eligibility import TakenDown
from harness.export import Export
from harness.forks import in_new_process, map_in_forks
from harness.record import Exchange, Request, Response, events_of, read_events, read_exchanges
from harness.reference import Reference
from harness.timeline import Publication, Takedown, Timeline
from harness.verdict import Verdict

References = Callable[[str, str], Reference]
_MOST_IN_A_FORK = 384  # responses


def check_record(record: Path, timeline: Timeline, shards: int, forks: bool = False) -> Verdict:
    return check(list(read_exchanges(record)), read_events(record), timeline, shards, forks)


def check_load(cluster: Cluster, load: Load, forks: bool = False) -> Verdict:
    """Waits for the load to end. Leaves the timeline beside its record, for check.py."""
    load.summary()
    timeline = cluster.timeline.snapshot()
    timeline.write(load.record.with_suffix(".timeline.json"))
    if forks:
        return in_new_process(check_record, load.record, timeline, cluster.shards, True)
    return check_record(load.record, timeline, cluster.shards)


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


def check(
    exchanges: list[Exchange], events: np.ndarray, timeline: Timeline, shards: int, forks: bool = False
) -> Verdict:
    """`events` covers every request, and `exchanges` is a sample of the answered ones.

    With `forks`, processes on all cores judge the sample. Threads are too slow for thousands with filters.
    """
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
            for part in _judge(references(source.export, source.index), sample, timeline.takedowns, forks):
                verdict.add_findings(part)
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


def _judge(
    reference: Reference, sample: list[Exchange], takedowns: list[Takedown], forks: bool
) -> Iterable[Verdict]:
    pairs = list(zip(sample, _taken_down(reference, sample, takedowns)))
    if not forks:
        return [answers.judge(reference, pairs)]
    for name in {name for exchange in sample for name in exchange.request.attributes()}:
        reference.attributes[name]  # It is read once, for all forks.
    size = min(_MOST_IN_A_FORK, -(-len(pairs) // len(os.sched_getaffinity(0))))
    parts = [pairs[first : first + size] for first in range(0, len(pairs), size)]
    return map_in_forks(partial(answers.judge, reference, cores=1), parts)


def _taken_down(
    reference: Reference, sample: list[Exchange], takedowns: list[Takedown]
) -> Iterator[TakenDown]:
    """A takedown may have reached a response once it had begun, and must have once it had ended."""
    times = sorted(time_ns for each in takedowns for time_ns in (each.started_ns, each.ended_ns))
    states: dict[int, TakenDown] = {}
    for exchange in sample:
        if (passed := bisect_left(times, exchange.received_ns)) not in states:
            surely: set[int] = set()
            possibly: set[int] = set()
            for each in takedowns:
                begun, done = exchange.received_ns > each.started_ns, exchange.received_ns > each.ended_ns
                if each.action == "add":
                    possibly.update(each.ids if begun else ())
                    surely.update(each.ids if done else ())
                else:
                    surely.difference_update(each.ids if begun else ())
                    possibly.difference_update(each.ids if done else ())
            rows = (reference.known_rows(np.fromiter(ids, np.int64)) for ids in (surely, possibly))
            states[passed] = TakenDown(*rows)
        yield states[passed]
