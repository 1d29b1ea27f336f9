"""Open bugs that stop rollouts."""

import base64
import json
import subprocess

import pytest
from arms import model
from open_bug import shows
from test_control_faults import etcdctl

from harness.program import wait_until


@shows("B2613: rollouts stop while the real store is taken for a copy", race=True)
def test_a_change_of_owner_during_the_upgrade_stops_no_rollout(start_cluster, tmp_path):
    cluster, key = start_cluster(1, 1), "/genpin/default/record"
    cluster.publish(model(tmp_path, 0))
    # Under 0.6.0, neither the nodes' reports nor the record have a stamp.
    cluster.kill(*cluster.nodes("controller"), *cluster.nodes("gateway"), *cluster.nodes("replica"))
    wait_until(
        lambda: "kvs" not in etcdctl(cluster, "get", "--prefix", "/genpin/default/status/"), "no reports"
    )
    record = base64.b64decode(json.loads(etcdctl(cluster, "get", key))["kvs"][0]["value"])
    put = ["etcdctl", f"--endpoints={cluster.nodes('etcd')[0].grpc}", "put", key]
    subprocess.run(put, input=record + b"\x92\x2d\x00", check=True)
    config = cluster.directory / "store/default/cluster.json"
    config.chmod(config.stat().st_mode)  # It moves the ctime, as `chown` does.
    cluster.restart(*cluster.nodes("controller"))
    with pytest.raises(TimeoutError):
        wait_until(lambda: "this store is a copy" in cluster.waiting_for(), "rollouts to stop", 90)
