"""Measure the cost and the latency of each interface and of unusual requests, on one local cluster."""

import argparse
import json
import random
import shutil
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import genpin
from harness.benchmark import Benchmark, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.export import Export
from harness.process import Node
from make_export import Catalog, load, save_checkpoint

Request = dict[str, Any]


def rewritten(cluster: Cluster, export: Export, change: Callable[[Request], Request]) -> Export:
    traffic = Export(cluster.directory)
    requests = export.first_requests(1000)
    traffic.requests.write_text("".join(json.dumps(request | change(request)) + "\n" for request in requests))
    return traffic


def heavier(cluster: Cluster, export: Export, catalog: Catalog, times: int) -> Export:
    """The same tower with its hidden layer repeated, so that it gives the same vectors."""
    model = load(export.directory / "checkpoint")
    repeated = {
        "w1": np.tile(model["w1"], (1, times)),
        "b1": np.tile(model["b1"], times),
        "w2": np.tile(model["w2"], (times, 1)) / times,
    }
    heavy = Export(cluster.directory / "heavy" / export.directory.name)
    shutil.copytree(export.directory, heavy.directory, ignore=shutil.ignore_patterns("tower.*", "checkpoint"))
    save_checkpoint(
        heavy.directory / "checkpoint", model | repeated, catalog, same_items_as=export.directory
    ).write_tower(
        heavy.directory,
        training_run=f"{export.training_run}-heavy",  # A run's name stands for one tower.
        histories=[genpin.Request(**json.loads(line)) for line in export.histories.read_text().splitlines()],
    )
    return heavy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--rate", type=int, default=20_000, help="large requests are sent at half of it")
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    export, draw = benchmark.exports[0], random.Random(0)
    ids = np.load(export.ids)[:: max(1, flags.items // 100_000)].tolist()

    with benchmark.cluster() as cluster:

        def measure(name: str, rate: int, *more: object, of: Export | None = None) -> None:
            run = benchmark.run(cluster, rate, flags.seconds, of=of, sample=300, flags=more)
            check_load(cluster, run.load).require_pass()
            say(f"{name} at {rate:,}/s: {run}")

        def restart(name: str, nodes: list[Node]) -> None:
            began = time.monotonic()
            cluster.restart(*nodes)
            cluster.wait_until_ready(*nodes)
            say(f"{name}: ready {time.monotonic() - began:.1f} s after a restart")

        measure("stream", 100)
        measure("stream", flags.rate)
        measure("unary", flags.rate, "--unary")
        measure("HTTP", flags.rate, "--http")
        changes: dict[str, Callable[[Request], Request]] = {
            "count 2,000": lambda _: {"count": 2000},
            "5,000 exclusions": lambda _: {"exclude_item_ids": draw.sample(ids, 5000)},
            "histories of 4,000": lambda request: {
                key: (request[key] * 4000)[:4000] for key in ("item_ids", "weights")
            },
        }
        for name, change in changes.items():
            measure(name, flags.rate // 2, of=rewritten(cluster, export, change))

        lost = cluster.nodes("replica", shard=0)
        if flags.shards > 1:
            cluster.kill(*lost)
            missing = set.intersection(*(set(node.shards) for node in lost))
            measure(f"{len(missing)} of {flags.shards} shards lost", flags.rate)
        restart("a shard's replicas", lost)
        gateway = cluster.nodes("gateway")[:1]
        cluster.kill(*gateway)
        restart("a gateway", gateway)

        catalog = Catalog(flags.items, benchmark.seed)
        cluster.publish(heavier(cluster, export, catalog, 100), "--accept-cost")
        measure("a tower 100 times heavier", flags.rate)


if __name__ == "__main__":
    main()
