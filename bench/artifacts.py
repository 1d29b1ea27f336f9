"""Measure what generations cost the store and the nodes of a local cluster.

rollout    bytes read from the store, their peak rate, and the times of a publish and a rollback
unplanned  bytes read from the store in a rollout that has no controller for 30 s
idle       CPU, threads and memory of nodes that have nothing to do
memory     a one-core replica with two generations resident, under load and under --memory-limit
resume     a very large shard file whose download is killed twice
soak       memory, descriptors, threads, disk and etcd's size over many generations under load
"""

import argparse
import hashlib
import json
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, pairwise
from pathlib import Path

from harness.benchmark import Benchmark, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.export import reference_export
from harness.footprint import Footprint, disk_bytes, fetched_bytes, holders, stored_bytes
from harness.process import Node
from harness.program import wait_until

MB = 1e6
Flags = argparse.Namespace


def rollout(benchmark: Benchmark, cluster: Cluster, flags: Flags) -> None:
    nodes, first = holders(cluster), cluster.status()["serving"]
    stored, read = stored_bytes(cluster), fetched_bytes(nodes, "store")
    start = time.monotonic()
    publish = cluster.start_publish(benchmark.exports[1])
    samples = []  # when a sweep of all nodes began and ended, and what it found
    while not publish.done():
        began, found = time.monotonic(), fetched_bytes(nodes, "store")
        samples.append((began, time.monotonic(), found))
        time.sleep(0.5)
    publish.generation()
    seconds = time.monotonic() - start
    cluster.wait_until_ready()
    size, read = stored_bytes(cluster) - stored, fetched_bytes(nodes, "store") - read
    peak = max(2 * (b[2] - a[2]) / (b[0] + b[1] - a[0] - a[1]) for a, b in pairwise(samples))
    say(f"publish: {seconds:.1f} s; {read / MB:.0f} MB from the store, {read / size:.3f} x the generation")
    say(f"peak rate from the store: {peak / MB:.0f} MB/s")

    read, start = fetched_bytes(nodes, "store"), time.monotonic()
    cluster.rollback(first)
    seconds = time.monotonic() - start
    say(f"rollback: {seconds:.1f} s; {fetched_bytes(nodes, 'store') - read} bytes from the store")


def unplanned(benchmark: Benchmark, cluster: Cluster, flags: Flags) -> None:
    nodes = holders(cluster)
    stored, read = stored_bytes(cluster), fetched_bytes(nodes, "store")
    cluster.kill(*cluster.nodes("controller"))
    staged = cluster.publish(benchmark.exports[1], "--no-wait")
    time.sleep(30)
    cluster.restart(*cluster.nodes("controller"))
    cluster.wait_for_status("the cutover", lambda status: status["acknowledged"] == staged)
    size, read = stored_bytes(cluster) - stored, fetched_bytes(nodes, "store") - read
    say(f"{read / MB:.0f} MB from the store, {read / size:.3f} x the generation")


def idle(benchmark: Benchmark, cluster: Cluster, flags: Flags) -> None:
    seconds, before = 60, cluster.cpu_seconds()
    time.sleep(seconds)
    for role, after in cluster.cpu_seconds().items():
        nodes = cluster.nodes(role)
        share = (after - before[role]) / seconds / len(nodes)
        say(f"{role}: {share:.3%} of a core each, of {len(nodes)}; {Footprint.of(nodes[0])}")


def memory(benchmark: Benchmark, cluster: Cluster, flags: Flags) -> None:
    one_core = ["taskset", "-c", max(os.sched_getaffinity(0))]
    replica = cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": flags.memory_limit}, one_core)
    cluster.wait_until_ready()
    load = benchmark.start_load(cluster, flags.rate, 3600)
    cluster.wait_for_traffic(load)
    alone, peak = Footprint.of(replica).memory, 0
    publish = cluster.start_publish(benchmark.exports[1])
    while not publish.done():
        peak = max(peak, Footprint.of(replica).memory)
        time.sleep(0.05)
    publish.generation()
    time.sleep(2)
    after = Footprint.of(replica).memory
    load.stop()
    check_load(cluster, load).require_pass()
    say(f"one generation {alone / MB:.0f} MB, peak with two {peak / MB:.0f} MB, then {after / MB:.0f} MB")


def store_padded_generation(cluster: Cluster, size: int) -> str:
    """Makes a rollback to the first generation fetch shard 0 padded to `size`. Returns that file's digest."""
    store = cluster.directory / "store/default"
    (claimed,) = (store / "claims").iterdir()
    claim = json.loads(claimed.read_text())
    manifest = json.loads((store / "manifests" / claim["generation"]["manifest"]).read_text())
    shard, padded = manifest["index"]["shards"][0], store / "padded"
    shutil.copy(store / "files" / shard["sha256"], padded)
    os.truncate(padded, size)
    with padded.open("rb") as file:
        shard.update(sha256=hashlib.file_digest(file, "sha256").hexdigest(), bytes=size)

    text = json.dumps(manifest).encode()
    (store / "reservations/padded").write_bytes(text)  # or else a clean-up may drop the file
    padded.rename(store / "files" / shard["sha256"])
    claim["generation"]["manifest"] = hashlib.sha256(text).hexdigest()
    (store / "manifests" / claim["generation"]["manifest"]).write_bytes(text)
    claimed.write_text(json.dumps(claim))
    return str(shard["sha256"])


def resume(benchmark: Benchmark, cluster: Cluster, flags: Flags) -> None:
    """The padded file is fetched and verified, and then held, since it does not fit in memory."""
    size = int(flags.gigabytes * 1e9)
    digest = store_padded_generation(cluster, size)
    limit: dict[str, object] = {"--memory-limit": flags.memory_limit}
    replica = cluster.relaunch(cluster.nodes("replica", shard=0)[0], limit)
    whole = replica.data_dir / "files" / digest
    part = whole.with_suffix(".part")
    cluster.run("rollback", "--to", 1, "--no-wait")

    def follow(node: Node, done: Callable[[], bool]) -> None:
        wait_until(done, "the download", timeout=1800)
        peak, read = Footprint.of(node).peak_memory, fetched_bytes([node], "store")
        say(f"this run read {read / MB:.0f} MB from the store, with a peak of {peak / MB:.0f} MB resident")

    follow(replica, lambda: part.exists() and part.stat().st_size > size / 3)
    replica = cluster.relaunch(replica, limit)
    follow(replica, lambda: part.stat().st_size > 2 * size / 3)
    replica = cluster.relaunch(replica, limit)
    follow(replica, whole.exists)
    say(cluster.wait_for_status("the hold", lambda status: status["problems"])["problems"][0])
    cluster.kill(replica)
    whole.unlink()


def soak(benchmark: Benchmark, cluster: Cluster, flags: Flags) -> None:
    """More exports take turns than a disk keeps, so every generation is fetched."""
    cache: Path = flags.out.resolve() / "data"
    with ThreadPoolExecutor() as pool:
        more = list(pool.map(lambda n: reference_export(cache, flags.items, n, benchmark.seed), (3, 4)))
    exports = cycle([benchmark.exports[1], *more, benchmark.exports[0]])
    load = benchmark.start_load(cluster, flags.rate, 86_400)
    for count in range(1, flags.generations + 1):
        cluster.publish(next(exports))
        if count % 20 == 0:
            time.sleep(5)  # for the unloading
            for node in (cluster.nodes(role)[0] for role in ("gateway", "replica", "controller")):
                disk = disk_bytes(node.data_dir) / MB
                say(f"after {count}: {node.role} {Footprint.of(node)}, disk {disk:.1f} MB")
            etcd = disk_bytes(cluster.nodes("etcd")[0].data_dir / "member/snap") / MB
            say(f"after {count}: etcd {etcd:.1f} MB, store {stored_bytes(cluster) / MB:.1f} MB")
    load.stop()
    say(", ".join(f"{load.summary()[name]:,} {name}" for name in ("sent", "complete", "partial", "refused")))
    check_load(cluster, load).require_pass()


CASES = {case.__name__: case for case in (rollout, unplanned, idle, memory, resume, soak)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_flags(parser)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--rate", type=int, default=1000, help="requests/s, for memory and soak")
    parser.add_argument("--memory-limit", default="1600MB", help="for memory and resume")
    parser.add_argument("--gigabytes", type=float, default=10, help="for resume")
    parser.add_argument("--generations", type=int, default=200, help="for soak")
    parser.set_defaults(hosts=0)
    flags = parser.parse_args()
    flags.hosts = flags.hosts or flags.shards * flags.replicas
    benchmark = Benchmark(flags)
    with benchmark.cluster() as cluster:
        CASES[flags.case](benchmark, cluster, flags)


if __name__ == "__main__":
    main()
