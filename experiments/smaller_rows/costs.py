"""What an item costs to build, publish, store and load, with each of several programs in turn."""

import argparse
import resource
import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness import program
from harness.cluster import local_cluster
from harness.export import Export
from harness.footprint import Footprint, stored_bytes


def children_seconds() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def measure(export: Export, shards: int, directory: Path) -> str:
    items = len(np.load(export.ids, mmap_mode="r"))
    with local_cluster(directory, shards, 1, hosts=1) as cluster:
        (replica,) = cluster.nodes("replica")
        began = children_seconds()
        cluster.index(export, "--dealing", "random")
        built, idle, empty = children_seconds(), replica.cpu_seconds(), replica.memory()
        cluster.publish(export, "--unsealed")
        seconds = {"build": built - began, "publish": children_seconds() - built}
        seconds["load"] = replica.cpu_seconds() - idle
        sizes = {"held": replica.memory() - empty, "peak": Footprint.of(replica).peak_memory - empty}
        sizes["stored"] = stored_bytes(cluster) - sum(
            f.stat().st_size for f in export.directory.glob("tower.*")
        )
    shutil.rmtree(directory)
    times = [f"{name} {1e6 * value / items:.2f} us" for name, value in seconds.items()]
    return ", ".join(times + [f"{name} {value / items:.0f} B" for name, value in sizes.items()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", type=Path, help="an unsealed one")
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    with TemporaryDirectory() as scratch:
        for _ in range(args.turns):
            for program.GENPIN in args.programs:
                print(
                    program.GENPIN, measure(Export(args.export), args.shards, Path(scratch) / "c"), flush=True
                )


if __name__ == "__main__":
    main()
