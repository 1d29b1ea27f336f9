"""Each value means the same by every way into the cluster and every way of asking, or is refused."""

import asyncio
import itertools
import json
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from arms import model
from pyarrow import feather
from towers import DIM

from genpin import AsyncClient, Client, Condition, Refused, Request, Writer, _attribute_values, hash_id
from genpin._attribute_values import encode_attributes
from genpin._loaded import embed_batch
from genpin.v1.items_pb2 import AttributeValue
from harness.cluster import local_cluster
from harness.program import wait_until

# A float becomes a time once it is given one, so "moment" is apart from "real".
TYPES = {"whole": -7, "real": -0.5, "moment": -0.5, "word": "-", "words": ["-"]}
THEN, SECONDS = datetime(2020, 1, 31, 12, tzinfo=UTC), 1_580_472_000
NEW_IDS = itertools.count(10**6)

# The attribute, the value with a type and in CSV, and what it means. None means that it must be refused.
VALUES = [
    ("whole", pa.array([THEN], pa.timestamp("ns")), "2020-01-31 12:00:00", [SECONDS]),
    ("whole", pa.array([THEN + timedelta(seconds=0.5)]), "2020-01-31 12:00:00.5", None),
    ("whole", pa.array([date(1970, 1, 2)]), "1970-01-02", [86_400]),
    ("whole", pa.array([timedelta(seconds=20)]), "20.0", [20]),
    ("whole", pa.array([Decimal(2**63 + 5)]), f"{2**63 + 5}", [5 - 2**63]),
    ("whole", pa.array([7], pa.decimal32(5, 0)), "7", [7]),
    ("whole", pa.array([2**60 + 1]), f"{2**60 + 1}", [2**60 + 1]),
    ("whole", pa.array([2], pa.int8()).view(pa.bool8()), "true", [1]),
    ("whole", pa.array([2.0**60]), "4.81516E+11", None),
    ("whole", pa.array([123456789.0], pa.float32()), "12.000", None),
    (
        "moment",
        pa.array([SECONDS * 10**9 + 5 * 10**8], "timestamp[ns]"),
        "2020-01-31 13:00:00.5+01",
        [SECONDS + 0.5],
    ),
    ("real", pa.array([Decimal("4.70")], pa.decimal32(3, 2)), "4.70", [4.7]),
    ("real", pa.array([2.0**25], pa.float32()), "3.3554432e7", [2**25]),
    ("word", pa.array([" DE"]).dictionary_encode(), '" DE"', [" DE"]),
    ("word", pa.array(["NA"]), '"NA" ', ["NA"]),
    ("word", pa.array([np.nan]), "", []),
    ("word", pa.array([["US", "DE"]]), '"[""US"", ""DE""]"', None),
    ("words", pa.array(['["US", "DE"]'], pa.json_()), '"[""US"", ""DE""]"', ["US", "DE"]),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    export = model(tmp_path_factory.mktemp("awkward"), 0)
    pq.write_table(pa.table({"item_id": [0]} | {name: [it] for name, it in TYPES.items()}), export.attributes)
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1) as cluster:
        cluster.publish(export)
        cluster.wait_until_ready()
        yield cluster


def add(cluster, directory, way, name, cell):
    """A new item with that cell and its position, or None if it is refused for the cell."""
    item, vectors, path = next(NEW_IDS), np.ones((1, DIM), np.float32) / DIM**0.5, directory / "attributes"
    with Writer.local(cluster.directory) as writer:
        if way == "writer":
            try:
                return item, writer.add_unsealed("run0", [item], vectors, {name: cell}).position
            except (ValueError, Refused) as error:
                assert name in str(error)
                return None
        if way == "csv":
            path.write_text(f"item_id,{name}\n{item},{cell}\n")
        else:
            way(pa.table({"item_id": [item], name: cell}), path)
        pq.write_table(pa.table({"item_id": [item], "vector": list(vectors)}), directory / "items")
        files = "--vectors", directory / "items", "--attributes", path
        done = cluster.run("items add", *files, "--training-run", "run0", "--unsealed", check=False)
        assert done.returncode == 0 or name in done.stderr
        return None if done.returncode else (item, writer.state().position)


def by_json(cluster, condition, position):
    """The items that pass, over HTTP and by the C++ client. None is a refusal."""
    code, answer = cluster.query({"item_ids": [1], "filter": [condition], "min_position": position})
    flags = "--history", 1, "--json", "--min-position", position, "--filter", json.dumps([condition])
    done = cluster.run("query", *flags, check=False)
    assert code in (200, 400), answer
    return [
        set(map(int, answer["itemIds"])) if code == 200 else None,
        None if done.returncode else set(map(int, json.loads(done.stdout).get("item_ids", []))),
    ]


def by_python(cluster, condition, position):
    requests = [Request([1], filter=[condition], min_position=position)]

    async def ask():
        async with AsyncClient.local(cluster.directory) as client:
            return await client.get_many(requests)

    with Client.local(cluster.directory) as client:
        outcomes = client.get_many(requests) + asyncio.run(ask())
    return [None if isinstance(each, Refused) else set(each.item_ids) for each in outcomes]


def reach(cluster, position):
    wait_until(lambda: cluster.query({"min_position": position})[0] == 200, "the addition to be served")
    return position


@pytest.mark.parametrize(
    ("name", "typed", "text", "meaning"), VALUES, ids=[f"{it[0]} {it[1].type}" for it in VALUES]
)
def test_a_cell_has_one_meaning(cluster, tmp_path, name, typed, text, meaning):
    ways = [(pq.write_table, typed), (feather.write_feather, typed), ("csv", text), ("writer", typed)]
    if not isinstance(typed, pa.ExtensionArray):
        ways.append(("writer", typed.to_numpy(zero_copy_only=False)))
    added = [add(cluster, tmp_path, way, name, cell) for way, cell in ways]
    assert [each is None for each in added] == [meaning is None] * len(ways)
    if meaning is None:
        return
    items, position = {item for item, _ in added}, reach(cluster, added[-1][1])
    bounds = dict.fromkeys(["min", "max"], *meaning[:1])
    tests = {"whole": {"any_of_ints": meaning}, "real": bounds, "moment": bounds}
    test = tests.get(name, {"any_of": meaning[-1:]} if meaning else {"none_of": ["-"]})
    for passing in by_json(cluster, {"attribute": name} | test, position):
        assert passing & items == (items if meaning else set())


@pytest.mark.parametrize("text", ['["US", null]\n', "{US,DE}", "('US',)", "{DE}", "[DE]", "[]"])
def test_the_text_of_a_list_is_never_one_of_its_members(cluster, tmp_path, text):
    cell = pa.array([text])
    assert [add(cluster, tmp_path, way, "words", cell) for way in (pq.write_table, "writer")] == [None, None]


def test_a_member_of_a_true_list_may_have_brackets(cluster, tmp_path):
    cell = pa.array([["[Music]"]])
    assert all(add(cluster, tmp_path, way, "words", cell) for way in (pq.write_table, "writer"))


@pytest.fixture
def writer_of_0_6_0(monkeypatch):
    """It sends a string, and a list of only that string, as the same bytes."""
    encode = _attribute_values._encode_cell
    monkeypatch.setattr(
        _attribute_values, "_encode_cell", lambda *cell: AttributeValue(strings=encode(*cell).strings)
    )


@pytest.mark.usefixtures("writer_of_0_6_0")
def test_an_old_writers_text_of_a_list_of_one_is_refused(cluster, tmp_path):
    assert not add(cluster, tmp_path, "writer", "words", ["[DE]"])


@pytest.mark.usefixtures("writer_of_0_6_0")
def test_an_old_writer_may_send_such_a_member_once_the_list_is_declared_as_texts(cluster, tmp_path):
    cluster.run("schema declare", "labels=strings")
    assert add(cluster, tmp_path, "writer", "labels", [["[Music]", "[Live]"]])
    assert not add(cluster, tmp_path, "writer", "labels", [["[Music]"]])
    cluster.run("schema declare", "labels=texts")
    assert add(cluster, tmp_path, "writer", "labels", [["[Music]"]])


def test_an_unsigned_integer_never_wraps_into_a_float(cluster, tmp_path):
    cell = pa.array([2**64 - 1], pa.uint64())
    assert [add(cluster, tmp_path, way, "real", cell) for way in (pq.write_table, "writer")] == [None, None]


def test_a_condition_has_one_meaning(cluster, tmp_path):
    (early, _), (late, position) = (
        add(cluster, tmp_path, "writer", "whole", [it]) for it in (SECONDS, 2**60 + 1)
    )
    reach(cluster, position)
    for in_python, in_json, meaning in [
        ({"max": np.datetime64("2020-01-31T12", "ns")}, {"max": SECONDS}, {early}),
        ({"max": np.timedelta64(SECONDS * 10**9 - 10**9, "ns")}, {"max": SECONDS - 1}, set()),
        ({"min": THEN, "max": 2**63 - 1}, {"min": SECONDS, "max": 2**63 - 1}, {early, late}),
        ({"any_of": pa.chunked_array([[2**60 + 1]])}, {"any_of_ints": [2**60 + 1]}, {late}),
        ({"min": 2**60 + 2}, {"min_int": 2**60 + 2}, set()),
        ({"min": 2**60 + 1, "none_of": [5]}, {"min_int": 2**60 + 1, "none_of_ints": [5]}, {late}),
        ({"max": 2**60}, {"max": 2**60}, {early}),
        ({"max": 2.0**60}, {"max": 2.0**60}, None),
        ({"any_of": [], "none_of": [5]}, {"any_of_ints": [], "none_of_ints": [5]}, None),
    ]:
        answers = by_json(cluster, {"attribute": "whole"} | in_json, position)
        answers += by_python(cluster, Condition("whole", **in_python), position)
        assert [None if each is None else each & {early, late} for each in answers] == [meaning] * 4, in_json


@pytest.mark.parametrize(
    "tests",
    [
        '"min": 1.8800000000000001E+18',
        '"min": 1880000000000000100.0',
        '"min": 1880000000000000100',
        '"any_of_ints": null, "none_of_ints": [5], "min": null',
        '"any_of": null, "none_of": null, "any_of_ints": null, "none_of_ints": [5]',
        '"any_of": [], "none_of": [], "any_of_ints": [], "none_of_ints": [5]',
    ],
)
def test_json_that_could_mean_another_condition_is_refused(cluster, tests):
    conditions = f'[{{"attribute": "whole", {tests}}}]'
    done = cluster.run("query", "--history", 1, "--filter", conditions, check=False)
    assert done.returncode != 0 and ("as min_int" if '"min": 1' in tests else "empty list") in done.stderr


class Series(list):
    """As much of pandas's as the writer reads. It is its own index's only level."""

    nlevels = 1

    def __init__(self, values, index=None, name=None):
        super().__init__(values)
        self.index, self.name, self.dtype = index, name, np.asarray(values).dtype

    def equals(self, other):
        return self == other

    def get_level_values(self, _):
        return self


@pytest.mark.parametrize("name", ["item_id", None])
def test_a_column_whose_index_has_the_ids_must_have_their_order(name):
    ages = {"age": Series([18, 6], Series([8, 7], name=name))}
    assert encode_attributes(ages, np.array([8, 7]))["age"][0].ints == [18]
    with pytest.raises(ValueError, match="index of ids"):
        encode_attributes(ages, np.array([7, 8]))


@pytest.mark.parametrize(
    ("labels", "ids"),
    [(["8", "7"], [8, 7]), ([b"8.0", b"7.0"], [8, 7]), (["b", "a"], [hash_id("b"), hash_id("a")])],
)
def test_an_index_may_have_the_ids_as_text(labels, ids):
    ages = {"age": Series([18, 6], Series(labels, name="video_id"))}
    assert encode_attributes(ages, ids)["age"][0].ints == [18]
    with pytest.raises(ValueError, match="index of ids"):
        encode_attributes(ages, ids[::-1])


def test_the_row_numbers_of_a_sorted_frame_are_no_ids():
    ids, ages = (Series(column, Series([1, 0])) for column in ([0, 1], [18, 6]))
    assert encode_attributes({"age": ages}, ids)["age"][0].ints == [18]
    assert encode_attributes({"age": ages, "item_id": ids}, [0, 1])["age"][0].ints == [18]


def embedded(ids, vectors):
    code = SimpleNamespace(embed_items=lambda *_: vectors)
    return tuple(column.tolist() for column in embed_batch(code, None, {"id": ids}, "id"))


@pytest.mark.parametrize("rows", [[0, 1], [1, 0], ["a", "b"]])
def test_the_rows_of_one_frame_must_keep_their_order(rows):
    ids, order = Series([7, 8], Series(rows)), "another order"
    ages, vectors = (Series(values, Series(rows[::-1])) for values in ([18, 6], [[1.0], [2.0]]))
    with pytest.raises(ValueError, match=order):
        encode_attributes({"age": ages}, ids)
    with pytest.raises(ValueError, match=order):
        embedded(ids, vectors)
    with pytest.raises(ValueError, match=order):
        encode_attributes({"creator": Series([1, 2], Series(rows)), "age": ages}, [7, 8])


class RangeIndex(Series):
    start, step = 0, 1


@pytest.mark.xfail(strict=True, reason="B2516: a new frame in the batch's order has the same labels")
def test_embed_may_not_return_the_unsorted_frame_for_a_sorted_batch():
    ids, stored = Series([8, 7], Series([1, 0])), Series([[7.0], [8.0]], RangeIndex([0, 1]))
    with pytest.raises(ValueError, match="another order"):
        embedded(ids, stored)


def test_embed_may_return_a_new_frame_for_a_sorted_batch():
    ids, vectors = Series([7, 8], Series([1, 0])), Series([[1.0], [2.0]], RangeIndex([0, 1]))
    rows = embedded(ids, vectors)
    assert rows == (ids, vectors)
    with pytest.raises(ValueError, match="another order"):
        encode_attributes({"age": Series([18, 6], RangeIndex([0, 1]))}, ids)


def test_vectors_whose_index_has_the_ids_must_have_their_order():
    vectors = Series([[1.0], [2.0]], Series([8, 7], name="item_id"))
    assert embedded([8, 7], vectors)[1] == vectors
    with pytest.raises(ValueError, match="index of ids"):
        embedded([7, 8], vectors)
    writer = Writer("127.0.0.1:1")
    writer.close()
    with pytest.raises(ValueError, match="index of ids"):
        writer.add_unsealed("run", [7, 8], vectors)


def test_an_attribute_in_a_frames_index_is_sent():
    class Frame(dict):
        index = SimpleNamespace(names=["item_id", "age"])

        def reset_index(self, levels):
            return self | {name: [18] for name in levels}

    assert encode_attributes(Frame(reports=[3]), np.array([7])).keys() == {"reports", "age"}
