"""Short runs of the fault driver and the benchmarks, which would otherwise rot unseen."""

import re
import subprocess
import sys

import pytest

from harness.program import ROOT

SMALL = ["--items=20000", "--shards=4", "--seconds=10"]


def output_of(script, *args):
    result = subprocess.run([sys.executable, ROOT / script, *args], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_random_faults_cause_no_wrong_answer_and_the_cluster_heals(tmp_path, long):
    assert "PASS" in output_of("tools/chaos.py", f"--seconds={900 if long else 45}", f"--out={tmp_path}")


def test_requests_with_all_fields_get_right_answers_through_writes_rollouts_and_a_lost_shard(tmp_path, long):
    more = ["--requests=100000", "--rate=300"] if long else []
    assert "answers in all" in output_of("tools/all_fields.py", *more, f"--out={tmp_path}")


def test_the_feed_benchmark_checks_answers_beside_its_writes(tmp_path):
    small = "--items=50000", "--lines=300", "--shards=4", "--seconds=20", "--rate=50", "--sample=400"
    output = output_of("bench/rate.py", "--feed", *small, f"--out={tmp_path}")
    assert re.search(r"[1-9]\d* calls that changed attributes and [1-9]\d* that took down; 0 failed", output)
    assert re.search(r"refused: main .*\n\d+ uploads served in .*\nPASS: .* in 2 generations", output)


@pytest.mark.parametrize("interface", [[], ["--tls", "--unary"]], ids=["stream", "unary-tls"])
def test_the_rate_benchmark_ends_with_its_three_figures(tmp_path, interface):
    output = output_of("bench/rate.py", *SMALL, *interface, "--rate=200", f"--out={tmp_path}")
    assert re.search(r"sustained rate: \d+ requests/s\nCPU: [\d.]+ us a request\np99: [\d.]+ ms\n$", output)
