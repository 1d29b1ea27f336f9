"""`index build --attributes` reads Parquet as its writers save it, and names what it cannot read."""

import hashlib
import json
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import feather

from harness import program

IDS = [-1, 0, 2**63 - 1, 77]
SECTION = np.dtype([("name", "S40"), ("flags", "<u8"), ("offset", "<u8"), ("size", "<u8")])
NOON = datetime(2027, 1, 8, 12, 0, 0, 500_000, UTC)


def build(directory, attributes, *flags, ids=IDS, schema=None):
    np.save(directory / "ids.npy", ids)
    np.save(directory / "vectors.npy", np.random.default_rng(0).random((len(ids), 4), np.float32))
    items = flags or ["--vectors", directory / "vectors.npy", "--ids", directory / "ids.npy"]
    if isinstance(attributes, pa.Table):
        pq.write_table(attributes, directory / "attributes.parquet")
        attributes = directory / "attributes.parquet"
    out = ["--training-run", "run", "--shards", 1, "--out", directory / "index"]
    out += ["--schema", schema] if schema else []
    return program.genpin("index", "build", *items, "--attributes", attributes, *out, check=False)


def stored(directory, result, ids=IDS):
    """For each attribute, its type and each item's values."""
    assert result.returncode == 0, result.stderr
    data = (directory / "index/shard-00000.bin").read_bytes()
    table = np.frombuffer(data, SECTION, int.from_bytes(data[16:24], "little"), offset=24)
    sections = {name.decode(): data[offset : offset + size] for name, _, offset, size in table}
    rows = {item: row for row, item in enumerate(np.frombuffer(sections["ids"], "<i8").tolist())}
    found = {}
    for number, each in enumerate(json.loads((directory / "index/index.json").read_text())["attributes"]):
        kind = each.get("type", "STRING")
        values = np.frombuffer(sections[f"values.{number}"], "<f8" if kind == "FLOAT" else "<i8").tolist()
        starts = np.frombuffer(sections[f"starts.{number}"], "<u4").tolist() or range(len(rows) + 1)
        cells = [values[starts[rows[item]] : starts[rows[item] + 1]] for item in ids]
        kind = "TIME" if each.get("time") else kind
        found[each["name"]] = kind + "S" * each.get("list", False), cells
    return found


def text(*strings):
    return [int.from_bytes(hashlib.sha256(s.encode()).digest()[:8], "little", signed=True) for s in strings]


def test_every_type_reads_as_the_plain_one(tmp_path):
    words, lists, numbers = ["é", None, "", "é"], [["a", None, "b"], None, [], ["a"]], [1, None, 0, 1]
    as_words = "STRING", [text("é"), [], text(""), text("é")]
    as_lists = "STRINGS", [text("a", "b"), [], [], text("a")]
    as_numbers = "INT64", [[1], [], [0], [1]]
    at_noon = "TIME", [[NOON.timestamp()], [], [], []]
    strings = pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())
    integers = pa.int8(), pa.uint16(), pa.int32(), pa.uint64(), pa.decimal128(38, 0)
    cases = [
        *((pa.array(words, kind), as_words) for kind in strings),
        (pa.array(words).cast(pa.binary()), as_words),
        (pa.array(lists), as_lists),
        (pa.array(lists, pa.large_list(pa.large_string())), as_lists),
        (pa.array(lists, pa.list_(pa.dictionary(pa.int32(), pa.string()))), as_lists),
        *((pa.array(numbers, kind), as_numbers) for kind in integers),
        (pa.array([True, None, False, True]), as_numbers),
        (pa.array([2**64 - 1, 2**53 + 1, 0, 0], pa.uint64()), ("INT64", [[-1], [2**53 + 1], [0], [0]])),
        (pa.array([[1, 2]] * 4, pa.list_(pa.int16(), 2)), ("INT64S", [[1, 2]] * 4)),
        *(
            (pa.array(np.array([0.5, np.nan, np.inf, 2], kind)), ("FLOAT", [[0.5], [], [np.inf], [2]]))
            for kind in (np.float16, np.float32, np.float64)
        ),
        (pa.array([Decimal("4.70"), None, None, None]), ("FLOAT", [[4.7], [], [], []])),
        *((pa.array([NOON, None, None, None], pa.timestamp(unit)), at_noon) for unit in ("ms", "us", "ns")),
        (pa.array([NOON, None, None, None], pa.timestamp("us", "Asia/Tokyo")), at_noon),
        (pa.array([date(1970, 1, 2), None, None, None]), ("TIME", [[86_400], [], [], []])),
        (pa.array([timedelta(milliseconds=1500), None, None, None]), ("FLOAT", [[1.5], [], [], []])),
        (pa.array([None] * 4, pa.int32()), ("INT64", [[]] * 4)),
    ]
    columns = {f"{number} {cells.type}": cells for number, (cells, _) in enumerate(cases)}
    others = {"item_id": IDS, "__index_level_0__": range(4), "empty": pa.nulls(4)}
    result = build(tmp_path, pa.table(columns | others))
    assert stored(tmp_path, result) == {name: expected for name, (_, expected) in zip(columns, cases)}
    assert "column empty is left out" in result.stderr


def test_rows_are_matched_by_id_across_parts_and_row_groups(tmp_path):
    rng = np.random.default_rng(0)
    ids = np.concatenate([[-1], rng.integers(-(2**63), 2**63, 19_999)])
    listed = rng.permutation(np.concatenate([ids[:-300], np.arange(50)]))
    (tmp_path / "parts").mkdir()
    for number, part in enumerate(np.array_split(listed, 3)):
        table = pa.table(
            {"ITEM_ID": part.astype(str), "own": [[item] * (item % 3) for item in part.tolist()]}
        )
        table = table.select([1, 0]) if number else table
        pq.write_table(table, tmp_path / f"parts/{number}.parquet", row_group_size=5000)
    result = build(tmp_path, tmp_path / "parts", ids=ids)
    expected = [[item] * (item % 3) for item in ids[:-300].tolist()] + [[]] * 300
    assert stored(tmp_path, result, ids.tolist()) == {"own": ("INT64S", expected)}
    assert "300 items have no row" in result.stderr
    assert "50 rows of attributes are of no item" in result.stderr


def test_sparks_partitions_and_times_are_attributes(tmp_path):
    folders = ["day=1/lang=a%2Fb", "day=1/lang=__HIVE_DEFAULT_PARTITION__", "day=-2/lang=7", "day=3/lang=7"]
    never = datetime(9999, 12, 31, tzinfo=UTC)
    for item, folder in zip(IDS, folders):
        (tmp_path / "table" / folder).mkdir(parents=True)
        table = pa.table({"item_id": [item], "ends": [never if item else None]})
        pq.write_table(
            table, tmp_path / "table" / folder / "part.parquet", flavor="spark", store_schema=False
        )
    assert stored(tmp_path, build(tmp_path, f"{tmp_path}/table/")) == {
        "day": ("INT64", [[1], [1], [-2], [3]]),
        "lang": ("STRING", [text("a/b"), [], text("7"), text("7")]),
        "ends": ("TIME", [[never.timestamp()], [], [never.timestamp()], [never.timestamp()]]),
    }


@pytest.mark.parametrize("name", ["creator", "creator_id"])
def test_integers_with_gaps_are_integers_under_any_name_once_declared(tmp_path, name):
    columns = {"item_id": IDS, name: [5.0, None, 6.0, 5.0], "bid": [1.0] * 4, "ctr": [1.0, None, 0.5, 0]}
    by_pandas, cells = pa.table(columns, metadata={"pandas": "{}"}), [[5], [], [6], [5]]
    assert (
        f"add --schema {name}=int64, and otherwise add --schema {name}=float"
        in build(tmp_path, by_pandas).stderr
    )
    assert stored(tmp_path, build(tmp_path, by_pandas, schema=f"{name}=int64"))[name] == ("INT64", cells)
    assert stored(tmp_path, build(tmp_path, by_pandas, schema=f"{name}=float"))[name] == ("FLOAT", cells)
    assert stored(tmp_path, build(tmp_path, pa.table(columns)))[name] == ("FLOAT", cells)


def test_declarations_may_be_in_a_file_and_give_the_name(tmp_path):
    (tmp_path / "schema").write_text("age_rating=float\r\n\r\nunused=time\r\n", "utf-8-sig")
    result = build(tmp_path, pa.table({"item_id": IDS, "AgeRating": [6] * 4}), schema=tmp_path / "schema")
    assert stored(tmp_path, result) == {"age_rating": ("FLOAT", [[6]] * 4)}
    assert "NAME=TYPE" in build(tmp_path, tmp_path / "attributes.parquet", schema="age_rating").stderr


def test_the_vectors_id_column_does_not_override_the_attributes_own(tmp_path):
    pq.write_table(pa.table({"id": IDS, "embedding": np.eye(4).tolist()}), tmp_path / "items.parquet")
    table = pa.table({"id": IDS, "item_id": IDS[::-1], "a": [1, 2, 3, 4]})
    result = build(tmp_path, table, "--vectors", tmp_path / "items.parquet", "--id-column", "id")
    assert "the ids could be in id, which --id-column names, or in item_id" in result.stderr


def test_a_footer_is_not_read_again_for_each_row_group(tmp_path):
    def bytes_read(group_rows):
        pq.write_table(pa.table({"item_id": range(1000), "a": range(1000)}), tmp_path / "a", group_rows)
        before = psutil.Process().io_counters().read_chars  # also by the children that have ended
        assert build(tmp_path, tmp_path / "a").returncode == 0
        return psutil.Process().io_counters().read_chars - before

    few, many = bytes_read(1000), bytes_read(1)
    assert many - few < 200 * (tmp_path / "a").stat().st_size


def test_ordinary_text_is_not_doubted(tmp_path):
    (tmp_path / "a.csv").write_text(
        "item_id,title,end_time,rating\n0,May the 4th,43831,none\n77,Mars 2020,51136,PG\n-1,may.99,3,G"
    )
    schema = "title=string,end_time=int64"
    assert stored(tmp_path, build(tmp_path, tmp_path / "a.csv", schema=schema), [77]) == {
        "title": ("STRING", [text("Mars 2020")]),
        "end_time": ("INT64", [[51136]]),
        "rating": ("STRING", [text("PG")]),
    }


@pytest.mark.parametrize(
    "texts",
    [
        ["[Live, 2020]", "a", "b", "c"],
        ['{"a": 1}'] * 4,
        ["(1.5, 2)"] * 4,
        ["{A-1}"] * 4,
        ["{}", '{"a": 1}'] * 2,
    ],
)
def test_a_string_in_brackets_is_one_once_declared_as_text(tmp_path, texts):
    table = pa.table({"item_id": IDS, "a": texts})
    assert "add --schema a=text" in build(tmp_path, table, schema="a=string").stderr
    assert stored(tmp_path, build(tmp_path, table, schema="a=text"))["a"] == (
        "STRING",
        list(map(text, texts)),
    )


def test_other_text_may_have_brackets(tmp_path):
    texts = ["[Live] Don't stop [HD]", "[MV] Song [4K]", "(untitled)", "[a"]
    assert stored(tmp_path, build(tmp_path, pa.table({"item_id": IDS, "a": texts})))["a"][0] == "STRING"


def test_one_table_may_hold_the_vectors_too(tmp_path):
    path = tmp_path / "items.parquet"
    pq.write_table(pa.table({"key": IDS, "embedding": np.eye(4).tolist(), "creator": [5, 6, 7, 8]}), path)
    result = build(tmp_path, path, "--vectors", path, "--id-column", "key")
    assert stored(tmp_path, result) == {"creator": ("INT64", [[5], [6], [7], [8]])}


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"item_id": [0, -1, 77, -1], "a": IDS}, "row 3 is a duplicate of row 1, with id -1"),
        ({"item_id": [0, -1], "a": ["[]", '["US"]']}, "the text of a list"),
        ({"item_id": IDS, "a": ["[]", "['DE', 'FR']", "[]", None]}, "the text of a list"),
        ({"item_id": IDS, "a": ["{}", "{DE,FR}", "{US}", "{}"]}, "the text of a list"),
        ({"item_id": IDS, "a": ["", '["DE"]', "nan", ""]}, "the text of a list"),
        ({"item_id": IDS, "a": ["set()", "{'DE', 'FR'}", "set()", "set()"]}, "the text of a list"),
        ({"item_id": IDS, "a": ["{}", "{DE}", "{}", "{}"]}, "the text of a list"),
        ({"item_id": IDS, "a": ["[]", "[DE]", "[]", "[]"]}, "the text of a list"),
        ({"item_id": IDS, "a": ["{DE}", "{FR}", None, "{DE}"]}, "the text of a list"),
        ({"item_id": IDS, "age": IDS, "AGE": IDS}, "name one attribute"),
        ({"item_id": [0, None], "a": [1, 2]}, "row 1 has no id"),
        ({"item_id": [5, 6], "a": [1, 2]}, "has none of the items"),
        ({"item_id": IDS}, "no attribute"),
        ({"creator": IDS}, "item_id is not among its columns (creator)"),
        ({"item_id": IDS, "a": [[0.5]] * 4}, "column a is list<element: double>"),
        ({"item_id": IDS, "a": pa.array(['{"DE": 1}'] * 4, pa.json_())}, "column a is JSON"),
        ({"item_id": IDS, "a": pa.array(["[1],[2]", "[3", "4]", "[]"], pa.json_())}, "column a is JSON"),
        ({"item_id": IDS, "a": [{"b": 1}] * 4}, "column a is struct"),
        ({"item_id": IDS, "a": [b"\xff"] * 4}, "column a cannot be read as a string"),
        ({"item_id": IDS, "a": [Decimal(2**70)] * 4}, "column a cannot be read as an int64"),
        ({"item_id": IDS, "creator": [None] + [2.0**60] * 3}, "the dtype Int64"),
        ({"item_id": IDS} | {f"a{n}": IDS for n in range(65)}, "there are 65 attributes"),
    ],
)
def test_a_bad_table_is_refused(tmp_path, columns, message):
    result = build(tmp_path, pa.table(columns))
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
    assert not (tmp_path / "index").exists()


class Period(pa.ExtensionType):
    """As pandas saves period[D]."""

    def __init__(self):
        super().__init__(pa.int64(), "pandas.period")

    def __arrow_ext_serialize__(self):
        return b'{"freq": "D"}'

    @classmethod
    def __arrow_ext_deserialize__(cls, *_):
        return cls()


@pytest.mark.parametrize("write", [pq.write_table, feather.write_feather])
def test_an_unknown_extension_type_is_not_read_as_what_it_is_stored_as(tmp_path, write):
    days = pa.ExtensionArray.from_storage(Period(), pa.array(IDS))
    for columns, name in [
        ({"a": days}, "pandas.period"),
        ({"a": pa.ListArray.from_arrays(range(5), days)}, "pandas.period"),
        ({"item_id": days, "a": IDS}, "pandas.period"),
        (
            {"a": pa.ExtensionArray.from_storage(pa.opaque(pa.int64(), "money", "db"), pa.array(IDS))},
            "arrow.opaque",
        ),
    ]:
        write(pa.table({"item_id": IDS} | columns), tmp_path / "table")
        assert f"has the extension type {name}" in build(tmp_path, tmp_path / "table").stderr


@pytest.mark.parametrize(
    ("name", "columns", "message"),
    [
        ("b.parquet", {"a": [0.5]}, "column a is a float, but in an earlier part it is an int64"),
        ("b.parquet", {"b": [1]}, "export all parts with the same columns"),
        ("day=1/b.parquet", {"a": [1]}, "partitioned by different columns"),
        ("_temporary/b.parquet", {"a": [1]}, "unfinished"),
    ],
)
def test_parts_that_disagree_are_refused(tmp_path, name, columns, message):
    (tmp_path / "parts" / name).parent.mkdir(parents=True)
    pq.write_table(pa.table({"item_id": [0], "a": [1]}), tmp_path / "parts/a.parquet")
    pq.write_table(pa.table({"item_id": [77]} | columns), tmp_path / "parts" / name)
    assert message in build(tmp_path, tmp_path / "parts").stderr


def test_feather_reads_as_parquet_does(tmp_path):
    categories = pa.DictionaryArray.from_arrays([0, None, 1, 0], pa.array(["de", "é"], pa.string_view()))
    vectors, lists = np.eye(4).tolist(), [[1, 2], [], None, [3]]
    path = tmp_path / "items.feather"
    table = pa.table({"lang": categories, "embedding": vectors, "item_id": IDS, "tags": lists})
    feather.write_feather(table, path, chunksize=3)
    assert stored(tmp_path, build(tmp_path, path, "--vectors", path)) == {
        "lang": ("STRING", [text("de"), [], text("é"), text("de")]),
        "tags": ("INT64S", [[1, 2], [], [], [3]]),
    }
    (tmp_path / "joined").write_bytes(path.read_bytes() * 2)
    assert "joined end to end" in build(tmp_path, tmp_path / "joined").stderr
    path.write_bytes(path.read_bytes()[:-20])
    assert "cannot read it as Feather" in build(tmp_path, path).stderr


def test_fastparquets_json_lists_are_lists(tmp_path):
    lists = {"regions": ["[]", None, '["DE", "]\\""]', "null"], "tags": [None, "[]", "[1, null]", "[-2]"]}
    table = pa.table({"item_id": IDS} | {name: pa.array(cells, pa.json_()) for name, cells in lists.items()})
    pq.write_table(table, tmp_path / "a.parquet", row_group_size=2)
    assert stored(tmp_path, build(tmp_path, tmp_path / "a.parquet")) == {
        "regions": ("STRINGS", [[], [], text("DE", ']"'), []]),
        "tags": ("INT64S", [[], [], [1], [-2]]),
    }


@pytest.mark.parametrize("write", [pq.write_table, feather.write_feather])
def test_a_range_index_of_pandas_is_the_ids_only_while_it_fits_the_rows(tmp_path, write):
    ids, path = [2**60 + 9, 2**60 + 6, 2**60 + 3], tmp_path / "table"
    index = {"kind": "range", "name": "item_id", "start": ids[0], "stop": 2**60 + 1, "step": -3}
    table = pa.table({"a": [5, 6, 7]}, metadata={"pandas": json.dumps({"index_columns": [index]})})
    write(table, path, **{"row_group_size" if write is pq.write_table else "chunksize": 2})
    assert stored(tmp_path, build(tmp_path, path, ids=ids), ids) == {"a": ("INT64", [[5], [6], [7]])}
    write(table.slice(1), path)
    assert "save it after reset_index()" in build(tmp_path, path, ids=ids).stderr


def test_csv_needs_a_declaration_only_for_its_digits(tmp_path):
    (tmp_path / "a.csv").write_text(
        "\ufeff;item_id;region;creator;score;ok;at;tags\r\n"
        f'0;77;NA;{2**60 + 1};0.5;True;2027-01-08 13:00:00.5+01:00;"[""a"", ""b""]"\r\n'
        '1;-1;"D;E";;3;false;;\r\n'
        ";;;;;;;\r\n"
    )
    schema = "creator=int64,score=float"
    assert build(tmp_path, tmp_path / "a.csv").stderr.endswith(f"add --schema {schema}\n")
    assert stored(tmp_path, build(tmp_path, tmp_path / "a.csv", schema=schema), [77, -1]) == {
        "region": ("STRING", [text("NA"), text("D;E")]),
        "creator": ("INT64", [[2**60 + 1], []]),
        "score": ("FLOAT", [[0.5], [3]]),
        "ok": ("INT64", [[1], [0]]),
        "at": ("TIME", [[NOON.timestamp()], []]),
        "tags": ("STRINGS", [text("a", "b"), []]),
    }


@pytest.mark.parametrize(
    ("cells", "schema", "message"),
    [
        (["[]", "['DE']"], "a=strings", "line 3: \"['DE']\" in column a is no list"),
        (["12", "PG"], "a=int64", 'line 3: "PG" in column a is no whole number'),
        (["0,5"], "a=float", 'line 2: "0,5" in column a is no number'),
        (["12.000", "5"], "a=float", "a fraction or thousands"),
        *(([it], "a=int64", "is no whole number") for it in ["9007199254740993.0", "4.81516E+11", "12.000"]),
        *((["G", it], "a=string", "could be text or no value") for it in ["NULL", "None", "N/A"]),
        *(
            (["2027-01-31", it], "a=time", f'line 3: "{it}" in column a is no ISO time')
            for it in ["43831", "51136.5", "0", "01/02/2027", "01-Jan-2020", "Monday, March 2nd, 2020"]
        ),
    ],
)
def test_a_cell_that_is_not_of_its_declared_type_is_refused(tmp_path, cells, schema, message):
    (tmp_path / "a.csv").write_text("item_id;a\n" + "".join(f"{i};{cell}\n" for i, cell in enumerate(cells)))
    result = build(tmp_path, tmp_path / "a.csv", schema=schema)
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"item_id,a\n0,[]\n77,['DE']", 'line 2: "[]" in column a could be a list'),
        (b"item_id,premiere\n0,47484\n77,43831\n", "Dates must be ISO"),
        (b"item_id,a,b c\n0,007,0.5\n", "add --schema 'a=string,b c=float'"),
        *(
            (b'item_id,a\n0,ann\n77,"%b"\n' % cell, "add --schema a=string")
            for cell in (b"1999", b"0,5", b"01/02/2027", b"Monday, March 2nd, 2020", b"0 days 00:00:20")
        ),
        (b"item_id,a\n0,DE\n77,NULL", "could be text or no value"),
        (b"item_id,a\n0,G\n77,None\n", "add --schema a=text"),
        (b'item_id, a\n0, "D E"\n', "line 2: a quote follows a space"),
        (b"item_id,,a\n0,18,1\n", "column 2 has values, but no name"),
        (b"item_id,a\n0,18\n77,1", "line 3 has no line end"),
        (b"item_id,a\n0,\xe9", "is not UTF-8"),
        (b"item_id,a\n0,DE,FR", "line 2 has 3 cells"),
        (b'item_id,a\n0,"DE\n77,FR"', "could hide a row"),
        (b"item_id,a\n1.2E+18,DE", "may have lost digits"),
        (b"Report,\nitem_id,a\n0,1", "line 1 has no cell item_id"),
        (b"item_id,a\n", "holds no rows"),
        (b'{"item_id": 0, "a": 1}', "it is JSON"),
        (b"\x93NUMPY\x01\x00", "attributes are Parquet, Feather or CSV"),
    ],
)
def test_text_that_could_be_misread_is_refused(tmp_path, content, message):
    (tmp_path / "a.csv").write_bytes(content)
    result = build(tmp_path, tmp_path / "a.csv")
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
