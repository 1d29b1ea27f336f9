"""Commands read ordinary files alike, refuse bad ones by row, and leave nothing half-written."""

import gzip
import hashlib
import json
import signal
import subprocess
import tarfile
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import program
from harness.cluster import local_cluster
from harness.export import Export

ROWS, DIM = 5000, 12
RNG = np.random.default_rng(0)
# Every value is exact in float16, so all widths must give the same index.
VECTORS = RNG.standard_normal((ROWS, DIM)).astype(np.float16).astype(np.float32)
IDS = np.concatenate([[0, -1, 2**53 + 1, 2**63 - 1, -(2**63)], RNG.integers(-(2**63), 2**63 - 1, ROWS - 5)])
SMALL_IDS = RNG.permutation(ROWS) - 100


def arguments(directory, *inputs):
    return ["index", "build", *inputs, "--training-run", "run", "--shards", 3, "--out", directory / "index"]


def digest(ids, vectors):
    order = np.argsort(ids)
    return hashlib.sha256(ids[order].tobytes() + vectors.reshape(len(ids), -1)[order].tobytes()).hexdigest()


def content(directory):
    """A digest of the ids and vectors in the index. Each build deals them to shards in another way."""

    entry = np.dtype([("name", "S40"), ("flags", "<u8"), ("offset", "<u8"), ("size", "<u8")])

    def section(name, dtype):
        for path in sorted(directory.glob("index/shard-*")):
            data = path.read_bytes()
            table = np.frombuffer(data, entry, int.from_bytes(data[16:24], "little"), offset=24)
            for _, _, offset, size in table[table["name"] == name]:
                yield np.frombuffer(data[offset : offset + size], dtype)

    rows = np.concatenate([*section(b"rows", "<f4"), *section(b"rows.float16", "<f2")], dtype="<f4")
    return digest(np.concatenate([*section(b"ids", "<i8")]), rows)


def build(directory, *inputs):
    program.genpin(*arguments(directory, *inputs))
    return content(directory)


def refusal(directory, *inputs):
    before = set(directory.iterdir())
    result = program.genpin(*arguments(directory, *inputs), check=False)
    assert result.returncode == 1, result.stderr
    assert set(directory.iterdir()) == before
    return result.stderr


def npy(directory, vectors=VECTORS, ids=IDS):
    np.save(directory / "vectors.npy", vectors)
    np.save(directory / "ids.npy", ids)
    return "--vectors", directory / "vectors.npy", "--ids", directory / "ids.npy"


def parquet(directory, columns, **options):
    pq.write_table(pa.table(columns), directory / "items.parquet", **options)
    return "--vectors", directory / "items.parquet"


def changed(array, row, value):
    copy = array.copy()
    copy[row] = value
    return copy


@pytest.fixture(scope="module")
def expected():
    return digest(IDS, VECTORS)


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("dtype", ["<f2", ">f2", "<f4", ">f4", "<f8", ">f8"])
def test_npy_vectors(tmp_path, expected, dtype, order):
    assert build(tmp_path, *npy(tmp_path, VECTORS.astype(dtype, order))) == expected


@pytest.mark.parametrize(
    "ids", [IDS.astype(">i8"), IDS.astype("<u8"), IDS[:, None]], ids=["big", "unsigned", "column"]
)
def test_npy_ids(tmp_path, expected, ids):
    assert build(tmp_path, *npy(tmp_path, ids=ids)) == expected


@pytest.mark.parametrize("dtype", ["<i4", ">i4", "<i2"])
def test_narrow_ids_keep_their_sign(tmp_path, dtype):
    wide = build(tmp_path, *npy(tmp_path, ids=SMALL_IDS))
    assert build(tmp_path, *npy(tmp_path, ids=SMALL_IDS.astype(dtype))) == wide


def test_ids_that_change_sign_are_pointed_out(tmp_path):
    result = program.genpin(*arguments(tmp_path, *npy(tmp_path, ids=IDS.astype("<u8"))))
    assert f"{np.count_nonzero(IDS < 0)} unsigned ids are 2^63 or more" in result.stderr


def spark_vectors(dense=1):
    fields = [
        ("type", pa.int8()),
        ("size", pa.int32()),
        ("indices", pa.list_(pa.int32())),
        ("values", pa.list_(pa.float64())),
    ]
    return pa.array([{"type": dense, "values": row} for row in VECTORS.tolist()], pa.struct(fields))


LISTS = pa.array(list(VECTORS))
TABLES = {
    "pandas": {"__index_level_0__": np.arange(ROWS), "id": IDS, "embedding": list(VECTORS.astype("f8"))},
    "id beside words": {"id": IDS, "title": ["Up"] * ROWS, "score": [0.5] * ROWS, "v": LISTS},
    "other columns": {"year": [2013] * ROWS, "tags": [["a"]] * ROWS, "v": LISTS, "item_id": IDS},
    "fixed size": {"id": IDS.astype("u8"), "v": LISTS.cast(pa.list_(pa.float32(), DIM))},
    "large lists, string ids": {"id": IDS.astype(str), "v": LISTS.cast(pa.large_list(pa.float32()))},
    "halves": {"id": IDS, "v": list(VECTORS.astype("f2"))},
    "tensor": {"id": IDS, "v": pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS)},
    "capitals": {"id": np.arange(ROWS), "ITEM_ID": IDS, "v": LISTS},
    "no rival": {"clip": IDS, "live": IDS > 0, "day": np.zeros(ROWS, "datetime64[D]"), "v": LISTS},
    "Spark ML": {"id": IDS, "features": spark_vectors()},
}


@pytest.mark.parametrize("name", TABLES)
def test_parquet_file(tmp_path, expected, name):
    assert build(tmp_path, *parquet(tmp_path, TABLES[name], row_group_size=4500)) == expected


def test_parquet_directory_as_spark_writes_it(tmp_path, expected):
    table, parts = pa.table({"id": IDS, "v": LISTS}), tmp_path / "items"
    for day, first, rows in [(1, 0, 0), (2, 0, 1234), (3, 1234, ROWS)]:
        (parts / f"day={day}").mkdir(parents=True)
        pq.write_table(table.slice(first, rows), parts / f"day={day}/part-00000.snappy.parquet")
    (parts / "_temporary").mkdir()
    for name in ("_SUCCESS", "day=2/.part-00000.snappy.parquet.crc", "_temporary/part-00001.parquet"):
        (parts / name).write_text("not data")
    assert build(tmp_path, "--vectors", parts, "--ids", parts) == expected


def test_parquet_columns_are_not_guessed(tmp_path, expected):
    inputs = parquet(tmp_path, {"author": SMALL_IDS, "video": IDS, "old": list(-VECTORS), "new": LISTS})
    assert "--id-column" in refusal(tmp_path, *inputs)
    assert "--vector-column" in refusal(tmp_path, *inputs, "--id-column", "video")
    assert build(tmp_path, *inputs, "--id-column", "video", "--vector-column", "new") == expected


def decimals(values, kind):
    return pa.array([Decimal(value) for value in values.tolist()], kind)


ID_TYPES = {
    "categorical": (IDS, pa.array(IDS.astype(str)).dictionary_encode()),
    "categorical integers": (IDS, pa.array(IDS).dictionary_encode()),
    "string view": (IDS, pa.array(IDS.astype(str).tolist(), pa.string_view())),
    "decimal": (IDS, decimals(IDS, pa.decimal128(38, 0))),
    "decimal with a scale": (IDS, decimals(IDS, pa.decimal128(38, 18))),
    "unsigned as decimal": (IDS, decimals(IDS.astype("u8"), pa.decimal128(20, 0))),
    "narrow decimal": (SMALL_IDS, decimals(SMALL_IDS, pa.decimal32(9, 2))),
    "double": (SMALL_IDS, SMALL_IDS.astype("f8")),
    "float": (SMALL_IDS, SMALL_IDS.astype("f4")),
}


@pytest.mark.parametrize("name", ID_TYPES)
def test_item_id_is_read_whatever_its_type(tmp_path, name):
    ids, column = ID_TYPES[name]
    inputs = parquet(tmp_path, {"item_id": column, "rank": np.arange(ROWS), "v": LISTS})
    assert build(tmp_path, *inputs) == digest(ids, VECTORS)


def test_the_build_says_what_it_read(tmp_path):
    said = program.genpin(*arguments(tmp_path, *parquet(tmp_path, {"clip": IDS, "v": LISTS}))).stderr
    assert f"Read {ROWS} rows: ids from column clip of " in said and "vectors from column v of " in said


RANK = {"rank": np.arange(ROWS)}
RANGE_INDEX = {"pandas": json.dumps({"index_columns": [{"kind": "range", "name": "clip", "start": 7}]})}
UNCLEAR_TABLES = {
    "binary item_id": ({"item_id": [b"a"] * ROWS, **RANK, "v": LISTS}, "column item_id is binary"),
    "a rival of another type": ({"clip": [b"a"] * ROWS, **RANK, "v": LISTS}, "cannot tell the ids"),
    "two usual names": ({"id": SMALL_IDS, "video_id": IDS, "v": LISTS}, "cannot tell the ids"),
    "id beside a named id": ({"id": SMALL_IDS, "movieId": IDS, "v": LISTS}, "cannot tell the ids"),
    "id beside numbers": ({"id": SMALL_IDS, "movie": IDS, "v": LISTS}, "cannot tell the ids"),
    "id beside digits": ({"id": SMALL_IDS, "movie": IDS.astype(str), "v": LISTS}, "cannot tell the ids"),
    "unnamed index": ({"__index_level_0__": IDS, **RANK, "v": LISTS}, "cannot tell the ids"),
    "unstored index": (pa.table({**RANK, "v": LISTS}, metadata=RANGE_INDEX), "reset_index"),
    "integer embedding": ({"id": IDS, "embedding": [[1]] * ROWS, "v": LISTS}, "cannot tell the vectors"),
    "matrices": (
        {"id": IDS, "v": pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS.reshape(ROWS, 3, 4))},
        "flat lists",
    ),
}


@pytest.mark.parametrize("name", UNCLEAR_TABLES)
def test_no_other_column_stands_in(tmp_path, name):
    columns, cause = UNCLEAR_TABLES[name]
    assert cause in refusal(tmp_path, *parquet(tmp_path, columns))


TABLE = pa.table({"id": IDS, "v": LISTS})
FIRST, REST = TABLE.slice(0, 2500), TABLE.slice(2500)
SPARK_PART = "part-00000-3f2b8c1e-7a4d-4e0b-9c55-0d6f1a2b3c4d-c000.snappy.parquet"


def tree(directory, entries):
    """Writes tables as Parquet, and None as an empty file."""
    for name, table in entries.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).touch() if table is None else pq.write_table(table, directory / name)
    return directory


def test_linked_partitions_are_read_once(tmp_path, expected):
    tree(tmp_path, {"items/day=1/a": FIRST, f"other/day=2/{SPARK_PART}": REST, "other/_SUCCESS": None})
    for name, target in {"day=2": "../other/day=2", "latest": "day=2", "loop": "."}.items():
        (tmp_path / "items" / name).symlink_to(target)
    assert build(tmp_path, "--vectors", tmp_path / "items") == expected
    (tmp_path / "other").rename(tmp_path / "unmounted")
    assert "day=2 is a link to nothing" in refusal(tmp_path, "--vectors", tmp_path / "items")


BAD_DIRECTORIES = {
    "running job": ({"_temporary/0/task/b": None}, "unfinished"),
    "running append": ({"_SUCCESS": None, "_temporary/0/task/b": REST}, "would be left out"),
    "failed job": ({f"day=2/{SPARK_PART}": REST}, "no _SUCCESS"),
    "uncommitted job": ({"_started_12": None, "_committed_11": None}, "not committed"),
    "lost part": ({"_SUCCESS": None, ".part-1.parquet.crc": None}, "part that is missing"),
    "copy under way": ({"b._COPYING_": REST}, "being copied"),
    "hidden partition": ({"_day=2/b": REST}, "would be left out"),
    "Delta table": ({"b": REST, "_delta_log/0.json": None}, "table's log"),
    "other columns": ({"b": REST.append_column("item_id", [np.arange(2500)])}, "same columns"),
    "summary of more parts": ({"_metadata": TABLE}, "counts 5000 rows, but the parts hold 2500"),
}


@pytest.mark.parametrize("name", BAD_DIRECTORIES)
def test_a_directory_that_may_lack_rows(tmp_path, name):
    entries, cause = BAD_DIRECTORIES[name]
    assert cause in refusal(tmp_path, "--vectors", tree(tmp_path / "items", {"a": FIRST, **entries}))


def test_parts_of_unclear_order_are_not_paired_with_another_file(tmp_path):
    parts = tree(tmp_path / "items", {"part.2.parquet": FIRST, "part.10.parquet": REST})
    assert "different orders" in refusal(tmp_path, "--vectors", parts, "--ids", npy(tmp_path)[3])
    build(tmp_path, "--vectors", parts)


def test_parts_joined_into_one_file(tmp_path):
    for name, table in {"a": FIRST, "b": REST}.items():
        pq.write_table(table, tmp_path / name, compression="none", use_dictionary=False)
    (tmp_path / "merged").write_bytes((tmp_path / "a").read_bytes() + (tmp_path / "b").read_bytes())
    assert "joined end to end" in refusal(tmp_path, "--vectors", tmp_path / "merged")


@pytest.mark.parametrize("counts", [1, 2], ids=["file", "row group"])
def test_a_part_whose_footer_disagrees_with_itself(tmp_path, counts):
    parts = tree(tmp_path / "items", {"a": FIRST, "b": REST})
    # In Thrift's encoding, 2,500 rows in the file, each column of ids and the group. These become 2,432 or 0.
    head, *middle, tail = (parts / "b").read_bytes().split(b"\x16\x88\x27")
    fields = [b"\x16\x80\x00" if counts == 1 else b"\x16\x80\x26"] + [b"\x16\x88\x27"] * len(middle)
    if counts == 2:
        fields[-1] = fields[0]
    (parts / "b").write_bytes(head + b"".join(map(bytes.__add__, fields, [*middle, tail])))
    assert "counts" in refusal(tmp_path, "--vectors", parts)


def test_sizes_past_the_limits(tmp_path):
    wide = np.ones((3, 70_000), "f4")
    assert "8192 dimensions" in refusal(tmp_path, *npy(tmp_path, wide, IDS[:3]))
    assert "8192 dimensions" in refusal(tmp_path, *parquet(tmp_path, {"id": IDS[:3], "v": list(wide)}))
    inputs = npy(tmp_path)
    for path, dtype in (inputs[1], "f2"), (inputs[3], "i1"):  # sparse files
        np.lib.format.open_memmap(path, "w+", dtype, (2**32, 1))
    assert "4294967295 items" in refusal(tmp_path, *inputs)


BAD_NPY = {
    "duplicate": (VECTORS, changed(IDS, 4321, IDS[17]), "row 4321 is a duplicate of row 17"),
    "NaN": (changed(VECTORS, (4321, 5), np.nan), IDS, "row 4321"),
    "infinite half": (changed(VECTORS, (ROWS - 1, 0), np.inf).astype("f2"), IDS, f"row {ROWS - 1}"),
    "too large for float32": (changed(VECTORS.astype("f8"), (7, 1), 1e300), IDS, "row 7 "),
    "fewer ids": (VECTORS, IDS[:4000], "row 4000 has no id"),
    "fewer vectors": (VECTORS[:4000], IDS, "row 4000 has no vector"),
    "float ids": (VECTORS, IDS.astype("f8"), "not ids"),
    "string ids": (VECTORS, IDS.astype(str), "dtype is <U"),
    "three axes": (VECTORS.reshape(ROWS, 3, 4), IDS, "shape"),
    "empty": (VECTORS[:0], IDS[:0], "empty"),
}


@pytest.mark.parametrize("name", BAD_NPY)
def test_bad_npy(tmp_path, name):
    vectors, ids, cause = BAD_NPY[name]
    message = refusal(tmp_path, *npy(tmp_path, vectors, ids))
    assert cause in message and ".npy" in message


BAD_TABLES = {
    "null id": (changed(IDS.tolist(), 4600, None), LISTS, "row 4600 has no id"),
    "word as id": (changed(IDS.astype(str), 4600, "abc"), LISTS, "row 4600"),
    "rounded double": (changed(SMALL_IDS.astype("f8"), 4600, 2**53), LISTS, "row 4600: the id"),
    "rounded float": (changed(SMALL_IDS.astype("f4"), 4600, 2**24), LISTS, "row 4600: the id"),
    "fraction": (decimals(changed(SMALL_IDS / 1, 4600, 0.5), pa.decimal128(9, 1)), LISTS, "row 4600"),
    "null vector": (IDS, changed(list(VECTORS), 4600, None), "row 4600 has no vector"),
    "null value": (IDS, changed(VECTORS.tolist(), 4600, [None] * DIM), "row 4600 has a null"),
    "short vector": (IDS, changed(list(VECTORS), 4600, VECTORS[0, :5]), "row 4600 has 5 values"),
    "NaN": (IDS, list(changed(VECTORS, (4600, 2), np.nan)), "row 4600"),
    "sparse": (IDS, spark_vectors(dense=0), "row 0 has no dense vector"),
}


@pytest.mark.parametrize("name", BAD_TABLES)
def test_bad_parquet(tmp_path, name):
    ids, vectors, cause = BAD_TABLES[name]
    message = refusal(tmp_path, *parquet(tmp_path, {"id": ids, "v": vectors}, row_group_size=4500))
    assert cause in message and "items.parquet" in message


@pytest.mark.parametrize("kind", ["npy", "parquet"])
def test_a_truncated_file_is_named(tmp_path, kind):
    inputs = npy(tmp_path) if kind == "npy" else parquet(tmp_path, {"id": IDS, "v": LISTS})
    inputs[1].write_bytes(inputs[1].read_bytes()[:50_000])
    assert str(inputs[1]) in refusal(tmp_path, *inputs)


@pytest.mark.parametrize("text", ["{}", "{}\n", "\ufeff{}\r\n"])
def test_vectors_keep_the_run_that_their_export_names(tmp_path, expected, text):
    for inputs in npy(tmp_path), ("--vectors", f"{tree(tmp_path / 'items', {'a': TABLE})}/"):
        (tmp_path / "training_run.txt").write_bytes(text.format("earlier").encode())
        assert 'from training run "earlier", not "run"' in refusal(tmp_path, *inputs)
        (tmp_path / "training_run.txt").write_bytes(text.format("run").encode())
        assert build(tmp_path, *inputs) == expected


def test_a_catalog_must_have_the_expected_size(tmp_path, expected):
    for count in ROWS - 1, ROWS + 1:
        said = refusal(tmp_path, *npy(tmp_path), "--expect-items", count)
        assert f"has {ROWS} items, but --expect-items is {count}" in said
    assert build(tmp_path, *npy(tmp_path), "--expect-items", ROWS) == expected


def test_item_shards_has_each_rows_shard(tmp_path):
    build(tmp_path, *npy(tmp_path))
    shards = np.load(tmp_path / "index/item_shards.npy")
    assert (shards.dtype, shards.shape, set(shards)) == (np.uint16, (ROWS,), {0, 1, 2})


def test_a_failed_build_keeps_the_earlier_index(tmp_path):
    earlier = build(tmp_path, *npy(tmp_path))
    refusal(tmp_path, *npy(tmp_path, changed(VECTORS, 9, np.nan)))
    assert content(tmp_path) == earlier
    assert build(tmp_path, *npy(tmp_path, -VECTORS)) != earlier


def test_other_files_in_the_output_are_never_deleted(tmp_path):
    build(tmp_path, *npy(tmp_path))
    (tmp_path / "index/notes.txt").write_text("mine")
    assert "notes.txt" in refusal(tmp_path, *npy(tmp_path))
    assert (tmp_path / "index/notes.txt").read_text() == "mine"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_build_leaves_no_index(tmp_path, number):
    inputs = npy(tmp_path, RNG.standard_normal((300_000, 64), np.float32), np.arange(300_000))
    process = program.start(*arguments(tmp_path, *inputs))
    process.stderr.readline()
    process.send_signal(signal.SIGSTOP)
    assert "another build" in refusal(tmp_path, *inputs)
    process.send_signal(number)
    process.send_signal(signal.SIGCONT)
    assert program.finish(process, check=False).returncode != 0
    assert not (tmp_path / "index").exists()
    if number == signal.SIGKILL:  # which leaves a hidden directory for the next build to remove
        build(tmp_path, *npy(tmp_path))
    assert not list(tmp_path.glob(".*"))


def test_takedowns_come_from_a_spreadsheet_or_standard_input(cluster, tmp_path):
    def takedown(action, data, *flags):
        command = [program.GENPIN, "takedown", action, "--cluster", cluster.directory, *flags]
        return subprocess.run(
            command, input=data, capture_output=True, env=program.ENVIRONMENT
        ).stderr.decode()

    sheet = "Titel;Item ID\r\nKäse;12\r\n;\r\nb;34\r\nc;12\r\nd;56\r\n"
    (tmp_path / "ids.csv").write_text(sheet, encoding="cp1252")
    said = cluster.run("takedown add", "--file", tmp_path / "ids.csv").stderr
    assert "Read 4 ids from column Item ID, 3 of them distinct." in said
    assert "Read 2 ids" in takedown("add", b"7\r8")
    assert "Read 1 id" in takedown("remove", gzip.compress(b"34\n"), "--file", "-")
    assert "Read 1 id" in takedown("add", '"ITEM_ID"\t"Views"\r\n"9"\t300\r\n'.encode("utf-16"), "-")
    assert cluster.run("takedown list").stdout.split() == ["7", "8", "9", "12", "56"]


def test_a_list_under_another_header_is_refused_with_the_command_that_takes_it(start_cluster, tmp_path):
    cluster, path = start_cluster(1, 1), tmp_path / "Jo's list.csv"
    path.write_text("Top 10\nAdvertisers' videos\n7\n")
    refused = cluster.run("takedown add", "--id-column", "clip", "--file", path, "--", -3, check=False)
    assert refused.returncode == 1 and refused.stderr.startswith("genpin: NO ITEM WAS TAKEN DOWN")
    assert "--id-column" in cluster.run("takedown add", "--file", path, check=False).stderr
    assert cluster.run("takedown list").stdout == ""
    subprocess.run(refused.stderr.splitlines()[-1], shell=True, check=True, env=program.ENVIRONMENT)
    assert cluster.run("takedown list").stdout.split() == ["-3", "7"]


@pytest.mark.parametrize("index", ["new", "format-2"])
def test_takedown_add_says_how_many_the_catalog_has(tmp_path, index):
    with tarfile.open(Path(__file__).with_name("stored") / "format-2.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    export = Export(tmp_path / "export")
    if index == "new":
        export.build_index(2, tmp_path / "new")
    with local_cluster(tmp_path / "cluster", 2, 1) as cluster:
        flags = ["--tower", export.tower, "--histories", export.histories]
        cluster.run("publish", *flags, "--index", tmp_path / ("new" if index == "new" else "index"))
        ids = np.load(export.ids)
        said = cluster.run("takedown add", "--", *ids[1:], ids[1], -5).stderr
        assert f"has {len(ids) - 1} of the {len(ids)}. It lacks -5," in said
