#!/usr/bin/env python3
"""Prints what `publish` records of each export's answers, as it is and with its item vectors broken.

Usage: figures.py [--break] EXPORT...  (with tools/ on PYTHONPATH)
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np

from harness.cluster import local_cluster
from harness.export import Export

# The share or number of rows, and their length in medians.
FAULTS = {"45% zero": (0.45, 0), "300 long": (300, 1000), "5% long": (0.05, 10)}


def broken(export: Export, fault: str, out: Path) -> Export:
    amount, length = FAULTS[fault]
    rng = np.random.default_rng(0)
    vectors = np.load(export.vectors)
    rows = rng.permutation(len(vectors))[: int(amount if amount > 1 else amount * len(vectors))]
    scale = length * np.median(np.linalg.norm(vectors, axis=1)) / vectors.shape[1] ** 0.5
    vectors[rows] = scale * rng.standard_normal((len(rows), vectors.shape[1]))
    out.mkdir()
    np.save(Export(out).vectors, vectors)
    for path in export.directory.iterdir():
        if path != export.vectors:
            (out / path.name).hardlink_to(path)
    return Export(out)


def figures(export: Export, scratch: Path) -> str:
    index = export.build_index(1, scratch / "index")
    with local_cluster(scratch / "cluster", 1, 1) as cluster:
        files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
        cluster.run("publish", *files, "--allow-weak-pair", "--no-wait")
        (path,) = (cluster.directory / "store").glob("*/manifests/*")
        manifest = json.loads(path.read_text())
    quality = manifest["quality"]
    rates = " ".join(f"{hits / quality['users']:.3f}" for hits in quality.get("hits", []))
    return f"{manifest['index']['items']} items, overlap {quality.get('overlap', 0):.3f}, hit rates {rates}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("exports", type=Path, nargs="+")
    parser.add_argument("--break", dest="faults", action="store_const", const=FAULTS, default=[])
    args = parser.parse_args()
    for directory in args.exports:
        for fault in ["", *args.faults]:
            with tempfile.TemporaryDirectory(dir=directory.parent) as name:
                export = (
                    broken(Export(directory), fault, Path(name, "export")) if fault else Export(directory)
                )
                print(f"{directory.name} {fault}: {figures(export, Path(name))}", flush=True)
