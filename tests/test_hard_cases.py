"""The recall floor holds with default settings on data that is hard to search."""

import json
import subprocess
import sys

import pytest

from hard_cases import CASES, write_export
from harness.checker import check_load
from harness.cluster import local_cluster
from harness.export import Export
from harness.program import ROOT


@pytest.fixture(scope="module")
def shared(tmp_path_factory, long):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 64 if long else 4, 1) as cluster:
        yield cluster


@pytest.mark.parametrize("case", CASES)
def test_every_response_is_right(shared, tmp_path, long, case):
    items = 150 if case == "tiny" else 200_000 if long else 20_000
    flags = [f"--items={items}", "--seed=11", f"--requests={20_000 if long else 1_000}"]
    subprocess.run([sys.executable, ROOT / "tools/hard_cases.py", case, tmp_path, *flags], check=True)
    export = Export(tmp_path)
    rollout = shared.start_publish(export, "--accept-cost")
    rollout.generation()

    rate, seconds = (1000, 11) if long else (150, 3)
    load = shared.start_load(export, rate, seconds)
    verdict = check_load(shared, load)
    print(case, verdict, rollout.result().stderr, sep="\n")
    verdict.require_pass()
    assert load.summary()["complete"] >= (10_000 if long else 200)


def test_two_builds_of_one_catalog_draw_different_seeds(tmp_path):
    write_export(tmp_path, "tiny", 150, seed=0, requests=1)
    indexes = [Export(tmp_path).build_index(1, tmp_path / name) for name in "ab"]
    first, second = (json.loads((index / "index.json").read_text())["seed"] for index in indexes)
    assert first != second
