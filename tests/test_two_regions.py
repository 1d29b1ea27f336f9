"""Two clusters serve the same exports, and neither takes the other's numbers for its own."""

import json
import time

import numpy as np
import pytest

from genpin import Client, Refused, Request, Writer
from harness import program
from harness.cluster import local_cluster
from harness.uploads import add_items, items_of, without


@pytest.fixture(scope="module")
def late(exports):
    return np.intersect1d(*(np.load(one.ids) for one in exports))[:2]


@pytest.fixture(scope="module")
def regions(exports, late, tmp_path_factory):
    """East serves generation 8, and west 1. They got two uploads in opposite orders."""
    root = tmp_path_factory.mktemp("regions")
    catalog = without(exports[0], late, root / "catalog")
    uploads = [items_of(exports[0], late[i : i + 1], root / f"upload{i}") for i in (0, 1)]
    with local_cluster(root / "east", 1, 1) as east, local_cluster(root / "west", 1, 1) as west:
        rollouts = east.start_publish(catalog, "--above", 7), west.start_publish(catalog)
        assert [rollout.generation() for rollout in rollouts] == [8, 1]
        assert (add_items(east, uploads[0]), add_items(west, uploads[1])) == (1, 1)
        position = east.run("items position").stdout
        assert (add_items(east, uploads[1]), add_items(west, uploads[0])) == (2, 2)
        yield east, west, position


def test_a_caller_carries_its_numbers_to_the_other_region(regions):
    east, west = (Client.local(one.directory) for one in regions[:2])

    def reason(client, **fields):
        with pytest.raises(Refused) as refusal:
            client.get(Request([12], **fields))
        return refusal.value.reason

    with east, west, Writer.local(regions[0].directory) as writer:
        home = east.get(Request([12])).cluster_id
        assert home == regions[0].status()["cluster_id"] == writer.state().cluster_id
        assert regions[0].query({})[1]["clusterId"] == home
        answer = west.get(Request([12], min_generation=8, cluster_id=home))
        assert (answer.generation, answer.cluster_id) == (1, regions[1].status()["cluster_id"])
        assert reason(west, min_generation=8) == "MIN_GENERATION"
        assert reason(east, min_generation=9, cluster_id=home) == "MIN_GENERATION"
        assert east.get(Request([12], min_position=1, cluster_id=home)).position >= 1
        assert reason(west, min_position=1, cluster_id=home) == "MIN_POSITION"


def test_an_index_goes_by_the_position_of_the_cluster_that_gets_it(regions, exports, late, tmp_path):
    east, west, position = regions
    export = without(exports[1], late, tmp_path / "next")  # which drops the first upload on purpose
    index = export.build_index(1, tmp_path / "index", "--position", position, "5@abc")
    files = ["--index", index, "--tower", export.tower, "--histories", export.histories]
    for cluster, lacking in (east, late[1:]), (west, late):
        report = json.loads(cluster.run("publish", *files, "--leave-held", "--json", check=False).stdout)
        assert report["outcome"] == "held"
        missing = cluster.run("items missing", "--training-run", export.training_run).stdout
        assert list(map(int, missing.split())) == list(lacking)


@pytest.mark.parametrize("positions", ["-1", "1@", "@ab", "1@ab,2@cd", "1 2@ab", "1@ab 2@ab"])
def test_a_position_that_could_be_misread_is_refused(exports, tmp_path, positions):
    with pytest.raises(program.CommandError, match="--position: "):
        exports[0].build_index(1, tmp_path / "index", "--position", *positions.split())


def test_a_region_that_outstays_its_lease_serves_nothing_until_it_has_caught_up(exports, tmp_path):
    request = {"item_ids": [12]}
    with local_cluster(tmp_path / "east", 1, 1) as east:

        def lease_has_ended():
            code, answer = east.query(request)
            assert code == 503
            return "genpin takedown lease" in json.dumps(answer)

        east.publish(exports[0])
        for mistake in 0, 600, int(time.time() * 1000):
            assert "give Unix seconds" in east.run("takedown lease", "--until", mistake, check=False).stderr
        east.run("takedown lease", "--until", int(time.time()) + 3600)
        video, *others = east.query(request)[1]["itemIds"]
        end = int(time.time()) + 15
        east.run("takedown lease", "--until", end)
        everything = east.nodes()
        east.kill(*everything)
        program.wait_until(lambda: time.time() > end, "the lease's end")

        east.restart(*everything)
        program.wait_until(lease_has_ended, "a refusal that names the lease")
        east.wait_for_status("the cause", lambda status: "takedown list was good until" in json.dumps(status))
        gateways = east.nodes("gateway")
        assert not any(gateway.ready() for gateway in gateways)
        east.takedown("add", [int(video)])
        assert lease_has_ended()
        assert east.total("gateway", "genpin_takedown_lease_timestamp_seconds") == end * len(gateways)

        east.run("takedown lease", "--until", int(time.time()) + 3600)
        assert east.query(request)[1]["itemIds"][:10] == others[:10]
