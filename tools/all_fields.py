#!/usr/bin/env python3
"""Draws requests with every field of the API together, and holds each answer against brute force.

A story sends them for a minute, through uploads, changes, takedowns, a canary, a lost shard and a rollback.
Stories follow each other, each with the next seed, until `--requests` have been judged. A story that fails
leaves its record, for check.py, and its nodes' logs.
"""

import argparse
import base64
import json
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
import numpy as np
from pyarrow import parquet

from genpin.v1 import candidates_pb2 as pb
from harness.attribute_workload import LANGUAGES, NOW, REGIONS
from harness.checker import check_record
from harness.cluster import Cluster, local_cluster
from harness.drawn_requests import Known, RequestDraws
from harness.export import Export, reference_export
from harness.forks import in_new_process
from harness.program import ROOT, wait_until
from harness.record import EVENT
from harness.recording_writer import RecordingWriter
from harness.uploads import without

SHARDS = 4
UPLOADS = 3000
ATTEMPTS_AT_REST = 5
# A busy machine or a lost shard excuses these, and an upload may be liked before a run has it.
PASSING_REFUSALS = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "NOT_FOUND"}
CODE_NAMES = {code.value[0]: code.name for code in grpc.StatusCode}
UNDRAWN_FIELDS = {"features"}  # The reference tower has none.
UNDRAWN_FIELDS |= {"generation", "return_timing"}  # These change no answer, and have tests of their own.


@dataclass(frozen=True)
class LaidOut(Export):
    """An export whose index is built with further flags."""

    layout: tuple[str, ...] = ()

    def build_index(self, shards: int, out: Path, *flags: object) -> Path:
        return super().build_index(shards, out, *flags, *self.layout)


def as_json(message: Any) -> dict[str, Any]:
    """Protobuf's own conversion is too slow for long lists."""

    def plain(field: Any, value: Any) -> Any:
        if isinstance(value, bytes):
            return base64.b64encode(value).decode()
        if field.enum_type:
            return field.enum_type.values_by_number[value].name
        if hasattr(value, "ListFields"):
            return as_json(value)
        if hasattr(value, "extend"):
            return list(map(as_json, value)) if field.message_type else value[:]
        return value

    return {field.name: plain(field, value) for field, value in message.ListFields()}


class Traffic:
    """Sends batches over the stream, and writes a record as `genpin load` does. One thread at a time."""

    def __init__(self, cluster: Cluster, draws: RequestDraws, known: Known) -> None:
        self.record = cluster.directory / "record.jsonl"
        self.answered_fields, self.refusals, self.faults = Counter[str](), Counter[str](), list[str]()
        self.partial = 0
        self._draws, self._known, self._drawn = draws, known, 0
        self._refused: list[pb.CandidatesRequest] = []
        self._events: list[tuple[int, ...]] = []
        unlimited = [("grpc.max_receive_message_length", -1)]
        self._channels = [grpc.insecure_channel(node.grpc, unlimited) for node in cluster.nodes("gateway")]

    def send_more(self, count: int) -> None:
        self._send([self._draws.draw(self._drawn + number) for number in range(count)])
        self._drawn += count

    def finish(self, lacking: set[int]) -> None:
        """At rest, each refused request is owed an answer, or NOT_FOUND if it likes a lacking item."""
        for _ in range(ATTEMPTS_AT_REST):
            again, self._refused = self._refused, []
            for request in again:
                code = self._send([request]).get(request.tag)
                if code == "NOT_FOUND" and not lacking.isdisjoint(request.like_item_ids):
                    self._refused.pop()
        unanswered = self.record.with_name("unanswered.jsonl")
        unanswered.write_text("".join(json.dumps(as_json(request)) + "\n" for request in self._refused))
        if self._refused:
            self.faults.append(f"{len(self._refused)} requests were never answered; see {unanswered}")
        np.array(self._events, EVENT).tofile(f"{self.record}.events")
        for channel in self._channels:
            channel.close()

    def _send(self, requests: list[pb.CandidatesRequest]) -> dict[int, str]:
        """Returns the codes of the refusals, by tag."""
        codes = {}
        by_tag, sent_ns = {request.tag: request for request in requests}, time.time_ns()
        stream = self._channels[len(self._events) % len(self._channels)].stream_stream(
            "/genpin.v1.Candidates/StreamCandidates",
            pb.RequestBatch.SerializeToString,
            pb.ResponseBatch.FromString,
        )
        batches = stream(iter([pb.RequestBatch(requests=requests)]), timeout=60)
        for received_ns, batch in [(time.time_ns(), batch) for batch in batches]:
            for response in batch.responses:
                self._note_answer(by_tag.pop(response.tag), response, sent_ns, received_ns)
            for refusal in batch.refusals:
                self._refused.append(by_tag.pop(refusal.tag))
                self.refusals[name := CODE_NAMES[refusal.code]] += 1
                codes[refusal.tag] = name
                if name not in PASSING_REFUSALS:
                    self.faults.append(f"{name}: {refusal.message}")
        self.faults += [f"no outcome for tag {tag}" for tag in by_tag]
        return codes

    def _note_answer(
        self, request: pb.CandidatesRequest, response: pb.CandidatesResponse, sent_ns: int, received_ns: int
    ) -> None:
        asked, answer = as_json(request), as_json(response)
        with self.record.open("a") as record:
            line = {"sent_ns": sent_ns, "received_ns": received_ns, "request": asked, "response": answer}
            print(json.dumps(line), file=record)
        sizes = len(response.item_ids), len(response.missing_shards)
        self._events.append((sent_ns, received_ns, response.generation, 0, *sizes, response.partial, 0))
        self.answered_fields.update(asked.keys())
        self.partial += response.partial
        self._known.cluster_id = response.cluster_id
        self._draws.note(request, np.array(answer.get("item_ids", []), np.int64))


class Story:
    """What the operator and the writers do while requests flow."""

    def __init__(self, cluster: Cluster, exports: list[Export], seed: int, layout: list[str]) -> None:
        self._cluster, self._writer, self._seed = cluster, RecordingWriter(cluster, exports), seed
        self._known, self._over = Known(), threading.Event()
        table = parquet.read_table(exports[0].attributes, columns=["item_id", "uploaded", "creator"])
        ids = table.sort_by("uploaded")["item_id"].to_numpy()
        self._creators = table["creator"].to_numpy()
        self._late = np.random.default_rng([seed, 1]).permutation(ids[-3 * UPLOADS :])[:UPLOADS]
        self._settled = np.setdiff1d(ids, self._late)
        # The first catalog serves longest, and is dealt as large ones are.
        layouts = [
            ("--dealing", "random", *layout),
            ("--dealing", ["runs", "runs", "random"][seed % 3], *layout),
        ]
        self._catalogs = [
            LaidOut(without(export, self._late, cluster.directory / export.training_run).directory, own)
            for export, own in zip(exports, layouts)
        ]
        self._draws = RequestDraws(exports, self._settled, self._known, seed)
        self._watched = np.unique([i for user in exports[0].first_requests(100) for i in user["item_ids"]])

    def play(self, rate: int) -> Traffic:
        cluster = self._cluster
        self._known.generation = cluster.publish(self._catalogs[0], "--accept-cost")
        traffic = Traffic(cluster, self._draws, self._known)
        with self._writer, ThreadPoolExecutor(4) as pool:
            steps = [lambda rng: self._ask(rng, traffic, rate), self._upload, self._change, self._take_down]
            jobs = [pool.submit(self._repeat, number, step) for number, step in enumerate(steps)]
            try:
                self._operate(traffic, jobs[0].done)
            finally:
                self._over.set()
            for job in jobs:
                job.result()
            self._writer.fill_gaps(self._writer.embed)
        traffic.finish(self._never_filled())
        return traffic

    def _never_filled(self) -> set[int]:
        """An upload that was taken down is no gap, so the first run may have never got it."""
        timeline, run = self._cluster.timeline, self._catalogs[0].training_run
        added = {item for one in timeline.additions if one.training_run == run for item in one.ids}
        return {item for one in timeline.takedowns for item in one.ids} & set(self._known.uploaded) - added

    def _operate(self, traffic: Traffic, traffic_failed: Callable[[], bool]) -> None:
        cluster, first = self._cluster, self._known.generation
        canary = self._known.generation = cluster.publish(self._catalogs[1], "--accept-cost", "--canary", 50)
        time.sleep(3)
        if self._seed % 2:
            cluster.promote(canary)
        lost = cluster.nodes("replica", shard=self._seed % SHARDS)
        cluster.kill(*lost)
        time.sleep(3)
        wait_until(lambda: traffic.partial >= 50 or traffic_failed(), "partial answers")
        cluster.restart(*lost)
        cluster.wait_until_ready()
        self._known.generation = cluster.rollback(first)

    def _repeat(self, number: int, step: Callable[[np.random.Generator], None]) -> None:
        rng = np.random.default_rng([self._seed, 2, number])
        while not self._over.is_set():
            step(rng)

    def _ask(self, rng: np.random.Generator, traffic: Traffic, rate: int) -> None:
        count, began = int(33 ** rng.random()), time.monotonic()
        traffic.send_more(count)
        self._over.wait(began + count / rate - time.monotonic())

    def _upload(self, rng: np.random.Generator) -> None:
        ids = self._late[len(self._known.uploaded) :][: int(100 ** rng.random())]
        if len(ids):
            self._known.position = self._writer.upload(ids, self._writer.embed)
            self._known.uploaded += ids.tolist()
        self._writer.fill_gaps(self._writer.embed)
        self._over.wait(0.4)

    def _noticed_items(self, rng: np.random.Generator, each: int) -> np.ndarray:
        """Popular items, any items, and uploads of which some are still to come."""
        kinds = self._watched, self._settled, self._late[: len(self._known.uploaded) + 200]
        return np.unique([rng.choice(kind, each) for kind in kinds])

    def _change(self, rng: np.random.Generator) -> None:
        ids = self._noticed_items(rng, 100)
        values: dict[str, list[Any]] = {
            "creator": rng.choice(self._creators, 20).tolist(),
            "language": [*LANGUAGES[:4], f"x-{rng.integers(10**9)}"],  # No index has that text.
            "regions": [REGIONS[:1], REGIONS[1:3], REGIONS[:5]],
            "age_rating": [0, 12, 18],
            "uploaded": [NOW, NOW - 3600, 0],
            "quality": [*rng.random(18).tolist(), 1e6, -50.0],  # Boosts must follow them.
        }
        cells = {
            name: [[*values[name], None][i] for i in rng.integers(len(values[name]) + 1, size=len(ids))]
            for name in rng.choice(list(values), 3, replace=False).tolist()
        }
        self._writer.set_attributes(ids, cells)
        self._over.wait(3 * rng.random())

    def _take_down(self, rng: np.random.Generator) -> None:
        earlier = self._cluster.timeline.takedowns
        if len(earlier) % 3 == 2:
            self._cluster.takedown("remove", earlier[-2].ids)
        else:
            self._cluster.takedown("add", self._noticed_items(rng, 40))
        self._over.wait(3 * rng.random())


def judge_story(args: argparse.Namespace, exports: list[Export], seed: int) -> int:
    """Returns how many answers were right, or 0 if any was not."""
    directory = args.out.resolve() / f"all-fields-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    with local_cluster(directory, SHARDS, 1, "--gateways", 2) as cluster:
        traffic = Story(cluster, exports, seed, args.layout.split()).play(args.rate)
    cluster.timeline.write(directory / "timeline.json")
    verdict = in_new_process(check_record, traffic.record, cluster.timeline, SHARDS, True)
    fields = set(pb.CandidatesRequest.DESCRIPTOR.fields_by_name) - UNDRAWN_FIELDS
    faults = traffic.faults + [
        f"no answered request set {name}" for name in fields - traffic.answered_fields.keys()
    ]
    print(f"seed {seed}: {traffic.partial} partial; refused at first: {dict(traffic.refusals)}")
    print(verdict, *faults[:10], sep="\n", flush=True)
    if faults or not verdict.passed:
        print(f"FAIL: the record and the logs are in {directory}")
        return 0
    shutil.rmtree(directory)
    return verdict.responses


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--requests", type=int, default=1, help="to judge at least")
    parser.add_argument("--rate", type=int, default=40, help="requests a second, at most")
    parser.add_argument("--seed", type=int, default=0, help="of the first story")
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--layout", default="", help="further flags of `index build`")
    parser.add_argument("--out", type=Path, default=ROOT / "out")
    args = parser.parse_args()
    cache = args.out.resolve() / "data"
    exports = [reference_export(cache, args.items, run, requests=1_000, attributes=True) for run in (1, 2)]
    judged, seed = 0, args.seed
    while judged < args.requests:
        if not (right := judge_story(args, exports, seed)):
            return 1
        judged, seed = judged + right, seed + 1
    print(f"PASS: {judged:,} answers in all")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
