"""The examples run, and show what they say."""

import os
import re
import subprocess
import sys

import pytest
from manual import MANUAL, follow, marked_blocks
from towers import histories

from harness.checker import checked_load
from harness.export import Export
from harness.program import ENVIRONMENT, GENPIN, ROOT

PYTHON = os.environ.get("GENPIN_TORCH_PYTHON")
needs_torch = pytest.mark.skipif(not PYTHON, reason="set GENPIN_TORCH_PYTHON to a python with PyTorch")


def run(script, *args):
    command = [PYTHON, ROOT / "examples/two_tower" / script, *args]
    env = os.environ | {"PYTHONPATH": str(ROOT / "python/src"), "OMP_NUM_THREADS": "2"}
    return subprocess.run(command, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout


@needs_torch
def test_the_manual_exports_a_pytorch_model(tmp_path):
    follow(marked_blocks(MANUAL / "tasks/seal.md", "tested with PyTorch"), tmp_path, PYTHON)


@needs_torch
@pytest.mark.parametrize("interests", [1, 4])
def test_hit_rates_match_and_a_retraining_rolls_out(cluster, tmp_path, interests):
    lines = (
        " ".join(map(str, [user, *dict.fromkeys(line["item_ids"])]))
        for user, line in enumerate(histories(1000))
    )
    (tmp_path / "views.txt").write_text("\n".join(lines))
    out = tmp_path / f"run-{interests}"
    run("train.py", tmp_path / "views.txt", out, f"--interests={interests}")
    cluster.publish(Export(out))

    printed = run("hit_rate.py", out, "--cluster", cluster.directory)
    offline, served = map(float, re.findall(r"hit rate: (\S+)", printed))
    assert offline > 0.5 and served == pytest.approx(offline, abs=0.005)

    again = tmp_path / f"again-{interests}"  # Indexes are cached by their runs' names.
    run("train.py", tmp_path / "views.txt", again, f"--interests={interests}", "--seed=1")
    with checked_load(cluster, Export(out), "--sample", 1000, rate=100) as load:
        cluster.publish(Export(again))
    assert set(load.events()["generation"]) >= {1, 2}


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
