"""Small runs whose catalogs, positions and uploads a test chooses one by one."""

import json
from pathlib import Path
from tempfile import mkdtemp

import numpy as np
import towers
from towers import ITEMS, item_vectors

from harness.program import genpin

VIDEOS = np.arange(ITEMS)


class Jobs:
    """A run is named by a letter, and has a vector for each of VIDEOS."""

    def __init__(self, cluster, directory):
        self.cluster, self._directory, self.attribute = cluster, directory, "age"

    def items(self, run, ids, ages=None):
        out = Path(mkdtemp(dir=self._directory))
        np.save(out / "ids.npy", ids)
        np.save(out / "vectors.npy", item_vectors(ord(run))[ids])
        files = ["--vectors", out / "vectors.npy", "--ids", out / "ids.npy", "--training-run", run]
        return out, files if ages is None else [*files, *self.ages(ids, ages)]

    def ages(self, ids, ages):
        path = Path(mkdtemp(dir=self._directory)) / "ages.csv"
        path.write_text(
            f"item_id,{self.attribute}\n" + "".join(f"{item},{age}\n" for item, age in zip(ids, ages))
        )
        return ["--attributes", path]

    def position(self):
        return self.cluster.run("items position").stdout.strip()

    def export(self, run, ids=VIDEOS, position=None, ages=None, blur=0, as_of=None):
        """Returns the flags of `publish`. `blur` is how much noise the tower has."""
        out, files = self.items(run, ids, ages)
        files += [] if position is None else ["--position", position]
        files += [] if ages is None else ["--schema", f"{self.attribute}=int64"]
        files += [] if as_of is None else ["--as-of", as_of]
        genpin("index", "build", *files, "--shards", self.cluster.shards, "--out", out / "index")
        table = item_vectors(ord(run)) + np.float32(blur) * item_vectors(0)
        written = towers.write_export(out, towers.tower(run=run, table=table), towers.histories(1000), run)
        return ["--tower", written.tower, "--index", out / "index", "--histories", written.histories]

    def publish(self, *flags):
        """Returns the report."""
        return json.loads(self.cluster.run("publish", *flags, "--leave-held", "--json", check=False).stdout)

    def go_live(self, *flags):
        report = self.publish(*flags)
        assert report["outcome"] == "acknowledged", report
        return report["generation"]

    def held_for(self, *flags):
        report = self.publish(*flags)
        assert report["outcome"] == "held", report
        return self.cluster.status()["held_for"]

    def add(self, run, ids):
        return int(self.cluster.run("items add", *self.items(run, ids)[1]).stdout)

    def missing(self, run):
        return list(map(int, self.cluster.run("items missing", "--training-run", run).stdout.split()))

    def serves(self, item, position=0):
        code, answer = self.cluster.query(
            {"like_item_ids": [int(item)], "min_position": position, "timeout_ms": 10_000}
        )
        assert code in (200, 404), answer
        return code == 200
