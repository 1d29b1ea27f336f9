"""`route set` prices a change by the route's own requests."""

import numpy as np
import towers
from test_cutover import ATTENTION, start_traffic

from harness.program import wait_until


def test_a_small_route_may_go_to_a_dear_arm(start_cluster, tmp_path_factory):
    cluster = start_cluster(2, 1)
    cluster.relaunch(cluster.nodes("gateway")[0], {"--cores": 0.5})
    cluster.publish(plain := towers.write_run(tmp_path_factory.mktemp("plain"), towers.tower()))
    cluster.run("model create", "exp")
    sample = [*towers.histories(30), *({"item_ids": list(range(n, 1500))} for n in range(30))]
    dear = towers.tower(ATTENTION, naught=np.float32(0))
    cluster.publish(towers.write_run(tmp_path_factory.mktemp("dear"), dear, sample), "--model", "exp")
    cluster.route("feed", default=100)
    requests = list(towers.histories(25))
    requests[0] |= {"model": "feed", "routing_key": "dXNlcg=="}
    start_traffic(cluster, plain, 400, requests)
    wait_until(lambda: cluster.run("route set", "feed", "exp=100", check=False).returncode == 0, "the change")
