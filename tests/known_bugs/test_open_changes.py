import numpy as np
from open_bug import shows
from small_jobs import Jobs
from test_fresh_gap import NEW, OLD, outlive_its_listing, trim

from genpin import Writer
from harness import faults
from harness.program import finish, wait_until


@shows("B2061: the last value of each changed attribute is never trimmed, and each load reads them all")
def test_a_replica_fetches_no_change_that_its_export_reflects(start_cluster, attributed, tmp_path):
    cluster, export = start_cluster(1, 1), attributed[0]
    cluster.publish(export)
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes(np.load(export.ids)[:10], {"creator": [7] * 10})
    position = cluster.run("items position").stdout.split()[-1]
    index = export.build_index(1, tmp_path / "index", "--position", position)
    cluster.run("publish", "--tower", export.tower, "--index", index, "--histories", export.histories)
    (replica,) = cluster.nodes("replica")
    cluster.kill(replica)
    faults.wipe_disk(replica)
    cluster.restart(replica)
    cluster.wait_until_ready()
    assert not list(cluster.directory.glob(f"data/{replica.name}/items/attributes/*"))


@shows("B2554: `rollback` does not see a trim that lands between its check and its staging")
def test_a_rollback_that_a_trim_overtakes_is_refused_or_whole(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    jobs, store = Jobs(cluster, tmp_path), cluster.directory / "store/default"
    jobs.go_live(*jobs.export("a", OLD))
    position, _ = outlive_its_listing(jobs)
    (store / "sweeps").mkdir(exist_ok=True)
    (notice := store / "sweeps/slow").touch()  # A rollback waits for a clean-up that is under way.
    before = set(store.glob("reservations/*"))
    rollback = cluster.start("rollback", "--to", 1, "--accept-cost")
    wait_until(lambda: set(store.glob("reservations/*")) - before, "the rollback to pass its check")
    trim(cluster, "a", position)
    jobs.add("e", NEW)  # It queues behind the trim.
    notice.unlink()
    assert finish(rollback, check=False).returncode == 1 or jobs.serves(NEW[0])
