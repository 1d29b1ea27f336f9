"""The flags of `publish` and `rollback` mean what they say."""

import json
import time

from harness.program import genpin


def test_numbers_are_decimal_even_with_leading_zeros(start_cluster, exports):
    cluster = start_cluster(1, 1)
    for command in (["accept", "0x10"], ["cluster", "up", "--dir", cluster.directory, "--shards", "0b1"]):
        assert "not a whole decimal number" in genpin(*command, check=False).stderr
    assert cluster.publish(exports[0], "--above", "09") == 10
    flags = ["--to", "0000000010", "--if-serving", "010", "--no-wait"]
    assert (
        f'generation 10, of training run "{exports[0].training_run}"'
        in cluster.run("rollback", *flags).stderr
    )


def test_a_timeout_ends_the_command_and_the_rollout_while_the_store_is_silent(start_cluster, exports):
    cluster = start_cluster(1, 1, "--store", "s3")
    cluster.publish(exports[0])
    cluster.pause(*cluster.nodes("replica"))
    began = time.monotonic()
    command = cluster.start("rollback", "--to", 1, "--timeout", 15, "--json")
    cluster.wait_for_status("staging", lambda status: status["staged"] == 2)
    cluster.pause(*cluster.nodes("store"))
    report = json.loads(command.communicate(timeout=300)[0])
    # What the documents allow for a cleared generation and an absent etcd together.
    assert time.monotonic() - began < 15 + 15 + 20
    assert report["outcome"] == "unknown" and not cluster.status()["staged"]


def test_a_retried_old_task_is_held_unless_it_is_allowed(start_cluster, exports):
    cluster = start_cluster(1, 1)
    for export in exports:
        cluster.publish(export)
    old = exports[0]
    files = ["--tower", old.tower, "--index", cluster.index(old), "--histories", old.histories, *old.flags]
    report = json.loads(cluster.run("publish", *files, "--leave-held", "--json", check=False).stdout)
    assert report["outcome"] == "held" and "accept 3 --for older" in report["error"]
    assert cluster.run("publish", *files, "--allow-older").stdout.split() == ["4"]
