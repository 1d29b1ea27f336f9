"""The tarball and the wheel work away from the checkout and its toolchain."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.program import ROOT


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    (link := directory / "toolchain").symlink_to(os.environ["GENPIN_ENV"])
    env = os.environ | {"GENPIN_ENV": str(link)}
    subprocess.run(["deploy/package.sh", directory / "dist"], cwd=ROOT, env=env, check=True)
    subprocess.run(["tar", "-xf", *directory.glob("dist/*.tar.gz")], cwd=directory, check=True)
    return next(directory.glob("genpin-*")).rename(directory / "moved here")


@pytest.fixture(scope="module")
def site(package):
    """Where the wheel is installed."""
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
    subprocess.run([*install, *package.glob("python/*.whl")], cwd=package.parent, check=True)
    return package.parent / "site"


def test_its_readme_works_and_its_links_lead_somewhere(package, site):
    _, commands = re.findall(r"```sh\n(.*?)```", (package / "README.md").read_text(), re.DOTALL)
    env = {"PATH": f"{package}/bin:{Path(sys.executable).parent}:/usr/bin:/bin", "PYTHONPATH": site}
    try:
        subprocess.run(["bash", "-euc", commands], cwd=package, env=env, check=True)
    finally:
        subprocess.run([package / "bin/genpin", "cluster", "down", "--dir", package / "out/cluster"])
    for page in [package / "README.md", *package.glob("docs/**/*.md"), *package.glob("examples/*/*.md")]:
        links = re.findall(r"\]\((?!https?:)([^)#\s]+)", page.read_text())
        assert [link for link in links if not (page.parent / link).exists()] == [], page


def test_its_workload_has_attributes(package, site, tmp_path):
    command = [
        sys.executable,
        "tools/make_export.py",
        tmp_path,
        "--items=500",
        "--requests=9",
        "--attributes",
    ]
    subprocess.run(command, cwd=package, env={"PYTHONPATH": site}, check=True)
    assert (tmp_path / "attributes.parquet").exists()


def test_it_looks_for_nothing_under_the_toolchain(package):
    toolchain = os.fsencode(os.environ["GENPIN_ENV"] + "/")
    assert [file.name for file in package.glob("[bl]i[nb]/*") if toolchain in file.read_bytes()] == []


def test_the_wheel_leaves_the_choice_of_protobuf_to_its_neighbours(site):
    assert "protobuf>=4.25\n" in next(site.glob("*.dist-info/METADATA")).read_text()
    assert "runtime_version" not in (site / "genpin/v1/candidates_pb2.py").read_text()


def test_it_serves_over_tls_with_an_empty_environment(package, site, exports, tmp_path):
    def genpin(*args):
        command = [package / "bin/genpin", *args]
        return subprocess.run(
            command, cwd=tmp_path, env={}, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    export = exports[0]
    inputs = ["--vectors", export.vectors, "--ids", export.ids, "--training-run", export.training_run]
    genpin("index", "build", *inputs, "--shards", "2", "--out", "index")
    try:
        genpin("cluster", "up", "--dir", "c", "--shards", "2", "--replicas", "1", "--tls")
        files = ["--tower", export.tower, "--index", "index", "--histories", export.histories]
        assert genpin("publish", "--cluster", "c", *files).split()[-1] == "1"

        ask = "import genpin as g; print(len(g.Client.local('c').get(g.Request([1])).item_ids))"
        client = subprocess.check_output([sys.executable, "-c", ask], cwd=tmp_path, env={"PYTHONPATH": site})
        assert int(client) == 200

        towers = []
        for node in json.loads((tmp_path / "c/cluster.json").read_text())["nodes"]:
            mapped = Path(f"/proc/{node['pid']}/maps").read_text()
            assert str(package) in mapped
            assert os.environ["GENPIN_ENV"] not in mapped
            assert str(ROOT) not in mapped
            tasks = Path(f"/proc/{node['pid']}/task").glob("*/children")
            towers += [pid for task in tasks for pid in task.read_text().split()]
        assert towers
        for pid in towers:
            assert b"ORT_DISABLE_TELEMETRY=1" in Path(f"/proc/{pid}/environ").read_bytes()
    finally:
        genpin("cluster", "down", "--dir", "c")
