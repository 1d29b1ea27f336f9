#!/usr/bin/env python3
"""Break a local cluster at random under load and rollouts, then heal it and check the client's record.

Faults overlap without limit, so refusals and partial answers are allowed. A wrong or stale answer is
not, and neither is a cluster that fails to come back. The seed fixes the faults, though not their timing.
"""

import argparse
import contextlib
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

from harness import faults
from harness.cable import Cable, Direction
from harness.checker import check_load
from harness.cluster import Cluster, Rollout, local_cluster
from harness.export import Export, reference_export
from harness.process import Node
from harness.program import ROOT, wait_until
from harness.record import complete

MOST_AT_ONCE = 3
Fault = Callable[[], AbstractContextManager[None]]


@contextmanager
def paused(cluster: Cluster, nodes: list[Node]) -> Iterator[None]:
    cluster.pause(*nodes)
    yield
    cluster.resume(*nodes)


@contextmanager
def killed(
    cluster: Cluster, nodes: list[Node], damage: Callable[[Node], None] | None = None
) -> Iterator[None]:
    cluster.kill(*nodes)
    yield
    for node in nodes:
        if damage and node.role != "etcd":
            damage(node)
    cluster.restart(*nodes)


@contextmanager
def cut(cable: Cable, directions: list[Direction], store: Path | None) -> Iterator[None]:
    cable.cut(*directions)
    with faults.away(store) if store else contextlib.nullcontext():
        yield
    cable.mend()


class Chaos:
    """One gateway and one zone's replicas lie behind the cable, and suffer its cuts instead of kills."""

    def __init__(
        self, cluster: Cluster, cable: Cable, exports: list[Export], seed: int, canaries: bool = False
    ) -> None:
        self._canaries = canaries
        self._cluster, self._cable, self._exports, self._draw = cluster, cable, exports, random.Random(seed)
        self._store = cluster.directory / "remote-store"
        self._remote = {faults.put_behind(cable, cluster, cluster.nodes("gateway")[0], self._store).name}
        for node in cluster.nodes("replica"):
            if node.zone == cluster.nodes("replica")[0].zone:
                self._remote.add(faults.put_behind(cable, cluster, node).name)
        self._active: list[tuple[set[str], ExitStack]] = []
        self._rollouts: list[Rollout] = []

    def _victims(self) -> list[Node]:
        role = self._draw.choice(["etcd", "controller", "gateway", "replica", "replica"])
        shard = self._draw.randrange(self._cluster.shards) if role == "replica" else None
        nodes = self._cluster.nodes(role, shard)
        return self._draw.sample(nodes, self._draw.randint(1, len(nodes)))

    def _next_fault(self) -> tuple[str, set[str], Fault]:
        """A description, what the fault occupies, and the fault."""
        kind = self._draw.choice(["pause", "pause", "kill", "wipe", "corrupt", "cut", "isolate"])
        if kind in ("cut", "isolate"):
            directions: list[Direction] = self._draw.choice([[], ["requests"], ["replies"]])
            store = self._store if kind == "isolate" else None
            return f"{kind} {' '.join(directions)}", {"cable"}, partial(cut, self._cable, directions, store)
        nodes = [node for node in self._victims() if kind == "pause" or node.name not in self._remote]
        damage = {"wipe": faults.wipe_disk, "corrupt": faults.corrupt_disk}.get(kind)
        fault = (
            partial(paused, self._cluster, nodes)
            if kind == "pause"
            else partial(killed, self._cluster, nodes, damage)
        )
        return kind, {node.name for node in nodes}, fault

    def step(self) -> None:
        if len(self._active) == MOST_AT_ONCE or (self._active and self._draw.random() < 0.4):
            self._heal_one()
        else:
            kind, names, fault = self._next_fault()
            if names and not any(names & taken for taken, _ in self._active):
                print(kind, *sorted(names), flush=True)
                self._active.append((names, ExitStack()))
                self._active[-1][1].enter_context(fault())
        if not self._rollouts or self._rollouts[-1].done():
            self._rollouts.append(self._next_rollout())
        time.sleep(self._draw.uniform(0.2, 4))

    def _next_rollout(self) -> Rollout:
        if self._cluster.timeline.routes:
            turn = len(self._rollouts)
            flags = "--allow-older", "--model", ("exp", "default")[turn % 2]
            return self._cluster.start_publish(self._exports[(turn + 1) // 2 % 2 - 1], *flags)
        if not self._canaries:
            return self._cluster.start_publish(self._exports[len(self._rollouts) % 2], "--allow-older")
        if self._rollouts and self._rollouts[-1].publication.outcome == "canary":
            return self._end_canary()
        # A model that has retreated would be held.
        export = reference_export(
            self._cluster.directory.parent / "data", 20_000, 3 + len(self._rollouts), requests=5_000
        )
        bake = self._draw.choice([[], ["--bake", "4"]])
        return self._cluster.start_publish(export, "--allow-older", "--canary", 30, *bake)

    def _end_canary(self) -> Rollout:
        stable = self._cluster.timeline.stable_beside(self._rollouts[-1].generation())
        return self._cluster.start_rollback(stable.generation or 0)

    def _heal_one(self) -> None:
        names, undo = self._active.pop(0)
        print("heal", *sorted(names), flush=True)
        undo.close()

    def heal(self) -> None:
        while self._active:
            self._heal_one()
        for rollout in self._rollouts:
            # A publisher that lost etcd cannot know whether it staged its generation, and says so.
            if rollout.result().returncode != 0:
                print(f"a publish failed: {rollout.result().stderr.splitlines()[-1]}")
                if rollout.publication.outcome != "retreated":
                    rollout.publication.outcome = "unknown"
        if self._rollouts[-1].publication.outcome == "canary":
            self._end_canary().generation()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument(
        "--canaries", action="store_true", help="publish canaries, which bake or are rolled back"
    )
    parser.add_argument("--route", action="store_true", help="publish to two models in turn, behind a route")
    parser.add_argument("--out", type=Path, default=ROOT / "out")
    args = parser.parse_args()
    exports = [reference_export(args.out.resolve() / "data", 20_000, n, requests=5_000) for n in (2, 1)]
    directory = args.out.resolve() / f"chaos-{args.seed}"
    shutil.rmtree(directory, ignore_errors=True)

    with Cable() as cable, local_cluster(directory, args.shards, 3, "--gateways", 2) as cluster:
        cluster.publish(exports[1])
        if args.route:
            cluster.run("model create", "exp")
            cluster.publish(exports[0], "--model", "exp")
            cluster.route("feed", default=70, exp=30)
        chaos = Chaos(cluster, cable, exports, args.seed, args.canaries)
        cluster.wait_until_ready()
        load = cluster.start_load(
            exports[0],
            args.rate,
            args.seconds + 3600,
            "--routing-keys",
            1000,
            *(["--model", "feed"] if args.route else []),
        )
        end = time.monotonic() + args.seconds
        while time.monotonic() < end:
            chaos.step()
        chaos.heal()
        last = cluster.publish(exports[0])
        cluster.wait_until_ready()
        for gateway in cluster.nodes("gateway"):
            wait_until(partial(answers_whole, gateway), f"complete answers from {gateway.name}")
        load.stop()
        verdict = check_load(cluster, load)
    print(f"{complete(load.events()).mean():.1%} of requests were complete; the last generation was {last}")
    print(verdict)
    return 0 if verdict.passed else 1


def answers_whole(gateway: Node) -> bool:
    return gateway.query({"require_complete": True})[0] == 200


if __name__ == "__main__":
    raise SystemExit(main())
