"""A pending takedown whose stored change is lost takes effect, or else `status` says that it has not."""

from concurrent.futures import ThreadPoolExecutor

from harness.program import wait_until


def lose_stored_changes(cluster):
    for change in (cluster.directory / "store/default/takedown-changes").iterdir():
        change.unlink()


def test_a_long_one_is_stored_again_by_its_command_or_shows_until_it_is_repeated(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.kill(*(controllers := cluster.nodes("controller")))
    abandoned = cluster.start("takedown add", *range(2000, 2400))
    with ThreadPoolExecutor() as pool:
        pool.submit(cluster.run, "takedown add", *range(1000, 1300), check=False)
        for count in 300, 400:
            wait_until(
                lambda count=count: f"add {count} ids" in cluster.run("takedown list").stderr, "its ticket"
            )
        abandoned.kill()
        lose_stored_changes(cluster)
        cluster.restart(*controllers)
        cluster.takedown("add", [1])
    assert "1000" in cluster.run("takedown list").stdout.split()
    (failure,) = (problem for problem in cluster.status()["problems"] if "has failed" in problem)
    assert "add 400 ids: 2000" in failure
    cluster.run("takedown add", *range(2000, 2400))
    assert "has failed" not in str(cluster.status()["problems"])


def test_a_short_one_outlasts_its_stored_change_while_no_node_runs(start_cluster):
    cluster = start_cluster(1, 1)
    nodes = cluster.nodes("gateway") + cluster.nodes("replica")
    cluster.kill(*(controllers := cluster.nodes("controller")))
    command = cluster.start("takedown add", 7)
    wait_until(lambda: "pending" in cluster.run("takedown list").stderr.lower(), "its ticket")
    command.kill()
    cluster.kill(*nodes)
    cluster.wait_for_status("their leases to end", lambda now: not any(one["live"] for one in now["nodes"]))
    lose_stored_changes(cluster)
    cluster.restart(*controllers)
    wait_until(lambda: "pending" not in cluster.run("takedown list").stderr.lower(), "the ticket's end")
    assert "7" in cluster.run("takedown list").stdout.split()
