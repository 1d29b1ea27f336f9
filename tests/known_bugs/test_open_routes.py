import numpy as np
import towers
from open_bug import shows
from test_cutover import ATTENTION, start_traffic


@shows("B1581: gateways count by model, so a small route is taken to have all of its arms' requests")
def test_a_small_route_may_go_to_a_dear_arm(start_cluster, tmp_path_factory):
    cluster = start_cluster(2, 1)
    cluster.relaunch(cluster.nodes("gateway")[0], {"--cores": 0.5})
    cluster.publish(plain := towers.write_run(tmp_path_factory.mktemp("plain"), towers.tower()))
    cluster.run("model create", "exp")
    sample = [*towers.histories(30), *({"item_ids": list(range(n, 1500))} for n in range(30))]
    dear = towers.tower(ATTENTION, naught=np.float32(0))
    cluster.publish(towers.write_run(tmp_path_factory.mktemp("dear"), dear, sample), "--model", "exp")
    cluster.route("feed", default=100)
    requests = list(towers.histories(1000))
    requests[0] |= {"model": "feed", "routing_key": "dXNlcg=="}
    start_traffic(cluster, plain, 1000, requests)
    cluster.route("feed", exp=100)
