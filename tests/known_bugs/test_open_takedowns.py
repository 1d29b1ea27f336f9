"""Open bugs in takedowns."""

from concurrent.futures import ThreadPoolExecutor

from open_bug import shows

from harness.program import wait_until


@shows("B2460: a long takedown is dropped if the store loses it while it is pending")
def test_a_long_pending_takedown_outlasts_its_stored_change(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.kill(*(controllers := cluster.nodes("controller")))
    with ThreadPoolExecutor() as pool:
        pool.submit(cluster.run, "takedown add", *range(1000, 1300), check=False)
        wait_until(lambda: "add 300 ids" in cluster.run("takedown list").stderr, "its ticket")
        for change in (cluster.directory / "store/default/takedown-changes").iterdir():
            change.unlink()
        cluster.restart(*controllers)
        cluster.takedown("add", [1])
    assert "1000" in cluster.run("takedown list").stdout.split()


@shows("B2460: a leader that sees no node does not use the copy of a short one")
def test_a_short_pending_takedown_outlasts_its_stored_change_while_no_node_runs(start_cluster):
    cluster = start_cluster(1, 1)
    nodes = cluster.nodes("gateway") + cluster.nodes("replica")
    cluster.kill(*(controllers := cluster.nodes("controller")))
    cluster.start("takedown add", 7)
    wait_until(lambda: "pending" in cluster.run("takedown list").stderr.lower(), "its ticket")
    cluster.kill(*nodes)
    cluster.wait_for_status("their leases to end", lambda now: not any(one["live"] for one in now["nodes"]))
    for change in (cluster.directory / "store/default/takedown-changes").iterdir():
        change.unlink()
    cluster.restart(*controllers)
    wait_until(lambda: "pending" not in cluster.run("takedown list").stderr.lower(), "the ticket's end")
    assert "7" in cluster.run("takedown list").stdout.split()
