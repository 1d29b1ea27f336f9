"""A bad model does not go live, does not come back unasked, and does not stand in the way of a good one."""

import numpy as np
import pytest
from test_cutover import hold, start_traffic
from test_operator import make_costly
from towers import DIM, histories, history_inputs, rename, tower, write_export, write_run

from harness.cluster import local_cluster


@pytest.fixture(scope="module")
def shared(tmp_path_factory, exports):
    """Serves the first export, whatever the tests do."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(exports[0])
        yield cluster


def zeroed(vectors, rng):
    vectors[rng.random(len(vectors)) < 0.45] = 0


def with_garbage(vectors, rng):
    vectors[rng.choice(len(vectors), 100)] = 1e12 * rng.standard_normal((100, vectors.shape[1]))
    vectors[rng.choice(len(vectors), 200)] = 100 * rng.standard_normal((200, vectors.shape[1]))


@pytest.mark.parametrize("spoil", [zeroed, with_garbage])
def test_broken_item_vectors_are_held(shared, exports, tmp_path, spoil):
    broken = exports[1].unsealed_copy(tmp_path / spoil.__name__)
    vectors = np.load(broken.vectors)
    spoil(vectors, np.random.default_rng(0))
    np.save(broken.vectors, vectors)
    rename(broken, spoil.__name__)
    shared.publish(broken, "--no-wait")
    assert "--for quality`" in hold(shared)


def test_a_rollback_to_a_tower_that_refuses_live_requests_is_held(start_cluster, tmp_path):
    cluster = start_cluster(2, 1, "--gateways", 2)
    needy = tower("user_vector = Add(pooled, taste)", f"{history_inputs()}, float[batch,{DIM}] taste")
    taste = {"features": {"taste": {"floats": [0] * DIM}}}
    cluster.publish(write_export(tmp_path / "needy", needy, [request | taste for request in histories()]))
    plain = write_run(tmp_path, tower())
    cluster.publish(plain)
    start_traffic(cluster, plain, 300)
    cluster.run("rollback", "--to", 1, "--no-wait")
    reason = hold(cluster)
    assert "--for refusals`" in reason and "taste" in reason
    assert cluster.rollback(2) == 4


def test_a_model_that_was_rolled_back_returns_only_when_accepted(start_cluster, exports, tmp_path):
    cluster = start_cluster(2, 1)
    good, bad = exports
    cluster.publish(good)
    cluster.publish(bad)
    cluster.rollback(1)
    files = [
        "--tower",
        bad.tower,
        "--index",
        bad.build_index(2, tmp_path / "again"),
        "--histories",
        bad.histories,
    ]
    cluster.run("publish", *files, "--no-wait")
    assert "from which generation 3 rolled back" in hold(cluster)
    cluster.run("accept", 4, "--for", "rolled-back")
    assert cluster.status()["serving"] == 4


def test_the_peak_outlasts_its_traffic_and_the_controllers(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    cluster.rollback(1)
    make_costly(cluster)
    load = start_traffic(cluster, exports[0], 100)
    cluster.wait_for_status("the peak", lambda status: status["peak_requests_per_second"] > 50)
    load.stop()
    cluster.wait_for_status("the trough", lambda status: status["requests_per_second"] == 0)
    controllers = cluster.nodes("controller")
    cluster.kill(*controllers)
    cluster.restart(*controllers)
    cluster.run("rollback", "--to", 1, "--no-wait")
    assert "costs the gateways" in hold(cluster)
