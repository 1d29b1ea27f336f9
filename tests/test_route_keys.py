"""Which users each arm of a route gets: after changes are undone, and in another region."""

from concurrent.futures import ThreadPoolExecutor

from arms import keyed, model

ARMS = ["default", "deep", "wide"]


def region(start_cluster, export):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(export)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: cluster.run("model create", name), ARMS[1:]))
    for rollout in [cluster.start_publish(export, "--model", name) for name in ARMS[1:]]:
        rollout.generation()
    return cluster


def arms_after(cluster, *steps):
    for shares in steps:
        cluster.route("feed", **dict(zip(ARMS, shares)))
    return [cluster.query(keyed(key, model="feed"))[1]["model"] for key in range(200)]


def test_undoing_two_changes_of_a_route_gives_each_arm_its_users(start_cluster, tmp_path):
    cluster = region(start_cluster, model(tmp_path, 0))
    first = arms_after(cluster, (50, 50, 0))
    assert arms_after(cluster, (40, 40, 20), (40, 50, 10), (40, 40, 20), (50, 50, 0)) == first


def test_regions_give_users_the_same_arms(start_cluster, tmp_path):
    export = model(tmp_path, 0)
    east, west = region(start_cluster, export), region(start_cluster, export)
    assert arms_after(east, (90, 5, 5), (50, 25, 25)) == arms_after(west, (50, 25, 25))
    assert "route export" not in east.run("model list").stderr

    crossed = arms_after(east, (50, 10, 40), (50, 5, 45))
    assert "route export" in east.run("model list").stderr
    file = tmp_path / "feed.json"
    exported = east.run("route export", "feed").stdout
    file.write_text(exported[:-20])
    assert "route export" in west.run("route import", "feed", file, check=False).stderr
    file.write_text(exported)
    west.run("route import", "feed", file, "--accept-cost")
    assert arms_after(west) == crossed
    with ThreadPoolExecutor() as pool:
        undone = list(pool.map(lambda one: arms_after(one, (100, 0, 0), (50, 10, 40)), [east, west]))
    assert undone[0] == undone[1]
