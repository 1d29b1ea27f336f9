"""What `publish` cannot tell from a sound export."""

import pytest
from open_bug import shows
from test_comparison import ALL, DENSE, FIRST, MIXED, RECENT, SORTED, changed, noise, write
from test_one_run import publish

from harness.cluster import local_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(write(tmp_path_factory.mktemp("first"), FIRST, FIRST, ALL[:20]))
        yield cluster


def case(bug, vectors, requests):
    return pytest.param(vectors, requests, marks=shows(bug), id=bug.partition(":")[0])


@pytest.mark.parametrize(
    ("vectors", "requests"),
    [
        case("B801: unsealed items of a checkpoint that was never published", DENSE + noise(9) / 10, ALL),
        case("B31: filler that no sample user watches", changed(DENSE, slice(10_000), noise(8)), RECENT),
        case("B30: old rows that no sample user watches", changed(DENSE, slice(10_000), FIRST), RECENT),
        case("B529: old rows that were scaled down", 0.99 * MIXED["stopped at 60%"][1], ALL),
        case("B934: a moderate loss on a sample that was always small", DENSE + noise(8) / 2, ALL[:20]),
    ],
)
def test_a_faulty_export_is_stopped(cluster, tmp_path, vectors, requests):
    assert publish(cluster, write(tmp_path, DENSE, vectors, requests), "--dry-run").returncode == 1


@shows("B529: a trained gain over a stretch of fixed vectors looks like an export of two runs")
def test_a_trained_gain_needs_no_flag(cluster, tmp_path):
    assert publish(cluster, write(tmp_path, DENSE, 1.05 * SORTED), "--dry-run").returncode == 0
