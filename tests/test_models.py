"""Several models on one cluster's nodes, and routes among them."""

import json
from base64 import b64encode

from outcomes import assert_all_complete, events_in, window
from test_canary import KEYS, refusal

from genpin import Client, Request
from harness import faults
from harness.checker import checked_load
from harness.program import wait_until

EXP = ("--model", "exp")


def arms(gateway):
    keys = (b64encode(str(user).encode()).decode() for user in range(100))
    return [gateway.query({"model": "feed", "routing_key": key})[1].get("model") for key in keys]


def start_two(start_cluster, exports, *sizes):
    cluster = start_cluster(*sizes)
    cluster.run("model create", "exp")
    rollouts = [cluster.start_publish(exports[0]), cluster.start_publish(exports[1], *EXP)]
    generations = [rollout.generation() for rollout in rollouts]
    cluster.route("feed", default=70, exp=30)
    return cluster, *generations


def test_each_arm_has_its_own_cutovers_and_keeps_its_keys(start_cluster, exports):
    cluster, first, tried = start_two(start_cluster, exports, 2, 2, "--gateways", 2)
    gateway, other = cluster.nodes("gateway")
    sides = arms(gateway)
    assert sides == arms(other) and set(sides) == {"default", "exp"}
    with Client([gateway.grpc]) as client:
        best = client.get(Request([], model="feed", routing_key=str(sides.index("exp"))))
    assert (best.model, best.generation) == ("exp", tried)
    assert json.loads(cluster.run("query", "--model", "feed", "--json").stdout)["model"] == "default"
    assert "never served" in refusal(cluster, "rollback", "--to", tried)
    assert "there is no model" in refusal(cluster, "status", "--model", "feed")

    with checked_load(cluster, exports[0], "--model", "feed", *KEYS) as load:
        rollback = cluster.start_rollback(first)
        canary = cluster.publish(exports[0], *EXP, "--canary", 50)
        assert "`genpin promote --model exp" in cluster.run("status", *EXP).stdout
        cluster.takedown("add", best.item_ids)
        cluster.promote(canary)
        assert [one["serving"] for one in cluster.status()["models"]] == [rollback.generation(), canary]
        assert arms(gateway) == sides
        cluster.route("feed", default=40, exp=60)
        assert ("exp", "default") not in zip(sides, arms(other))
    assert_all_complete(load)

    assert "route feed" in refusal(cluster, "model delete", "exp")
    cluster.route("feed", default=100)
    cluster.run("model delete", "exp")
    assert gateway.query({"model": "exp"})[0] == 404
    cluster.wait_for_status(
        "one generation", lambda now: all(len(node["generations"]) == 1 for node in now["nodes"])
    )
    manifests = cluster.directory / "store/default/manifests"
    wait_until(lambda: len(list(manifests.iterdir())) == 1, "the clean-up")


def test_models_and_routes_outlast_etcd_and_the_disks(start_cluster, exports):
    cluster, first, tried = start_two(start_cluster, exports, 2, 1)
    sides = arms(cluster.nodes("gateway")[0])
    with checked_load(cluster, exports[0], "--model", "feed", *KEYS) as load:
        lost = cluster.nodes("etcd")
        cluster.kill(*lost)
        without_etcd = window(7)
        lost += [*cluster.nodes("gateway"), cluster.nodes("replica")[0]]
        cluster.kill(*lost)
        for node in lost:
            faults.wipe_disk(node)
        cluster.restart(*lost)
        cluster.run("recover")
        cluster.wait_until_ready()
        assert arms(cluster.nodes("gateway")[0]) == sides
        latest = cluster.rollback(tried)
        after = window()
    assert_all_complete(load, without_etcd)
    assert_all_complete(load, after)
    assert set(events_in(load, after)["generation"].tolist()) == {first, latest}


def test_a_broken_arm_is_refused_and_harms_no_other(start_cluster, exports):
    cluster, first, _ = start_two(start_cluster, exports, 2, 1)
    sides = arms(cluster.nodes("gateway")[0])
    manifest = json.loads(cluster.run("status", *EXP, "--json").stdout)["history"][0]["manifest"]
    (cluster.directory / "store/default/manifests" / manifest).unlink()
    nodes = cluster.nodes("gateway") + cluster.nodes("replica")
    cluster.kill(*nodes)
    for node in nodes:
        faults.wipe_disk(node)
    cluster.restart(*nodes)
    cluster.wait_until_ready()
    gateway = cluster.nodes("gateway")[0]
    with checked_load(cluster, exports[0]) as load:
        cluster.rollback(first)
        assert arms(gateway) == [None if side == "exp" else side for side in sides]
        after = window(1)
    assert_all_complete(load, after)
    assert gateway.query({"model": "exp"})[0] == 503
