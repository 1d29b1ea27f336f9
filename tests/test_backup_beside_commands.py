"""The manual's backup restores to a working cluster, whatever commands run during it."""

import shlex
from contextlib import ExitStack, suppress
from fnmatch import fnmatchcase
from urllib.request import Request, urlopen

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from arms import model, wait_for_generations
from pyarrow import fs
from test_backup import answer, follow, steps
from test_item_attributes import marked, set_creators
from towers import ITEMS, item_vectors

from harness.cluster import Cluster, local_cluster
from harness.program import genpin, wait_until

EVERYTHING = {"item_ids": [1], "count": 2000, "require_complete": True}


class Directory:
    flags = ()

    def __init__(self, cluster, root):
        self.root = root
        self.backup, self.restoration = steps()

    def follow(self, step):
        follow(step, self.root)

    def restore(self, restored):
        for step in self.restoration:
            self.follow(step)


class Bucket(Directory):
    """The toolchain has no `aws`, so this applies the arguments of `aws s3 sync` itself."""

    flags = ("--store", "s3")
    copy = "genpin/copy"  # SeaweedFS fails the first writes to a new bucket.

    def __init__(self, cluster, root):
        super().__init__(cluster, root)
        (self.backup,) = steps("bash")
        self.endpoint = cluster.description()["store"].partition("endpoint=")[2]
        self.s3 = fs.S3FileSystem(anonymous=True, region="us-east-1", endpoint_override=self.endpoint)

    def put(self, path, content):
        headers = {"Content-Type": "application/octet-stream"}
        urlopen(Request(f"{self.endpoint}/{path}", content, headers, method="PUT")).close()

    def follow(self, step):
        if not step.startswith("aws s3 sync "):
            return super().follow(step)
        source, target, *words = shlex.split(step.replace("$STORE", "genpin").replace("$COPY", self.copy))[3:]
        filters = [("--include", "*"), *zip(words[::2], words[1::2], strict=True)]
        for found in self.s3.get_file_info(fs.FileSelector(source, allow_not_found=True, recursive=True)):
            key = found.path.removeprefix(f"{source}/")
            verdicts = [flag for flag, pattern in filters if fnmatchcase(key, pattern)]
            if found.is_file and verdicts[-1] == "--include":
                with suppress(FileNotFoundError):
                    self.put(
                        f"{target}/{key}", self.s3.open_input_stream(found.path).read() if found.size else b""
                    )

    def restore(self, restored):
        store = f"s3://{self.copy}?endpoint={self.endpoint}"
        genpin("cluster", "up", "--dir", restored.directory, "--store", store, check=False)
        restored.hold_ports()
        restored.restart()
        restored.run("recover")
        self.follow(self.restoration[-1])


def attributed_model(directory, seed):
    export = model(directory, seed)
    pq.write_table(
        pa.table({"item_id": np.arange(ITEMS), "creator": np.zeros(ITEMS, np.int64)}), export.attributes
    )
    return export


def add(cluster, seed, item, directory):
    """A video that users of item 1 get first, with the creator that `marked` looks for."""
    np.save(directory / "vectors.npy", item_vectors(seed)[[1]] * np.float32(1.2))
    np.save(directory / "ids.npy", [item])
    (directory / "creators.csv").write_text(f"item_id,creator\n{item},-7\n")
    files = ["--vectors", directory / "vectors.npy", "--ids", directory / "ids.npy"]
    cluster.run(
        "items add", "--training-run", f"run{seed}", *files, "--attributes", directory / "creators.csv"
    )


@pytest.mark.parametrize("kind", [Directory, Bucket])
def test_a_backup_has_what_served_during_its_first_pass(tmp_path, kind):
    with ExitStack() as stack:
        lost = stack.enter_context(local_cluster(tmp_path / "out/cluster", 1, 1, *kind.flags))
        lost.publish(attributed_model(tmp_path, 0))
        lost.run("model create", "exp")
        lost.publish(attributed_model(tmp_path, 1), "--model", "exp")
        lost.route("feed", default=50, exp=50)
        lost.takedown("add", [1])
        set_creators(lost, [2], [-7])

        store = kind(lost, tmp_path)
        *first, records, files, end = store.backup
        for step in first:
            store.follow(step)
        lost.route("feed", default=100)
        lost.run("model delete", "exp")
        lost.promote(lost.publish(attributed_model(tmp_path, 2), "--canary", 50))
        assert "when the backup that is under way ends" in lost.run("forget", 1).stdout
        lost.takedown("add", [3])
        store.follow(records)
        lost.run("model create", "later")
        lost.publish(attributed_model(tmp_path, 3), "--model", "later")
        lost.route("feed", default=50, later=50)
        lost.run("keep", lost.rollback(3))
        lost.takedown("remove", [3])
        add(lost, 2, 5000, tmp_path)
        set_creators(lost, [4], [1])
        for command in ("items repair", "recover"):
            lost.run(command)
        store.follow(files)
        store.follow(end)
        assert "is deleted from the store" in lost.run("forget", 1).stdout
        lost.kill(*lost.nodes("gateway"), *lost.nodes("replica"), *lost.nodes("controller"))

        restored = Cluster(tmp_path / "out/restored", 1)
        stack.callback(restored.down)
        store.restore(restored)
        found = answer(restored, **EVERYTHING)["itemIds"]
        assert set(range(ITEMS)) - set(map(int, found)) == {1, 3}
        wait_for_generations(restored.nodes("gateway")[0], {1001, 2}, model="feed")
        add(restored, 0, 5001, tmp_path)
        restored.takedown("add", [6])
        set_creators(restored, [5, 6], [-7, -7])
        wait_until(lambda: marked(restored) == {2, 5, 5001}, "the new changes")
        restored.run("keep", 1001)  # It returns after a clean-up.
        restored.wait_for_status("no problems", lambda status: not status["problems"])
