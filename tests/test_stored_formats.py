"""What earlier releases stored still opens. Add an archive for each new format, and never change one.

An archive holds an export of tests/towers.py, its index on 2 shards, and the store of a cluster that
published it, rolled back to it as generation 2, and took item 7 down. The index of format 1 was never in
a release, and is refused.

creators-format-2.tar.xz is the store that release 5724c97 made of the hard case "creators", at 10,000 items
of 32 dimensions rounded to eighths. That release's answers lacked an item for 3 of its 400 fans.
"""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from harness.checker import check_answers
from harness.cluster import Cluster, local_cluster
from harness.export import Export
from harness.program import genpin
from harness.timeline import Publication, Takedown

STORED = Path(__file__).with_name("stored")
UNRELEASED, *ARCHIVES = sorted(STORED.glob("format-*.tar.xz"))


def unpack(path, directory):
    with tarfile.open(path) as archive:
        archive.extractall(directory, filter="data")
    return directory


@pytest.fixture(params=ARCHIVES, ids=lambda p: p.name)
def stored(request, tmp_path):
    return unpack(request.param, tmp_path)


def publish_flags(stored):
    export = Export(stored / "export")
    return ["--tower", export.tower, "--index", stored / "index", "--histories", export.histories]


def test_a_stored_generation_is_served_and_a_stored_index_published(stored):
    shutil.copytree(stored / "store", stored / "cluster/store")
    with local_cluster(stored / "cluster", 2, 1) as cluster:
        cluster.timeline.publications.append(
            Publication(str(stored / "export"), str(stored / "index"), 0, 1, "acknowledged", 2)
        )
        cluster.timeline.takedowns.append(Takedown("add", [7], 1, 2))
        cluster.wait_until_ready()
        requests = [{"item_ids": [item], "return_user_vector": True} for item in range(0, 2000, 7)]
        answers = [cluster.query(request)[1] for request in requests]
        check_answers(cluster, zip(requests, answers, strict=True)).require_pass()

        assert cluster.run("publish", *publish_flags(stored)).stdout.split() == ["3"]


def test_a_generation_of_format_2_loses_no_item_of_a_creator_before_or_after_a_rollback(tmp_path):
    stored = unpack(STORED / "creators-format-2.tar.xz", tmp_path)
    export = Export(stored / "export")
    fans = export.first_requests(400)
    shutil.copytree(stored / "store", stored / "cluster/store")
    with local_cluster(stored / "cluster", 2, 1) as cluster:
        cluster.timeline.publications.append(
            Publication(str(export.directory), str(stored / "index"), 0, 1, "acknowledged", 1)
        )

        def judge():
            cluster.wait_until_ready()
            verdict = check_answers(cluster, [(fan, cluster.query(fan)[1]) for fan in fans])
            verdict.require_pass()
            return verdict

        assert judge().recalls == [1] * len(fans)
        assert cluster.publish(export) == 2
        assert judge().generations == [2]
        assert cluster.rollback(1) == 3
        assert judge().recalls == [1] * len(fans)


def test_a_store_outside_the_directory_is_recovered_only_on_request(stored):
    cluster = Cluster(stored / "cluster", 2)
    try:
        refused = genpin(
            "cluster", "up", "--dir", cluster.directory, "--store", stored / "store", check=False
        )
        cluster.hold_ports()
        assert refused.returncode == 1 and "genpin recover" in refused.stderr
        assert not any(node.running() for node in cluster.nodes())
        cluster.restart()
        cluster.run("recover")
        cluster.wait_until_ready()
        assert (cluster.status()["serving"], len(cluster.nodes("replica"))) == (2, 2)
    finally:
        cluster.down()


def test_an_index_of_an_unknown_format_is_refused(stored, start_cluster):
    path = stored / "index/index.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format": 99}))
    result = start_cluster(2, 1).run("publish", *publish_flags(stored), check=False)
    assert result.returncode == 1
    assert "format version 99" in result.stderr


def test_a_store_with_an_index_of_format_1_keeps_its_ids_and_takedowns_through_a_rebuild(tmp_path):
    stored = unpack(UNRELEASED, tmp_path)
    shutil.copytree(stored / "store", stored / "cluster/store")
    with local_cluster(stored / "cluster", 2, 1) as cluster:
        refused = cluster.run("publish", *publish_flags(stored), check=False)
        assert refused.returncode == 1 and "format version 1" in refused.stderr

        shutil.rmtree(stored / "index")
        Export(stored / "export").build_index(2, stored / "index")
        assert cluster.run("publish", *publish_flags(stored)).stdout.split() == ["3"]
        cluster.wait_until_ready()
        found = list(map(int, cluster.query({"item_ids": [7], "count": 2000})[1]["itemIds"]))
        assert len(found) == 1999 and 7 not in found
