"""The layout that large catalogs get, and its certified answers, on a running cluster."""

import json

import pytest
from outcomes import assert_all_complete

from harness.checker import check_answers, checked_load
from harness.cluster import local_cluster


@pytest.fixture
def cluster(tmp_path, attributed):
    """Its first generation is dealt at random, and the other export will be dealt by runs."""
    with local_cluster(tmp_path / "cluster", 8, 2, indexes=tmp_path / "indexes") as cluster:
        index = attributed[0].build_index(8, cluster.index(attributed[0]), "--dealing", "random")
        assert json.loads((index / "index.json").read_text())["groups"] >= 64
        cluster.publish(attributed[0])
        yield cluster


def test_answers_are_right_while_the_dealing_changes_and_a_replica_dies(cluster, attributed):
    with checked_load(cluster, attributed[0], rate=100) as load:
        cluster.publish(attributed[1])
        cluster.kill(cluster.nodes("replica")[0])
        cluster.rollback(1)
    assert_all_complete(load)
    assert set(load.events()["generation"].tolist()) == {1, 2, 3}


def test_filters_paging_and_takedowns_keep_the_floor_as_shards_are_lost(cluster, attributed):
    requests = list(map(json.loads, attributed[0].filtered_requests.read_text().splitlines()[:40]))
    requests += attributed[0].first_requests(20)
    cluster.takedown("add", cluster.query(requests[-1])[1]["itemIds"][:20])
    pairs = []
    for lost in range(4):
        for request in requests:
            first = cluster.query(request)[1]
            following = request | {"exclude_item_ids": first["itemIds"]}
            pairs += [(request, first), (following, cluster.query(following)[1])]
        cluster.kill(*cluster.nodes("replica", shard=lost))
    assert {len(response["missingShards"]) for _, response in pairs} == {0, 1, 2, 3}
    check_answers(cluster, pairs).require_pass()
