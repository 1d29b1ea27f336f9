"""A node's memory limit holds for all its processes, and what is free again holds up no rollout."""

import json
import threading
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from test_cutover import hold, start_traffic
from towers import DIM, ITEMS, histories, item_vectors, tower, write_lines, write_run

from harness.export import reference_export
from harness.program import wait_until

MIB = 1 << 20


@contextmanager
def watching(node):
    """Gives a list that then holds what its processes took, as often as that can be read."""
    readings, done = [], threading.Event()

    def watch():
        while not done.wait(0.005):
            readings.append(node.memory())

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield readings
    finally:
        done.set()
        thread.join()


def limit_gateway(cluster, limit, cores):
    gateway = cluster.relaunch(cluster.nodes("gateway")[0], {"--memory-limit": limit, "--cores": cores})
    cluster.wait_until_ready()
    return gateway


def test_a_run_takes_only_what_the_limit_leaves(start_cluster, tmp_path):
    # It makes a matrix of views by views, as attention does.
    model = tower(
        "column = Transpose<perm=[0,2,1]>(weight_row) pairs = Add(column, weight_row) "
        "top = ReduceMax<keepdims=0>(pairs) none = Mul(top, nought) user_vector = Add(pooled, none)",
        nought=np.float32(0),
    )
    cluster = start_cluster(2, 1)
    cluster.publish(write_run(tmp_path, model))
    needing = {mib: {"item_ids": [1] * int((mib * MIB / 4) ** 0.5)} for mib in (8, 150)}
    wait_until(lambda: cluster.query(needing[150])[0] == 200, "an answer where there is room")
    gateway = limit_gateway(cluster, 100 * MIB, 2)
    with watching(gateway) as readings:
        wait_until(
            lambda: "limit leaves" in gateway.query(needing[150])[1].get("message", ""), "a refusal", 20
        )
        wait_until(lambda: gateway.query(needing[8])[0] == 200, "an answer that fits")
    assert max(readings) < 100 * MIB


def test_a_hungrier_tower_is_held_though_neither_has_room_for_the_long_histories(start_cluster, tmp_path):
    def export(name, heads):
        (tmp_path / name).mkdir()
        model = tower(
            "row4 = Unsqueeze(weight_row, one) column = Transpose<perm=[0,1,3,2]>(row4) "
            "each = Mul(column, heads) pairs = Add(each, row4) top = ReduceMax<keepdims=0>(pairs) "
            "none = Mul(top, nought) user_vector = Add(pooled, none)",
            nought=np.float32(0),
            heads=np.ones((heads, 1, 1), np.float32),
        )
        return write_run(tmp_path / name, model)

    cluster = start_cluster(1, 1)
    first = export("first", heads=1)
    cluster.publish(first)
    gateway = limit_gateway(cluster, 100 * MIB, 2)
    long = {"item_ids": [1] * 4000}
    wait_until(lambda: "limit leaves" in gateway.query(long)[1].get("message", ""), "a refusal")
    start_traffic(cluster, first, 100, [*histories(9), long])
    cluster.publish(export("alike", heads=1), "--accept-cost")
    cluster.publish(export("hungrier", heads=3), "--accept-cost", "--no-wait")
    assert "limit leaves" in hold(cluster)


def test_a_load_takes_no_more_threads_than_there_is_memory_for(start_cluster, tmp_path):
    limit = 140 * MIB
    cluster = start_cluster(1, 1)
    replica = cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": limit, "--cores": 16})
    cluster.publish(reference_export(tmp_path, 100_000, 1, requests=300), "--exact")
    status = dict(line.split(":", 1) for line in Path(f"/proc/{replica.pid}/status").read_text().splitlines())
    assert (int(status["VmHWM"].split()[0]) - int(status["RssFile"].split()[0])) << 10 < limit


def test_an_overload_stays_within_the_limit_and_leaves_room_for_a_rollout(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    export = write_run(tmp_path, tower(table=np.resize(item_vectors(), (160 * MIB // (4 * DIM), DIM))))
    cluster.publish(export)
    (manifest,) = (cluster.directory / "store").glob("*/manifests/*")
    to_load = int(json.loads(manifest.read_text())["tower_load_bytes"])
    limit = cluster.nodes("gateway")[0].memory() + to_load + (32 + 24) * MIB
    gateway = limit_gateway(cluster, limit, 8)
    rng = np.random.default_rng(0)
    long = (
        {key: rng.integers(ITEMS, size=5000).tolist() for key in ("item_ids", "exclude_item_ids")}
        for _ in range(50)
    )
    write_lines(export.requests, long)

    with watching(gateway) as readings:
        for load in [cluster.start_load(export, 1500, 6) for _ in range(4)]:
            load.summary()
        cluster.publish(export, "--exact", "--timeout", 90)
    assert max(readings) < limit
