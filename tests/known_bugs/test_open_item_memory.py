import json
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from open_bug import shows
from test_item_memory import add, catalog, publish_at_end, until_refused

from genpin import Refused, Writer


def limited(start_cluster, mebibytes):
    cluster = start_cluster(1, 1)
    cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": mebibytes << 20, "--cores": 2})
    return cluster


def loads(cluster, generation):
    def is_short(status):
        return "MiB of memory" in json.dumps(status)

    def is_settled(status):
        return status["serving"] == generation or is_short(status)

    return not is_short(cluster.wait_for_status("the load to end", is_settled))


@shows("B2257: the first change of an attribute copies its whole column, which admission does not price")
def test_one_accepted_change_leaves_the_next_rollout_its_room(start_cluster, exports, tmp_path):
    names = [f"list{number}" for number in range(20)]
    wide = [export.unsealed_copy(tmp_path / f"lists-{export.training_run}") for export in exports]
    for export in wide:
        ids = np.load(export.ids)
        lists = pa.ListArray.from_arrays(np.arange(len(ids) + 1) * 25, np.tile(np.arange(25), len(ids)))
        pq.write_table(pa.table({"item_id": ids} | dict.fromkeys(names, lists)), export.attributes)
    cluster = limited(start_cluster, 300)
    cluster.publish(wide[0])
    with Writer.local(cluster.directory) as writer, suppress(Refused):
        writer.set_attributes(np.load(wide[0].ids)[:1], {name: [[1, 2]] for name in names})
    cluster.start_publish(wide[1])
    assert loads(cluster, 2)


@shows("B2258: additions are not priced against a run's generation from before a refresh")
def test_a_rollback_past_a_refresh_fits_what_was_accepted(start_cluster, exports, tmp_path):
    cluster, run = limited(start_cluster, 160), exports[0].training_run
    first = cluster.publish(catalog(exports[0], tmp_path / "before0", members=0))
    with Writer.local(cluster.directory) as writer:
        added = until_refused(lambda start: add(writer, run, start))
        publish_at_end(cluster, catalog(exports[0], tmp_path / "after", members=0))
        cluster.wait_for_status(
            "the first generation to go",
            lambda status: all(len(node["generations"]) == 1 for node in status["nodes"]),
        )
        until_refused(lambda start: add(writer, run, added + start))
    cluster.run("rollback", "--to", first, "--no-wait")
    assert loads(cluster, 3)
