"""Filler, luck, half-written towers and old rows under a common move are told from sound exports."""

import numpy as np
import pytest
import towers
from test_comparison import (
    ALL,
    DENSE,
    END,
    FIRST,
    HOT,
    HOURS,
    ITEMS,
    MIXED,
    PLACES,
    RECENT,
    SORTED,
    TURN,
    centred,
    changed,
    noise,
    write,
)
from test_cutover import hold
from test_one_run import publish
from test_sealed_gates import sealed
from towers import DIM, TOPIC, item_vectors, tower

from harness.cluster import local_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Serves the run "first", and nothing in the model `idle`."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.run("model create", "idle")
        cluster.publish(write(tmp_path_factory.mktemp("first"), FIRST, FIRST, run="first"))
        yield cluster


def check(cluster, export):
    return publish(cluster, export, "--dry-run")


def check_as_first(cluster, export):
    return publish(cluster, export, "--dry-run", "--model", "idle", *export.flags)


@pytest.mark.parametrize(
    "filler",
    [
        pytest.param(noise(8), id="noise"),
        pytest.param(abs(noise(8)), id="positive noise"),
        pytest.param(0.1, id="a constant"),
        pytest.param(FIRST[END.start - 1], id="the last row"),
    ],
)
def test_filler_holds_a_first_generation(cluster, tmp_path, filler):
    done = check_as_first(cluster, write(tmp_path, FIRST, changed(FIRST, END, filler)))
    assert done.returncode == 1 and "from about row 38" in done.stderr, done.stderr


def test_sealed_filler_is_held(cluster, tmp_path):
    def unfinished(rows):
        return changed(rows, slice(1400, None), noise(8, len(rows)))

    export = sealed(tmp_path, "sealed", item_vectors(), item_vectors(), finish=unfinished)
    assert "like random ones" in check_as_first(cluster, export).stderr


def test_filler_is_held_among_new_items(cluster, tmp_path):
    vectors = np.concatenate([DENSE, noise(8, 4000)])
    # The tower takes the new ids for the first ones.
    newer = [request | {"item_ids": [item + ITEMS for item in request["item_ids"]]} for request in ALL]
    requests = ALL + [request for request in newer if request["item_ids"][0] < len(vectors)]
    assert "like random ones" in check(cluster, write(tmp_path, DENSE, vectors, requests)).stderr


def test_a_catalog_with_little_structure_has_no_filler(cluster, tmp_path):
    done = check_as_first(cluster, write(tmp_path, FIRST, FIRST + 7 * noise(8)))
    assert done.returncode == 0, done.stderr


def test_rare_items_may_keep_their_initial_values(cluster, tmp_path):
    rare = [it for it in ALL if it["item_ids"][0] >= 25_000]
    requests = [it for it in ALL if it["item_ids"][0] < 25_000] + rare[::5]
    vectors = changed(FIRST, slice(25_000, None), noise(8))
    done = check_as_first(cluster, write(tmp_path, FIRST, vectors, requests))
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("related", [False, True])
def test_an_unrelated_pair_that_scores_well_by_luck_is_refused(cluster, tmp_path, related):
    """Items spread mostly along six axes, and the tower is the luckiest of 200 that are turned at random."""
    spread = np.pad(np.float32([1] * 6), (0, DIM - 6), constant_values=0.1)
    vectors = (noise(0, ITEMS // TOPIC).repeat(TOPIC, 0) + noise(1) / 2) * spread
    factors = (np.linalg.qr(noise(seed, DIM)) for seed in range(200))
    turn = max((q * np.sign(r.diagonal()) for q, r in factors), key=lambda turn: turn[:6, :6].trace())
    table = vectors + 8 * noise(8) * spread if related else vectors @ turn
    export = towers.write_export(tmp_path, tower(table=table, rows=np.int64(ITEMS)), ALL)
    np.save(export.vectors, vectors)
    np.save(export.ids, np.arange(ITEMS))
    done = check_as_first(cluster, export)
    assert done.returncode == 0 if related else "by luck" in done.stderr, done.stderr


def test_a_small_sample_does_not_pass_a_pair_for_its_popular_items(cluster, tmp_path):
    popular = np.where(PLACES >= ITEMS - HOT, np.float32(0.2), np.float32(0))
    unrelated = write(tmp_path / "unrelated", FIRST @ TURN + popular, FIRST + popular, RECENT[:90])
    assert "by luck" in check_as_first(cluster, unrelated).stderr
    assert check_as_first(cluster, write(tmp_path / "sound", FIRST, FIRST, RECENT[:90])).returncode == 0


def test_a_tower_that_was_written_in_part_is_held(cluster, tmp_path):
    random_end = write(tmp_path / "random", changed(DENSE, END, noise(8)), DENSE)
    assert "not written to its end" in check(cluster, random_end).stderr
    zeros = write(tmp_path / "zeros", DENSE, DENSE, hours=changed(HOURS, slice(12, None), 0))
    assert "a tensor of 24 rows" in check(cluster, zeros).stderr


@pytest.mark.parametrize(
    ("name", "finish"),
    [
        ("stopped at 60%", centred),
        ("stopped at 60%", lambda rows: 1.01 * rows),
        ("stopped at 60%", lambda rows: (centred(rows) / rows.std(0)).astype(np.float16)),
        ("sparse, and stopped", centred),
    ],
)
def test_an_export_of_two_runs_is_refused_though_it_was_centred(cluster, tmp_path, name, finish):
    table, vectors, requests = MIXED[name]
    refused = check(cluster, write(tmp_path, table, finish(vectors), requests))
    assert refused.returncode == 1 and '"first" but for a common shift or factor' in refused.stderr


@pytest.mark.parametrize("kind", [np.float32, np.float16])
def test_rows_may_decay_and_then_be_centred(cluster, tmp_path, kind):
    done = check(cluster, write(tmp_path, DENSE, centred(0.99 * SORTED).astype(kind)))
    assert done.returncode == 0, done.stderr


def test_the_centred_rows_of_a_run_that_never_served_are_known(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "held", FIRST, changed(FIRST, slice(0, 2000), 0)), "--no-wait")
    hold(cluster)
    mixed = write(tmp_path / "mixed", DENSE, centred(MIXED["stopped at 60%"][1]))
    assert "but for a common shift" in check(cluster, mixed).stderr


def test_rolled_back_vectors_stay_out_though_they_were_centred(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    for name, rows in ("good", FIRST), ("bad", DENSE):
        publish(cluster, write(tmp_path / name, rows, rows)).check_returncode()
    cluster.run("rollback", "--to", 1)
    again = write(tmp_path / "again", centred(DENSE), 2 * centred(DENSE))
    assert "from which generation 3 rolled back" in check(cluster, again).stderr
    trained_on = centred(DENSE + noise(9) / 10)
    assert check(cluster, write(tmp_path / "next", trained_on, trained_on)).returncode == 0


def test_a_sample_that_was_always_small_shows_a_large_loss(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    publish(cluster, write(tmp_path / "good", FIRST, FIRST, ALL[:9])).check_returncode()
    worse = write(tmp_path / "worse", DENSE @ TURN, (DENSE + 4 * noise(8)) @ TURN, ALL[:9])
    assert "among its best 200" in check(cluster, worse).stderr
    assert check(cluster, write(tmp_path / "sound", DENSE, DENSE, ALL[:9])).returncode == 0
