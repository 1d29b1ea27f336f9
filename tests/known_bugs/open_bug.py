"""Each test in this folder shows an open bug in its last lines, as `pytest --runxfail` prints.

A fix moves the test to the others on its subject, or replaces it with one at a lower level.
"""

import pytest

from harness.program import wait_until


def shows(bug, race=False):
    return pytest.mark.xfail(strict=not race, reason=bug)


def through_link(cluster, nodes, link):
    """Starts the nodes again, to reach the store through a link that can be removed."""
    link.symlink_to(cluster.directory / "store")
    nodes = [cluster.relaunch(node, {"--store": link}) for node in nodes]
    cluster.wait_until_ready()
    return nodes


def serves(gateway, item):
    """Whether a user who has viewed the item gets it, or None if the request is refused."""
    code, answer = gateway.query({"item_ids": [item]})
    return str(item) in answer["itemIds"] if code == 200 else None


def wait_until_down(gateways, item, timeout):
    wait_until(
        lambda: all(serves(one, item) is False for one in gateways), f"answers without {item}", timeout
    )
