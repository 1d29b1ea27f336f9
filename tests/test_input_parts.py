"""`index build` pairs each vector with its own id, and misses no part."""

import subprocess

import numpy as np
import pytest
from test_input import IDS, ROWS, SPARK_PART, TABLE, VECTORS, build, digest, refusal, tree

from harness import program

WHOLE = digest(IDS, VECTORS)


def parts(name, count, table=TABLE):
    rows = ROWS // count
    return {name.format(number): table.slice(number * rows, rows) for number in range(count)}


def spark(number):
    return SPARK_PART.replace("00000", number)


def test_equal_parts_are_paired_only_if_their_names_sort_alike(tmp_path):
    ids = tree(tmp_path / "ids", parts("part.{}.parquet", 20, TABLE.select(["id"])))
    padded = tree(tmp_path / "padded", parts("part-{:05}.parquet", 20, TABLE.select(["v"])))
    alike = tree(tmp_path / "alike", parts("vectors.{}.parquet", 20, TABLE.select(["v"])))
    assert "different orders" in refusal(tmp_path, "--vectors", padded, "--ids", ids)
    assert build(tmp_path, "--vectors", alike, "--ids", ids) == WHOLE


@pytest.mark.parametrize("column", ["item_id", "id", "video_id"])
def test_ids_may_not_contradict_those_beside_the_vectors(tmp_path, column):
    inputs = [
        "--vectors",
        tree(
            tmp_path / "items",
            {"a": TABLE.rename_columns([column, "v"]).append_column("creator_id", [IDS % 7])},
        ),
    ]
    inputs += ["--ids", tmp_path / "ids.npy"]
    np.save(inputs[-1], np.concatenate([IDS[:100], IDS[:99:-1]]))
    assert "row 100 has the id" in refusal(tmp_path, *inputs)
    np.save(inputs[-1], IDS)
    assert build(tmp_path, *inputs) == WHOLE


def test_a_directory_of_npy_files_is_not_called_damaged_parquet(tmp_path):
    (tmp_path / "export").mkdir()
    np.save(tmp_path / "export/item_vectors.npy", VECTORS)
    assert "give the path of each .npy file" in refusal(tmp_path, "--vectors", tmp_path / "export")


def test_row_numbers_beside_the_vectors_contradict_no_ids(tmp_path):
    items = tree(tmp_path / "items", {"a": TABLE.set_column(0, "id", [np.arange(ROWS)])})
    np.save(tmp_path / "ids.npy", IDS)
    assert build(tmp_path, "--vectors", items, "--ids", tmp_path / "ids.npy") == WHOLE


@pytest.mark.parametrize(
    "name, lost",
    [
        (spark("{:05}"), 0),
        (spark("{:05}"), 3),
        ("part.{}.parquet", 5),
        ("items-{:012}", 2),
        ("{:06}_0", 2),
        ("items-20270107-{:012}", 3),
        ("2027-01-07-part-{:05}", 3),
        ("rank1-batch{}", 3),
        ("4_9b2f6c1e_{:06}_000000.parquet", 3),
        ("part-00000-9b2f6c1e-77aa-4c1d-8e55-0d3c2b1a9f10-c{:03}.snappy.parquet", 3),
        ("items_v2_{:05}.parquet", 3),
        ("9b2f6c1e77aa4c1d8e550d3c2b1a9f10-{}.parquet", 3),
        ("items-{:05}-of-00008.parquet", 7),
    ],
)
def test_a_part_that_is_lost_without_a_trace_but_its_number(tmp_path, name, lost):
    items = tree(tmp_path / "items", parts(name, 8) | {"_SUCCESS": None})
    (items / name.format(lost)).unlink()
    assert "7 parts, but their numbers count 8" in refusal(tmp_path, "--vectors", items)
    (items / "_ALL_PARTS").touch()
    build(tmp_path, "--vectors", items)


@pytest.mark.parametrize("name", ["d{}f3b1c0e77aa4c1d8e550d3c2b1a9f1-0.parquet", "items-2027-01-0{}.parquet"])
def test_digits_in_random_ids_and_dates_count_no_parts(tmp_path, name):
    files = {name.format(digit): part for digit, part in zip("1245", parts("{}", 4).values())}
    assert build(tmp_path, "--vectors", tree(tmp_path / "items", files)) == WHOLE


BUCKET = "part-{:05}-9b2f6c1e-77aa-4c1d-8e55-0d3c2b1a9f10_{:05}.c000.snappy.parquet"


def written_by(tmp_path, name, workers):
    """`workers` has the numbers of each one's parts."""
    names = [name.format(worker, number) for worker, own in enumerate(workers) for number in own]
    return tree(tmp_path / "items", dict(zip(names, parts("{}", len(names)).values())) | {"_SUCCESS": None})


@pytest.mark.parametrize(
    "name, workers",
    [
        ("batches-rank{}-{}.parquet", [[0, 2, 4, 6], [1, 3, 5, 7]]),
        ("rank{}-batch{}.parquet", [[0, 4], [1, 5], [2, 6], [3, 7]]),
        ("rank{}-{:05}-of-00008.parquet", [[0, 1, 4, 6], [2, 3, 5, 7]]),
        ("2027-01-07_Worker_{}_{:05}-of-00008.parquet", [[0, 1, 2, 3], [4, 5, 6, 7]]),
        ("items-{1:05}-of-00004-2027011{0}.parquet", [[0, 1], [2, 3]]),
        (BUCKET, [[0, 2], [1, 3], [0, 2], [1, 3]]),
    ],
)
def test_workers_may_take_turns_at_the_numbers(tmp_path, name, workers):
    assert build(tmp_path, "--vectors", written_by(tmp_path, name, workers)) == WHOLE


def test_tasks_of_uneven_size_may_have_written_nothing(tmp_path):
    uneven = {spark("00000"): TABLE.slice(0, 100), spark("00002"): TABLE.slice(100), "_SUCCESS": None}
    assert build(tmp_path, "--vectors", tree(tmp_path / "items", uneven)) == WHOLE


@pytest.mark.parametrize(
    "above, cause",
    [
        ("_temporary/0/task/day=2/b", "unfinished"),
        ("_delta_log/0.json", "table's log"),
        ("day=2/.hoodie_partition_metadata", "table's log"),
        ("_temporary/0/task/day=3/b", None),
    ],
)
def test_the_table_above_a_partition_is_heeded(tmp_path, above, cause):
    table = tree(tmp_path / "table", {f"day=2/{SPARK_PART}": TABLE, "_SUCCESS": None, above: None})
    if cause:
        assert cause in refusal(tmp_path, "--vectors", table / "day=2")
    else:
        assert build(tmp_path, "--vectors", table / "day=2") == WHOLE


UUID = "9f92aa5b-28eb-4490-b006-d87652dca0d9"


@pytest.mark.parametrize(
    "part, log",
    [
        ("data/a.parquet", f"metadata/00002-{UUID}.metadata.json"),
        ("data/0110/day=2/a.parquet", "metadata/v3.metadata.json"),
        ("4f/a.parquet", "_delta_log/0.json"),
        ("2027/01/a.parquet", ".hoodie/hoodie.properties"),
        ("bucket-0/a.parquet", "schema/schema-0"),
        (f"main/ducklake-{UUID}.parquet", "_SUCCESS"),
        ("delta_0000002_0000002_0000/000000_0", "_SUCCESS"),
    ],
)
def test_no_piece_of_a_table_with_a_log_is_read_as_plain_parquet(tmp_path, part, log):
    top = tree(tmp_path / "table", {part: TABLE, log: None})
    for path in top / part, (top / part).parent, top / part.split("/")[0]:
        assert "table's log" in refusal(tmp_path, "--vectors", path)


def test_a_log_of_an_unknown_format_is_not_passed_over(tmp_path):
    table = tree(tmp_path / "table", {"data/a.parquet": TABLE, "metadata/notes.json": None})
    assert build(tmp_path, "--vectors", table / "data") == WHOLE
    tree(table, {"data/_versions/1.manifest": None})
    assert "_versions could be a table's log" in refusal(tmp_path, "--vectors", table / "data")


def test_a_partition_that_spark_has_overwritten_needs_no_mark(tmp_path):
    name = "day=2/" + spark("{:05}").replace("-c000", ".c000")
    table = tree(tmp_path / "table", parts(name, 4))
    assert build(tmp_path, "--vectors", table / "day=2") == WHOLE
    tree(table, {".spark-staging-7/" + name.format(4): None})
    assert "has not been moved" in refusal(tmp_path, "--vectors", table / "day=2")


def test_a_mount_point_is_refused_before_any_work(tmp_path):
    volume = tmp_path / "volume"
    volume.mkdir()
    items = tree(tmp_path / "items", {"a": TABLE})
    script = 'mount -t tmpfs none "$0" && exec "$@" --out "$0"'
    command = [program.GENPIN, "index", "build", "--vectors", items, "--training-run", "run", "--shards", "2"]
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode != 0:
        pytest.skip("needs user namespaces")
    done = subprocess.run(
        ["unshare", "-rm", "sh", "-c", script, volume, *command], capture_output=True, text=True, check=False
    )
    assert done.returncode == 1 and "is a mount point" in done.stderr and "Read " not in done.stderr
