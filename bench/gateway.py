"""What a request costs each kind of thread, in CPU and in context switches, at fixed rates.

Each program gets a cluster of its own. They take the load in turn.
"""

import argparse
import contextlib
import shutil
import statistics
import time
from collections import Counter, defaultdict
from pathlib import Path

from harness import program
from harness.benchmark import WARMUP_S
from harness.cluster import Cluster, local_cluster
from harness.export import Export, reference_export
from harness.record import between


def counts(cluster: Cluster) -> Counter[str]:
    """Microseconds and turns on a core so far, by the name of the thread, and the frames of each kind."""
    total: Counter[str] = Counter()
    for node in cluster.nodes("gateway") + cluster.nodes("replica"):
        for task in (task for pid in node.family() for task in Path(f"/proc/{pid}/task").glob("*")):
            with contextlib.suppress(OSError):  # It has ended.
                ran_ns, _, turns = map(int, (task / "schedstat").read_text().split())
                for name in (node.role, f"{node.role} {(task / 'comm').read_text().strip()}"):
                    total.update({f"us: {name}": ran_ns // 1000, f"switches: {name}": turns})
        if node.role == "gateway":
            kinds = ("genpin_frames_total", "genpin_rounds_total")
            total.update({name: int(n) for name, n in node.metrics().items() if name.startswith(kinds)})
    return total


def trial(cluster: Cluster, export: Export, rate: int, flags: argparse.Namespace) -> dict[str, float]:
    load = cluster.start_load(
        export, rate, 3600, "--warmup", WARMUP_S, "--sample", 1, *["--unary"] * flags.unary
    )
    cluster.wait_for_traffic(load)
    time.sleep(WARMUP_S)
    start_ns, before = time.time_ns(), counts(cluster)
    time.sleep(flags.seconds)
    end_ns, after = time.time_ns(), counts(cluster)
    load.stop()
    requests, summary = len(between(load.events(), start_ns, end_ns)), load.summary()
    each = {name: count / requests for name, count in (after - before).items()}
    return each | {name: summary[name] for name in ("p50_ms", "p99_ms", "partial", "refused")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="*", default=[program.GENPIN])
    parser.add_argument("--rates", type=int, nargs="+", default=[100, 10_000])
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--hosts", type=int, default=4, help="replica processes, which share all copies")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--unary", action="store_true")
    parser.add_argument("--out", type=Path, default=program.ROOT / "out", help="where data is cached")
    flags = parser.parse_args()
    export = reference_export(flags.out / "data", flags.items, seed=flags.seed, requests=20_000)
    with contextlib.ExitStack() as stack:
        clusters, rollouts = [], []
        for number, path in enumerate(flags.programs):
            program.GENPIN, directory = path.resolve(), flags.out.resolve() / f"gateway-{number}"
            shutil.rmtree(directory, ignore_errors=True)
            stack.callback(shutil.rmtree, directory, ignore_errors=True)
            clusters.append(stack.enter_context(local_cluster(directory, flags.shards, 3, hosts=flags.hosts)))
            rollouts.append(clusters[-1].start_publish(export))
        for cluster, rollout in zip(clusters, rollouts, strict=True):
            rollout.generation()
            cluster.wait_until_ready()
        for rate in flags.rates:
            results: dict[str, list[list[float]]] = defaultdict(lambda: [[] for _ in clusters])
            for number, cluster in list(enumerate(clusters)) * flags.repeats:
                for name, value in trial(cluster, export, rate, flags).items():
                    results[name][number].append(value)
            print(f"\n{rate:,}/s: median (least, most) for", *flags.programs)
            for name, columns in sorted(results.items()):
                if max(max(column, default=0) for column in columns) >= (1 if "us" in name else 0.01):
                    cells = (
                        f"{statistics.median(c):.4g} ({min(c):.3g}, {max(c):.3g})" if c else ""
                        for c in columns
                    )
                    print(f"{name:42}", *(f"{cell:26}" for cell in cells), flush=True)


if __name__ == "__main__":
    main()
