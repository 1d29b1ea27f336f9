#!/usr/bin/env python3
"""chaos.py while videos are uploaded and rated anew, with rollbacks and outages of the store too.

Most answers must hold every eligible upload, so one lost addition or one old value fails the check.
"""

import argparse
import json
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from pyarrow import parquet

from chaos import Chaos, Fault, answers_whole
from harness import faults
from harness.cable import Cable
from harness.checker import check_load
from harness.cluster import Rollout, local_cluster
from harness.export import reference_export
from harness.program import ROOT, wait_until
from harness.record import complete
from harness.recording_writer import RecordingWriter
from harness.uploads import without

UPLOADS = 2000  # One answer can hold them all.


class ItemChaos(Chaos):
    def _next_fault(self) -> tuple[str, set[str], Fault]:
        if self._draw.random() < 0.1:
            return "remove", {"store"}, partial(faults.away, self._cluster.directory / "store")
        return super()._next_fault()

    def _next_rollout(self) -> Rollout:
        done = [
            one.generation for one in self._cluster.timeline.publications if one.outcome == "acknowledged"
        ]
        if len(done) > 1 and done[-2] and self._draw.random() < 0.4:
            return self._cluster.start_rollback(done[-2])
        return super()._next_rollout()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--out", type=Path, default=ROOT / "out")
    args = parser.parse_args()
    out = args.out.resolve()
    exports = [reference_export(out / "data", 20_000, n, requests=1_000, attributes=True) for n in (2, 1)]
    directory = out / f"chaos-items-{args.seed}"
    shutil.rmtree(directory, ignore_errors=True)
    table = parquet.read_table(exports[1].attributes).sort_by("uploaded")
    late = table["item_id"].to_numpy()[-UPLOADS:]
    catalogs = [without(export, late, directory / export.training_run) for export in exports]
    newest = {"attribute": "uploaded", "min": table["uploaded"][-UPLOADS].as_py()}
    mild = {"attribute": "age_rating", "max": 12}
    kinds: list[dict[str, object]] = [
        {"filter": [newest], "count": UPLOADS},
        {"filter": [newest, mild], "count": UPLOADS},
        {"filter": [mild, {"attribute": "creator", "any_of_ints": [1, 2]}]},
        {},
    ]
    requests = (
        user | kinds[number % len(kinds)] for number, user in enumerate(exports[1].first_requests(60))
    )
    (directory / "requests.jsonl").write_text("\n".join(map(json.dumps, requests)))
    rng, stop = np.random.default_rng(args.seed), threading.Event()
    uploaded: list[int] = []
    writer: RecordingWriter

    def repeat(job: Callable[[], object]) -> None:
        while not stop.wait(args.seconds / UPLOADS):
            job()

    def upload() -> None:
        ids = late[len(uploaded) :][:1]
        writer.upload(ids, writer.embed)
        uploaded.extend(ids.tolist())

    def rate_again() -> None:
        ids = rng.choice(late[: len(uploaded) + 100], 50, replace=False)
        states = rng.integers(3, size=50).tolist()
        writer.set_attributes(ids, {"age_rating": [[0, 18, None][i] for i in states], "creator": states})

    def let_rollouts_go_on() -> None:
        writer.fill_gaps(writer.embed)
        cluster.run("accept", "--for", "rolled-back", check=False)
        time.sleep(1)

    with (
        Cable() as cable,
        ThreadPoolExecutor(3) as pool,
        local_cluster(directory / "cluster", args.shards, 3, "--gateways", 2) as cluster,
        (writer := RecordingWriter(cluster, exports)),
    ):
        cluster.publish(catalogs[1])
        chaos = ItemChaos(cluster, cable, catalogs, args.seed)
        cluster.wait_until_ready()
        traffic = "--requests", directory / "requests.jsonl", "--sample", 10_000
        load = cluster.start_load(exports[1], 30, args.seconds + 3600, *traffic)
        jobs = [pool.submit(repeat, job) for job in (upload, rate_again, let_rollouts_go_on)]
        end = time.monotonic() + args.seconds
        try:
            while time.monotonic() < end:
                chaos.step()
            chaos.heal()
        finally:
            stop.set()
        for job in jobs:
            job.result()
        cluster.wait_until_ready()
        for gateway in cluster.nodes("gateway"):
            wait_until(partial(answers_whole, gateway), f"complete answers from {gateway.name}")
        writer.fill_gaps(writer.embed)
        last = kinds[0] | {"min_position": writer.state().position, "require_complete": True}
        served = wait_until(lambda: cluster.query(last)[1].get("itemIds"), "the end of the log")
        load.stop()
        verdict = check_load(cluster, load)
    lost = set(uploaded) - set(map(int, served))
    print(f"{len(uploaded)} uploads, of which {len(lost)} are lost; {len(cluster.timeline.changes)} changes")
    print(f"{complete(load.events()).mean():.1%} of requests were complete")
    print(verdict)
    return 0 if verdict.passed and not lost else 1


if __name__ == "__main__":
    raise SystemExit(main())
