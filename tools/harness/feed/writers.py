"""Makes a feed's writes to a cluster on their schedule, and notes each in the timeline for the checker."""

import itertools
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile

import numpy as np
import pyarrow as pa
from pyarrow import parquet

from genpin import Refused, Writer
from harness import program
from harness.feed.schedule import Call, Change, TakeDown, Upload, calls
from harness.feed.workload import Feed
from harness.item_log import NEVER
from harness.timeline import Addition, AttributeChange, Takedown, Timeline

LONGEST_RUN_S = 3600
_MOST_CALLS = 512  # at once: those of over half a minute
_CATCH_UP_S = {Upload: 60, Change: 1200, TakeDown: 1200}  # The writes of so long go in one call.


class Writers:
    """No call waits for another. A staged run is given the earlier uploads too, as `fresh-gap` demands."""

    def __init__(
        self,
        feed: Feed,
        writer: Writer,
        cluster_flags: list[str],
        timeline: Timeline,
        directory: Path,
        done_s: float = 0,
    ) -> None:
        """`directory` takes the changes' files. An aged feed's earlier writes are made in a rush.

        To go on where earlier writers stopped, give their timeline and their `done_s`.
        """
        self._writer, self._cluster_flags, self._timeline = writer, cluster_flags, timeline
        self._directory, self._aged_s = directory, feed.aged_s
        self._uploads = feed.uploads(feed.aged_s + LONGEST_RUN_S)
        self._attributes = parquet.read_table(self._uploads.attributes)
        self._calls = itertools.dropwhile(lambda call: call.at < done_s, calls(feed, self._uploads.times))
        self.done_s = done_s  # of the schedule
        self._live_runs: list[str] = []
        self._given: Counter[str] = Counter()  # the last id, by run
        for addition in timeline.additions:
            self._given |= Counter({addition.training_run: addition.ids[-1]})
        self.failures: list[str] = []
        self._most_lag_s = 0.0  # of a call's start

    def __str__(self) -> str:
        timeline = self._timeline
        return (
            f"{max(self._given.values(), default=0):,} uploads, {len(timeline.changes):,} calls that changed "
            f"attributes and {len(timeline.takedowns):,} that took down; "
            f"{len(self.failures)} failed, and the latest began {1e3 * self._most_lag_s:.0f} ms late"
            + "".join(f"; the first failure: {why}" for why in self.failures[:1])
        )

    @contextmanager
    def running(self) -> Iterator[None]:
        """Leaving waits for the calls that are under way."""
        self._live_runs, stop = self._writer.state().live_runs, threading.Event()
        if self.done_s < self._aged_s:
            self._catch_up()
            self.done_s = self._aged_s
        with ThreadPoolExecutor(_MOST_CALLS) as pool:
            dispatching = pool.submit(self._dispatch, pool, stop)
            try:
                yield
            finally:
                stop.set()
                dispatching.result()

    def _dispatch(self, pool: ThreadPoolExecutor, stop: threading.Event) -> None:
        start, attempts = time.time() - self.done_s, []
        for call in self._calls:
            self.done_s = call.at
            if stop.wait(max(0, start + call.at - time.time())):
                break
            due_ns = int(1e9 * (start + call.at))
            for write in self._writes_of(call, due_ns):
                attempts.append(pool.submit(self._attempt, write, due_ns))
        else:
            self.failures.append(f"the run took over {LONGEST_RUN_S} s, and its writes ran out")
        for attempt in attempts:
            attempt.result()

    def _catch_up(self) -> None:
        spans: dict[type, dict[int, list[Call]]] = defaultdict(lambda: defaultdict(list))
        for call in itertools.takewhile(lambda call: call.at < self._aged_s, self._calls):
            spans[type(call)][int(call.at) // _CATCH_UP_S[type(call)]].append(call)

        def send(of_kind: dict[int, list[Call]]) -> None:
            for span in of_kind.values():
                for call in _joined(span):
                    for write in self._writes_of(call, time.time_ns()):
                        write()

        with ThreadPoolExecutor() as pool:
            list(pool.map(send, spans.values()))

    def _writes_of(self, call: Call, due_ns: int) -> Iterator[Callable[[], None]]:
        if isinstance(call, Change):
            yield partial(self._change, call)
        elif isinstance(call, TakeDown):
            yield partial(self._take_down, call.ids)
        else:
            for run in self._live_runs:
                if (given := self._given[run]) < call.last_id:
                    self._given[run] = call.last_id
                    yield partial(self._add, run, slice(given, call.last_id), due_ns)

    def _attempt(self, write: Callable[[], None], due_ns: int) -> None:
        self._most_lag_s = max(self._most_lag_s, (time.time_ns() - due_ns) / 1e9)
        try:
            write()
        except (Refused, program.CommandError) as error:
            self.failures.append(str(error).strip().splitlines()[-1])

    def _add(self, run: str, rows: slice, due_ns: int) -> None:
        export, ids = self._uploads.exports[run], np.arange(rows.start, rows.stop) + 1
        entry = Addition(
            run, str(export.directory), ids.tolist(), due_ns, None, str(self._uploads.attributes)
        )
        self._timeline.additions.append(entry)
        vectors = np.load(export.vectors, mmap_mode="r")[rows]
        state = self._writer.add_unsealed(run, ids, vectors, self._attributes[rows])
        entry.position, self._live_runs = state.position, state.live_runs

    def _change(self, change: Change) -> None:
        with NamedTemporaryFile(
            dir=self._directory, prefix="change-", suffix=".parquet", delete=False
        ) as file:
            parquet.write_table(pa.table({"item_id": change.ids, change.attribute: change.values}), file)
        entry = AttributeChange(file.name, time.time_ns())
        self._timeline.changes.append(entry)
        position = self._writer.set_attributes(change.ids, {change.attribute: change.values}).position
        entry.ended_ns, entry.position = time.time_ns(), position

    def _take_down(self, ids: list[int]) -> None:
        entry = Takedown("add", ids, time.time_ns(), NEVER)
        self._timeline.takedowns.append(entry)
        with NamedTemporaryFile("w", dir=self._directory, suffix=".txt") as file:
            print(*ids, sep="\n", file=file, flush=True)
            program.genpin("takedown", "add", *self._cluster_flags, "--file", file.name)
        entry.ended_ns = time.time_ns()


def _joined(span: list[Call]) -> Iterator[Call]:
    """As few calls as leave what these, which are of one kind, would."""
    values: dict[str, dict[int, str | int | None]] = defaultdict(dict)
    for call in span:
        if isinstance(call, Change):
            values[call.attribute].update(zip(call.ids, call.values))
    for attribute, by_id in values.items():
        yield Change(span[-1].at, attribute, list(by_id), list(by_id.values()))
    if ids := [item for call in span if isinstance(call, TakeDown) for item in call.ids]:
        yield TakeDown(span[-1].at, ids)
    if isinstance(span[-1], Upload):
        yield span[-1]
