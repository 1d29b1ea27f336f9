"""A pytest plug-in that orders the tests for many workers, so that they finish together.

Cluster tests mostly wait for leases and fences, so many run at once, and the run ends with its longest
piece. That piece must start first. durations.json has the seconds of the slow tests, and `--save-durations`
renews it. A test that it lacks only starts later.
"""

import json
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
SLOW_S = 20  # Quicker tests are not listed.
USUAL_S = 5

measured = Counter()


def pytest_addoption(parser):
    parser.addoption("--save-durations", action="store_true", help=f"write {DURATIONS.name} from this run")


def piece_of(item):
    """Tests that share a fixture of their module, such as a cluster, run on one worker and in their order."""
    fixtures = item._fixtureinfo.name2fixturedefs
    shared = [name for name, definitions in fixtures.items() if definitions[-1].scope == "module"]
    return f"{item.path.stem}-{min(shared)}" if shared else item.nodeid


@pytest.hookimpl(tryfirst=True)  # xdist reads the groups in its own hook.
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    durations = json.loads(DURATIONS.read_text())
    seconds = Counter()
    for item in items:
        seconds[piece_of(item)] += durations.get(item.nodeid, USUAL_S)
        if piece_of(item) != item.nodeid:
            item.add_marker(pytest.mark.xdist_group(piece_of(item)))
    items.sort(key=lambda item: (-seconds[piece_of(item)], piece_of(item)))


def pytest_runtest_logreport(report):
    grouped = "xdist_group" in report.keywords
    measured[report.nodeid.rpartition("@")[0] if grouped else report.nodeid] += report.duration


def pytest_sessionfinish(session):
    if session.config.getoption("--save-durations") and not hasattr(session.config, "workerinput"):
        slow = {test: round(seconds) for test, seconds in sorted(measured.items()) if seconds >= SLOW_S}
        DURATIONS.write_text(json.dumps(slow, indent=0) + "\n")
