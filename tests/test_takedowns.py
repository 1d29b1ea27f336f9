"""A takedown that succeeds is in force, and one that gateways cannot read stops none of them."""

import os
import shutil
import stat
import time

import numpy as np
import pytest

from harness import faults, program

EVERYTHING = {"item_ids": [], "count": 1000}
NOT_FOUND = "nothing was changed: the leading controller has not found it"


@pytest.fixture
def small(start_cluster, exports):
    """Two gateways, and one item taken down."""
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.publish(exports[0])
    cluster.wait_until_ready()
    cluster.run("takedown add", "--", -1)
    return cluster


def served(gateway):
    code, answer = gateway.query(EVERYTHING)
    assert code == 200, answer
    return list(map(int, answer["itemIds"]))


def best(cluster):
    return served(cluster.nodes("gateway")[0])[0]


def listed(cluster):
    return set(map(int, cluster.run("takedown list").stdout.split()))


def assert_down(cluster, *items):
    for gateway in cluster.nodes("gateway"):
        assert not set(items) & set(served(gateway))


def restart(cluster, role):
    cluster.kill(*cluster.nodes(role))
    cluster.restart(*cluster.nodes(role))


def add_through(store, cluster, item):
    etcd = ",".join(node["grpc"] for node in cluster.description()["nodes"] if node["role"] == "etcd")
    return program.genpin("takedown", "add", "--etcd", etcd, "--store", store, "--", item, check=False)


def own_path_to_the_store(cluster, gateways, link):
    link.symlink_to(cluster.directory / "store")
    for gateway in gateways:
        cluster.relaunch(gateway, {"--store": link})
    cluster.wait_until_ready()


@pytest.mark.parametrize("copy", ["level", "behind", "diverged"])
def test_a_takedown_through_a_copy_of_the_store_fails_and_stops_nothing(small, tmp_path, copy):
    item = best(small)
    shutil.copytree(small.directory / "store", tmp_path / "copy")
    if copy != "behind":
        assert NOT_FOUND in add_through(tmp_path / "copy", small, item).stderr
    if copy != "level":
        small.run("takedown add", "--", -2)
        refused = add_through(tmp_path / "copy", small, item)
        assert refused.returncode == 1 and "nothing was changed" in refused.stderr
    assert item not in listed(small)
    assert all(item in served(gateway) for gateway in small.nodes("gateway"))
    small.run("takedown add", "--", item)
    assert_down(small, item)


def test_with_no_gateway_running_a_copy_of_the_store_is_still_found_out(small, tmp_path):
    small.kill(*small.nodes("gateway"))
    shutil.copytree(small.directory / "store", tmp_path / "copy")
    assert NOT_FOUND in add_through(tmp_path / "copy", small, 5).stderr
    small.run("takedown add", 6)
    assert listed(small) == {-1, 6}


def test_a_list_that_the_store_has_lost_is_stored_again(small):
    first = best(small)
    small.run("takedown add", "--", first)
    for lost in ("takedowns", "floors"):
        shutil.rmtree(small.directory / "store/default" / lost)
    second = best(small)
    small.run("takedown add", "--", second)
    assert_down(small, first, second)
    restart(small, "gateway")
    small.wait_until_ready()
    assert_down(small, first, second)
    assert listed(small) == {-1, first, second}


def test_a_list_that_nobody_has_is_refused_until_it_is_replaced(small):
    item = best(small)
    small.kill(*small.nodes("controller"))
    shutil.rmtree(small.directory / "store/default/takedowns")
    small.restart(*small.nodes("controller"))
    small.wait_for_status("a warning", lambda status: "lacks version 1" in str(status["problems"]))
    refused = small.run("takedown add", "--", item, check=False)
    assert refused.returncode == 1 and "genpin takedown replace" in refused.stderr
    restart(small, "gateway")
    small.wait_for_status(
        "the restart", lambda status: "cannot read takedown list" in str(status["problems"])
    )
    assert not any(gateway.ready() for gateway in small.nodes("gateway"))

    small.run("takedown replace", "--", -1, item)
    small.wait_until_ready()
    assert_down(small, item)
    assert listed(small) == {-1, item}


def test_gateways_that_cannot_read_the_store_say_so_and_are_not_bound(small, tmp_path):
    item, link = best(small), tmp_path / "link"
    own_path_to_the_store(small, small.nodes("gateway"), link)
    link.unlink()
    small.wait_for_status("a warning", lambda status: "a new takedown" in str(status["problems"]))
    refused = small.run("takedown add", "--", item, check=False)
    assert refused.returncode == 1 and "NOT in force" in refused.stderr and str(link) in refused.stderr
    small.run("recover")
    time.sleep(6)  # longer than a permit
    assert all(item in served(gateway) for gateway in small.nodes("gateway"))

    link.symlink_to(small.directory / "store")
    small.run("takedown add", "--", item)
    assert_down(small, item)


def test_a_gateway_without_the_store_gets_takedowns_from_a_peer_and_else_refuses(small, tmp_path):
    link = tmp_path / "link"
    own_path_to_the_store(small, small.nodes("gateway")[1:], link)
    well, cut_off = small.nodes("gateway")
    link.unlink()
    for others in (0, 300_000):
        (tmp_path / "ids").write_text("\n".join(map(str, [item := best(small), *range(-others, 0)])))
        assert "will refuse" not in small.run("takedown add", "--file", tmp_path / "ids").stderr
        assert_down(small, item)

    faults.hide_from_peers(small, well, *small.nodes("replica"))
    item = best(small)
    assert f"until it can read the change: {cut_off.name}" in small.run("takedown add", "--", item).stderr
    assert item not in served(well) and cut_off.query(EVERYTHING)[0] == 503


def test_a_gateway_that_restarts_on_an_old_copy_of_the_store_refuses(small, tmp_path):
    shutil.copytree(small.directory / "store", tmp_path / "copy")
    small.run("takedown add", "--", best(small))
    gateway = small.relaunch(small.nodes("gateway")[1], {"--store": tmp_path / "copy"})
    small.wait_for_status(
        "its problem", lambda status: "cannot read takedown list 2" in str(status["problems"])
    )
    for _ in range(20):
        assert gateway.query(EVERYTHING)[0] == 503
        time.sleep(0.1)


def test_what_commands_store_can_be_read_whatever_their_umask(start_cluster, exports):
    cluster = start_cluster(1, 1)
    usual = os.umask(0o077)
    try:
        cluster.publish(exports[0])
        cluster.takedown("add", np.load(exports[0].ids)[:1])
    finally:
        os.umask(usual)
    stored = list((cluster.directory / "store/default").rglob("*"))
    assert {"takedowns", "files"} <= {path.name for path in stored}
    for path in stored:
        assert stat.S_IMODE(path.stat().st_mode) & 0o005 == (0o005 if path.is_dir() else 0o004), path


def test_nodes_work_on_while_nobody_reads_their_logs(small, exports, tmp_path):
    os.mkfifo(pipe := tmp_path / "log")
    with open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as full:
        while full.write(b"\n" * 4096):
            pass
        for node in small.nodes("gateway") + small.nodes("replica") + small.nodes("controller"):
            small.relaunch(node, {}, ["sh", "-c", f'exec "$@" 2>{pipe}', "sh"])
        small.wait_until_ready()
        small.publish(exports[1])
        for _ in range(2):
            small.run("takedown add", "--", item := best(small))
            assert_down(small, item)


def test_a_gateway_on_a_copy_that_is_ahead_does_not_serve_a_takedown(small, tmp_path):
    item, drill = best(small), tmp_path / "drill"
    shutil.copytree(
        small.directory / "store", drill / "store", ignore=shutil.ignore_patterns(".*", "rosters")
    )
    program.genpin("cluster", "up", "--dir", drill)
    try:
        for other in (-2, -3):
            program.genpin("takedown", "add", "--cluster", drill, "--", other)
    finally:
        program.genpin("cluster", "down", "--dir", drill)
    stray = small.relaunch(small.nodes("gateway")[1], {"--store": drill / "store"})
    small.wait_for_status("its list", lambda status: "correct its --store" in str(status["problems"]))
    assert stray.query(EVERYTHING)[0] == 503  # It would hide what only the drill has taken down.
    small.run("takedown add", "--", item)
    assert stray.query(EVERYTHING)[0] == 503
    small.wait_for_status("its problem", lambda status: stray.name in str(status["problems"]))
    program.wait_until(lambda: "lacks the takedown list" in str(stray.query(EVERYTHING)), "its own verdict")
