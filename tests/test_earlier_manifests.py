"""What releases before 0.4.0 stored of sample users."""

import json
import os
import re
import shutil

from test_stored_formats import STORED, publish_flags, unpack

from harness.cluster import local_cluster
from harness.program import wait_until


def test_no_sample_users_weights_outlast_the_forgetting_of_their_generations(tmp_path):
    stored = unpack(STORED / "format-3.tar.xz", tmp_path)
    shutil.copytree(stored / "store", stored / "cluster/store")
    sample = [
        json.loads(line)["weights"] for line in (stored / "export/histories.jsonl").read_text().splitlines()
    ]
    digests = {path.name for path in stored.glob("store/*/manifests/*")}

    def copies():
        return [name for _, _, names in os.walk(stored / "cluster") for name in names if name in digests]

    with local_cluster(stored / "cluster", 2, 1) as cluster:
        cluster.wait_until_ready()
        serving = int(cluster.run("publish", *publish_flags(stored)).stdout)
        cluster.run("keep", serving)
        assert cluster.status()["kept"] == [serving]
        assert len(copies()) > len(digests), "nodes have them too"
        [problem] = cluster.status()["problems"]
        for earlier in re.search(r"sample users' values: ([\d, ]+)", problem)[1].split(", "):
            cluster.run("forget", earlier)
        cluster.wait_for_status("no problem", lambda now: not now["problems"] and not now["rollback_targets"])
        wait_until(lambda: not copies(), "the nodes to delete their copies")
    manifests = [json.loads(path.read_text()) for path in stored.glob("cluster/store/*/manifests/*")]
    known = [answer["request"]["weights"] for manifest in manifests for answer in manifest["tower_answers"]]
    assert not any(weights in sample for weights in known)
