"""What etcd and the store each remember for the other."""

from harness.program import wait_until


def test_the_leader_stores_again_what_a_recovery_would_go_by(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.run("model create", "wide")
    generation = cluster.publish(exports[0], "--model", "wide")
    store = cluster.directory / "store"
    [marker] = store.glob(f"wide/floors/{generation:010}-*")
    records = [marker, store / "default/lineups/0000000001", store / "default/upgraded"]
    wait_until(lambda: all(path.exists() for path in records), "the records")
    for path in records:
        path.unlink()
    wait_until(lambda: all(path.exists() for path in records), "their return")
