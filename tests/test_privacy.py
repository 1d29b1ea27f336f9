"""Nothing of a user's request reaches the store, a disk, a log, etcd, a metric or a page."""

import json
import re
import resource
import urllib.request
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest
from test_cutover import hold, start_traffic
from towers import DIM, POOLING, histories, history_inputs, tower, write_export, write_run

from harness.program import wait_until

USER = 918273645


def traces(cluster, *secrets):
    """Where any of the secrets is found. etcd's data and every node's log lie in the cluster's directory."""
    places = {"status": cluster.run("status").stdout.encode() + json.dumps(cluster.status()).encode()}
    for node in cluster.nodes("gateway") + cluster.nodes("controller"):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{node.http}/metrics"
        ) as page:
            places[node.name] = page.read()
    for path in cluster.directory.rglob("*"):
        if path.is_file() and not path.name.startswith("record-"):  # which the test's own client writes
            places[str(path)] = path.read_bytes()
    return [place for place, content in places.items() if any(str(s).encode() in content for s in secrets)]


def test_a_manifest_holds_nothing_of_the_sample(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    model = tower(
        "shift = MatMul(dwell_row, views) dwelt = Squeeze(shift, one) age_part = Mul(age, tiny)"
        " both = Add(pooled, dwelt) user_vector = Add(both, age_part)",
        f"{history_inputs()}, float[batch,1] age, float[batch,history] dwell",
        pooling="dwell_row = Unsqueeze(dwell, one)" + POOLING,
        tiny=np.float32(1e-9),
    )
    requests = [
        {
            "item_ids": [*line["item_ids"], USER],
            "weights": [*line["weights"], 0.765625],
            "features": {
                "age": {"floats": [4242.125]},
                "dwell": {"floats": [0.546875] * (len(line["item_ids"]) + 1)},
                "email": {"strings": ["someone@example.com"]},
            },
        }
        for line in histories()
    ]
    cluster.publish(write_export(tmp_path, model, requests))
    assert not traces(cluster, USER, "0.765625]", "[4242.125", "[0.546875,0.546875", "@example.com")
    (manifest,) = (cluster.directory / "store").glob("*/manifests/*")
    answers = json.loads(manifest.read_text())["tower_answers"]
    assert len(answers) == 8 and all(set(one["request"]["features"]) == {"age", "dwell"} for one in answers)


LOOK_UPS = {
    "int64": ("key = Identity(user)", {"ints": [1]}, {"ints": [USER]}),
    "string": ("key = Cast<to=7>(user)", {"strings": ["1"]}, {"strings": [str(USER)]}),
}


@pytest.mark.parametrize("kind", LOOK_UPS)
def test_a_value_that_a_tower_fails_on_is_quoted_nowhere(start_cluster, tmp_path, kind):
    key, known, unknown = LOOK_UPS[kind]
    cluster = start_cluster(1, 1)
    plain = write_run(tmp_path, tower())
    cluster.publish(plain)
    live = [line | {"features": {"user": unknown}} for line in histories()]
    start_traffic(cluster, plain, 200, live)
    model = tower(
        f"{key} own = Gather(table, key) user_vector = Add(pooled, own)",
        f"{history_inputs()}, {kind}[batch] user",
        f"float[batch,{DIM}] user_vector",
    )

    refused = cluster.start_publish(write_export(tmp_path / "unknown", deepcopy(model), live)).result()
    assert refused.returncode == 1 and "Gather" in refused.stderr and str(USER) not in refused.stderr

    sample = [line | {"features": {"user": known}} for line in histories()]
    generation = cluster.publish(write_export(tmp_path / "known", model, sample), "--no-wait")
    assert "Gather" in hold(cluster)
    assert not traces(cluster, USER)
    cluster.run("accept", generation, "--for", "refusals")
    cluster.wait_for_status("refusals", lambda status: "Gather" in json.dumps(status["refusals"]))
    assert not traces(cluster, USER)


def test_a_key_that_a_client_chose_is_told_to_that_client_alone(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(write_export(tmp_path, tower()))

    def shown():
        _, refusal = cluster.query({"features": {f'likes "{USER}"': {"ints": [1], "floats": [1]}}})
        assert str(USER) in refusal["message"]
        return "more than one" in json.dumps(cluster.status()["refusals"])

    wait_until(shown, "the refusal in the status")
    assert not traces(cluster, USER)


def test_a_node_that_crashes_leaves_no_core_file(start_cluster):
    limits = resource.getrlimit(resource.RLIMIT_CORE)
    resource.setrlimit(resource.RLIMIT_CORE, (limits[1], limits[1]))
    try:
        cluster = start_cluster(1, 1)
    finally:
        resource.setrlimit(resource.RLIMIT_CORE, limits)
    for node in cluster.nodes("gateway") + cluster.nodes("replica"):
        assert re.search(r"Max core file size +0 ", Path(f"/proc/{node.pid}/limits").read_text())
