"""A generation serves some routing keys first, and is then promoted or retreats."""

import json
import threading
from base64 import b64encode
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
from outcomes import assert_all_complete, events_in, window
from towers import histories, history_inputs, tower, write_export, write_lines, write_run

from genpin import Client, Request
from harness import faults
from harness.cable import Cable
from harness.checker import checked_load
from harness.program import wait_until

KEYS = ("--routing-keys", 400)


def arms(gateway, **request):
    keys = (b64encode(str(user).encode()).decode() for user in range(100))
    return [int(gateway.query({"routing_key": key, **request})[1]["generation"]) for key in keys]


def refusal(cluster, *command):
    result = cluster.run(*command, check=False)
    assert result.returncode == 1
    return result.stderr


@pytest.fixture
def judge():
    """Answers with its `code`, and keeps its `questions`."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            server.questions.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(server.code)
            self.end_headers()
            self.wfile.write(b"watch time\nfell\n")

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.code, server.questions, server.url = 200, [], f"http://127.0.0.1:{server.server_port}/?secret"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_canary_keeps_its_keys_through_faults_until_it_is_promoted(start_cluster, exports):
    cluster = start_cluster(2, 2, "--gateways", 2)
    assert "without --canary" in cluster.start_publish(exports[0], "--canary", 30).result().stderr
    cluster.publish(exports[0])
    with checked_load(cluster, exports[0], *KEYS) as load:
        assert cluster.publish(exports[1], "--canary", 30) == 2
        first, second = cluster.nodes("gateway")
        sides = arms(first)
        assert sides == arms(second) and set(sides) == {1, 2}
        assert set(arms(first, min_generation=2)) == {2}
        with Client([first.grpc]) as client:
            assert [client.get(Request([], routing_key=str(user))).generation for user in range(100)] == sides
        asked = cluster.run("query", "--history", "1", "--routing-key", sides.index(2), "--json")
        assert int(json.loads(asked.stdout)["generation"]) == 2

        status = cluster.status()
        assert (status["serving"], status["acknowledged"], status["canary"]["state"]) == (1, 1, "open")
        assert "genpin promote 2" in cluster.start_publish(exports[0]).result().stderr
        assert "genpin rollback --to 1" in refusal(cluster, "abort")
        assert "generation 2 is" in refusal(cluster, "promote", 3)

        lost = [first, cluster.nodes("replica")[0], cluster.node(status["controller"])]
        cluster.kill(*lost)
        cluster.restart(*lost)
        cluster.wait_until_ready()
        assert arms(cluster.node(first.name)) == sides
        assert cluster.total("gateway", "genpin_canary_request_seconds_count") > 0
        cluster.promote(2)
        after = window(1)
    assert_all_complete(load, after, generation=2)


def test_a_gateway_that_returns_empty_and_without_etcd_fetches_the_canary(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    canary = cluster.publish(exports[1], "--canary", 30)
    gateway = cluster.nodes("gateway")[0]
    sides = arms(gateway)
    cluster.kill(gateway, *cluster.nodes("etcd"))
    faults.wipe_disk(gateway)
    cluster.restart(gateway)
    wait_until(lambda: cluster.query({})[0] == 200, "the first answer")
    assert set(arms(cluster.node(gateway.name), min_generation=canary)) == {canary}
    assert arms(cluster.node(gateway.name)) == sides


def test_a_gateway_that_is_cut_off_from_etcd_gives_a_new_canary_its_keys(start_cluster, exports):
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.publish(exports[0])
    with Cable() as cable:
        sound, cut_off = cluster.nodes("gateway")
        cut_off = faults.put_behind(cable, cluster, cut_off)
        cluster.wait_until_ready()
        cable.cut()
        cluster.publish(exports[1], "--canary", 33.3)
        wait_until(lambda: cut_off.query({})[0] == 200, "an answer")
        assert arms(cut_off) == arms(sound) and set(arms(sound)) == {1, 2}


def test_a_canary_can_be_published_just_after_a_recovery(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    members = cluster.nodes("etcd")
    cluster.kill(*members)
    for member in members:
        faults.wipe_disk(member)
    cluster.restart(*members)
    cluster.run("recover")
    assert cluster.publish(exports[1], "--canary", 30) == 2
    assert set(arms(cluster.nodes("gateway")[0])) == {1, 2}


def test_a_rollback_loads_nothing_and_strands_no_caller(start_cluster, exports, tmp_path):
    cluster = start_cluster(2, 2, "--gateways", 2)
    cluster.publish(exports[0])
    write_lines(tmp_path / "loyal.jsonl", [{"item_ids": [1], "min_generation": 2}])
    with checked_load(cluster, exports[0], *KEYS):
        cluster.publish(exports[1], "--canary", 50)
        awake, paused = cluster.nodes("gateway")
        loyal = cluster.start_load(
            exports[0], 50, 3600, "--requests", tmp_path / "loyal.jsonl", gateway=awake.grpc
        )
        loads = [cluster.total(role, "genpin_loads_total") for role in ("gateway", "replica")]
        window(1)
        cluster.pause(paused)
        assert cluster.rollback(1) == 3
        cluster.resume(paused)
        cluster.wait_until_ready()
        assert [cluster.total(role, "genpin_loads_total") for role in ("gateway", "replica")] == loads
        loyal.stop()
    assert_all_complete(loyal)
    assert set(events_in(loyal)["generation"].tolist()) == {2, 3}
    assert [entry["state"] for entry in cluster.status()["history"]] == ["serving", "retreated", "retired"]


def test_a_tower_that_fails_on_a_rare_value_retreats_and_fails_no_request(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    usual, rare = ({"features": {"country": {"ints": [country]}}} for country in (3, 77))
    requests = [request | usual for request in histories()]
    inputs = f"{history_inputs()}, int64[batch,1] country"
    body = "gap = Sub(country, odd) sign = Sign(gap) some = Abs(sign) f = Cast<to=1>(some)"
    body += " user_vector = Div(pooled, f)"
    good = write_export(tmp_path / "good", tower(body, inputs, odd=np.int64(78)), requests)
    cluster.publish(good)
    with checked_load(cluster, good, *KEYS) as load:
        canary = cluster.publish(
            write_run(tmp_path, tower(body, inputs, odd=np.int64(77)), requests), "--canary", 20
        )
        assert canary not in arms(cluster.nodes("gateway")[0], item_ids=[5], **rare)
        assert "NaN or infinite" in cluster.wait_for_retreat(canary)
    assert_all_complete(load)


def test_the_controller_ends_a_bake_as_the_judge_says(start_cluster, exports, judge):
    cluster = start_cluster(2, 1)
    cluster.publish(exports[0])
    with checked_load(cluster, exports[0], *KEYS) as load:
        cluster.publish(exports[1], "--canary", 30, "--bake", 3, "--judge", judge.url, "--no-wait")
        cluster.wait_for_status("the promotion", lambda status: status["acknowledged"] == 2)
        last = judge.questions[-1]
        assert (last["generation"], last["stable_generation"], last["final"]) == (2, 1, True)
        assert 20 <= last["canary"]["answered"] < last["stable"]["answered"]

        rollout = cluster.start_publish(exports[1], "--canary", 30, "--bake", 600, "--judge", judge.url)
        wait_until(lambda: judge.questions[-1]["generation"] == 3, "a question about the next canary")
        assert "secret" not in cluster.run("status", "--json").stdout
        judge.code = 409
        assert "its judge objected (HTTP 409: watch time fell)" in rollout.result().stderr
        assert cluster.status()["acknowledged"] == 4
    assert_all_complete(load)
