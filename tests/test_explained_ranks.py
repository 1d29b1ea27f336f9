"""The ranks that `explain` gives, against brute force."""

import base64

import numpy as np
import pytest
from catalogs import publish_catalog, topical
from outcomes import wait_for_missing

from genpin import SeenFilter, Writer
from harness.bloom import may_hold
from harness.cable import Cable
from harness.program import wait_until

BUILT, ADDED, DIM = 30_000, 10_000, 24


def explanation(cluster, request, item):
    """On a crowded machine the time may run out, which the response must then say."""

    def counted():
        code, answer = cluster.query(request | {"explain_item_id": int(item)})
        assert code != 400, answer
        return code == 200 and answer["explanation"].get("rankIs") != "BEYOND" and answer

    return wait_until(counted, "a counted rank", 60)["explanation"]


def random_request(rng, vectors, groups):
    """Also returns each item's score, and whether the request admits it."""
    count = rng.choice([1, 1, 2, 5, 16])
    rows = vectors[rng.integers(len(vectors), size=count)] * rng.choice([1, 1, 0.2, 0], (count, 1))
    rows[0] += vectors[rng.integers(len(vectors))]
    request = {"query_vectors": [{"training_run": "run", "values": row} for row in rows.tolist()]}
    admitted = np.ones(len(vectors), bool)
    if rng.random() < 0.5:
        listed, test = rng.choice(8, 3, replace=False), rng.choice(["any_of_ints", "none_of_ints"])
        request["filter"] = [{"attribute": "group", test: listed.tolist()}]
        admitted &= np.isin(groups, listed, invert=test == "none_of_ints")
    if rng.random() < 0.4:
        request["exclude_item_ids"] = rng.choice(len(vectors), rng.choice([5, 9000]), replace=False).tolist()
        admitted[request["exclude_item_ids"]] = False
    if rng.random() < 0.3:
        seen = SeenFilter.of(rng.choice(len(vectors), 3000))
        request["exclude_bloom"] = base64.b64encode(bytes(seen)).decode()
        admitted &= ~may_hold(bytes(seen), np.arange(len(vectors)))
    request |= rng.choice([{}, {"cap": {"attribute": "group", "most": 2}}, {"min_per_vector": 12}])
    request["return_item_vectors"] = bool(rng.random() < 0.2)
    return request, (vectors.astype(float) @ rows.T).max(1), admitted


@pytest.mark.parametrize("bias", [0, 10])
def test_ranks_agree_with_brute_force(start_cluster, tmp_path, bias):
    rng, cluster = np.random.default_rng(bias), start_cluster(2, 1, "--gateways", 1)
    vectors, ids = topical(rng, BUILT + ADDED, DIM), np.arange(BUILT + ADDED)
    vectors[:, 0] += bias
    groups = np.r_[rng.integers(4, size=BUILT), rng.integers(3, 6, size=ADDED)]
    publish_catalog(cluster, tmp_path, vectors[:BUILT], ids[:BUILT], {"group": groups[:BUILT]})
    with Writer.local(cluster.directory) as writer:
        writer.add_unsealed("run", ids[BUILT:], vectors[BUILT:], {"group": groups[BUILT:]})
        changed = rng.choice(ids, 15_000, replace=False)
        groups[changed] = rng.integers(5, 8, size=len(changed))
        writer.set_attributes(changed, {"group": groups[changed]})
    cluster.takedown("add", down := rng.choice(ids, 4000, replace=False))

    for trial in range(60):
        request, scores, eligible = random_request(rng, vectors, groups)
        eligible[down] = False
        returned = wait_until(lambda asked=request: cluster.query(asked)[1].get("itemIds"), "an answer")
        for item in int(returned[0]), int(returned[-1]), rng.choice(ids[eligible]), rng.choice(ids):
            it = explanation(cluster, request, item)
            if not eligible[item]:
                assert int(it.get("rank", 0)) == 0, (trial, it)
                continue
            lead, rounding = scores[eligible] - scores[item], 1e-6 * np.abs(scores).max()
            assert (lead > rounding).sum() < int(it["rank"]) <= (lead >= -rounding).sum(), (trial, it)
            assert it["rankIs"] == "COUNTED"


def test_a_rank_goes_by_the_shards_that_answer_and_is_a_bound_once_counting_stops(start_cluster, tmp_path):
    cluster, items = start_cluster(2, 1, "--gateways", 1), 240_000
    vectors = topical(np.random.default_rng(1), items, 8)
    publish_catalog(cluster, tmp_path, vectors, np.arange(items), {"group": np.zeros(items, int)})
    request = {"query_vectors": [{"training_run": "run", "values": vectors[0].tolist()}], "count": 2000}
    last = request | {"explain_item_id": int(np.argmin(vectors @ vectors[0]))}

    def bound():
        it = cluster.query(last)[1].get("explanation", {})
        return int(it.get("rank", 0)) > 200_000 and it

    it = wait_until(bound, "both replicas to count", 60)
    assert it["rankIs"] == "BEYOND" and int(it["rank"]) <= items

    cluster.refresh()
    cluster.kill(*cluster.nodes("controller"), *cluster.nodes("replica", 0))
    wait_for_missing(cluster, [0])
    returned = wait_until(lambda: cluster.query(request)[1].get("itemIds"), "an answer")
    assert int(explanation(cluster, request | {"count": 10}, returned[-1])["rank"]) == 2000


def test_a_copy_that_lacks_the_answers_additions_does_not_count(start_cluster, tmp_path):
    cluster, built = start_cluster(1, 2, "--gateways", 1), 2000
    vectors, ids = topical(np.random.default_rng(1), 2 * built, DIM), np.arange(2 * built)
    publish_catalog(cluster, tmp_path, vectors[:built], ids[:built], {"group": ids[:built]})
    (link := tmp_path / "link").symlink_to(cluster.directory / "store")
    with Cable() as cable, Writer.local(cluster.directory) as writer:
        etcd = ",".join(cable.lead_to(member.grpc) for member in cluster.nodes("etcd"))
        cluster.relaunch(cluster.nodes("replica")[0], {"--etcd": etcd, "--store": link}).wait_until_ready()
        cable.cut()
        link.unlink()
        writer.add_unsealed("run", ids[built:], vectors[built:])
        item = np.argsort(-vectors @ vectors[0])[599]
        request = {
            "query_vectors": [{"training_run": "run", "values": vectors[0].tolist()}],
            "min_position": 1,
        }
        assert {explanation(cluster, request, item)["rank"] for _ in range(300)} == {"600"}
