"""The PyTorch example's hit rate through a cluster matches its offline one."""

import os
import re
import subprocess

import pytest
from towers import histories

from harness.export import Export
from harness.program import ROOT

PYTHON = os.environ.get("GENPIN_TORCH_PYTHON")


def run(script, *args):
    command = [PYTHON, ROOT / "examples/two_tower" / script, *args]
    env = os.environ | {"PYTHONPATH": str(ROOT / "python/src"), "OMP_NUM_THREADS": "2"}
    return subprocess.run(command, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.skipif(not PYTHON, reason="set GENPIN_TORCH_PYTHON to a python with the example's packages")
def test_hit_rates_match(cluster, tmp_path):
    lines = (
        " ".join(map(str, [user, *dict.fromkeys(line["item_ids"])]))
        for user, line in enumerate(histories(1000))
    )
    (tmp_path / "views.txt").write_text("\n".join(lines))
    run("train.py", tmp_path / "views.txt", tmp_path / "run-1")
    cluster.publish(Export(tmp_path / "run-1"))

    printed = run("hit_rate.py", tmp_path / "run-1", "--cluster", cluster.directory)
    offline, served = map(float, re.findall(r"hit rate: (\S+)", printed))
    assert offline > 0.5 and served == pytest.approx(offline, abs=0.005)
