"""The examples run, and show what they say."""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from manual import MANUAL, follow, marked_blocks
from towers import histories

from harness.checker import checked_load
from harness.export import Export
from harness.program import ENVIRONMENT, GENPIN, ROOT


def run(script, *args):
    command = [sys.executable, ROOT / "examples/two_tower" / script, *args]
    env = os.environ | {"PYTHONPATH": str(ROOT / "python/src"), "OMP_NUM_THREADS": "1"}
    return subprocess.run(command, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_manual_exports_a_pytorch_model(tmp_path):
    follow(marked_blocks(MANUAL / "tasks/seal.md", "tested with PyTorch"), tmp_path)


def test_hit_rates_match_and_a_retraining_rolls_out(cluster, tmp_path):
    lines = (
        " ".join(map(str, [user, *dict.fromkeys(line["item_ids"])]))
        for user, line in enumerate(histories(1000))
    )
    (tmp_path / "views.txt").write_text("\n".join(lines))

    def trained(interests):
        out = tmp_path / f"interests-{interests}"
        run("train.py", tmp_path / "views.txt", out, f"--interests={interests}", "--epochs=2")
        return Export(out)

    def check_hit_rates(export):
        printed = run("hit_rate.py", export.directory, "--cluster", cluster.directory)
        offline, served = map(float, re.findall(r"hit rate: (\S+)", printed))
        assert offline > 0.5 and served == pytest.approx(offline, abs=0.005)

    with ThreadPoolExecutor() as pool:
        first, second = pool.map(trained, [1, 4])
    cluster.publish(first)
    check_hit_rates(first)
    with checked_load(cluster, first, "--sample", 1000, rate=100) as load:
        cluster.publish(second)
    assert set(load.events()["generation"]) >= {1, 2}
    check_hit_rates(second)


def test_no_upload_goes_missing(tmp_path):
    env = ENVIRONMENT | {
        "PATH": f"{GENPIN.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(ROOT / "python/src"),
    }
    del env["GENPIN_UNSEALED"]
    command = [sys.executable, ROOT / "examples/uploads/run.py", tmp_path]
    printed = subprocess.run(command, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert re.findall(r"(\w+) serves ([1-9]\d*) of \2 uploads", printed)[1][0] == "tuesday", printed
    assert len(re.findall(r"serves (\d+) of \1 uploads", printed)) == 3, printed
