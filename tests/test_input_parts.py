"""`index build` pairs each vector with its own id, and misses no part."""

import json
import os
import subprocess
import time
from urllib.parse import quote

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
        ("items_v2_{:05}.parquet", 3),
        ("4_9b2f6c1e_{:06}_000000.parquet", 3),
        ("9b2f6c1e77aa4c1d8e550d3c2b1a9f10-{}.parquet", 0),
        ("part-00000-9b2f6c1e-77aa-4c1d-8e55-0d3c2b1a9f10-c{:03}.snappy.parquet", 3),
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
ARROW = "9b2f6c1e77aa4c1d8e550d3c2b1a9f1{}-{}.parquet"


def written_by(tmp_path, name, workers):
    """`workers` has the numbers of each one's parts."""
    names = [name.format(worker, number) for worker, own in enumerate(workers) for number in own]
    return tree(tmp_path / "items", dict(zip(names, parts("{}", len(names)).values())) | {"_SUCCESS": None})


@pytest.mark.parametrize(
    "name, workers, lost",
    [
        ("batches-rank{}-{}.parquet", [[0, 2, 4, 6], [1, 3, 5, 7]], 3),
        ("rank{}-batch{}.parquet", [[0, 4], [1, 5], [2, 6], [3, 7]], 5),
        ("rank{}-{:05}-of-00008.parquet", [[0, 1, 4, 6], [2, 3, 5, 7]], 7),
        ("2027-01-07_Worker_{}_{:05}-of-00008.parquet", [[0, 1, 2, 3], [4, 5, 6, 7]], 7),
        (BUCKET, [[0, 2, 4, 6], [1, 3, 5, 7], [0, 2, 4, 6], [1, 3, 5, 7]], 3),
    ],
)
def test_two_workers_may_take_turns_at_the_numbers(tmp_path, name, workers, lost):
    items = written_by(tmp_path, name, workers)
    build(tmp_path, "--vectors", items)
    for worker in range(len(workers)):
        (items / name.format(worker, lost)).unlink(missing_ok=True)
    assert "7 parts, but their numbers count 8" in refusal(tmp_path, "--vectors", items)


@pytest.mark.parametrize("label", ["2027011{0}", "2027-01-1{0}", "run{0}"])
def test_an_export_may_be_named_after_the_count(tmp_path, label):
    items = written_by(tmp_path, "items-{1:05}-of-00004-" + label + ".parquet", [[0, 1], [2, 3]])
    assert "2 parts, but their numbers count 4" in refusal(tmp_path, "--vectors", items)


@pytest.mark.xfail(strict=True, reason="it could be each part's own label")
def test_but_not_by_any_label(tmp_path):
    items = written_by(tmp_path, "items-{1:05}-of-00004-v{0}.parquet", [[0, 1], [2, 3]])
    assert "2 parts, but their numbers count 4" in refusal(tmp_path, "--vectors", items)


@pytest.mark.parametrize("own", ["a2027011{1}bc1d8e5", "rank{0}", "20270107T10300{1}", "run7"])
def test_but_so_may_a_part_or_its_worker(tmp_path, own):
    items = written_by(tmp_path, "items-{1:05}-of-00004-" + own + ".parquet", [[0, 1], [2, 3]])
    assert build(tmp_path, "--vectors", items) == WHOLE


@pytest.mark.parametrize(
    "export", ["items-2027-01-1{}", "items-run{}", "v{}-rank0", "tower{}", "part-2027011{}", "shard_27011{}"]
)
def test_the_halves_of_two_exports_do_not_make_a_whole(tmp_path, export):
    items = written_by(tmp_path, export + "-{:05}-of-00004.parquet", [[0, 1], [2, 3]])
    assert "2 parts, but their numbers count 4" in refusal(tmp_path, "--vectors", items)


@pytest.mark.parametrize(
    "name, workers", [("rank{}-batch{}.parquet", [[0, 1, 2, 3, 4], [0, 1, 3]]), (ARROW, [[0], [1, 2, 3]])]
)
def test_a_worker_that_counts_its_own_parts_is_not_helped_out_by_another(tmp_path, name, workers):
    items = written_by(tmp_path, name, workers)
    assert "3 parts, but their numbers count 4" in refusal(tmp_path, "--vectors", items)


@pytest.mark.parametrize(
    "mark, key, folder", [("_SUCCESS", "filenames", "/job/out/"), ("_committed_7", "added", "")]
)
def test_a_last_part_that_its_job_has_listed_is_missed(tmp_path, mark, key, folder):
    files = parts("part-{}.parquet", 8)
    items = tree(tmp_path / "items", files)
    (items / mark).write_text(
        json.dumps({key: [folder + name for name in files], "removed": ["old.parquet"]})
    )
    (items / "_committed_6").write_text(json.dumps({"added": ["old.parquet"]}))
    assert build(tmp_path, "--vectors", items) == WHOLE
    (items / "part-7.parquet").unlink()
    assert "part-7.parquet, which is missing" in refusal(tmp_path, "--vectors", items)


@pytest.mark.parametrize("folder, written", [("kind=1", str), ("day=7 Jan", quote)])
def test_a_listed_part_is_missed_if_only_its_partition_is_given(tmp_path, folder, written):
    files = parts(folder + "/part-{}.parquet", 8)
    items = tree(tmp_path / "items", files)
    listed = [f"/job/out/{written(name)}" for name in [*files, "kind=0/part-9.parquet"]]
    (items / "_SUCCESS").write_text(json.dumps({"filenames": listed}))
    assert build(tmp_path, "--vectors", items / folder) == WHOLE
    (items / folder / "part-7.parquet").unlink()
    assert "part-7.parquet, which is missing" in refusal(tmp_path, "--vectors", items / folder)


@pytest.mark.parametrize("folder, written", [("kind={}", str), ("day=7 Jan {}%3A00", quote)])
def test_a_listed_part_is_missed_though_another_partition_has_its_name(tmp_path, folder, written):
    files = parts(f"{folder}/{SPARK_PART}", 4)
    items = tree(tmp_path / "items", files)
    (items / "_SUCCESS").write_text(
        json.dumps({"filenames": ["/job/out/" + written(name) for name in files]})
    )
    assert build(tmp_path, "--vectors", items) == WHOLE
    lost = f"{folder.format(2)}/{SPARK_PART}"
    (items / lost).unlink()
    assert f"{written(lost)}, which is missing" in refusal(tmp_path, "--vectors", items)
    # A long list is cut short, and may name no other partition.
    (items / "_SUCCESS").write_text(json.dumps({"filenames": ["/job/out/" + written(lost)]}))
    assert "which is missing" in refusal(tmp_path, "--vectors", items)


def commit(folder, number, added, removed=()):
    (folder / f"_committed_{number}").write_text(json.dumps({"added": list(added), "removed": list(removed)}))


def test_the_list_of_an_overwritten_partition_is_not_held_against_it(tmp_path):
    items = tree(
        tmp_path / "items", dict(zip(["day=1/old.parquet", "day=2/new.parquet"], parts("{}", 2).values()))
    )
    commit(items / "day=1", 6, ["old.parquet"])
    commit(items / "day=2", 6, ["old.parquet", "other.parquet"])
    commit(items / "day=2", 7, ["new.parquet"])
    assert build(tmp_path, "--vectors", items) == WHOLE


def test_a_job_may_overwrite_another_with_fewer_parts(tmp_path):
    earlier, files = list(parts("part-{}.parquet", 8)), parts("part-{}.parquet", 4)
    items = tree(tmp_path / "items", files)
    commit(items, 6, earlier)
    commit(items, 7, files, earlier)
    assert build(tmp_path, "--vectors", items) == WHOLE


def test_a_part_that_its_job_has_replaced_is_not_read(tmp_path):
    retired = TABLE.slice(0, 10).set_column(0, "id", [np.arange(1, 11)])
    items = tree(tmp_path / "items", {"new.parquet": TABLE, "old.parquet": retired})
    commit(items, 6, ["old.parquet"])
    commit(items, 7, ["new.parquet"], ["old.parquet"])
    assert "replaced the part old.parquet" in refusal(tmp_path, "--vectors", items)
    (items / "old.parquet").unlink()
    assert build(tmp_path, "--vectors", items) == WHOLE


@pytest.mark.xfail(strict=True, reason="nothing says how many parts there were")
def test_a_last_part_that_is_lost_without_a_trace(tmp_path):
    items = tree(tmp_path / "items", parts(spark("{:05}"), 8) | {"_SUCCESS": None})
    (items / spark("00007")).unlink()
    refusal(tmp_path, "--vectors", items)


def test_tasks_of_uneven_size_may_have_written_nothing(tmp_path):
    uneven = {spark("00000"): TABLE.slice(0, 100), spark("00002"): TABLE.slice(100), "_SUCCESS": None}
    assert build(tmp_path, "--vectors", tree(tmp_path / "items", uneven)) == WHOLE


@pytest.mark.parametrize(
    "above, cause",
    [
        ("_temporary/0/task/day=2/b", "unfinished"),
        ("_delta_log/0.json", "table's log"),
        ("_temporary/0/task/day=3/b", None),
    ],
)
def test_the_table_above_a_partition_is_heeded(tmp_path, above, cause):
    table = tree(tmp_path / "table", {f"day=2/{SPARK_PART}": TABLE, "_SUCCESS": None, above: None})
    if cause:
        assert cause in refusal(tmp_path, "--vectors", table / "day=2")
    else:
        assert build(tmp_path, "--vectors", table / "day=2") == WHOLE


def test_an_earlier_jobs_mark_finishes_no_partition(tmp_path):
    table = tree(tmp_path / "table", {f"day=2/{SPARK_PART}": TABLE, "_SUCCESS": None})
    os.utime(table / "_SUCCESS", (time.time() - 7200,) * 2)
    assert "no _SUCCESS" in refusal(tmp_path, "--vectors", table / "day=2")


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
