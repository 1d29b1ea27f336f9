"""Which users each arm of a route gets: after changes are undone, and in another region."""

import json
from concurrent.futures import ThreadPoolExecutor

from arms import keyed, model

ARMS = ["default", "deep", "wide"]
# With these, no dealing can both end where it did after a repeat and move only the keys that it must.
CROSSING = [(70, 25, 5), (70, 5, 25), (50, 25, 25)]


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


def test_changes_that_are_delivered_again_leave_each_user_their_arm(start_cluster, tmp_path):
    cluster = region(start_cluster, model(tmp_path, 0))
    first, last = arms_after(cluster, CROSSING[0]), arms_after(cluster, *CROSSING[1:])
    assert arms_after(cluster, *CROSSING) == last

    versions = [line.split() for line in cluster.run("route history", "feed").stdout.splitlines()[1:]]
    assert [words[0] for words in versions] == ["1", "2", "3"]
    assert " ".join(versions[2][2:]) == "deep=25 default=50 wide=25 (in force)"
    assert "no version 4" in cluster.run("route revert", "feed", "--to", 4, check=False).stderr
    cluster.run("route revert", "feed", "--to", 1, "--change", 1, "--accept-cost")
    assert arms_after(cluster) == first

    assert (
        "not had change 2" in cluster.run("route set", "feed", "wide=100", "--change", 3, check=False).stderr
    )
    cluster.run("route set", "feed", "deep=100", "--change", 2, "--accept-cost")
    cluster.run("route revert", "feed", "--to", 1, "--change", 1)
    assert set(arms_after(cluster)) == {"deep"}


# The stretches and handovers that 0.6.0 made for `wide` at 10%, 0% and 50%, after 5%.
MADE_BY_0_6_0 = [
    ([("wide", 500), ("default", 9500), ("wide", 10000)], [(9999, 9500, "default")]),
    ([("default", 10000)], [(9500, 9999, "wide"), (499, 0, "wide")]),
    ([("wide", 500), ("default", 5500), ("wide", 10000)], [(0, 499, "default"), (9999, 5500, "default")]),
]


def test_two_changes_of_0_6_0_can_be_undone(start_cluster, tmp_path):
    cluster, file, arms = region(start_cluster, model(tmp_path, 0)), tmp_path / "feed.json", []
    for stretches, handovers in MADE_BY_0_6_0:
        route = {
            "name": "feed",
            "largest": "default",
            "stretches": [dict(zip(("model", "end"), one)) for one in stretches],
            "handovers": [dict(zip(("first", "last", "giver"), one)) for one in handovers],
        }
        file.write_text(json.dumps({"routes": [route]}))
        cluster.run("route import", "feed", file, "--accept-cost")
        arms.append(arms_after(cluster))
    assert arms_after(cluster, (100, 0, 0), (90, 0, 10)) == arms[0]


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
