"""What one caller sends counts only for what it concerns."""

from arms import asking, generation, keyed, model

from harness.program import wait_until


def test_a_models_status_lists_only_its_own_refusals(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.run("model create", "wide")
    with asking(cluster.nodes("gateway")[0], lambda _: {"min_generation": 9}):
        wait_until(lambda: "min_generation" in cluster.run("status").stdout, "the refusals to be listed")
        assert "min_generation" not in cluster.run("status", "--model", "wide").stdout


def test_a_keyless_request_without_a_canarys_required_filter_does_not_end_it(start_cluster, attributed):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(attributed[0])
    cluster.publish(attributed[1], "--canary", 50, "--require-filter", "creator", "--accept-cost")
    [gateway] = cluster.nodes("gateway")
    unfiltered = {"item_ids": [1], "min_generation": 2}
    wait_until(lambda: "requires of every request" in str(generation(gateway, unfiltered)), "its refusal")
    # Figures that have a later request would have the refusal too.
    marked = [{"attribute": "creator", "any_of_ints": [7]}]
    with asking(gateway, lambda key: keyed(key, filter=marked)):
        cluster.wait_for_status(
            "the figures", lambda now: not now.get("canary") or now["canary"]["canary"]["answered"]
        )
    cluster.promote(2)
