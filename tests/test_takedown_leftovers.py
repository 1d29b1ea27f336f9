"""Takedown changes that meet what other commands have left in the store."""

import subprocess
import time

from harness import program

MIB = 1 << 20


def listed(cluster):
    return set(map(int, cluster.run("takedown list").stdout.split()))


def test_a_killed_removal_does_not_come_with_the_first_change_after_an_outage_of_etcd(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.run("takedown add", 1)
    etcd = cluster.nodes("etcd")
    writers = ["etcdctl", "--endpoints", etcd[0].grpc, "get", "/genpin/default/takedown_writers/", "--prefix"]
    unable = cluster.nodes("gateway") + cluster.nodes("controller")
    cluster.pause(*unable)
    removal = cluster.start("takedown remove", 1)
    program.wait_until(lambda: b"2\nwaiting" in subprocess.check_output(writers), "its lease")
    removal.kill()
    program.finish(removal, check=False)
    cluster.kill(*etcd)
    cluster.resume(*unable)
    time.sleep(10)  # the runbook allows 6 s
    cluster.restart(*etcd)
    told = listed(cluster)
    cluster.run("takedown add", 2)
    assert listed(cluster) == told | {2}


def test_long_changes_at_once_do_not_make_a_list_that_is_too_long_for_a_node(start_cluster, tmp_path):
    each = 1_200_000
    cluster = start_cluster(1, 1)
    cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": 128 * MIB, "--host": "small"})
    parts = [tmp_path / f"part-{part}" for part in range(4)]
    for number, part in enumerate(parts):
        part.write_text("".join(f"{item}\n" for item in range(number * each, (number + 1) * each)))
    cluster.wait_for_status(
        "it to join", lambda status: any(node["host"] == "small" for node in status["nodes"])
    )
    unable = cluster.nodes("gateway") + cluster.nodes("controller")
    cluster.pause(*unable)  # so that none is in force before the last has been checked
    changes = [cluster.start("takedown add", "--file", part) for part in parts]
    entries = cluster.directory / "store/default/takedowns"
    program.wait_until(
        lambda: (entries / "0000000004").exists() or any(change.poll() is not None for change in changes),
        "their entries",
    )
    cluster.resume(*unable)
    # One after the other, the last is refused: 4,800,000 ids need 153 MiB.
    assert {program.finish(change, check=False).returncode for change in changes} != {0}
