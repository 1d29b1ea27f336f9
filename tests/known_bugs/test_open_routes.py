"""Open bugs in routes."""

import json

from arms import model
from open_bug import shows
from test_route_keys import arms_after, region

# The stretches and handovers that 0.6.0 made for `wide` at 10%, 0% and 50%, after 5%.
MADE_BY_0_6_0 = [
    ([("wide", 500), ("default", 9500), ("wide", 10000)], [(9999, 9500, "default")]),
    ([("default", 10000)], [(9500, 9999, "wide"), (499, 0, "wide")]),
    ([("wide", 500), ("default", 5500), ("wide", 10000)], [(0, 499, "default"), (9999, 5500, "default")]),
]


@shows("B2591: undoing two changes of a route that 0.6.0 made can give an arm other users")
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
