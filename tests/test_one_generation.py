"""A request that names a `generation` gets that one, or is refused."""

import json

import pytest

from genpin import Client, Refused, Request
from harness.program import wait_until


def outcome(gateway, **request):
    status, body = gateway.query({"item_ids": [12], **request})
    return int(body["generation"]) if status == 200 else (body["code"], body["message"])


def is_refused(found, words, code=9):
    return isinstance(found, tuple) and found[0] == code and words in found[1]


def test_a_job_gets_its_generation_or_a_refusal(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 2, "--tls", "--gateways", 2)
    cluster.publish(exports[0])
    cluster.wait_until_ready()
    first, second = cluster.nodes("gateway")
    cluster.kill(cluster.nodes("replica")[0])
    answer = cluster.query({"generation": 1})[1]
    assert (answer["generation"], answer["appliedFields"]) == ("1", [28])
    assert outcome(first, generation=1, cluster_id=answer["clusterId"]) == 1
    assert is_refused(outcome(first, generation=1, cluster_id="other"), "another cluster")
    assert is_refused(outcome(first, generation=2), "generation 1 would answer")
    assert is_refused(outcome(first, generation=2, min_generation=2), "min_generation", code=14)
    assert is_refused(outcome(first, generation=1, min_generation=2), "meet both", code=3)
    cluster.restart(cluster.nodes("replica")[0])
    cluster.wait_until_ready()

    # The live trial mirrors such requests, and must not hold their refusal against the new generation.
    (path := tmp_path / "request.jsonl").write_text(json.dumps({"item_ids": [12, 34], "generation": 1}))
    load = cluster.start("load", "--requests", path, "--rate", 200, "--seconds", 300)
    try:
        assert cluster.publish(exports[1], "--canary", 50, "--leave-held") == 2
    finally:
        load.kill()
        load.communicate()
    for user in map(str, range(20)):
        side = outcome(first, routing_id=user)
        assert outcome(first, routing_id=user, generation=side) == side
        assert is_refused(outcome(first, routing_id=user, generation=3 - side), f"generation {side} would")
    assert is_refused(outcome(first, generation=2), "min_generation too")
    assert outcome(first, generation=2, min_generation=2) == 2
    assert json.loads(cluster.run("explain", "--request", path, "--item", 12, "--json").stdout)["explanation"]

    cluster.pause(second)
    cluster.promote(2)
    cluster.resume(second)
    assert outcome(second, generation=1) != 1
    wait_until(lambda: is_refused(outcome(second, generation=1), "generation 2 would"), "the paused gateway")
    with Client.local(cluster.directory) as client:
        assert client.get(Request([12], generation=2)).generation == 2
        with pytest.raises(Refused, match="FAILED_PRECONDITION"):
            client.get(Request([12], generation=1))
        with pytest.raises(Refused, match="generation must be"):
            client.get(Request([12], generation=-1))
    assert "generation 2" in cluster.run("query", "--generation", 2).stdout
    for command in ("query", "--generation", 1), ("explain", "--request", path, "--item", 12):
        assert "FAILED_PRECONDITION" in cluster.run(*command, check=False).stderr
    load = cluster.run("load", "--requests", path, "--rate", 50, "--seconds", 1, check=False)
    assert "FAILED_PRECONDITION" in load.stdout + load.stderr
