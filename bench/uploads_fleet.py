"""Follows the item log on many replica processes, and counts what they read from the store."""

import argparse
import collections
import ctypes
import os
import shutil
import struct
import threading
import time
from pathlib import Path

import numpy as np
from uploads import upload

from harness import faults, program
from harness.checker import check_load
from harness.cluster import local_cluster
from harness.export import reference_export
from harness.uploads import add_items, items_of, judge_as_whole, without

IN_OPEN, IN_CLOSE_NOWRITE = 0x20, 0x10  # Closings keep the kernel from joining equal events.


def count_openings(directories: dict[str, Path], counts: collections.Counter[str]) -> None:
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    names = {
        libc.inotify_add_watch(events, bytes(path), IN_OPEN | IN_CLOSE_NOWRITE): name
        for name, path in directories.items()
    }
    while data := os.read(events, 1 << 16):
        while data:
            watch, mask, _, length = struct.unpack_from("iIII", data)
            name, data = data[16 : 16 + length], data[16 + length :]
            if mask & IN_OPEN and name and not name.startswith(b"."):
                counts["packs" if name.startswith(b"pack") else names[watch]] += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--out", type=Path, default=program.ROOT / "out")
    flags = parser.parse_args()
    export = reference_export(flags.out / "data", 100_000, requests=1_000)
    scratch = flags.out.resolve() / "item-fleet"
    shutil.rmtree(scratch, ignore_errors=True)
    ids = np.random.default_rng(0).permutation(np.load(export.ids))[: 1000 * flags.seconds]
    late, catalog = items_of(export, ids, scratch / "late"), without(export, ids, scratch / "catalog")
    with local_cluster(scratch / "cluster", flags.shards, 3, hosts=3 * flags.shards) as cluster:
        cluster.publish(catalog)
        cluster.wait_until_ready()
        add_items(cluster, items_of(export, ids[:1], scratch / "first"))
        log, reads = cluster.directory / "store/default/items", collections.Counter[str]()
        stream = next(log.glob("segments/*"))
        watched = {"segments": stream, "entries": log / "entries", "files": log.parent / "files"}
        threading.Thread(target=count_openings, args=(watched, reads), daemon=True).start()
        before = cluster.cpu_seconds()
        print(len(cluster.nodes("replica")), "replicas:", upload(cluster, late, 0, 1000, flags.seconds))
        cores = {
            role: round((now - before[role]) / flags.seconds, 2)
            for role, now in cluster.cpu_seconds().items()
        }
        print(f"{len(list(stream.glob('0*')))} segments were written; read {dict(reads)}; cores {cores}")
        for wiped in (False, True):
            reads.clear()
            node = cluster.nodes("replica")[-1]
            cluster.kill(node)
            if wiped:
                faults.wipe_disk(node)
            began = time.monotonic()
            cluster.restart(node)
            cluster.wait_until_ready()
            print(f"a restart, wiped: {wiped}, took {time.monotonic() - began:.1f} s; read {dict(reads)}")
        judge_as_whole(cluster, catalog, export)
        load = cluster.start_load(export, 100, 3, "--timeout-ms", 1000)
        load.summary()
        print(check_load(cluster, load))
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
