"""Several models on one cluster's nodes, and routes among them."""

import json
from base64 import b64encode

import numpy as np
import towers
from outcomes import assert_all_complete, events_in, window
from test_canary import KEYS, refusal
from test_cutover import ATTENTION, start_traffic
from test_item_attributes import MARKED

from genpin import Client, Request
from harness import faults
from harness.checker import checked_load
from harness.export import reference_export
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


def test_a_routing_id_is_the_same_key_by_every_way(start_cluster, exports, tmp_path):
    cluster, *_ = start_two(start_cluster, exports, 1, 1, "--gateways", 1)
    (gateway,), users, path = cluster.nodes("gateway"), list(map(str, range(100))), tmp_path / "request.json"
    sides = arms(gateway)
    answers = [gateway.query({"model": "feed", "routing_id": user})[1] for user in users]
    assert [(answer["model"], answer["appliedFields"]) for answer in answers] == [(it, [27]) for it in sides]
    with Client([gateway.grpc]) as client:
        answers = client.get_many([Request([], model="feed", routing_id=user) for user in users])
    assert [answer.model for answer in answers] == sides
    user = str(sides.index("exp"))
    path.write_text(json.dumps({"item_ids": [1], "model": "feed", "routing_id": user}))
    for command in [
        ("query", "--model", "feed", "--routing-id", user),
        ("explain", "--request", path, "--item", 2),
    ]:
        assert json.loads(cluster.run(*command, "--json").stdout)["model"] == "exp"
    load = "load", "--requests", path, "--rate", 50, "--seconds", 1, "--routing-keys", 1000
    cluster.run(*load, "--record", tmp_path / "record")
    exchanges = map(json.loads, (tmp_path / "record").read_text().splitlines())
    assert {each["response"]["model"] for each in exchanges if "response" in each} == {"exp"}

    assert gateway.query({"model": "feed", "routing_id": "a", "routing_key": "YQ=="})[0] == 400
    path.write_text(json.dumps(as_text := {"item_ids": [1], "model": "feed", "routing_key": "user-10"}))
    assert "routing_id" in gateway.query(as_text)[1]["message"]
    assert "routing_id" in refusal(cluster, *load)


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
    assert "pass --model exp" in refusal(cluster, "forget", tried)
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
        cluster.route("feed", default=70, exp=30)
        assert arms(other) == sides
    assert_all_complete(load)

    assert "route feed" in refusal(cluster, "model delete", "exp")
    cluster.route("feed", default=100)
    cluster.run("model delete", "exp")
    assert gateway.query({"model": "exp"})[0] == 404
    cluster.wait_for_status(
        "one generation", lambda now: all(len(node["generations"]) == 1 for node in now["nodes"])
    )
    manifests = cluster.directory / "store/default/manifests"
    manifests.with_name("full").touch()  # As an upload does that lacks room. Deletions would else wait hours.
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
        cluster.run("recover", "--same-cluster")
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


def test_a_gateway_that_has_not_heard_of_the_models_denies_none(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.run("model create", "exp")
    gateway = cluster.nodes("gateway")[0]
    wait_until(lambda: gateway.query({"model": "other"})[0] == 404, "a permit")
    cluster.kill(gateway, *cluster.nodes("etcd"), *cluster.nodes("controller"))
    (cluster.directory / "store").rename(cluster.directory / "away")
    cluster.restart(gateway)
    assert cluster.nodes("gateway")[0].query({"model": "exp"})[0] == 503


def test_a_model_that_serves_nothing_gets_no_keys(start_cluster, exports):
    cluster = start_cluster(2, 1)
    cluster.publish(exports[0])
    cluster.run("model create", "exp")
    for flags in [], ["--accept-cost"]:
        assert "exp serves nothing" in refusal(cluster, "route set", "feed", "default=50", "exp=50", *flags)
    assert not cluster.status().get("routes")
    cluster.route("feed", default=100, exp=0)
    assert set(arms(cluster.nodes("gateway")[0])) == {"default"}


def test_a_dear_arm_gets_no_more_keys_than_the_cores_can_carry(start_cluster, tmp_path_factory):
    cluster = start_cluster(2, 1)
    cluster.relaunch(cluster.nodes("gateway")[0], {"--cores": 0.5})
    plain = towers.write_run(tmp_path_factory.mktemp("plain"), towers.tower())
    cluster.publish(plain)
    cluster.run("model create", "exp")
    sample = [*towers.histories(30), *({"item_ids": list(range(n, 1500))} for n in range(30))]
    dear = towers.write_run(
        tmp_path_factory.mktemp("dear"), towers.tower(ATTENTION, naught=np.float32(0)), sample
    )
    cluster.publish(dear, *EXP)
    cluster.route("feed", default=100)
    start_traffic(cluster, plain, 1000)
    assert "costs the gateways" in refusal(cluster, "route set", "feed", "exp=100")
    assert cluster.status()["routes"][0]["percent"] == {"default": 100}
    cluster.run("route set", "feed", "exp=100", "--accept-cost")
    assert cluster.status()["routes"][0]["percent"] == {"exp": 100}


def test_a_new_model_that_takes_the_memory_for_rollouts_is_held(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": "230MB"})  # for two such generations
    export = reference_export(tmp_path, 100_000, requests=100)
    cluster.publish(export)
    cluster.run("model create", "exp")
    rollout = cluster.start_publish(reference_export(tmp_path, 100_000, 2, requests=100), *EXP)

    def waiting_for():
        return json.loads(cluster.run("status", *EXP, "--json").stdout)["waiting_for"]

    wait_until(lambda: "--for memory" in waiting_for() or rollout.done(), "a verdict", 120)
    assert "MiB of the replicas" in waiting_for()
    cluster.run("accept", *EXP)
    assert rollout.generation() == 2


def test_an_import_of_the_same_shares_moves_no_keys_past_a_filter(
    start_cluster, exports, attributed, tmp_path
):
    cluster = start_cluster(1, 1)
    cluster.run("model create", "exp")
    cluster.publish(attributed[0], "--require-filter", "creator")
    cluster.publish(exports[1], *EXP)
    cluster.run("route set", "feed", "default=50", "exp=50", "--accept-filters")
    copy = json.loads(cluster.run("route export", "feed").stdout)
    low, high = copy["routes"][0]["stretches"]
    low["model"], high["model"] = high["model"], low["model"]
    (tmp_path / "route.json").write_text(json.dumps(copy))
    assert "without --require-filter" in refusal(cluster, "route import", "feed", tmp_path / "route.json")


def test_requests_without_a_key_are_not_moved_past_a_filter(start_cluster, exports, attributed):
    cluster = start_cluster(1, 1)
    cluster.publish(attributed[0], "--require-filter", "creator")
    for name in "exp", "new":
        cluster.run("model create", name)
    cluster.publish(exports[1], *EXP)
    cluster.publish(attributed[0], "--require-filter", "creator", "--model", "new")
    cluster.run("route set", "feed", "default=45", "exp=35", "new=20", "--accept-filters")
    shares = "default=33", "exp=35", "new=32"
    assert "without --require-filter" in refusal(cluster, "route set", "feed", *shares)


def test_no_route_moves_keys_to_an_arm_that_would_not_filter_them(start_cluster, exports, attributed):
    cluster = start_cluster(1, 1)
    cluster.run("model create", "exp")
    cluster.publish(attributed[0], "--require-filter", "creator")
    cluster.publish(exports[1], *EXP)
    halves = "route set", "feed", "default=50", "exp=50"
    assert "to exp, which was published without --require-filter creator" in refusal(cluster, *halves)
    cluster.route("feed", default=100)
    assert cluster.query(MARKED)[0] == 200
    wait_until(lambda: 'lacks the attribute "creator"' in refusal(cluster, *halves), "the gateway's report")
    cluster.run(*halves, "--accept-filters")
    cluster.route("feed", default=100)
