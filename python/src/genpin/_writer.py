"""The client of the service Items."""

import itertools
import json
import threading
import time
import warnings
from collections.abc import Callable, Iterator, Sequence, Set
from concurrent.futures import Future, wait
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Any

import grpc
import numpy as np
from numpy.typing import ArrayLike

from genpin import _forks
from genpin._arrays import as_array
from genpin._attribute_values import Attributes, encode_attributes
from genpin._exchange import MESSAGE_BYTES
from genpin._gateways import GATEWAY_FAULTS, REFRESH_SECONDS, open_channel, split_addresses
from genpin._labels import check_labels
from genpin._messages import Refused, decode_error
from genpin._names import Names
from genpin._rows import Rows, as_ids
from genpin._tls_files import TlsFiles
from genpin.v1 import items_pb2 as pb

# Seconds after which a silent controller is given up for another. Some calls wait for a fence.
PATIENCE, FENCE_PATIENCE = 10.0, 30.0
LONGEST_PAUSE = 1.0
GAP_BATCH = 4096
# Messages that share their wait for a fence. The first number holds the longest takedown list.
# Changes are fewer, since replicas must read them all within one fence's patience.
MOST_AT_ONCE, CHANGES_AT_ONCE = 11, 4

# From a training run and ids to their rows by that run's item tower, and their attributes.
Embed = Callable[[str, np.ndarray], Rows | tuple[Rows, Attributes | None]]
# The same, but it may leave out the ids of items that no longer exist, and give None if none does.
EmbedExisting = Callable[[str, np.ndarray], Rows | tuple[Rows, Attributes | None] | None]


@dataclass(frozen=True)
class LogState:
    position: int
    runs: list[str]  # that take items: the live ones, and the rollback targets
    live_runs: list[str]  # that need each upload: those that serve or are staged, in any model
    serving: str | None  # These two are of the first model that has one.
    staged: str | None
    cluster_id: str  # whose position it is
    # After an addition: the ids that keep another vector or other attributes, and those that may.
    ignored: tuple[int, ...] = ()
    unchecked: tuple[int, ...] = ()
    checkpoints: dict[str, str] = field(default_factory=dict)  # of the sealed runs


def _decode(state: pb.ItemLogState) -> LogState:
    serving = [run.name for run in state.runs if run.serving]
    staged = [run.name for run in state.runs if run.staged]
    return LogState(
        position=state.position,
        runs=[run.name for run in state.runs],
        live_runs=list(dict.fromkeys(serving + staged)),
        serving=next(iter(serving), None),
        staged=next(iter(staged), None),
        cluster_id=state.cluster_id,
        ignored=tuple(state.ignored_ids),
        unchecked=tuple(state.unchecked_ids),
        checkpoints={run.name: run.checkpoint for run in state.runs if run.checkpoint},
    )


def _pieces(request_for: Callable[[slice], Any], first: int, end: int) -> Iterator[Any]:
    """Requests for these rows, of which each fits in a message."""
    request = request_for(slice(first, end))
    if request.ByteSize() <= MESSAGE_BYTES or end - first == 1:
        yield request
    else:
        yield from _pieces(request_for, first, (first + end) // 2)
        yield from _pieces(request_for, (first + end) // 2, end)


def _together(send: Callable[[Any], Any], requests: list[Any]) -> list[Any]:
    """Each one's reply or Refused. Ends only once none is under way, so that none can undo a later write."""

    def run(request: Any, outcome: Future[Any]) -> None:
        try:
            outcome.set_result(send(request))
        except Refused as refusal:
            outcome.set_result(refusal)
        except Exception as error:
            outcome.set_exception(error)

    outcomes = [Future[Any]() for _ in requests]
    with ExitStack() as started:  # An executor takes no work once the main thread has returned.
        for pair in zip(requests[1:], outcomes[1:], strict=True):
            (thread := threading.Thread(target=run, args=pair)).start()
            started.callback(thread.join)
        run(requests[0], outcomes[0])
        wait(outcomes)  # An interrupt within `join` would leave that thread under way.
    return [outcome.result() for outcome in outcomes]


def _send_all(
    send: Callable[[Any], Any], requests: Iterator[Any], at_once: int, ids: int, verb: str
) -> list[list[Any]]:
    """The replies, by the groups that went together. A refusal ends it, and speaks for the whole call."""
    groups, done = list[list[Any]](), 0
    while some := list(itertools.islice(requests, at_once)):
        groups.append(outcomes := _together(send, some))
        done += sum(
            len(it.item_ids) for it, got in zip(some, outcomes, strict=True) if not isinstance(got, Refused)
        )
        if refusals := [it for it in outcomes if isinstance(it, Refused)]:
            refusal = next((it for it in refusals if it.code in GATEWAY_FAULTS), refusals[0])
            start = f"{done} of the {ids} ids were {verb}, and for the rest: " if done else ""
            if refusal.code in GATEWAY_FAULTS:
                start += "the outcome is unknown, so repeat the call; its last attempt ended with: "
            raise Refused(refusal.code, start + refusal.message, refusal.reason)
    return groups


def _columns(cells: dict[str, list[pb.AttributeValue]], rows: slice) -> list[pb.AttributeColumn]:
    return [pb.AttributeColumn(name=name, values=values[rows]) for name, values in cells.items()]


def _rows_of(embedded: object) -> tuple[Rows, Attributes | None]:
    rows, attributes = embedded if isinstance(embedded, tuple) else (embedded, None)
    if not isinstance(rows, Rows):
        raise TypeError(
            f"embed gave {type(rows).__name__} in place of sealed rows: "
            "make them with the embed of that run's seal.Checkpoint"
        )
    return rows, attributes


@contextmanager
def _noting_failure(failures: list[Exception]) -> Iterator[None]:
    """What fails for one run must not hold up the others. An outage would fail them all, so it is raised."""
    try:
        yield
    except Exception as error:
        if isinstance(error, Refused) and error.code in GATEWAY_FAULTS:
            raise
        failures.append(error)


class Writer:
    """Adds, changes and takes down items. Thread-safe. Any call may raise Refused, and is safe to repeat."""

    def __init__(
        self,
        controllers: str | Sequence[str],
        *,
        tls_dir: str | PathLike[str] | None = None,
        timeout: float = 60,
        unsealed: bool = False,
    ) -> None:
        """`controllers` are the addresses of their --items-listen. `timeout` covers one message's retries.

        `unsealed` lets sealed rows go to a run that was published without a seal.
        """
        self._addresses = split_addresses(controllers, "controller")
        self._tls = None if tls_dir is None else TlsFiles(Path(tls_dir))
        self._timeout, self._unsealed, self._names = timeout, unsealed, Names(self._addresses)
        self._lock, self._channels = threading.Lock(), dict[tuple[str, str | None], Any]()
        self._turn, self._refreshed, self._closed = 0, 0.0, False
        self._named = self._names.addresses  # as of when the channels were opened
        self._position: int | None = None  # of the last reply

    @classmethod
    def local(
        cls, directory: str | PathLike[str], *, timeout: float = 60, unsealed: bool = False
    ) -> "Writer":
        """Connects to the cluster that `genpin cluster up --dir DIRECTORY` started."""
        cluster = json.loads((Path(directory) / "cluster.json").read_text())
        controllers = [node["grpc"] for node in cluster["nodes"] if node["role"] == "controller"]
        tls_dir = Path(cluster["certs"]) / "writer" if cluster.get("certs") else None
        return cls(controllers, tls_dir=tls_dir, timeout=timeout, unsealed=unsealed)

    def state(self) -> LogState:
        return _decode(self._retry(partial(self._send, "GetState", pb.GetStateRequest()), PATIENCE))

    def upload(self, item_ids: ArrayLike, embed: Embed) -> int:
        """Adds items to every model's serving and staged run, even one that comes meanwhile.

        Returns a position of the log by which all of that is durable.
        If one run fails, the others still get the items before its error is raised.
        """
        ids, state, done = as_ids(item_ids), self.state(), set[str]()
        if not state.live_runs:
            raise Refused(grpc.StatusCode.FAILED_PRECONDITION, "nothing is published, so no run takes items")
        failures = list[Exception]()
        while run := next((run for run in state.live_runs if run not in done), None):
            with _noting_failure(failures):
                rows, attributes = _rows_of(embed(run, ids.copy()))
                if not np.array_equal(rows.ids, ids):
                    raise ValueError("embed must return the rows of the ids that it is given, in their order")
                state = self._add_unless_aborted(run, rows, attributes)
            done.add(run)
        if failures:
            raise failures[0]
        return state.position

    def fill_gaps(self, embed: EmbedExisting) -> int:
        """Gives each serving or staged run what was added to any other run, and returns how many items.

        Call it every few seconds. That ends a hold for `fresh-gap`, and makes up for a rollback.
        Failures are as in `upload`. `embed` may leave out videos that no longer exist, or return None if none
        does. Those are passed over with a warning, and stay missing until they are taken down.
        """
        state, filled, gone, failures = self.state(), 0, set[int](), list[Exception]()
        for run, other in itertools.product(state.live_runs, ["", *state.runs]):
            with _noting_failure(failures):
                ids = self._gap(run, other)
                for first in range(0, len(ids), GAP_BATCH):
                    some = ids[first : first + GAP_BATCH]
                    added = self._add_existing(run, some, embed)
                    filled += len(added)
                    gone.update(np.setdiff1d(some, added).tolist())
        if gone:
            warnings.warn(
                f"embed left out {len(gone)} of the missing items, such as {min(gone)}; a rollout stays held "
                "for them until they are added or taken down: if they no longer exist, call take_down",
                stacklevel=2,
            )
        if failures:
            raise failures[0]
        return filled

    def add(self, training_run: str, rows: Rows, attributes: Attributes | None = None) -> LogState:
        """Adds sealed rows to one run, and returns once they are durable."""
        return self._add(training_run, rows.ids, rows.vectors, rows.tags, attributes)

    def add_unsealed(
        self, training_run: str, item_ids: ArrayLike, vectors: ArrayLike, attributes: Attributes | None = None
    ) -> LogState:
        """The same, though nothing proves that the vectors are that run's."""
        ids = as_ids(item_ids)
        check_labels("the frame of vectors", vectors, ids, item_ids)
        return self._add(training_run, item_ids, as_array(vectors), None, attributes)

    def set_attributes(self, item_ids: ArrayLike, attributes: Attributes) -> LogState:
        """Returns once no response goes by an old value, after about 7 s. None clears a value."""
        ids = as_ids(item_ids)
        cells = encode_attributes(attributes, item_ids)

        def request_for(rows: slice) -> pb.SetAttributesRequest:
            return pb.SetAttributesRequest(item_ids=ids[rows].tolist(), attributes=_columns(cells, rows))

        at_once = CHANGES_AT_ONCE if len(np.unique(ids)) == len(ids) else 1  # An id's last value must win.
        return self._write("SetAttributes", request_for, len(ids), 8, FENCE_PATIENCE, at_once)

    def take_down(self, item_ids: ArrayLike | Set[int]) -> None:
        """As `genpin takedown add`. Returns once no response can hold the items, after about 7 s."""
        ids, step = as_ids(list(item_ids) if isinstance(item_ids, Set) else item_ids), MESSAGE_BYTES // 8 - 1
        requests = (
            pb.TakeDownRequest(item_ids=ids[at : at + step].tolist()) for at in range(0, len(ids), step)
        )
        _send_all(self._take_down_piece, requests, MOST_AT_ONCE, len(ids), "taken down")

    def missing(self, training_run: str, from_run: str = "") -> np.ndarray:
        """The ids that this run lacks, of those that were added to another, or else to the serving one."""
        request = pb.ListMissingRequest(training_run=training_run, from_run=from_run).SerializeToString()

        def read(channel: Any, seconds: float) -> np.ndarray:
            send = channel.unary_stream("/genpin.v1.Items/ListMissing", bytes, pb.ItemIds.FromString)
            return np.array(
                [item for some in send(request, timeout=seconds) for item in some.item_ids], np.int64
            )

        return np.asarray(self._retry(read, self._timeout))

    def close(self) -> None:
        with self._lock:
            channels, self._channels, self._closed = self._channels, {}, True
        if _forks.was_forked():
            return
        self._names.close()
        for channel in channels.values():
            channel.close()

    def __enter__(self) -> "Writer":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _take_down_piece(self, piece: pb.TakeDownRequest) -> None:
        request = piece.SerializeToString()

        def send(channel: Any, seconds: float) -> None:
            channel.unary_unary("/genpin.v1.Items/TakeDown", bytes, bytes)(request, timeout=seconds)

        self._retry(send, FENCE_PATIENCE)

    def _gap(self, run: str, other: str) -> np.ndarray:
        """There is none if either run has been aborted or forgotten meanwhile."""
        try:
            return self.missing(run, from_run=other) if run != other else as_ids([])
        except Refused:
            if {run, other} <= {"", *self.state().runs}:
                raise
            return as_ids([])

    def _add_existing(self, run: str, ids: np.ndarray, embed: EmbedExisting) -> np.ndarray:
        """Returns those of the ids that `embed` has rows for."""
        if (embedded := embed(run, ids.copy())) is None:
            return ids[:0]
        rows, attributes = _rows_of(embedded)
        if not np.array_equal(rows.ids, ids[np.isin(ids, rows.ids)]):
            raise ValueError("embed must return rows only of ids that it is given, in their order")
        if len(rows):
            self._add_unless_aborted(run, rows, attributes)
        return rows.ids

    def _add_unless_aborted(self, run: str, rows: Rows, attributes: Attributes | None) -> LogState:
        """A run that has been aborted meanwhile needs nothing."""
        try:
            return self.add(run, rows, attributes)
        except Refused:
            if run in (state := self.state()).runs or not state.live_runs:
                raise
            return state

    def _add(
        self,
        run: str,
        item_ids: ArrayLike,
        vectors: np.ndarray,
        tags: np.ndarray | None,
        attributes: Attributes | None,
    ) -> LogState:
        ids = as_ids(item_ids)
        if vectors.dtype.kind != "f" or vectors.ndim != 2 or len(vectors) != len(ids):
            raise ValueError(
                f"{len(ids)} ids got {vectors.dtype} of shape {vectors.shape}: give a row of floats for each"
            )
        cells = encode_attributes(attributes, item_ids)

        def request_for(rows: slice) -> pb.AddItemsRequest:
            return pb.AddItemsRequest(
                training_run=run,
                item_ids=ids[rows].tolist(),
                vectors=vectors[rows].ravel().tolist(),
                tags=[] if tags is None else tags[rows].tolist(),
                unsealed=self._unsealed or tags is None,
                attributes=_columns(cells, rows),
            )

        state = self._write("AddItems", request_for, len(ids), 4 * vectors.shape[1] + 16, PATIENCE)
        if state.ignored:
            warnings.warn(
                f'training run "{run}" had {len(state.ignored)} of these ids already, such as '
                f"{state.ignored[0]}, and they keep their vectors and attributes: "
                "change attributes with set_attributes",
                stacklevel=3,
            )
        return state

    def _write(
        self,
        method: str,
        request_for: Callable[[slice], Any],
        rows: int,
        row_bytes: int,
        patience: float,
        at_once: int = 1,
    ) -> LogState:
        """`row_bytes` are those without attributes, for which a message leaves as much room again."""

        def send(request: Any) -> Any:
            return self._retry(partial(self._attempt, method, request), patience)

        state, step = None, max(1, MESSAGE_BYTES // (2 * row_bytes))
        ignored, unchecked, notes = list[int](), list[int](), list[str]()
        requests = itertools.chain.from_iterable(
            _pieces(request_for, first, min(first + step, rows)) for first in range(0, rows, step)
        )
        for replies in _send_all(send, requests, at_once, rows, "written"):
            for reply in sorted(replies, key=lambda reply: reply.position):
                state = _decode(reply)
                notes += reply.warnings
                ignored += state.ignored
                unchecked += state.unchecked
        for note in notes:
            warnings.warn(note, stacklevel=3)
        return replace(state or self.state(), ignored=tuple(ignored), unchecked=tuple(unchecked))

    def _attempt(self, method: str, request: Any, channel: Any, seconds: float) -> Any:
        """Names a position of the log, so that the write undoes no later one if it arrives late."""
        deadline, position = time.monotonic() + seconds, self._position
        if position is None or method == "SetAttributes":  # which others are likelier to have overtaken
            position = self._send("GetState", pb.GetStateRequest(), channel, min(seconds, PATIENCE)).position
        request.attempt.position, request.attempt.unix_micros = position, time.time_ns() // 1000
        return self._send(method, request, channel, deadline - time.monotonic())

    def _send(self, method: str, request: Any, channel: Any, seconds: float) -> Any:
        send = channel.unary_unary(f"/genpin.v1.Items/{method}", bytes, pb.ItemLogState.FromString)
        try:
            state = send(request.SerializeToString(), timeout=seconds)
        except grpc.RpcError:
            self._position = None
            raise
        self._position = state.position
        return state

    def _retry(self, call: Callable[[Any, float], Any], patience: float) -> Any:
        """Stays with a controller for as long as it answers."""
        deadline, pause = time.monotonic() + self._timeout, 0.01
        while True:
            turn = self._turn
            try:
                return call(self._channel(turn), min(patience, deadline - time.monotonic()))
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.ABORTED:  # Past the deadline, the next attempt fails.
                    continue
                if error.code() in GATEWAY_FAULTS:
                    self._turn = turn + 1
                if error.code() not in GATEWAY_FAULTS or time.monotonic() + pause >= deadline:
                    raise decode_error(error) from None
            time.sleep(pause)
            pause = min(2 * pause, LONGEST_PAUSE)

    def _channel(self, turn: int) -> Any:
        _forks.claim_grpc()
        with self._lock:
            if self._closed:
                raise Refused(grpc.StatusCode.CANCELLED, "the writer was closed")
            if self._tls and time.monotonic() > self._refreshed + REFRESH_SECONDS:
                self._refreshed = time.monotonic()
                self._channels = {} if self._tls.reread() else self._channels  # Open calls keep theirs.
            self._names.start()
            if (named := self._names.addresses) is not self._named:
                # gRPC looks a name up again only when a connection ends.
                self._named, self._channels = named, {}
            # A name's calls go to its addresses in turn, so both calls of an attempt may never pass on it.
            ways: list[tuple[str, str | None]] = [(name, None) for name in self._addresses]
            ways += [(name, ip) for name, ips in named.items() if len(ips) > 1 for ip in sorted(ips)]
            if (way := ways[turn % len(ways)]) not in self._channels:
                self._channels[way] = open_channel(grpc, *way, self._tls.pems if self._tls else [], {})
            return self._channels[way]
