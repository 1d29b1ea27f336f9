"""Open bugs of `explain`."""

import numpy as np
from arms import model
from open_bug import shows


@shows("B2110")
def test_the_rank_of_a_returned_item_ignores_min_per_vector(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(export := model(tmp_path, 0))
    items = np.load(export.vectors)
    rows = items[[1, 100]] * [[1], [0.05]]
    vectors = [{"training_run": export.training_run, "values": row} for row in rows.tolist()]
    request = {"query_vectors": vectors, "min_per_vector": 50}
    last = int(cluster.query(request)[1]["itemIds"][-1])
    scores = (items @ rows.T).max(1)
    explanation = cluster.query(request | {"explain_item_id": last})[1]["explanation"]
    assert int(explanation["rank"]) > (scores > scores[last]).sum() / 2
