"""An answer's currency names all that it went by, and ends with the first of those."""

import time

from test_models import start_two


def test_currency_follows_routes_canaries_and_the_lease(start_cluster, exports):
    cluster, _, _ = start_two(start_cluster, exports, 2, 1)

    def currency():
        return cluster.query({"model": "feed", "return_currency": True})[1].get("currency")

    first = currency()
    cluster.route("feed", default=100)
    assert int(currency()["routesVersion"]) > int(first["routesVersion"])

    canary = cluster.publish(exports[1], "--canary", 50)
    assert "canary" not in first and currency()["canary"] == str(canary)

    end = int(time.time()) + 15
    cluster.run("takedown lease", "--until", end)
    while (sent := time.time()) < end:
        if told := currency():
            assert sent + told["currentMs"] / 1000 <= end
        time.sleep(0.05)
