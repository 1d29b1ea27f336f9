"""Measure the cost and the latency of each interface and of unusual requests, on one local cluster."""

import argparse
import json
import random
import shutil
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import onnx
from onnx import numpy_helper

from harness.benchmark import Benchmark, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.export import Export

Request = dict[str, Any]


def rewritten(cluster: Cluster, export: Export, change: Callable[[Request], Request]) -> Export:
    traffic = Export(cluster.directory)
    requests = export.first_requests(1000)
    traffic.requests.write_text("".join(json.dumps(request | change(request)) + "\n" for request in requests))
    return traffic


def heavier(cluster: Cluster, export: Export, times: int) -> Export:
    """The same tower with its hidden layer repeated, so that it gives the same vectors."""
    model = onnx.load(export.tower)
    for weights in model.graph.initializer:
        repeats = {"w1": (1, times), "b1": (times,), "w2": (times, 1)}.get(weights.name)
        if repeats:
            values = np.tile(numpy_helper.to_array(weights), repeats) / (times if weights.name == "w2" else 1)
            weights.CopyFrom(numpy_helper.from_array(values.astype(np.float32), weights.name))
    heavy = Export(cluster.directory / "heavy" / export.directory.name)
    shutil.copytree(export.directory, heavy.directory, ignore=shutil.ignore_patterns("tower.*"))
    onnx.save(model, heavy.tower)
    return heavy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("--seconds", type=int, default=4)
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    export, draw = benchmark.exports[0], random.Random(0)
    ids = np.load(export.ids)[:: max(1, flags.items // 100_000)].tolist()

    with benchmark.cluster() as cluster:

        def measure(name: str, rate: int, *more: object, of: Export | None = None) -> None:
            run = benchmark.run(cluster, rate, flags.seconds, of=of, sample=300, flags=more)
            check_load(cluster, run.load).require_pass()
            say(f"{name} at {rate:,}/s: {run}")

        measure("stream", 100)
        measure("stream", 20_000)
        measure("unary", 20_000, "--unary")
        measure("HTTP", 20_000, "--http")
        changes: dict[str, Callable[[Request], Request]] = {
            "count 2,000": lambda _: {"count": 2000},
            "5,000 exclusions": lambda _: {"exclude_item_ids": draw.sample(ids, 5000)},
            "histories of 4,000": lambda request: {
                key: (request[key] * 4000)[:4000] for key in ("item_ids", "weights")
            },
        }
        for name, change in changes.items():
            measure(name, 10_000, of=rewritten(cluster, export, change))

        lost = cluster.nodes("replica", shard=0)
        if flags.shards > 1:
            cluster.kill(*lost)
            measure("a shard lost", 20_000)
        began = time.monotonic()
        cluster.restart(*lost)
        cluster.wait_until_ready(*lost)
        say(f"a shard's replicas were ready {time.monotonic() - began:.1f} s after their restart")

        cluster.publish(heavier(cluster, export, 100), "--accept-cost")
        measure("a tower 100 times heavier", 20_000)


if __name__ == "__main__":
    main()
