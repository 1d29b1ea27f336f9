"""Open bugs in what nodes report, fetch and keep."""

import json
import shutil

from arms import model
from open_bug import shows
from test_artifacts import forget_artifacts
from test_stored_formats import STORED, publish_flags, unpack

from harness.cluster import local_cluster
from harness.footprint import fetched_bytes


@shows("B815")
def test_without_a_controller_one_copy_of_a_shard_reads_the_store(start_cluster, tmp_path):
    cluster = start_cluster(1, 3, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.wait_until_ready()
    replicas = cluster.nodes("replica")
    cluster.kill(*cluster.nodes("controller"), *replicas)
    for replica in replicas:
        forget_artifacts(replica)
    cluster.restart(*replicas)
    for replica in replicas:
        replica.wait_until_ready()
    assert sum(fetched_bytes([replica], "store") > 100_000 for replica in replicas) == 1


@shows("B87")
def test_no_sample_users_weights_outlast_the_first_publish_after_an_upgrade(tmp_path):
    stored = unpack(STORED / "format-3.tar.xz", tmp_path)
    shutil.copytree(stored / "store", stored / "cluster/store")
    lines = (stored / "export/histories.jsonl").read_text().splitlines()
    sample = [json.loads(line)["weights"] for line in lines]
    with local_cluster(stored / "cluster", 2, 1) as cluster:
        cluster.run("publish", *publish_flags(stored))
    manifests = [json.loads(path.read_text()) for path in stored.glob("cluster/store/*/manifests/*")]
    known = [answer["request"]["weights"] for manifest in manifests for answer in manifest["tower_answers"]]
    assert not any(weights in sample for weights in known)
