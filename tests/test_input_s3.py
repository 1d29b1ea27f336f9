"""`index build` reads from an S3 server what it reads from a disk."""

from urllib.request import Request, urlopen

import pytest
from pipeline import PART, NumpyModel, catalog, run_job, write_items
from test_input import refusal
from test_sealed_items import proved

from harness.cluster import local_cluster


@pytest.fixture(scope="module")
def endpoint(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1, "--store", "s3") as cluster:
        yield cluster.description()["store"].partition("endpoint=")[2]


def send(endpoint, method, key, data=None):
    headers = {"Content-Type": "application/octet-stream"}
    urlopen(Request(f"{endpoint}/genpin/{key}", data, headers, method=method)).close()


def upload(endpoint, directory, prefix):
    for path in directory.iterdir():
        send(endpoint, "PUT", f"{prefix}/{path.name}", path.read_bytes())


def test_arrays_come_with_their_seal_and_their_run(tmp_path, endpoint):
    local = write_items(tmp_path / "export", NumpyModel(), range(200_000))
    (tmp_path / "export/training_run.txt").write_text("earlier")
    upload(endpoint, tmp_path / "export", "arrays")
    vectors, ids = (f"s3://genpin/arrays/item_{name}.npy?endpoint={endpoint}" for name in ("vectors", "ids"))
    remote = "--vectors", vectors, "--ids", ids
    assert proved(tmp_path, *remote) == proved(tmp_path, *local)

    for name, cause in [
        ("item_vectors.tags.npy", "s3://genpin/arrays/item_vectors.tags.npy is missing"),
        ("item_vectors.seal.json", 'from training run "earlier"'),
        ("item_ids.npy", "s3://genpin/arrays/item_ids.npy is no object"),
    ]:
        send(endpoint, "DELETE", f"arrays/{name}")
        assert cause in refusal(tmp_path, *remote)


def test_parts_lie_under_a_prefix(tmp_path, endpoint):
    local = run_job(tmp_path / "items", NumpyModel(), catalog(0))
    for prefix in "day=1", "day=10":
        upload(endpoint, local[1], prefix)
    remote = "--vectors", f"s3://genpin/day=1/?endpoint={endpoint}"
    assert proved(tmp_path, *remote) == proved(tmp_path, *local)
    send(endpoint, "DELETE", f"day=1/{PART.format(15)}")
    assert "there are 1500 rows" in refusal(tmp_path, *remote)
