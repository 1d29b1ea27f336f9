"""Each test in this folder shows an open bug in its last lines, as `pytest --runxfail` prints.

A fix moves the test to the others on its subject, or replaces it with one at a lower level.
"""

import pytest


def shows(bug, race=False):
    return pytest.mark.xfail(strict=not race, reason=bug)


def through_link(cluster, nodes, link):
    """Starts the nodes again, to reach the store through a link that can be removed."""
    link.symlink_to(cluster.directory / "store")
    nodes = [cluster.relaunch(node, {"--store": link}) for node in nodes]
    cluster.wait_until_ready()
    return nodes
