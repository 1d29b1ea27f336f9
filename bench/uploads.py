"""How soon added items are acknowledged and served under load, and what they cost a request.

A fifth of the catalog is left out of the index, and then added through the service Items. A second cluster
has all items in its index, and the two take the load in turn.
"""

import argparse
import contextlib
import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import numpy as np

from genpin.v1 import items_pb2 as pb
from harness import program
from harness.benchmark import WARMUP_S, say
from harness.checker import check_load
from harness.cluster import Cluster, local_cluster
from harness.export import Export, reference_export
from harness.record import between
from harness.uploads import add_items, items_of, judge_as_whole, without

CALLS_A_SECOND = 100
LOAD_FIGURES = ("p50_ms", "p99_ms", "refused")


def upload(cluster: Cluster, items: Export, first: int, rate: int, seconds: int) -> str:
    """Sends on a fixed schedule, and times from it."""
    ids, vectors, tags = (
        np.load(items.directory / f"item_{name}.npy", mmap_mode="r")
        for name in ("ids", "vectors", "vectors.tags")
    )
    size = rate // CALLS_A_SECOND
    requests = [
        pb.AddItemsRequest(
            training_run=items.training_run,
            item_ids=ids[rows].tolist(),
            vectors=vectors[rows].ravel().tolist(),
            tags=tags[rows].tolist(),
        ).SerializeToString()
        for rows in (slice(row, row + size) for row in range(first, first + rate * seconds, size))
    ]
    channel = grpc.insecure_channel(str(cluster.nodes("controller")[0].grpc))
    send = channel.unary_unary("/genpin.v1.Items/AddItems", bytes, pb.ItemLogState.FromString)
    gateway, seen, ended = cluster.nodes("gateway")[0], [], False

    def watch() -> None:
        while not ended:
            answer = gateway.query({"count": 1})[1]
            seen.append((time.monotonic(), int(answer.get("position", 0))))
            time.sleep(0.02)

    def add(request: bytes) -> tuple[float, int]:
        position = send(request, timeout=60).position
        return time.monotonic(), position

    with ThreadPoolExecutor(3 * CALLS_A_SECOND) as pool:
        pool.submit(watch)
        due = time.monotonic() + np.arange(len(requests)) / CALLS_A_SECOND
        calls = []
        for at, request in zip(due, requests):
            time.sleep(max(0, at - time.monotonic()))
            calls.append(pool.submit(add, request))
        try:
            acknowledged, positions = np.array([call.result() for call in calls]).T
            program.wait_until(lambda: seen[-1][1] >= positions.max(), "the last addition to be served")
        finally:
            ended = True
    times, reached = np.array(seen).T
    # From then on no answer was behind.
    served = times[np.searchsorted(np.minimum.accumulate(reached[::-1])[::-1], positions)]
    return ", ".join(
        f"{what} in {np.median(took):.2f} s (p99 {np.quantile(took, 0.99):.2f}, worst {took.max():.2f})"
        for what, took in (("acknowledged", acknowledged - due), ("served", served - due))
    )


def cpu_us(cluster: Cluster, export: Export, rate: int, seconds: int) -> str:
    load = cluster.start_load(export, rate, 3600, "--sample", 1)
    cluster.wait_for_traffic(load)
    time.sleep(WARMUP_S)
    start_ns, before = time.time_ns(), cluster.cpu_seconds()
    time.sleep(seconds)
    end_ns, after = time.time_ns(), cluster.cpu_seconds()
    load.stop()
    answered = np.count_nonzero(between(load.events(), start_ns, end_ns)["code"] == 0)
    spent = {role: 1e6 * (after[role] - before[role]) / answered for role in after}
    return f"{sum(spent.values()):.0f} µs (replicas {spent['replica']:.0f}), {answered / seconds:.0f}/s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--export", type=Path, help="a sealed one, in place of the reference workload")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--hosts", type=int, default=4, help="replica processes, with one copy of each shard")
    parser.add_argument("--store", choices=["s3"], help="SeaweedFS, in place of a directory")
    parser.add_argument("--additions", type=int, nargs="*", default=[1_000, 10_000], help="a second")
    parser.add_argument("--rate", type=int, default=1_000, help="of requests, while items are added")
    parser.add_argument(
        "--cost-rates", type=int, nargs="+", default=[4_000], help="of requests, up to the peak"
    )
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--out", type=Path, default=program.ROOT / "out", help="where data is cached")
    flags = parser.parse_args()
    export = Export(flags.export) if flags.export else reference_export(flags.out / "data", flags.items)
    scratch = flags.out.resolve() / "uploads"
    shutil.rmtree(scratch, ignore_errors=True)
    ids = np.random.default_rng(0).permutation(np.load(export.ids))
    late = items_of(export, ids[: len(ids) // 5], scratch / "late")

    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, scratch, ignore_errors=True)

        def serving(name: str, catalog: Export, *more: str) -> Cluster:
            cluster = stack.enter_context(
                local_cluster(scratch / name, flags.shards, 1, *more, hosts=flags.hosts)
            )
            cluster.index(catalog)
            if catalog != export:
                catalog.vectors.unlink()
            cluster.publish(catalog)
            cluster.wait_until_ready()
            for shard in cluster.index(catalog).glob("*.bin"):
                shard.unlink()
            return cluster

        built = serving("built", export)
        shutil.rmtree(built.directory / "store/default/files")  # Nothing reads them again.
        catalog = without(export, np.load(late.ids), scratch / "catalog")
        added = serving("added", catalog, *["--store", flags.store] * bool(flags.store))

        quiet = added.start_load(export, flags.rate, flags.seconds, "--sample", 1, "--warmup", WARMUP_S)
        say(f"no additions: requests { {name: quiet.summary()[name] for name in LOAD_FIGURES} }")
        for first, rate in zip(itertools.accumulate([0, *flags.additions]), flags.additions):
            load = added.start_load(export, flags.rate, 3600, "--sample", 1, "--warmup", WARMUP_S)
            added.wait_for_traffic(load)
            figures = upload(added, late, first * flags.seconds, rate, flags.seconds)
            load.stop()
            summary = {name: load.summary()[name] for name in LOAD_FIGURES}
            say(f"{rate} additions a second: {figures}; requests {summary}")
        began = time.monotonic()
        position = add_items(added, late)
        program.wait_until(lambda: added.query({"min_position": position})[0] == 200, "all additions")
        say(f"`items add` of all {len(ids) // 5}, until they are served: {time.monotonic() - began:.1f} s")

        for rate in flags.cost_rates:
            for name, cluster in [("built", built), ("added", added)] * 3:
                say(f"{name}: {cpu_us(cluster, export, rate, 4)}")
        judge_as_whole(added, catalog, export)
        verdict = check_load(added, added.start_load(export, flags.rate, 5, "--sample", 500))
        verdict.require_pass()
        say("a sample of the answers is right")


if __name__ == "__main__":
    main()
