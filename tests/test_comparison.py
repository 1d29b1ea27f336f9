"""An export is compared with earlier runs, and with the serving generation on the same requests."""

import json
import shutil
import uuid

import numpy as np
import pytest
import towers
from test_cutover import hold
from test_one_run import publish
from test_stored_formats import ARCHIVES, unpack
from towers import DIM, TOPIC, history_inputs, tower

from harness.cluster import local_cluster
from harness.export import Export

# More than a sketch or an excerpt holds, and in topics of 50. Nearly all views go to the newest 500.
ITEMS, HOT = 40_000, 500


def noise(seed, rows=ITEMS):
    return (np.random.default_rng(seed).standard_normal((rows, DIM)) / 8).astype(np.float32)


FIRST = noise(0, ITEMS // TOPIC).repeat(TOPIC, 0) + noise(1)
DENSE = FIRST + noise(2) / 10
PLACES = np.arange(ITEMS)[:, None]
SPARSE = np.where((PLACES >= ITEMS - HOT) & (PLACES % 5 == 0), DENSE, FIRST)
SORTED = np.where(PLACES >= 10_000, DENSE, FIRST)
HOURS = noise(3, 24)


def sample(first=0, surprises=0.0):
    """Users of one topic each, among the items from `first` on."""
    rng = np.random.default_rng(1)
    for user in range(2000):
        topic = rng.integers(first // TOPIC, ITEMS // TOPIC)
        views = topic * TOPIC + rng.choice(TOPIC, 8, replace=False)
        if rng.random() < surprises:
            views[-1] = rng.integers(ITEMS)
        yield {"item_ids": views.tolist(), "features": {"hour": {"ints": [user % 24]}}}


ALL = list(sample())
RECENT = [
    request | {"item_ids": [item // 5 * 5 for item in request["item_ids"]]} for request in sample(ITEMS - HOT)
]


def write(directory, table, vectors, requests=ALL, hours=HOURS, run=None):
    run = run or uuid.uuid4().hex
    body = "mood = Gather(hours, hour) user_vector = Add(pooled, mood)"
    inputs = history_inputs() + ", int64[batch] hour"
    model = tower(body, inputs, run=run, table=table, rows=np.int64(ITEMS), hours=hours)
    export = towers.write_export(directory, model, requests, run)
    np.save(export.vectors, vectors)
    np.save(export.ids, np.arange(len(vectors)))
    return export


def changed(rows, where, values):
    rows = rows.copy()
    rows[where] = values[where] if np.shape(values) == rows.shape else values
    return rows


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """Serves the run "first", whatever the tests do."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(write(tmp_path_factory.mktemp("first"), FIRST, FIRST, run="first"))
        yield cluster


TURN = np.linalg.qr(noise(4, DIM))[0]
SOUND = {
    "warm": lambda path: write(path, DENSE, DENSE),
    "cold": lambda path: write(path, DENSE @ TURN, DENSE @ TURN, hours=HOURS @ TURN),
    "a harder sample": lambda path: write(path, DENSE, DENSE, list(sample(surprises=0.45))),
    "sparse": lambda path: write(path, SPARSE, SPARSE, RECENT),
    "sparse, with rows in the order of their use": lambda path: write(path, SORTED, SORTED, RECENT),
    "sparse items, dense tower": lambda path: write(path, DENSE, SPARSE, RECENT),
    "sparse tower, dense items": lambda path: write(path, SPARSE, DENSE, RECENT),
}


@pytest.mark.parametrize("name", SOUND)
def test_sound_retraining_passes_without_a_flag(shared, tmp_path, name):
    done = publish(shared, SOUND[name](tmp_path), "--dry-run")
    assert done.returncode == 0 and "with the serving generation" in done.stderr, done.stderr
    assert "held" not in done.stderr and "are those of" not in done.stderr


def test_a_further_term_that_moves_short_histories_most_holds_nothing(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(towers.write_run(tmp_path, tower()))
    biased = tower("user_vector = Add(pooled, bias)", bias=np.full(DIM, 0.2, np.float32))
    done = publish(cluster, towers.write_run(tmp_path, biased), "--dry-run", "--frozen-item-tower")
    assert done.returncode == 0 and "held" not in done.stderr


def test_a_harder_sample_holds_nothing(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "easy", FIRST, FIRST))
    assert publish(cluster, SOUND["a harder sample"](tmp_path), "--leave-held").returncode == 0


MIXED = {
    "late items, sparse tower": (SPARSE, FIRST, RECENT),
    "late tower, sparse items": (FIRST, SPARSE, RECENT),
    "stopped at 60%": (DENSE, changed(DENSE, slice(24_000, None), FIRST), ALL),
    "stopped at 97%": (DENSE, changed(DENSE, slice(38_800, None), FIRST), ALL),
    "late tower, exported again": (np.nextafter(FIRST, 0), DENSE, ALL),
    "stopped early": (DENSE, changed(DENSE, slice(0, 24_000), FIRST), [*RECENT, *ALL[:200]]),
    "one worker of 8 died": (DENSE, changed(DENSE, slice(0, None, 8), FIRST), ALL),
    "sparse, and stopped": (SPARSE, changed(SPARSE, slice(ITEMS - HOT // 2, None), FIRST), RECENT),
}


@pytest.mark.parametrize("name", MIXED)
def test_an_export_of_two_runs_is_refused(shared, tmp_path, name):
    export = write(tmp_path, *MIXED[name])
    flag = "--frozen-user-tower" if name.startswith("late tower") else "--frozen-item-tower"
    refused = publish(shared, export, "--dry-run")
    assert refused.returncode == 1 and '"first"' in refused.stderr and flag in refused.stderr
    assert publish(shared, export, "--dry-run", flag).returncode == 0


def test_a_stretch_is_one_of_the_file_and_not_of_the_ids(shared, tmp_path):
    ids = np.random.default_rng(3).permutation(ITEMS)
    export = write(tmp_path, SPARSE, changed(SPARSE[ids], slice(ITEMS // 2, None), FIRST[ids]), RECENT)
    np.save(export.ids, ids)
    assert "of the sample's newest views" in publish(shared, export, "--dry-run").stderr


END = slice(ITEMS - 1500, None)
BROKEN = {
    "lacks the next view": lambda path, rows: write(path, rows, rows[: ITEMS - HOT // 4], RECENT),
    "unrelated to the serving ones": lambda path, rows: write(path, rows, changed(rows, END, noise(8))),
    "not written to its end": lambda path, rows: write(path, changed(rows, END, noise(8)), rows),
    "times as long": lambda path, rows: write(path, rows, changed(rows, slice(-5, None), 100 * rows)),
    "a tensor of 24 rows": lambda path, rows: write(
        path, rows, rows, hours=changed(HOURS, slice(12, None), 0)
    ),
    "among its best": lambda path, rows: write(path, rows @ TURN, (rows + 2 * noise(8)) @ TURN),
}


@pytest.mark.parametrize("reason", BROKEN)
def test_a_broken_export_is_held(shared, tmp_path, reason):
    # Each is a step of its own, since a held run keeps its vectors.
    rows = FIRST + noise(10 + list(BROKEN).index(reason)) / 10
    assert publish(shared, BROKEN[reason](tmp_path, rows), "--no-wait", "--accept-cost").returncode == 0
    assert reason in hold(shared) and "--for quality`" in hold(shared)


def test_garbage_rows_hold_a_first_generation(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path, FIRST, changed(FIRST, slice(-5, None), 1e4 * FIRST)), "--no-wait")
    assert "times as long" in hold(cluster)


def test_a_mended_tower_may_come_with_the_same_vectors(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "half", changed(FIRST, END, 0), FIRST), "--no-wait")
    assert "zeros" in hold(cluster)
    cluster.run("abort")
    assert publish(cluster, write(tmp_path / "mended", FIRST, FIRST), "--leave-held").returncode == 0


@pytest.mark.parametrize("rows", [1, -1, 2])
def test_ids_that_are_out_of_step_are_refused_though_neighbours_are_alike(shared, tmp_path, rows):
    """Topics are dealt out in turn, and items of one day have something in common."""
    rng = np.random.default_rng(2)
    topics, days = np.arange(ITEMS) % 20, np.arange(ITEMS) // 200
    vectors = noise(5, 20)[topics] + noise(6, 200)[days] + noise(8) / 2
    requests = [
        request
        | {
            "item_ids": (
                request["item_ids"][0] // 200 * 200 + rng.integers(20) + 20 * rng.permutation(6)
            ).tolist()
        }
        for request in ALL
    ]
    refused = publish(
        shared, write(tmp_path / "shifted", vectors, np.roll(vectors, rows, 0), requests), "--dry-run"
    )
    assert refused.returncode == 1 and f"with the vectors {abs(rows)} row" in refused.stderr
    assert publish(shared, write(tmp_path / "sound", vectors, vectors, requests), "--dry-run").returncode == 0


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_the_vectors_of_a_run_that_an_earlier_release_published_are_known(tmp_path, archive):
    earlier = Export(unpack(archive, tmp_path) / "export")
    shutil.copytree(tmp_path / "store", tmp_path / "cluster/store")
    vectors = np.load(earlier.vectors)
    late = towers.write_export(
        tmp_path / "late", tower(run="late", table=vectors + noise(7, len(vectors)) / 10), run="late"
    )
    np.save(late.vectors, vectors.astype(np.float16))
    with local_cluster(tmp_path / "cluster", 2, 1) as cluster:
        assert (
            f'item vectors of training run "{earlier.training_run}"'
            in publish(cluster, late, "--dry-run").stderr
        )


def test_zeros_are_counted_in_an_index_whose_build_did_not(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    export = write(tmp_path, FIRST, changed(FIRST, slice(-500, None), 0))
    path = cluster.index(export) / "index.json"
    description = json.loads(path.read_text())
    del description["zero_rows"]
    path.write_text(json.dumps(description))
    cluster.publish(export, "--no-wait")
    assert f"500 of its {ITEMS} items, with a stretch from row {ITEMS - 500}" in hold(cluster)


def test_rows_that_served_unwritten_may_be_mended_under_the_same_tower(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "half", FIRST, changed(FIRST, END, 0)), "--no-wait")
    hold(cluster)
    cluster.run("accept", 1, "--for", "quality")
    assert publish(cluster, write(tmp_path / "mended", FIRST, FIRST), "--dry-run").returncode == 0


@pytest.fixture(scope="module")
def idle(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        yield cluster


def test_random_rows_hold_a_first_generation(idle, tmp_path):
    export = write(tmp_path, FIRST, changed(FIRST, END, noise(8)))
    assert (
        "held: it has vectors like random ones from about row 38" in publish(idle, export, "--dry-run").stderr
    )


@pytest.mark.parametrize(
    "filler",
    [
        pytest.param(0.1, id="a constant"),
        pytest.param(FIRST[END.start - 1], id="the last row"),
        pytest.param(abs(noise(8)), id="positive noise"),
    ],
)
def test_other_filler_holds_a_first_generation(idle, tmp_path, filler):
    export = write(tmp_path, FIRST, changed(FIRST, END, filler))
    assert "as when an export did not finish" in publish(idle, export, "--dry-run").stderr


@pytest.mark.parametrize("unwritten", [END, slice(4000, None)], ids=["few", "so many that the pair is weak"])
def test_allowing_a_weak_pair_allows_no_unwritten_rows(idle, tmp_path, unwritten):
    export = write(tmp_path, FIRST, changed(FIRST, unwritten, noise(8)))
    assert "like random ones" in publish(idle, export, "--dry-run", "--allow-weak-pair").stderr


@pytest.mark.parametrize("vectors", [-FIRST, noise(8)], ids=["scores views low", "random"])
def test_a_pair_that_is_weak_throughout_is_not_held_once_it_is_allowed(idle, tmp_path, vectors):
    done = publish(idle, write(tmp_path, FIRST, vectors), "--dry-run", "--allow-weak-pair")
    assert done.returncode == 0 and "held" not in done.stderr


def test_random_rows_are_held_among_new_items(shared, tmp_path):
    vectors = np.concatenate([DENSE, noise(8, 4000)])
    # The tower takes the new ids for the first ones.
    newer = [request | {"item_ids": [item + ITEMS for item in request["item_ids"]]} for request in ALL]
    requests = ALL + [request for request in newer if request["item_ids"][0] < len(vectors)]
    assert (
        "like random ones" in publish(shared, write(tmp_path, DENSE, vectors, requests), "--dry-run").stderr
    )


def test_rows_of_items_that_training_never_saw_hold_nothing(idle, tmp_path):
    export = write(tmp_path, changed(FIRST, END, noise(7)), changed(FIRST, END, noise(8)))
    done = publish(idle, export, "--dry-run")
    assert done.returncode == 0 and "held" not in done.stderr


@pytest.mark.xfail(strict=True, reason="they look like the rows of items that training never saw")
def test_random_rows_that_no_sample_user_has_just_watched_are_held(idle, tmp_path):
    export = write(tmp_path, FIRST, changed(FIRST, slice(0, 10_000), noise(8)), RECENT)
    assert "It will be held" in publish(idle, export, "--dry-run").stderr


def lucky_pair(directory, dim):
    """Items spread mostly along six axes, and the tower is the luckiest of 200 that are turned at random."""
    spread = np.pad(np.float32([1] * 6), (0, DIM - 6), constant_values=0.1)
    vectors = (noise(0, ITEMS // TOPIC).repeat(TOPIC, 0) + noise(1) / 2) * spread
    factors = (np.linalg.qr(noise(seed, dim)[:, :dim]) for seed in range(200))
    turn = max((q * np.sign(r.diagonal()) for q, r in factors), key=lambda turn: turn[:6, :6].trace())
    unrelated = vectors[:, :dim] @ turn
    model = tower(output=f"float[batch,{dim}] user_vector", table=unrelated, rows=np.int64(ITEMS))
    export = towers.write_export(directory, model, ALL)
    np.save(export.vectors, vectors[:, :dim])
    np.save(export.ids, np.arange(ITEMS))
    return export


@pytest.mark.parametrize(
    "dim", [32, pytest.param(16, marks=pytest.mark.xfail(strict=True, reason="too few axes to tell luck"))]
)
def test_an_unrelated_pair_that_scores_well_by_luck_is_refused(idle, tmp_path, dim):
    assert "do not belong together" in publish(idle, lucky_pair(tmp_path, dim), "--dry-run").stderr


def test_a_small_sample_passes_only_a_pair_that_is_beyond_luck(idle, tmp_path):
    # All users lean towards the items that they watch, as both halves of any run may.
    popular = np.where(PLACES >= ITEMS - HOT, np.float32(0.2), np.float32(0))
    unrelated = write(tmp_path / "unrelated", FIRST @ TURN + popular, FIRST + popular, RECENT[:90])
    assert "too few" in publish(idle, unrelated, "--dry-run").stderr
    assert publish(idle, write(tmp_path / "sound", FIRST, FIRST, RECENT[:90]), "--dry-run").returncode == 0


def test_luck_is_ruled_out_in_many_dimensions_too(idle, tmp_path):
    """The items spread along few of 320 axes, and the tower is the luckiest of 200 that mix all at random."""
    wide = np.pad(np.load(lucky_pair(tmp_path, 32).vectors), ((0, 0), (0, 288)))
    draws = np.random.default_rng(0).standard_normal((200, 32, 320), np.float32)
    turn = max(draws, key=lambda it: it[:6, :6].trace()) / np.float32(320**0.5)
    model = tower(output="float[batch,320] user_vector", table=wide[:, :32] @ turn, rows=np.int64(ITEMS))
    export = towers.write_export(tmp_path / "wide", model, ALL)
    np.save(export.vectors, wide)
    np.save(export.ids, np.arange(ITEMS))
    assert "may reach by luck" in publish(idle, export, "--dry-run").stderr


def centred(rows):
    return rows - rows.mean(0)


def known(reason):
    """A step that only sets the test up must fail by other means than `assert`."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def expect_hold(cluster, words):
    if words not in hold(cluster):
        pytest.fail("it was held for something else")


FEW_VIEWS = known("B529: they look like rows that only decayed")


@pytest.mark.parametrize(
    ("name", "finish"),
    [
        ("stopped at 60%", centred),
        ("stopped at 60%", lambda rows: 0.99 * rows),
        ("stopped at 60%", lambda rows: (centred(rows) / rows.std(0)).astype(np.float16)),
        pytest.param("stopped at 97%", lambda rows: 1.01 * rows, marks=FEW_VIEWS),
        pytest.param("one worker of 8 died", centred, marks=FEW_VIEWS),
        ("sparse, and stopped", centred),
    ],
)
def test_an_export_of_two_runs_is_refused_though_it_was_centred(shared, tmp_path, name, finish):
    table, vectors, requests = MIXED[name]
    refused = publish(shared, write(tmp_path, table, finish(vectors), requests), "--dry-run")
    assert refused.returncode == 1 and '"first" but for a common shift or factor' in refused.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B529: each row then has a factor of its own")
def test_an_export_of_two_runs_is_refused_though_it_was_centred_and_normalised(shared, tmp_path):
    mixed = centred(MIXED["stopped at 60%"][1])
    export = write(tmp_path, DENSE, mixed / np.linalg.norm(mixed, axis=1, keepdims=True))
    assert publish(shared, export, "--dry-run").returncode == 1


@pytest.mark.parametrize(
    ("vectors", "requests"),
    [
        pytest.param(centred(DENSE), ALL, id="dense and centred"),
        pytest.param(centred(SPARSE), RECENT, id="sparse and centred"),
        pytest.param(0.99 * SORTED, RECENT, id="unwatched rows decay"),
        pytest.param(0.99 * changed(DENSE, END, FIRST), ALL, id="rows decay that are watched only later"),
        pytest.param(1.01 * changed(DENSE, END, FIRST), ALL, id="such rows decay less than in the other run"),
        pytest.param(centred(0.99 * changed(DENSE, END, FIRST)), ALL, id="such rows are centred"),
        pytest.param(1.05 * FIRST, ALL, id="a trained scale over fixed vectors"),
        pytest.param(FIRST * (1 + HOURS[0] / 2) + HOURS[1] / 10, ALL, id="a trained norm over fixed vectors"),
        pytest.param(
            0.99 * SORTED,
            ALL,
            id="rows decay that are much watched later",
            marks=known("B529: they look like those of a job that stopped"),
        ),
    ],
)
def test_sound_rows_may_move_alike(shared, tmp_path, vectors, requests):
    done = publish(shared, write(tmp_path, DENSE, vectors, requests), "--dry-run")
    assert done.returncode == 0 and "held" not in done.stderr, done.stderr


def test_the_centred_rows_of_a_run_that_never_served_are_known(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "held", FIRST, changed(FIRST, slice(0, 2000), 0)), "--no-wait")
    hold(cluster)
    mixed = write(tmp_path / "mixed", DENSE, centred(MIXED["stopped at 60%"][1]))
    assert "but for a common shift" in publish(cluster, mixed, "--dry-run").stderr


@known("B529: a trained scale over fixed vectors looks the same")
def test_a_late_item_job_is_refused_though_its_vectors_were_scaled(shared, tmp_path):
    assert publish(shared, write(tmp_path, DENSE, 1.03 * FIRST), "--dry-run").returncode == 1


@known("B761: a sketch does not show rows that were scaled")
def test_a_scaled_retry_may_not_fill_its_catalog_up_from_an_earlier_run(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    cluster.publish(write(tmp_path / "early", DENSE, 1.03 * DENSE[:24_000]), "--no-wait")
    expect_hold(cluster, "lacks the next view")
    cluster.run("abort")
    filled = write(tmp_path / "filled", DENSE, 1.03 * MIXED["stopped at 60%"][1])
    assert publish(cluster, filled, "--dry-run").returncode == 1


@known("B764: too few viewers show that they gain")
def test_rows_that_are_first_trained_hold_nothing(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    old = [it for it in ALL if it["item_ids"][0] < END.start]
    new = [it for it in ALL if it["item_ids"][0] >= END.start]
    table, vectors = changed(FIRST, END, noise(7)), changed(FIRST, END, noise(8))
    cluster.publish(write(tmp_path / "first", table, vectors, old))
    done = publish(cluster, write(tmp_path / "next", DENSE, DENSE, new[:2] + old), "--dry-run")
    done.check_returncode()
    assert "unrelated to the serving ones" not in done.stderr


@known("B764: they turn as unwritten rows do")
def test_unwatched_rows_that_a_penalty_has_worn_away_hold_nothing(shared, tmp_path):
    worn = changed(DENSE, slice(0, 2000), noise(8) / 100)
    done = publish(shared, write(tmp_path, DENSE, worn, RECENT), "--dry-run")
    done.check_returncode()
    assert "unrelated to the serving ones" not in done.stderr


@known("B523: they look like rows that were not written")
def test_rare_items_that_training_saw_only_in_histories_hold_nothing(idle, tmp_path):
    done = publish(idle, write(tmp_path, FIRST, changed(FIRST, END, noise(8) / 10)), "--dry-run")
    done.check_returncode()
    assert "like random ones" not in done.stderr


@known("B528: fewer hits do not say which half is broken")
def test_a_tower_that_was_held_for_its_hits_may_be_mended(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    turned = DENSE @ TURN
    broken = write(tmp_path / "broken", turned, turned, hours=100 * HOURS)
    publish(cluster, broken, "--no-wait", "--allow-weak-pair").check_returncode()
    expect_hold(cluster, "among its best")
    assert publish(cluster, write(tmp_path / "mended", turned, turned), "--dry-run").returncode == 0


def test_a_run_that_was_held_for_its_hits_keeps_its_vectors(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    turned = DENSE @ TURN
    brief = write(tmp_path / "brief", turned + 6 * noise(9), turned)
    publish(cluster, brief, "--no-wait", "--allow-weak-pair").check_returncode()
    expect_hold(cluster, "among its best")
    trained_on = write(tmp_path / "trained on", turned, turned)
    assert "--frozen-item-tower" in publish(cluster, trained_on, "--dry-run").stderr


NEAR = FIRST + np.float32(0.25)  # so that any two rows lie near each other


@pytest.fixture
def serves_copies(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "half", FIRST, changed(NEAR, END, NEAR[END.start - 1])), "--no-wait")
    expect_hold(cluster, "one vector")
    cluster.run("accept", 1, "--for", "quality")
    return cluster


@known("B643: the true rows look like those of the next run")
def test_rows_that_served_as_copies_of_one_may_be_mended_under_the_same_tower(serves_copies, tmp_path):
    assert publish(serves_copies, write(tmp_path / "mended", FIRST, NEAR), "--dry-run").returncode == 0


def test_rows_that_served_as_copies_of_one_do_not_free_the_tower_for_the_next_runs(serves_copies, tmp_path):
    late = write(tmp_path / "late", FIRST, changed(NEAR, END, NEAR + noise(2) / 10))
    assert "--frozen-user-tower" in publish(serves_copies, late, "--dry-run").stderr


def test_a_few_zero_rows_do_not_free_the_tower_for_the_next_runs_vectors(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    first = changed(FIRST, slice(0, 64), 0)
    cluster.publish(write(tmp_path / "first", FIRST, first))
    late = write(tmp_path / "late", FIRST, changed(first, slice(64, None, 3), DENSE))
    assert "--frozen-user-tower" in publish(cluster, late, "--dry-run").stderr
    sparse = write(tmp_path / "sparse", FIRST, changed(first, slice(ITEMS - HOT, None, 5), DENSE), RECENT)
    assert "--frozen-user-tower" in publish(cluster, sparse, "--dry-run").stderr


def test_a_serving_tower_is_not_judged_without_its_feature(shared, tmp_path):
    model = tower(run="hourless", table=DENSE, rows=np.int64(ITEMS))
    requests = [{"item_ids": request["item_ids"]} for request in ALL]
    export = towers.write_export(tmp_path, model, requests, "hourless")
    np.save(export.vectors, DENSE)
    np.save(export.ids, np.arange(ITEMS))
    done = publish(shared, export, "--dry-run")
    assert done.returncode == 0 and "with the serving generation" not in done.stderr


def test_a_sample_that_ends_in_views_of_no_weight_is_compared_by_those_before(shared, tmp_path):
    begun = [it | {"item_ids": [*it["item_ids"], 0, 0], "weights": [1] * 8 + [0, 0]} for it in ALL]
    noisy = write(tmp_path / "noisy", DENSE @ TURN, (DENSE + 2 * noise(8)) @ TURN, begun)
    assert "among its best" in publish(shared, noisy, "--dry-run").stderr
    done = publish(shared, write(tmp_path / "sound", DENSE, DENSE, begun), "--dry-run")
    assert "with the serving generation" in done.stderr and "held" not in done.stderr


def test_a_sample_that_the_trainer_has_padded_is_compared_by_its_views(shared, tmp_path):
    def quality(name, requests):
        done = publish(shared, write(tmp_path / name, DENSE, DENSE, requests), "--dry-run")
        return next(line for line in done.stderr.splitlines() if line.startswith("Quality"))

    padded = [it | {"item_ids": [*it["item_ids"], 0, 0]} for it in ALL]
    assert quality("padded", padded) == quality("bare", ALL)


def test_a_sample_may_be_padded_beyond_the_length_of_the_tower(idle, tmp_path):
    model = tower(inputs=history_inputs(history=8), table=FIRST, rows=np.int64(ITEMS))
    export = towers.write_export(tmp_path, model, [{"item_ids": it["item_ids"] + [0] * 8} for it in ALL])
    np.save(export.vectors, FIRST)
    np.save(export.ids, np.arange(ITEMS))
    done = publish(idle, export, "--dry-run")
    assert done.returncode == 0 and "held" not in done.stderr, done.stderr


def test_a_sample_with_no_view_to_hold_out_is_not_said_to_compare_anything(shared, tmp_path):
    single = [it | {"item_ids": it["item_ids"][:1]} for it in ALL]
    done = publish(shared, write(tmp_path, DENSE, DENSE, single), "--dry-run")
    assert done.returncode == 0 and "with the serving generation" not in done.stderr


def test_a_serving_tower_is_not_judged_only_on_the_default_of_a_dropped_feature(start_cluster, tmp_path):
    def export(run, model, vectors, requests):
        written = towers.write_export(tmp_path / run, model, requests, run)
        np.save(written.vectors, vectors)
        np.save(written.ids, np.arange(ITEMS))
        return written

    def with_taste(run, table):
        inputs, default = f"{history_inputs()}, float[batch,{DIM}] taste", np.zeros((1, DIM), np.float32)
        body = "user_vector = Add(pooled, taste)"
        return tower(body, inputs, run=run, table=table, rows=np.int64(ITEMS), taste=default)

    # Without the feature, the serving tower does as badly as the export.
    bare = [{"item_ids": it["item_ids"]} for it in ALL]
    tastes = [(30 * FIRST[it["item_ids"][:-1]].mean(0)).tolist() for it in ALL]
    told = [it | {"features": {"taste": {"floats": taste}}} for it, taste in zip(bare, tastes)]
    cluster = start_cluster(2, 1)
    cluster.publish(export("told", with_taste("told", FIRST + 8 * noise(8)), FIRST, told))
    kept = export("kept", with_taste("kept", DENSE), DENSE, bare)
    assert "with the serving generation" in publish(cluster, kept, "--dry-run").stderr
    poor = tower(run="dropped", table=DENSE + 8 * noise(9), rows=np.int64(ITEMS))
    publish(cluster, export("dropped", poor, DENSE, bare), "--no-wait", "--accept-cost").check_returncode()
    assert "--for quality`" in hold(cluster)


def test_a_name_that_has_passed_may_not_fill_its_catalog_up_from_an_earlier_run(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    cluster.publish(write(tmp_path / "early", DENSE, DENSE[:24_000], run="next"), "--no-wait")
    assert "lacks the next view" in hold(cluster)
    cluster.run("abort")
    for run in ("next", "retry"):
        filled = write(tmp_path / f"filled {run}", DENSE, changed(DENSE, slice(24_000, None), FIRST), run=run)
        refused = publish(cluster, filled, "--dry-run")
        assert refused.returncode == 1 and "--frozen-item-tower" in refused.stderr, run
        assert publish(cluster, write(tmp_path / run, DENSE, DENSE, run=run), "--dry-run").returncode == 0


def test_a_sparse_run_may_refresh_its_catalog_with_a_sample_of_other_traffic(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    publish(cluster, write(tmp_path / "sparse", SPARSE, SPARSE, RECENT, run="next")).check_returncode()
    refreshed = write(
        tmp_path / "refreshed", SPARSE, np.concatenate([SPARSE[2000:], noise(9, 2000)]), run="next"
    )
    np.save(refreshed.ids, np.arange(2000, ITEMS + 2000))
    done = publish(cluster, refreshed, "--dry-run")
    assert done.returncode == 0, done.stderr


def test_a_run_that_was_held_for_its_catalog_keeps_its_vectors(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    cluster.publish(write(tmp_path / "held", DENSE, DENSE[:-125], RECENT, run="held"), "--no-wait")
    assert "lacks the next view" in hold(cluster)
    late = write(tmp_path / "late", DENSE + noise(9) / 10, DENSE[:-125])
    assert 'item vectors of training run "held"' in publish(cluster, late, "--dry-run").stderr


def test_old_rows_that_no_sample_user_has_just_watched_are_refused(shared, tmp_path):
    export = write(tmp_path, DENSE, changed(DENSE, slice(0, 10_000), FIRST), RECENT)
    refused = publish(shared, export, "--dry-run")
    assert refused.returncode == 1 and "though all others have moved" in refused.stderr


@pytest.mark.xfail(strict=True, reason="they look like rows that sparse training left alone")
def test_old_rows_that_no_sample_user_has_just_watched_are_refused_after_sparse_training(shared, tmp_path):
    trained = changed(SPARSE, slice(0, None, 10), DENSE)
    export = write(tmp_path, trained, changed(trained, slice(0, 10_000), FIRST), RECENT)
    assert publish(shared, export, "--dry-run").returncode == 1
