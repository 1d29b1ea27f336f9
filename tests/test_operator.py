"""What an operator does to a running cluster: abort, roll back, take down, recover, add spares."""

import json
import shutil

import numpy as np
from outcomes import assert_all_complete, replicas_of, window
from tampering import change_manifest

from harness import faults, program
from harness.checker import checked_load


def states(cluster):
    return {entry["id"]: entry["state"] for entry in cluster.status()["history"]}


def answer(cluster):
    """The ids that every gateway gives for an empty history."""

    def ask():
        replies = [gateway.query({"require_complete": True}) for gateway in cluster.nodes("gateway")]
        return all(code == 200 for code, _ in replies) and [reply["itemIds"] for _, reply in replies]

    return {int(item) for ids in program.wait_until(ask, "complete answers") for item in ids}


def test_aborted_and_superseded_generations_fail_their_publish_and_never_serve(serving, exports, tmp_path):
    assert "no generation is staged" in serving.run("abort", check=False).stderr
    hidden = replicas_of(serving, [0])
    faults.hide_from_peers(serving, *hidden)  # No commit passes them. Dead ones would get stand-ins.
    with checked_load(serving, exports[0]) as load:
        superseded = serving.start_publish(exports[1])
        serving.wait_for_status("staging", lambda status: status["staged"] == 2)
        aborted = serving.start_rollback(1)
        assert "generation 2 was superseded" in superseded.result().stderr
        ignored = shutil.ignore_patterns(".*", "rosters", "sweeps")
        copy = shutil.copytree(serving.directory / "store", tmp_path / "copy", ignore=ignored)
        assert "is a copy" in serving.run("abort", "--store", copy, check=False).stderr
        serving.run("abort")
        assert "generation 3 was aborted" in aborted.result().stderr
        serving.kill(*replicas_of(serving, [0]))
        serving.restart(*hidden)
        serving.wait_until_ready()
        healed = window()
    assert_all_complete(load, healed, generation=1)
    assert states(serving) == {1: "serving", 2: "superseded", 3: "aborted"}
    assert "has never served" in serving.run("rollback", "--to", 2, check=False).stderr
    assert "does not exist" in serving.run("rollback", "--to", 99, check=False).stderr


def test_a_generation_superseded_without_its_publisher_stays_dead_when_etcd_is_restored(serving):
    controllers, etcd = serving.nodes("controller"), serving.nodes("etcd")
    serving.kill(*controllers)
    serving.run("rollback", "--to", 1, "--no-wait")
    serving.kill(*etcd)
    for member in etcd:
        faults.save_disk(member)
    serving.restart(*etcd)
    serving.run("rollback", "--to", 1, "--no-wait")
    assert states(serving)[2] == "superseded"
    serving.kill(*serving.nodes("etcd"))
    for member in etcd:
        faults.restore_disk(member)
    serving.restart(*etcd, *controllers)
    assert serving.wait_for_status("an end", lambda status: not status["staged"])["serving"] == 1


def test_a_generation_that_was_cleared_but_never_committed_is_no_rollback_target(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    cluster.kill(*cluster.nodes("controller"))
    cluster.publish(exports[1], "--no-wait")
    # As a controller leaves it, if it dies just before its commit.
    (cluster.directory / "store/default/verdicts/0000000002").write_text("cleared")
    cluster.run("rollback", "--to", 1, "--no-wait")
    assert "has never served" in cluster.run("rollback", "--to", 2, "--no-wait", check=False).stderr


def make_costly(cluster):
    """Generation 1's tower is then said to take 10 s."""
    change_manifest(cluster, 1, lambda manifest: manifest | {"tower_cpu_us": 1e7})


def test_a_generation_that_costs_too_much_is_held_until_it_is_accepted(serving, exports):
    serving.rollback(1)
    make_costly(serving)
    serving.wait_for_traffic(serving.start_load(exports[0], 200, 600))
    serving.wait_for_status("the rate", lambda status: status["requests_per_second"] > 50)
    serving.run("rollback", "--to", 1, "--no-wait")
    held = serving.wait_for_status("the hold", lambda status: "genpin accept" in status["waiting_for"])
    assert (held["serving"], held["staged"]) == (2, 3) and "costs the gateways" in held["waiting_for"]
    assert serving.run("accept").stdout.split() == ["3"]
    assert serving.status()["acknowledged"] == 3


def test_takedowns_hold_across_generations_restarts_and_recover(start_serving, exports):
    cluster = start_serving("--gateways", 2)
    banned = answer(cluster)
    with checked_load(cluster, exports[0]):
        cluster.takedown("add", banned)
        assert len(answer(cluster)) >= 200 and not answer(cluster) & banned
        cluster.publish(exports[1])
    everyone = cluster.nodes()
    cluster.kill(*everyone)
    for node in cluster.nodes("etcd") + cluster.nodes("gateway"):
        faults.wipe_disk(node)
    cluster.restart(*everyone)
    cluster.wait_for_status("advice", lambda status: "genpin recover" in status["waiting_for"])
    cluster.run("recover", "--same-cluster")
    assert cluster.rollback(1) == 3
    assert not answer(cluster) & banned
    assert states(cluster) == {1: "retired", 2: "retired", 3: "serving"}
    assert list(map(int, cluster.run("takedown list").stdout.split())) == sorted(banned)
    cluster.takedown("remove", banned)
    assert len(answer(cluster) & banned) >= 190


def test_a_long_takedown_list_comes_from_a_file_and_a_bad_one_changes_nothing(cluster, tmp_path):
    ids = np.random.default_rng(0).integers(-(2**63), 2**63 - 1, 1_000_000)
    listed = tmp_path / "ids.txt"
    listed.write_text("\r\n".join(map(str, ids)))
    cluster.run("takedown add", "--file", listed)
    assert '"12x" is not an item id' in cluster.run("takedown add", 11, "12x", check=False).stderr
    assert list(map(int, cluster.run("takedown list").stdout.split())) == sorted(set(ids.tolist()))


def test_a_takedown_file_holds_one_id_a_line(cluster, tmp_path):
    listed = tmp_path / "ids.csv"
    for line in ("1,234,567", "1 234 567", "1234567\t3", "1.23457E+18"):
        listed.write_text(f"7\n{line}\n")
        assert "ids.csv line 2" in cluster.run("takedown add", "--file", listed, check=False).stderr
    listed.write_text("-5\r\n\r\n 18446744073709551615 \r\n", encoding="utf-8-sig")
    cluster.run("takedown add", "--file", listed, "12,34")
    assert cluster.run("takedown list").stdout.split() == ["-5", "-1", "12", "34"]


def test_the_harness_takes_down_more_ids_than_a_command_line_holds(cluster):
    cluster.takedown("add", range(10**15, 10**15 + 500_000))
    assert len(cluster.run("takedown list").stdout.split()) == 500_000


def test_a_spare_takes_over_a_lost_shard(start_cluster, exports):
    cluster = start_cluster(2, 1)
    cluster.publish(exports[0])
    program.genpin("cluster", "add", "--dir", cluster.directory, "--replicas", 1)
    cluster.wait_until_ready()
    alone = min(([0], [1]), key=lambda shard: len(replicas_of(cluster, shard)))
    with checked_load(cluster, exports[0]) as load:
        cluster.kill(*replicas_of(cluster, alone))
        answer(cluster)
        healed = window()
    assert_all_complete(load, healed)


def test_a_leader_that_cannot_reach_the_store_gives_way(serving, exports, tmp_path):
    first, second = serving.nodes("controller")
    link = tmp_path / "store"
    link.symlink_to(serving.directory / "store")
    serving.kill(second)
    serving.relaunch(first, {"--store": link, "--name": "cut-off"})
    serving.wait_for_status("its lead", lambda status: status["controller"] == "cut-off")
    serving.restart(second)
    link.unlink()
    assert serving.rollback(1) == 2
    assert serving.status()["controller"] == second.name


def test_a_controller_refuses_other_replicas_but_not_other_shards(cluster):
    controller = cluster.nodes("controller")[0]
    command = controller.command()[1:]
    cluster.kill(controller)
    command[command.index("--replicas") + 1] = "5"
    result = program.finish(program.start(*command), check=False)
    assert result.returncode == 1 and "a cluster of 2 replicas" in result.stderr
    cluster.kill(*cluster.nodes("controller")[1:])
    cluster.restart(controller)
    cluster.relaunch(cluster.node(controller.name), {"--shards": 5, "--name": "resharded"})
    assert cluster.wait_for_status("its lead", lambda now: now["controller"] == "resharded")["shards"] == 4


def test_the_terminal_and_the_page_tell_the_same_story(serving):
    lost = replicas_of(serving, [1])[0]
    serving.kill(lost)
    status = serving.wait_for_status(
        "the loss", lambda now: now["rollout"]["replicas_live"] == now["shards"] * 3 - 1
    )
    assert [node["name"] for node in status["nodes"] if not node["live"]] == [lost.name]
    text, copies = serving.run("status").stdout, status["shards"] * 3
    assert "x" in text.partition("    1 ")[2][:3]
    assert f"lost          {lost.name}\n" in text and f"{copies - 1}/{copies} copies" in text
    page = json.loads(serving.nodes("controller")[0].fetch("/status.json")[1])
    assert (page["serving"], page["staged"], page["history"]) == (1, None, status["history"])
