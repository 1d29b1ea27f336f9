"""Small replicas take random writes until they refuse more, and must then get through their ordinary life."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import grpc
import numpy as np
import pytest
from catalogs import publish_catalog, topical

from genpin import Refused, Writer
from harness.footprint import Footprint
from harness.program import wait_until

BUILT = 8000


@contextmanager
def killing_beyond(cluster, limits):
    """Kills each process that passes its role's limit, as the kernel would, and then fails."""
    peaks, killed, done = {}, [], threading.Event()

    def look(node):
        used = Footprint.of(node).memory
        peaks[node.name] = max(peaks.get(node.name, 0), used >> 20)
        if used > limits[node.role]:
            killed.append((node.name, used >> 20))
            node.signal(signal.SIGKILL)

    def watch():
        while not done.wait(0.02):
            with suppress(OSError, LookupError):  # A process has just ended, which even `nodes` can meet.
                for node in cluster.nodes():
                    if node.role in limits and node.running():
                        look(node)

    with ThreadPoolExecutor() as pool:
        watcher = pool.submit(watch)
        try:
            yield
        finally:
            done.set()
            watcher.result()
            print("peaks in MiB:", peaks)
            assert peaks and not killed


class Catalog:
    """What the cluster has accepted. An item's id is its row."""

    def __init__(self, rng):
        self.rng = rng
        self.dim, self.members = rng.choice([8, 48, 128, 384]), rng.choice([1, 20, 150])
        self.distinct = rng.choice([300, 1 << 40])
        self.vectors = topical(rng, BUILT, self.dim)
        self.columns = {name: self.lists(BUILT, 4) for name in ("tags", "regions")}
        print(f"{self.dim} dimensions, and lists of up to {self.members} of {self.distinct} values")

    def lists(self, count, members):
        return [
            self.rng.integers(self.distinct, size=1 + size).tolist()
            for size in self.rng.integers(members, size=count)
        ]

    def add(self, writer):
        count = self.rng.integers(1, 8_000_000 // (200 + 6 * self.dim + 80 * self.members))
        vectors = topical(self.rng, count, self.dim)
        columns = {name: self.lists(count, self.members) for name in self.columns}
        step = 1_900_000 // (8 + 4 * self.dim)  # one call each, so that a refusal is of all its rows
        for rows in (slice(first, first + step) for first in range(0, count, step)):
            ids = len(self.vectors) + np.arange(len(vectors[rows]))
            writer.add_unsealed("run", ids, vectors[rows], {name: one[rows] for name, one in columns.items()})
            self.vectors = np.concatenate([self.vectors, vectors[rows]])
            for name, column in columns.items():
                self.columns[name] += column[rows]

    def change(self, writer):
        count = min(len(self.vectors), self.rng.integers(1, 20_000_000 // (128 + 50 * self.members)))
        ids, name = (
            self.rng.choice(len(self.vectors), count, replace=False),
            self.rng.choice(list(self.columns)),
        )
        values = self.lists(count, self.members)
        writer.set_attributes(ids, {name: values})
        for item, value in zip(ids, values):
            self.columns[name][item] = value

    def fill(self, writer):
        """Until an addition is refused. A change takes many seconds, so there are few."""
        for write in (self.change if turn % 4 == 3 else self.add for turn in range(500)):
            try:
                write(writer)
            except Refused as refusal:
                assert refusal.code == grpc.StatusCode.RESOURCE_EXHAUSTED and "would need" in refusal.message
                if write == self.add:
                    return print(len(self.vectors), refusal.message)
        pytest.fail("nothing was refused")

    def assert_served(self, cluster):
        cluster.wait_until_ready()
        for item in [len(self.vectors) - 1, *self.rng.integers(len(self.vectors), size=30).tolist()]:
            conditions = [
                {"attribute": name, "any_of_ints": one[item][-1:]} for name, one in self.columns.items()
            ]
            request = {
                "item_ids": [1],
                "filter": conditions,
                "explain_item_id": item,
                "require_complete": True,
            }
            told = wait_until(lambda asked=request: cluster.query(asked)[1].get("explanation"), "an answer")
            assert told["reason"] in ("RETURNED", "OUTSCORED", "MISSED"), (item, told)


def pytest_generate_tests(metafunc):
    metafunc.parametrize("seed", range(12) if metafunc.config.getoption("--long") else [0, 3])


def test_what_is_accepted_fits_a_restart_a_repair_a_rollout_and_a_rollback(start_cluster, tmp_path, seed):
    rng, cluster = np.random.default_rng(seed), start_cluster(2, 2, "--hosts", 2, "--gateways", 1)
    catalog = Catalog(rng)
    limits = {"replica": int(rng.choice([160, 256])) << 20, "gateway": 256 << 20, "controller": 512 << 20}

    def start(*nodes):
        for node in nodes:
            cluster.relaunch(node, {"--memory-limit": limits[node.role], "--cores": 2})

    def publish(name, items):
        columns = {name: column[:items] for name, column in catalog.columns.items()}
        return publish_catalog(cluster, tmp_path / name, catalog.vectors[:items], np.arange(items), columns)

    start(*cluster.nodes("replica"), *cluster.nodes("gateway"))
    with killing_beyond(cluster, limits), Writer.local(cluster.directory) as writer:
        print(f"replicas have {limits['replica'] >> 20} MiB")
        first = publish("first", BUILT)
        catalog.fill(writer)

        start(*cluster.nodes("replica"))
        catalog.assert_served(cluster)

        cluster.relaunch(cluster.nodes("replica")[0], {"--data-dir": tmp_path / "empty-disk"})
        catalog.assert_served(cluster)

        publish("with-all", len(catalog.vectors))
        catalog.assert_served(cluster)

        publish("without-additions", BUILT)
        wait_until(
            lambda: all(len(node["generations"]) == 1 for node in cluster.status()["nodes"]), "its room"
        )
        catalog.fill(writer)
        cluster.run("rollback", "--to", first, "--timeout", 300)
        catalog.assert_served(cluster)
