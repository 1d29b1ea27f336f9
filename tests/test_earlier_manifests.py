"""What releases before 0.4.0 stored of sample users."""

import json
import shutil

import pytest
from test_stored_formats import STORED, publish_flags, unpack

from harness.cluster import local_cluster


@pytest.mark.xfail(
    strict=True, reason="a manifest is named by its digest, and stays while it can be rolled back to"
)
def test_no_sample_users_weights_outlast_the_first_publish_after_an_upgrade(tmp_path):
    stored = unpack(STORED / "format-3.tar.xz", tmp_path)
    shutil.copytree(stored / "store", stored / "cluster/store")
    sample = [
        json.loads(line)["weights"] for line in (stored / "export/histories.jsonl").read_text().splitlines()
    ]
    with local_cluster(stored / "cluster", 2, 1) as cluster:
        cluster.run("publish", *publish_flags(stored))
    manifests = [json.loads(path.read_text()) for path in stored.glob("cluster/store/*/manifests/*")]
    known = [answer["request"]["weights"] for manifest in manifests for answer in manifest["tower_answers"]]
    assert not any(weights in sample for weights in known)
