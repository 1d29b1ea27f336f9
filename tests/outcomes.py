"""What the fault tests share: steps of a scenario, and demands beyond the checker's verdict."""

import time
from collections import Counter

from harness.program import wait_until
from harness.record import between, complete


def window(seconds=2):
    """Lets traffic flow, and returns when it did."""
    start = time.time_ns()
    time.sleep(seconds)
    return start, time.time_ns()


def events_in(load, times=None):
    events = load.events() if times is None else between(load.events(), *times)
    assert len(events) > 0
    return events


def assert_all_complete(load, times=None, generation=None):
    events = events_in(load, times)
    failed = events[~complete(events)]
    seconds = (failed["sent_ns"] - load.events()["sent_ns"].min()) // 10**9
    by_second_and_code = Counter(zip(seconds.tolist(), failed["code"].tolist()))
    assert len(failed) == 0, f"not complete, by second and code (0 is partial): {by_second_and_code}"
    if generation is not None:
        assert set(events["generation"].tolist()) == {generation}


def wait_for_missing(cluster, shards):
    """Until every gateway's answers lack exactly these shards."""

    def agreed():
        replies = [gateway.query({}) for gateway in cluster.nodes("gateway")]
        return all(code == 200 and missing_of(reply) == sorted(shards) for code, reply in replies)

    wait_until(agreed, f"answers that lack shards {list(shards)}")


def missing_of(response):
    return sorted(response.get("missingShards", response.get("missing_shards", [])))


def replicas_of(cluster, shards):
    return [node for node in cluster.nodes("replica") if set(node.shards) & set(shards)]


def publish_until(cluster, export, step):
    """Starts a publish, and returns it as soon as it has written under this directory of the store."""
    directory = cluster.directory / "store/default" / step
    before = set(directory.iterdir())
    rollout = cluster.start_publish(export)
    while not rollout.done() and set(directory.iterdir()) <= before:
        time.sleep(0.001)
    return rollout


def publish_held_by(cluster, export, laggard):
    """Pauses a replica at the moment of staging, which holds the commit back for as long as its lease."""
    rollout = publish_until(cluster, export, "manifests")
    cluster.pause(laggard)
    return rollout
