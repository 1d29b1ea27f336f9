#!/usr/bin/env python3
"""Upload videos while the model is retrained, published and rolled back, and see that none goes missing."""

import argparse
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from pathlib import Path

import model
import numpy as np
import pyarrow as pa
from pyarrow import parquet

from genpin import Client, Condition, Request, Writer, seal

FIRST_CATALOG = 5_000


def attributes_of(ids: np.ndarray) -> dict[str, np.ndarray]:
    return {"creator": ids // 10, "serial": ids}


class UploadService:
    def __init__(self, writer: Writer, exports: Path) -> None:
        self.writer, self.stop = writer, threading.Event()
        # Each keeps its model loaded, so there must be room for all runs that are live at once.
        self.checkpoint = lru_cache(4)(lambda run: seal.Checkpoint(exports / run / "checkpoint"))
        self.videos = FIRST_CATALOG  # The database of videos has the ids below this.
        self.acknowledged = FIRST_CATALOG

    def embed(self, run: str, ids: np.ndarray) -> tuple[seal.Rows, dict[str, np.ndarray]]:
        return self.checkpoint(run).embed(ids), attributes_of(ids)

    def take_uploads(self) -> None:
        while not self.stop.wait(0.2):
            self.videos += 2  # The database comes first, so an export has all that the log had before it.
            self.writer.upload(np.arange(self.acknowledged, self.videos), self.embed)
            self.acknowledged = self.videos

    def fill_gaps(self) -> None:
        while not self.stop.wait(1):
            if filled := self.writer.fill_gaps(self.embed):
                print(f"Embedded {filled} earlier uploads for a run that lacked them.")


def genpin(*args: object) -> str:
    result = subprocess.run(["genpin", *map(str, args)], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(result.stderr)
    return result.stdout.strip()


def publish(out: Path, run: str, videos: int, as_of: float) -> str:
    """The export has the ids below `videos`, which is what the database had at the Unix time `as_of`."""
    export, ids = out / run, np.arange(videos)
    model.export(export, run, ids)
    parquet.write_table(pa.table({"item_id": ids} | attributes_of(ids)), export / "attributes.parquet")
    items = ["--vectors", export / "item_vectors.npy", "--ids", export / "item_ids.npy"]
    items += ["--attributes", export / "attributes.parquet", "--as-of", as_of]
    genpin("index", "build", *items, "--training-run", run, "--shards", 2, "--out", export / "index")
    files = (
        "--tower",
        export / "tower.onnx",
        "--index",
        export / "index",
        "--histories",
        export / "histories.jsonl",
    )
    return genpin("publish", "--cluster", out / "cluster", *files)


def count_served(client: Client, service: UploadService) -> None:
    end = service.acknowledged
    service.writer.fill_gaps(service.embed)
    uploads = [Condition("serial", min=FIRST_CATALOG, max=end - 1)]
    answer = client.get(
        Request([1], count=2000, filter=uploads, min_position=service.writer.state().position)
    )
    print(f"{answer.training_run} serves {len(answer.item_ids)} of {end - FIRST_CATALOG} uploads.")


def run(out: Path, writer: Writer, client: Client) -> None:
    first = publish(out, "monday", FIRST_CATALOG, time.time())
    service = UploadService(writer, out)
    service.embed("monday", np.arange(1))  # loads the model, so that no upload waits for that
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(service.take_uploads), pool.submit(service.fill_gaps)]
        try:
            service.stop.wait(2)
            count_served(client, service)
            as_of = time.time()  # For a warehouse, take the time of its snapshot instead.
            publish(out, "tuesday", service.videos, as_of)
            service.stop.wait(2)
            count_served(client, service)
            genpin("rollback", "--cluster", out / "cluster", "--to", first)
            count_served(client, service)
        finally:
            service.stop.set()
    for job in jobs:
        job.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new directory")
    out = parser.parse_args().out
    genpin("cluster", "up", "--dir", out / "cluster", "--shards", 2, "--replicas", 1)
    try:
        with Writer.local(out / "cluster") as writer, Client.local(out / "cluster") as client:
            run(out, writer, client)
    finally:
        genpin("cluster", "down", "--dir", out / "cluster")


if __name__ == "__main__":
    main()
