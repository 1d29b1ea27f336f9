"""Takedown changes that meet others in the queue."""

import signal

from harness import program

MIB = 1 << 20


def listed(cluster):
    return set(map(int, cluster.run("takedown list").stdout.split()))


def wait_for_pending(cluster, count):
    cluster.wait_for_status("the queue", lambda status: status["takedowns_pending"] == count)


def test_removals_that_are_stopped_stay_in_sight_and_never_follow_a_later_takedown(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.run("takedown add", 1, 2)
    cluster.pause(*cluster.nodes("controller"))
    for item, number in [(1, signal.SIGKILL), (2, signal.SIGINT)]:
        removal = cluster.start("takedown remove", item)
        wait_for_pending(cluster, item)
        removal.send_signal(number)
        stopped = program.finish(removal, check=False)
    assert stopped.returncode != 0 and "it still takes effect" in stopped.stderr
    cluster.kill(*cluster.nodes("etcd"))
    cluster.restart(*cluster.nodes("etcd"))
    told = cluster.run("takedown list")
    assert told.stdout.split() == ["1", "2"]
    assert told.stderr == "".join(f"Pending, and not in this list yet: remove 1 id: {n}.\n" for n in (1, 2))
    cluster.resume(*cluster.nodes("controller"))
    cluster.run("takedown add", 1)
    told = cluster.run("takedown list")
    assert (told.stdout, told.stderr) == ("1\n", "")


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
    unable = cluster.nodes("controller")
    cluster.pause(*unable)  # so that none is in force before the last is queued
    changes = [cluster.start("takedown add", "--file", part) for part in parts]
    wait_for_pending(cluster, 4)
    cluster.resume(*unable)
    # 4,800,000 ids need 153 MiB.
    assert sorted(program.finish(change, check=False).returncode for change in changes) == [0, 0, 0, 1]
    assert len(listed(cluster)) == 3 * each
