"""Measures what each interface costs a real gateway, for several builds in turn.

Each build gets a cluster with one gateway and one replica. Of the cores that this may use, the generator has
the last, the replica the one before, and the gateway the rest.
Give it a small export, so that the scan is cheap.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

*GATEWAY, REPLICA, GENERATOR = map(str, sorted(os.sched_getaffinity(0)))


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def cluster(program: Path, export: Path) -> Iterator[tuple[str, int]]:
    """Yields its directory, and the gateway's process."""
    with tempfile.TemporaryDirectory() as scratch:
        home, index = f"{scratch}/cluster", f"{scratch}/index"
        up = [program, "cluster", "up", "--dir", home, "--shards=1", "--replicas=1", "--gateways=1"]
        run("taskset", "-c", ",".join(GATEWAY), *up)
        try:
            items = ["--vectors", export / "item_vectors.npy", "--ids", export / "item_ids.npy"]
            name = (export / "training_run.txt").read_text().strip()
            run(program, "index", "build", *items, "--training-run", name, "--shards=1", "--out", index)
            model = ["--tower", export / "tower.onnx", "--histories", export / "histories.jsonl"]
            run("env", "GENPIN_UNSEALED=1", program, "publish", "--cluster", home, "--index", index, *model)
            nodes = json.loads(Path(home, "cluster.json").read_text())["nodes"]
            pids = {node["role"]: node["pid"] for node in nodes}
            run("taskset", "-acp", REPLICA, pids["replica"])
            yield home, pids["gateway"]
        finally:
            run(program, "cluster", "down", "--dir", home)


def cpu_ns(pid: int | str) -> Counter[str]:
    """The ports' threads have the program's name."""
    used: Counter[str] = Counter()
    name = Path(f"/proc/{pid}/comm").read_text()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            part = "ports" if (task / "comm").read_text() == name else "rest"
            used[part] += int((task / "schedstat").read_text().split()[0])
            used["rest"] += sum(cpu_ns(child).total() for child in (task / "children").read_text().split())
    return used


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", type=Path)
    parser.add_argument("runs", nargs="+", metavar="INTERFACE:RATE")
    parser.add_argument("--programs", nargs="+", type=Path, required=True, help="the last sends all load")
    parser.add_argument("--requests", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda each: stack.enter_context(cluster(each, args.export)), args.programs))
        for interface, rate in [each.split(":") for each in args.runs for _ in range(args.repeats)]:
            for program, (home, gateway) in zip(args.programs, clusters, strict=True):
                command = ["taskset", "-c", GENERATOR, args.programs[-1], "load", "--cluster", home, "--json"]
                command += ["--requests", args.requests or args.export / "requests.jsonl"]
                command += ["--rate", rate, "--seconds=3", *[f"--{interface}"] * (interface != "stream")]
                before = cpu_ns(gateway)
                load = json.loads(run(*command))
                used = {part: ns / 1000 / load["sent"] for part, ns in (cpu_ns(gateway) - before).items()}
                print(
                    f"{program.name:14} {interface:6} {rate:>6}/s  ports {used['ports']:5.1f} us"
                    f"  rest {used['rest']:5.1f} us  generator {load['generator_cpu_us']:5.1f} us"
                    f"  p50 {load['p50_ms']:.1f}  p99 {load['p99_ms']:.1f} ms"
                    f"  {load['complete'] // 3}/s complete",
                    flush=True,
                )


if __name__ == "__main__":
    main()
