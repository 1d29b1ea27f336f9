"""Fixtures for tests on a real local cluster."""

import fcntl
import os
from contextlib import ExitStack

import pytest

from harness import program
from harness.cluster import local_cluster
from harness.export import reference_export

pytest_plugins = ["scheduling"]
# Many tests craft their exports from arrays.
program.ENVIRONMENT["GENPIN_UNSEALED"] = "1"
# Workers inherit this. Otherwise NumPy's and PyTorch's threads spin on every core, in each of them.
os.environ["OMP_NUM_THREADS"] = "1"


def pytest_addoption(parser):
    parser.addoption("--long", action="store_true", help="run the fault tests at their full length")
    parser.addoption("--shards", type=int, help="run the fault tests on this many shards")
    parser.addoption("--no-skips", action="store_true", help="fail if a test is skipped")


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if not session.config.getoption("--no-skips") or reporter is None:
        return
    for report in reporter.stats.get("skipped", []):
        reporter.write_line(f"\n{report.nodeid} was skipped, and may not be", red=True)
        session.exitstatus = session.exitstatus or pytest.ExitCode.TESTS_FAILED


@pytest.fixture(scope="session")
def long(request):
    return request.config.getoption("--long")


def shared_exports(config, tmp_path_factory, **options):
    """The first worker that needs them makes them for all."""
    own = tmp_path_factory.getbasetemp()
    cache = (own.parent if hasattr(config, "workerinput") else own) / "reference"
    cache.mkdir(exist_ok=True)
    with (cache / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return [reference_export(cache, 20_000, generation, **options) for generation in (1, 2)]


@pytest.fixture(scope="session")
def exports(pytestconfig, tmp_path_factory):
    """Two generations of the reference workload, with 20,000 items. Tests must not change them."""
    return shared_exports(pytestconfig, tmp_path_factory, requests=5_000)


@pytest.fixture(scope="session")
def attributed(pytestconfig, tmp_path_factory):
    """The same with attributes, and with requests that filter by them."""
    return shared_exports(pytestconfig, tmp_path_factory, requests=1_000, attributes=True)


@pytest.fixture(scope="session")
def indexes(tmp_path_factory):
    """Where clusters keep the indexes that they share."""
    return tmp_path_factory.mktemp("indexes")


@pytest.fixture
def start_cluster(tmp_path_factory, indexes):
    """start_cluster(shards, replicas, *flags of `cluster up`) gives a cluster that ends with the test."""
    with ExitStack() as stack:

        def start(shards=4, replicas=2, *flags):
            directory = tmp_path_factory.mktemp("cluster")
            return stack.enter_context(local_cluster(directory, shards, replicas, *flags, indexes=indexes))

        yield start


@pytest.fixture
def cluster(start_cluster):
    """4 shards of 2 replicas, with nothing published."""
    return start_cluster()


@pytest.fixture
def start_serving(start_cluster, exports, request):
    """start_serving(*flags) gives 3 replicas of 4 shards (or --shards) that serve the first export."""

    def start(*flags, shards=4):
        cluster = start_cluster(request.config.getoption("--shards") or shards, 3, *flags)
        cluster.publish(exports[0])
        cluster.wait_until_ready()
        return cluster

    return start


@pytest.fixture
def serving(start_serving):
    return start_serving()
