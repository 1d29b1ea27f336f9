"""More load than a real cluster can take."""

import os
import random

import numpy as np
import pytest
from outcomes import assert_all_complete

from harness.checker import check_load
from harness.program import wait_until
from harness.record import complete

DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED = 4, 8


@pytest.mark.parametrize("timeout_ms", [1000, 200])
def test_overload_is_refused_never_partial_and_passes(start_cluster, exports, timeout_ms):
    cluster = start_cluster(4, 2, "--hosts", 2)
    cores = sorted(os.sched_getaffinity(0))
    cores = cores[:-1] or cores  # test_cutover.py fills the last one with busy loops.
    # Exact scans on one core each, so that any machine's generator can outrun them.
    for replica in cluster.nodes("replica"):
        cluster.relaunch(replica, {}, ["taskset", "-c", random.choice(cores)])
    cluster.publish(exports[0], "--exact")
    cluster.wait_until_ready()
    gateway = cluster.nodes("gateway")[0]

    def overloaded():
        return gateway.metrics()['genpin_overloaded{class="ordinary"}']

    flood = cluster.start_load(exports[0], 60_000, 4, "--timeout-ms", timeout_ms, "--sample", 200)
    wait_until(overloaded, "the gateway to shed", timeout=20)
    events = flood.events()
    wait_until(lambda: not overloaded(), "the gateway to stop shedding")
    counted = sum(
        gateway.metrics()[f'genpin_requests_total{{outcome="{one}"}}'] for one in ("complete", "refused")
    )
    after = cluster.start_load(exports[0], 100, 1)

    assert_all_complete(after)
    check_load(cluster, flood).require_pass()
    # The client does not send a request whose time has run out while it waited.
    assert 0 <= len(events) - counted <= np.sum(events["code"] == DEADLINE_EXCEEDED)
    assert not events["partial"].any()
    assert set(events["code"].tolist()) <= {0, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED}
    # Once it has settled, a request is answered or refused for load, and does not run out of time.
    settled = events[events["sent_ns"] > events["sent_ns"].min() + 2 * 10**9]
    assert complete(settled).any()
    assert np.mean(settled["code"] == RESOURCE_EXHAUSTED) > np.mean(settled["code"] == DEADLINE_EXCEEDED)
