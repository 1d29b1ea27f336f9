import numpy as np
from open_bug import shows

from genpin import Writer
from harness import faults


@shows("B2061: the last value of each changed attribute is never trimmed, and each load reads them all")
def test_a_replica_fetches_no_change_that_its_export_reflects(start_cluster, attributed, tmp_path):
    cluster, export = start_cluster(1, 1), attributed[0]
    cluster.publish(export)
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes(np.load(export.ids)[:10], {"creator": [7] * 10})
    position = cluster.run("items position").stdout.split()[-1]
    index = export.build_index(1, tmp_path / "index", "--position", position)
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    cluster.run("publish", *files, "--no-wait")
    cluster.wait_for_status("the hold", lambda status: status["held_for"] == ["lost-writes"])
    cluster.run("accept", 2, "--for", "lost-writes")
    cluster.wait_for_status("the cutover", lambda status: status["acknowledged"] == 2)
    (replica,) = cluster.nodes("replica")
    cluster.kill(replica)
    faults.wipe_disk(replica)
    cluster.restart(replica)
    cluster.wait_until_ready()
    assert not list(cluster.directory.glob(f"data/{replica.name}/items/attributes/*"))
