"""The tarball and the wheel work away from the checkout and its toolchain."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.program import ROOT


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["deploy/package.sh", directory / "dist"], cwd=ROOT, check=True)
    subprocess.run(["tar", "-xf", *directory.glob("dist/*.tar.gz")], cwd=directory, check=True)
    return next(directory.glob("genpin-*")).rename(directory / "moved here")


def test_it_serves_over_tls_with_an_empty_environment(package, exports, tmp_path):
    def genpin(*args):
        command = [package / "bin/genpin", *args]
        return subprocess.run(
            command, cwd=tmp_path, env={}, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    export = exports[0]
    inputs = ["--vectors", export.vectors, "--ids", export.ids, "--training-run", export.training_run]
    genpin("index", "build", *inputs, "--shards", "2", "--out", "index")
    install = [
        sys.executable,
        "-m",
        "pip",
        "install",
        "--quiet",
        "--no-deps",
        "--no-index",
        "--target",
        "site",
    ]
    subprocess.run([*install, *package.glob("python/*.whl")], cwd=tmp_path, check=True)
    try:
        genpin("cluster", "up", "--dir", "c", "--shards", "2", "--replicas", "1", "--tls")
        files = ["--tower", export.tower, "--index", "index", "--histories", export.histories]
        assert genpin("publish", "--cluster", "c", *files).split()[-1] == "1"

        ask = "import genpin as g; print(len(g.Client.local('c').get(g.Request([1])).item_ids))"
        client = subprocess.check_output(
            [sys.executable, "-c", ask], cwd=tmp_path, env={"PYTHONPATH": "site"}
        )
        assert int(client) == 200

        for node in json.loads((tmp_path / "c/cluster.json").read_text())["nodes"]:
            mapped = Path(f"/proc/{node['pid']}/maps").read_text()
            assert str(package) in mapped
            assert os.environ["GENPIN_ENV"] not in mapped
    finally:
        genpin("cluster", "down", "--dir", "c")
