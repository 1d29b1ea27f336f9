"""A bad model does not go live, does not come back unasked, and does not stand in the way of a good one."""

import shutil

import numpy as np
import pytest
from test_cutover import hold
from towers import rename

from harness.cluster import local_cluster
from harness.export import Export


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
    broken = Export(shutil.copytree(exports[1].directory, tmp_path / spoil.__name__))
    vectors = np.load(broken.vectors)
    spoil(vectors, np.random.default_rng(0))
    np.save(broken.vectors, vectors)
    rename(broken, spoil.__name__)
    shared.publish(broken, "--no-wait")
    assert "--for quality`" in hold(shared)
