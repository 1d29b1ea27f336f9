"""0.7.0 let one name have several spellings and types. stored/make_doubts.py says what this store has."""

import re
import shlex

import pytest
from stored.make_doubts import publish_with, table
from stored.make_store import CATALOG, USER
from test_stored_formats import STORED, unpack

from genpin import Writer
from harness.cluster import local_cluster
from harness.program import CommandError, wait_until

ALL = set(CATALOG.tolist())
NEXT = {"age_rating": 0, "creator": 0, "top_score": 0, "zone": 0, "views": 0}


@pytest.fixture
def cluster(tmp_path):
    with local_cluster(unpack(STORED / "doubts-0.7.0.tar.xz", tmp_path), 2, 1, hosts=1) as cluster:
        cluster.wait_for_status("the doubts", lambda status: "--same topScore" in str(status["problems"]))
        yield cluster


def ids(cluster, **fields):
    answer = wait_until(lambda: (reply := cluster.query(USER | fields))[0] == 200 and reply[1], "an answer")
    return set(map(int, answer["itemIds"]))


def having(cluster, attribute, value, **fields):
    return ids(cluster, filter=[{"attribute": attribute, "any_of_ints": [value]}], **fields)


def test_it_serves_whole_takes_writes_and_publishes_once_it_is_settled(cluster):
    assert ids(cluster) == ids(cluster, model="wide") == having(cluster, "views", 0) == ALL
    assert having(cluster, "age_rating", 18) == {100} and having(cluster, "creator", 7) == {102}

    # B2556: `default` lacks `Zone`, and `wide` has it beside `zone`.
    cluster.run("items set", *table(cluster, [103], Zone=5, AgeRating=16))
    assert having(cluster, "Zone", 5, model="wide") == having(cluster, "age_rating", 16) == {103}
    assert having(cluster, "zone", 0) == having(cluster, "zone", 0, model="wide") == ALL

    shown = cluster.run("schema show")
    assert shown.stdout.split() == ["views=int64"]
    commands = set(re.findall("`genpin schema declare (.*?)`", shown.stderr))
    assert commands == {
        "age_rating=int64 --same AgeRating",
        "creator=int64",
        "top_score=int64 --same topScore",
        "zone=int64 --separate Zone",
    }
    with pytest.raises(CommandError, match="genpin schema declare age_rating=int64 --same AgeRating"):
        publish_with(cluster, 4, **NEXT)
    assert "such as 102" in cluster.run("schema declare", "creator=string", check=False).stderr
    for command in commands:
        cluster.run("schema declare", *shlex.split(command))
    cluster.run("schema declare", "top_score=int64", "--separate", "topScore")

    publish_with(cluster, 5, **NEXT)
    cluster.wait_for_status("no problem", lambda status: not status["problems"])
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes([104], {"AgeRating": [18], "Zone": [5]})
    assert having(cluster, "age_rating", 18) == {100, 104} and having(cluster, "creator", 7) == {102}
    assert having(cluster, "top_score", 0) == having(cluster, "zone", 0) == ALL
    assert having(cluster, "Zone", 5, model="wide") == {103, 104}


def test_an_old_generation_stops_taking_a_separate_spellings_writes(cluster):
    """B2552."""
    assert having(cluster, "top_score", 4) == {101}
    cluster.run("items set", *table(cluster, [102], top_score=5))
    cluster.run("items set", *table(cluster, [102, 103], topScore=4))
    for word, taken in ("--separate", set()), ("--same", {101, 102, 103}), ("--separate", set()):
        cluster.run("schema declare", "top_score=int64", word, "topScore")
        assert having(cluster, "top_score", 4) == taken

    def is_separate():
        return having(cluster, "top_score", 5) == {102} and having(cluster, "top_score", 0) == ALL - {102}

    assert is_separate()
    cluster.run("items set", *table(cluster, [104], topScore=4))
    assert is_separate()
    cluster.run("rollback", "--to", 2, "--accept-cost")
    assert is_separate()
    replicas = cluster.nodes("replica")
    cluster.kill(*replicas)
    cluster.restart(*replicas)
    assert is_separate()


def test_a_rollback_gets_each_change_or_else_passes_no_condition_or_cap(cluster):
    with Writer.local(cluster.directory) as writer, pytest.warns(UserWarning, match="string in generation 2"):
        writer.set_attributes([103, 104], {"creator": [8, None], "age_rating": [18, 0]})
    cluster.run("rollback", "--to", 2, "--accept-cost")

    assert ids(cluster) == ALL and having(cluster, "AgeRating", 18) == {100, 103}
    blocks = {"filter": [{"attribute": "creator", "none_of": ["7"], "allow_missing": True}]}
    for fields in blocks, {"cap": {"attribute": "creator", "most": 2000}}:
        assert ALL - ids(cluster, **fields) == {102, 103}
        assert "cannot hold" in str(cluster.query(USER | fields | {"explain_item_id": 102}))
