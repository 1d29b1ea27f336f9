#!/usr/bin/env python3
"""Upgrades a cluster from the last release to this one, as `status` directs, under load and the checker.

Half of the requests have a filter or a cap.
"""

import argparse
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import program
from harness.checker import checked_load
from harness.cluster import Cluster, local_cluster
from harness.export import reference_export


def take_down(cluster: Cluster, *commands: Path) -> None:
    """Takes an item down with each build. One must succeed, and each that does must be in the list."""
    this, listed = program.GENPIN, set(cluster.run("takedown list").stdout.split())
    before = len(listed)
    for number, command in enumerate(commands):
        item = str(10**15 + 2 * before + number)
        program.GENPIN = command
        done = cluster.run("takedown add", item, check=False)
        program.GENPIN = this
        print(
            f"{command}: {done.stderr.splitlines()[-1] if done.returncode else 'took an item down'}",
            flush=True,
        )
        listed |= set() if done.returncode else {item}
    if len(listed) == before or listed - set(cluster.run("takedown list").stdout.split()):
        raise SystemExit("no takedown succeeded, or the list lacks one that did")


def restart(cluster: Cluster, names: list[str]) -> None:
    print("restarting", *names, flush=True)
    nodes = list(map(cluster.node, names))
    cluster.kill(*nodes, number=signal.SIGTERM)
    cluster.restart(*nodes)
    for name in names:
        program.wait_until(cluster.node(name).ready, f"{name} to be ready")
    time.sleep(3)  # Clients reconnect.


def send_new_fields(cluster: Cluster, *statuses: int) -> None:
    """To the first gateway, beside plain requests that must not suffer from them."""
    plain = {"item_ids": [1]}
    requests = [plain, plain, plain | {"boosts": [{"weight": 1, "attribute": "quality"}]}] * 100
    with ThreadPoolExecutor(8) as pool:
        got = [code for code, _ in pool.map(cluster.nodes("gateway")[0].query, requests)]
    if {*got[0::3], *got[1::3]} != {200} or not {*got[2::3]} <= {*statuses}:
        raise SystemExit(f"200 plain requests and 100 with boosts got {dict(Counter(got))}")


def take_a_step(cluster: Cluster) -> bool:
    """False if every node had been upgraded."""
    status = cluster.wait_for_status(
        "a node to upgrade",
        lambda now: now["upgrade_next"] or len({node["version"] for node in now["nodes"]}) == 1,
    )
    if status["upgrade_next"]:
        restart(cluster, status["upgrade_next"])
    return bool(status["upgrade_next"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier", type=Path, help="the earlier build's genpin")
    this, program.GENPIN = program.GENPIN, parser.parse_args().earlier
    with (
        tempfile.TemporaryDirectory() as scratch,
        local_cluster(Path(scratch) / "cluster", 16, 3, "--gateways", 3, hosts=9) as cluster,
    ):
        first, second = (
            reference_export(Path(scratch), 20_000, run, requests=2_000, attributes=True) for run in (1, 2)
        )
        traffic = Path(scratch) / "traffic.jsonl"
        filtered = first.directory / "filtered_requests.jsonl"
        traffic.write_text(first.requests.read_text() + filtered.read_text())
        generation = cluster.publish(first)
        cluster.wait_until_ready()
        earlier, program.GENPIN = program.GENPIN, this
        with checked_load(cluster, first, "--requests", traffic) as load:
            for controller in cluster.nodes("controller"):
                take_down(cluster, earlier, this)
                restart(cluster, [controller.name])
            # Out of turn, so that the earlier replicas also meet a gateway of this release.
            restart(cluster, [cluster.nodes("gateway")[0].name])
            send_new_fields(cluster, 200, 400)
            for _ in range(2):
                take_down(cluster, earlier, this)
                take_a_step(cluster)
            rollout = cluster.start_publish(second)
            # It waits for the gateways of a release before 0.4.0 to be upgraded.
            program.wait_until(lambda: rollout.done() or "old-nodes" in cluster.waiting_for(), "the publish")
            print(cluster.run("status").stdout)
            while take_a_step(cluster):
                take_down(cluster, earlier, this)
            rollout.generation()
            versions = {node["version"] for node in cluster.status()["nodes"]}
            if versions != {program.genpin("--version").stdout.strip()}:
                raise SystemExit(f"status lists no further node, but they run {', '.join(versions)}")
            cluster.rollback(generation)
            send_new_fields(cluster, 200)
            program.GENPIN = earlier
            program.wait_until(
                lambda: "format version" in cluster.run("takedown list", check=False).stderr,
                "the earlier command to be refused",
            )
            program.GENPIN = this
            take_down(cluster, earlier, this)
        sent, complete = (load.summary()[key] for key in ("sent", "complete"))
    print(f"{complete} of {sent} requests got a complete answer, and the checker passed")
    raise SystemExit(complete != sent)


if __name__ == "__main__":
    main()
