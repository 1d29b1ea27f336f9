"""A generation that gives up the floor says so, and is audited by the mean that it promises."""

import numpy as np
from catalogs import publish_catalog, topical
from test_cutover import start_traffic
from towers import histories, tower, write_run

from genpin import Writer
from harness.program import wait_until


def test_status_and_the_audit_follow_each_generations_promise(start_cluster, exports):
    cluster = start_cluster(2, 1)
    gateway = cluster.nodes("gateway")[0]
    guaranteed = cluster.publish(exports[0])
    cluster.publish(exports[0], "--mean-recall", 0.7)
    assert cluster.status()["mean_recall"] == 0.7
    assert "a mean of 0.7" in cluster.run("status").stdout

    load = cluster.start_load(exports[0], 1000, 600)
    wait_until(lambda: gateway.metrics().get("genpin_live_recall_worst", 1) < 0.95, "an answer under 0.95")
    wait_until(lambda: gateway.total("genpin_audited_total") >= 128, "a mean to be judged", timeout=300)
    load.stop()
    assert gateway.total("genpin_answers_under_floor_total") == 0

    cluster.rollback(guaranteed)
    assert "mean_recall" not in cluster.status()


def test_short_answers_are_audited(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    gateway = cluster.nodes("gateway")[0]
    export = write_run(tmp_path, tower())
    cluster.publish(export)
    start_traffic(cluster, export, 200, [request | {"count": 10} for request in histories()])
    wait_until(lambda: gateway.total("genpin_audited_total"), "an audit")
    assert gateway.total("genpin_answers_under_floor_total") == 0


def test_every_kind_of_request_gets_the_mean_of_built_and_of_added_items(start_cluster, tmp_path):
    """The sample's users watch large topics, which are easy to search. Most items lie in small niches."""
    promised, rng, dim, in_topics = 0.95, np.random.default_rng(1), 64, 12_000
    niches = rng.standard_normal((3000, dim), np.float32).repeat(40, 0)
    niches += 0.55 * rng.standard_normal(niches.shape, np.float32)
    vectors = np.concatenate([topical(rng, in_topics, dim, spread=0.4), niches])
    built, added = len(vectors), vectors[rng.integers(len(vectors), size=15_000)]
    vectors = np.concatenate([vectors, added * rng.uniform(0.7, 1.3, added.shape).astype(np.float32)])
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    cluster, ids = start_cluster(2, 1, "--gateways", 1), np.arange(len(vectors))
    publish_catalog(
        cluster, tmp_path, vectors[:built], ids[:built], {"zero": 0 * ids[:built]}, "--mean-recall", promised
    )
    assert cluster.status()["mean_recall"] == promised
    with Writer.local(cluster.directory) as writer:
        writer.add_unsealed("run", ids[built:], vectors[built:])

    def best(rows, count=200, excluded=()):
        scores = (vectors @ np.atleast_2d(rows).T).max(1)
        scores[list(excluded)] = -np.inf
        return np.argpartition(-scores, count)[:count]

    def kinds(history):
        user = np.float32(history["weights"]) @ vectors[history["item_ids"]]
        yield "plain", history, best(user)
        yield "long", history | {"count": 1000}, best(user, 1000)
        for depth in 15, 3000:
            seen = best(user, depth).tolist()
            yield f"without {depth}", history | {"exclude_item_ids": seen}, best(user, excluded=seen)
        liked = rng.integers(in_topics, built, size=4).tolist()
        yield "liked", {"like_item_ids": liked[:1]}, best(vectors[liked[:1]], excluded=liked[:1])
        own = [{"training_run": "run", "values": row} for row in vectors[liked].tolist()]
        yield "own vector", {"query_vectors": own[:1]}, best(vectors[liked[:1]])
        seen = best(vectors[liked]).tolist()
        yield "several", {"query_vectors": own, "exclude_item_ids": seen}, best(vectors[liked], excluded=seen)

    found = {}
    for kind, request, due in (one for history in histories(60) for one in kinds(history)):
        asked = request | {"min_position": 1, "require_complete": True}
        answer = wait_until(lambda asked=asked: cluster.query(asked)[1].get("itemIds"), "an answer")
        for part, own in ("built", due[due < built]), ("added", due[due >= built]):
            found.setdefault((kind, part), []).extend(np.isin(own, list(map(int, answer))))
    recalls = {key: np.mean(hits) for key, hits in found.items()}
    print(recalls)
    assert not {key: recall for key, recall in recalls.items() if not recall >= promised}
