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
