"""Uploads and changed attributes, through a cutover, a rollback, kills and a partition."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
from pyarrow import parquet

from genpin import Client, Condition, Request
from harness import faults, program
from harness.cable import Cable
from harness.checker import checked_load
from harness.recording_writer import RecordingWriter
from harness.uploads import without


@contextmanager
def repeating(*jobs):
    """Each job is a pause and a function."""
    stop = threading.Event()

    def repeat(pause, job):
        while not stop.wait(pause):
            job()

    with ThreadPoolExecutor(len(jobs)) as pool:
        running = [pool.submit(repeat, *job) for job in jobs]
        try:
            yield
        finally:
            stop.set()
    for job in running:
        job.result()


def test_no_acknowledged_write_is_lost_or_served_by_another_run(start_cluster, attributed, tmp_path):
    table = parquet.read_table(attributed[0].attributes).sort_by("uploaded")
    late, since = table["item_id"].to_numpy()[-1500:], table["uploaded"][-1500].as_py()
    catalogs = [without(export, late, tmp_path / "catalog" / export.training_run) for export in attributed]
    # Two thirds of the answers hold all that is eligible of the uploads, so one lost item fails the check.
    newest, mild = {"attribute": "uploaded", "min": since}, {"attribute": "age_rating", "max": 12}
    kinds = [
        {"filter": [newest], "count": 2000},
        {"filter": [newest, mild], "count": 2000},
        {"filter": [mild]},
    ]
    requests = (user | kinds[number % 3] for number, user in enumerate(attributed[0].first_requests(60)))
    (tmp_path / "requests.jsonl").write_text("\n".join(map(json.dumps, requests)))

    cluster = start_cluster(2, 2)
    first = cluster.publish(catalogs[0])
    rng, uploaded = np.random.default_rng(0), []

    def upload():
        ids = late[len(uploaded) :][:3]
        writer.upload(ids, writer.embed)
        uploaded.extend(ids.tolist())

    def rate_again():
        ids = rng.choice(late[: len(uploaded) + 100], 50, replace=False)
        writer.set_attributes(ids, {"age_rating": rng.choice([0, 18, None], 50).tolist()})

    def await_uploads():
        before = len(uploaded)
        program.wait_until(lambda: len(uploaded) > before or before == len(late), "an upload")

    with Cable() as cable, RecordingWriter(cluster, attributed) as writer:
        cut_off, wiped = cluster.nodes("replica", shard=0)[0], cluster.nodes("replica", shard=1)[0]
        cluster.wait_until_ready(faults.put_behind(cable, cluster, cut_off, tmp_path / "view"))
        jobs = (0.25, upload), (0.5, lambda: writer.fill_gaps(writer.embed)), (0.5, rate_again)
        traffic = "--requests", tmp_path / "requests.jsonl", "--sample", 1000
        with checked_load(cluster, catalogs[0], *traffic, rate=50) as load, repeating(*jobs):
            await_uploads()
            with faults.away(tmp_path / "view"):
                cable.cut()
                cluster.publish(catalogs[1])
                cable.mend()
            killed = [cluster.node(cluster.status()["controller"]), wiped, cluster.nodes("etcd")[0]]
            cluster.kill(*killed)
            faults.wipe_disk(wiped)
            await_uploads()
            cluster.restart(*killed)
            cluster.wait_until_ready()
            cluster.rollback(first)
            await_uploads()
        writer.fill_gaps(writer.embed)
        position = writer.state().position

    assert len(set(load.events()["generation"]) - {0}) == 3
    assert sum(change.position is not None for change in cluster.timeline.changes) > 1
    with Client.local(cluster.directory) as client:
        answer = client.get(Request([], count=2000, filter=[Condition(**newest)], min_position=position))
    assert (sorted(answer.item_ids), answer.position) == (sorted(uploaded), position)
    assert f"position {position}" in cluster.run("query", "--min-position", position).stdout
    summary = cluster.start_load(
        attributed[0], 20, 1, "--min-position", position + 1, "--timeout-ms", 200
    ).summary()
    assert summary["refused"] == summary["sent"]
