"""Rolls generations out on a local cluster of many nodes, while its replicas are replaced one by one.

./dev run python bench/many_nodes.py --dir out/many-nodes

One node in seven is a gateway. Each step prints its time, the cores that each role used, and what a rollout
waited for. At the end
the checker judges the whole record. The exit code is 1 if it finds a wrong answer, or if an answer was
partial while no set had been killed.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from statistics import mean

import numpy as np

from harness.checker import check_load
from harness.churn import Churn
from harness.cluster import Cluster, Load, Rollout, local_cluster
from harness.export import Export, reference_export
from harness.footprint import Footprint
from harness.process import Node
from harness.program import wait_until

IDLE_SECONDS = 20
LOOK_SECONDS = 2
NO_CONTROLLER_SECONDS = 30
NEWS_SECONDS = 3  # Gateways hear of a new copy one by one.

STEPS: dict[str, range] = {}  # When each one ran, in nanoseconds.


@contextmanager
def measured(churn: Churn, label: str) -> Iterator[None]:
    nodes = churn.nodes()
    before, began = [node.cpu_seconds() for node in nodes], time.time_ns()
    yield
    STEPS[label] = range(began, time.time_ns())
    seconds = len(STEPS[label]) / 1e9
    cores: dict[str, list[float]] = {"etcd": [], "controller": [], "gateway": [], "replica": []}
    for node, spent in zip(nodes, before):
        if node.running():
            cores[node.role].append((node.cpu_seconds() - spent) / seconds)
    print(
        f"{label}: {seconds:.1f} s; cores: busiest etcd {max(cores['etcd']):.2f}, "
        f"controller {max(cores['controller']):.2f}, mean gateway {mean(cores['gateway']):.4f}, "
        f"all replicas {sum(cores['replica']):.2f}",
        flush=True,
    )


def follow(cluster: Cluster, rollout: Rollout) -> int:
    """Returns the generation."""
    waits: Counter[str] = Counter()
    looked = time.monotonic()
    while not rollout.done():
        result = cluster.run("status", "--json", check=False)
        reason = json.loads(result.stdout)["wait_reason"] if result.returncode == 0 else "etcd"
        with suppress(subprocess.TimeoutExpired):
            rollout.process.wait(LOOK_SECONDS)
        waits[reason or "the command"] += round(time.monotonic() - looked)
        looked = time.monotonic()
    print("  waits:", ", ".join(f"{reason} {seconds} s" for reason, seconds in waits.items() if seconds))
    return rollout.generation()


def show_gateways(churn: Churn) -> None:
    sockets = [Footprint.of(node).sockets for node in churn.nodes("gateway")]
    print(f"  a gateway's sockets: {mean(sockets):.0f}, and at most {max(sockets)}", flush=True)


def publish(churn: Churn, export: Export, label: str, fault: Callable[[Churn], list[Node]] | None) -> int:
    """`fault` strikes once the generation is staged, and returns the nodes to start again afterwards."""
    cluster = churn.cluster
    store = cluster.directory / "store/default"
    read, earlier = churn.read_from_store(), set(store.rglob("*"))
    with measured(churn, label):
        # So many processes on one machine say nothing about what a generation costs.
        rollout = cluster.start_publish(export, "--accept-cost")
        killed = []
        if fault:
            cluster.wait_for_status("staging", lambda status: status["staged"] or rollout.done())
            killed = fault(churn)
        generation = follow(cluster, rollout)
    read = churn.read_from_store() - read
    stored = sum(path.stat().st_size for path in set((store / "files").rglob("*")) - earlier)
    print(f"  read from the store: {read / stored:.2f} generations of {stored / 1e6:.0f} MB", flush=True)
    churn.revive(killed)
    return generation


def pause_controllers(churn: Churn) -> list[Node]:
    churn.cluster.pause(*churn.nodes("controller"))
    time.sleep(NO_CONTROLLER_SECONDS)
    churn.cluster.resume(*churn.nodes("controller"))
    return []


def kill_leader(churn: Churn) -> list[Node]:
    return churn.kill([churn.cluster.node(churn.cluster.status()["controller"])])


def kill_etcd_leader(churn: Churn) -> list[Node]:
    # A member has its metrics on its clients' port.
    return churn.kill(
        [node for node in churn.nodes("etcd") if replace(node, http=node.grpc).total("etcd_server_is_leader")]
    )


def kill_zone(churn: Churn) -> list[Node]:
    zone = churn.nodes("replica")[0].zone
    return churn.kill([node for node in churn.nodes() if node.zone == zone])


def lose_a_set(churn: Churn) -> range:
    """Returns the times, in nanoseconds, at which answers may be partial."""
    cluster = churn.cluster

    def is_complete() -> bool:
        code, answer = cluster.query({})
        return code == 200 and not answer["partial"]

    holders = {
        node["name"] for node in cluster.status()["nodes"] if 0 in node["shards"] + node["handing_over"]
    }
    began = time.time_ns()
    with measured(churn, f"a shard is served again after the loss of its {len(holders)} copies"):
        churn.kill([node for node in churn.nodes("replica") if node.name in holders])
        wait_until(is_complete, "a complete answer", timeout=600)
    time.sleep(NEWS_SECONDS)
    return range(began, time.time_ns())


def judge(cluster: Cluster, load: Load, may_be_partial: range) -> bool:
    load.stop()
    summary, events = load.summary(), load.events()
    print({name: summary[name] for name in ("sent", "complete", "partial", "refused", "p50_ms", "p99_ms")})
    for label, step in STEPS.items():
        sent = events[(events["sent_ns"] >= step.start) & (events["sent_ns"] < step.stop)]
        if len(sent):
            p50, p99 = np.percentile(sent["received_ns"] - sent["sent_ns"], [50, 99]) / 1e6
            print(f"  {label}: p50 {p50:.1f} ms, p99 {p99:.0f} ms, {np.count_nonzero(sent['code'])} refused")
    excused = (events["received_ns"] >= may_be_partial.start) & (events["sent_ns"] < may_be_partial.stop)
    unexcused = np.count_nonzero(events["partial"][~excused])
    print(f"partial answers while no set had been killed: {unexcused}")
    check_load(cluster, load).require_pass()
    print("the checker found no wrong answer")
    return bool(unexcused == 0)


FAULTS = {
    "publish": None,
    f"publish, with no controller for {NO_CONTROLLER_SECONDS} s": pause_controllers,
    "publish, with the leading controller killed": kill_leader,
    "publish, with etcd's leader killed": kill_etcd_leader,
    "publish, with a zone killed": kill_zone,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory; it keeps the logs")
    parser.add_argument("--nodes", type=int, default=1000, help="gateways and replicas")
    parser.add_argument("--gateways", type=int, help="a seventh of the nodes unless given")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--items", type=int, default=20_000)
    parser.add_argument("--rate", type=int, default=20, help="requests a second")
    parser.add_argument("--replace-every", type=float, default=3, help="seconds")
    parser.add_argument("--idle-only", action="store_true", help="stop after measuring the idle cluster")
    arguments = parser.parse_args()
    arguments.dir.mkdir(parents=True)
    exports = [
        reference_export(arguments.dir, arguments.items, number + 1, requests=100)
        for number in range(1 if arguments.idle_only else len(FAULTS) + 1)
    ]
    gateways = arguments.gateways or arguments.nodes // 7
    with local_cluster(
        arguments.dir / "cluster",
        arguments.shards,
        3,
        "--gateways",
        gateways,
        hosts=arguments.nodes - gateways,
    ) as cluster:
        for export in exports:
            cluster.index(export)
        churn = Churn(cluster, arguments.replace_every)
        publish(churn, exports[0], "the first publish", None)
        cluster.wait_until_ready()
        time.sleep(IDLE_SECONDS)  # Links that the start needed are closed by then.
        with measured(churn, "idle"):
            time.sleep(IDLE_SECONDS)
        show_gateways(churn)
        if arguments.idle_only:
            return

        load = cluster.start_load(exports[0], arguments.rate, 7200)
        with churn.running():
            published = [publish(churn, export, *step) for export, step in zip(exports[1:], FAULTS.items())]
            with measured(churn, "rollback"):
                follow(cluster, cluster.start_rollback(published[-2], "--accept-cost"))
            served = cluster.query({})[1]["itemIds"]
            with measured(churn, "takedown"):
                cluster.takedown("add", served)
            show_gateways(churn)
            may_be_partial = lose_a_set(churn)
            passed = judge(cluster, load, may_be_partial)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
