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
    "times as long": lambda path, rows: write(path, rows, changed(rows, slice(-5, None), 100 * rows)),
    "among its best": lambda path, rows: write(path, rows @ TURN, (rows + 2 * noise(8)) @ TURN),
}


@pytest.mark.parametrize("reason", BROKEN)
def test_a_broken_export_is_held(shared, tmp_path, reason):
    # Each is a step of its own, since a held run keeps its vectors.
    rows = FIRST + noise(10 + list(BROKEN).index(reason)) / 10
    assert publish(shared, BROKEN[reason](tmp_path, rows), "--no-wait", "--accept-cost").returncode == 0
    assert reason in hold(shared) and "--for quality`" in hold(shared)


def test_shuffled_ids_are_held_though_no_sample_user_has_watched_them(shared, tmp_path):
    shuffled = np.concatenate([np.random.default_rng(0).permutation(DENSE[:2500]), DENSE[2500:]])
    assert "under other ids" in publish(shared, write(tmp_path, DENSE, shuffled, RECENT), "--dry-run").stderr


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


@pytest.mark.parametrize("vectors", [-FIRST, noise(8)], ids=["scores views low", "random"])
def test_a_pair_that_is_weak_throughout_is_not_held_once_it_is_allowed(idle, tmp_path, vectors):
    done = publish(idle, write(tmp_path, FIRST, vectors), "--dry-run", "--allow-weak-pair")
    assert done.returncode == 0 and "held" not in done.stderr


def test_rows_of_items_that_training_never_saw_hold_nothing(idle, tmp_path):
    export = write(tmp_path, changed(FIRST, END, noise(7)), changed(FIRST, END, noise(8)))
    done = publish(idle, export, "--dry-run")
    assert done.returncode == 0 and "held" not in done.stderr


def centred(rows):
    return rows - rows.mean(0)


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
        pytest.param(0.99 * SORTED, ALL, id="rows decay that are much watched later"),
    ],
)
def test_sound_rows_may_move_alike(shared, tmp_path, vectors, requests):
    done = publish(shared, write(tmp_path, DENSE, vectors, requests), "--dry-run")
    assert done.returncode == 0 and "held" not in done.stderr, done.stderr


def test_rows_that_are_first_trained_hold_nothing(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    old = [it for it in ALL if it["item_ids"][0] < END.start]
    new = [it for it in ALL if it["item_ids"][0] >= END.start]
    table, vectors = changed(FIRST, END, noise(7)), changed(FIRST, END, noise(8))
    cluster.publish(write(tmp_path / "first", table, vectors, old))
    done = publish(cluster, write(tmp_path / "next", DENSE, DENSE, new[:2] + old), "--dry-run")
    done.check_returncode()
    assert "unrelated to the serving ones" not in done.stderr


def test_unwatched_rows_that_a_penalty_has_worn_away_hold_nothing(shared, tmp_path):
    worn = changed(DENSE, slice(0, 2000), noise(8) / 100)
    done = publish(shared, write(tmp_path, DENSE, worn, RECENT), "--dry-run")
    done.check_returncode()
    assert "unrelated to the serving ones" not in done.stderr


def test_rare_items_that_training_saw_only_in_histories_hold_nothing(idle, tmp_path):
    done = publish(idle, write(tmp_path, FIRST, changed(FIRST, END, noise(8) / 10)), "--dry-run")
    done.check_returncode()
    assert "like random ones" not in done.stderr


def test_a_tower_that_was_held_for_its_hits_may_be_mended(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "first", FIRST, FIRST))
    turned = DENSE @ TURN
    broken = write(tmp_path / "broken", turned, turned, hours=100 * HOURS)
    publish(cluster, broken, "--no-wait", "--allow-weak-pair").check_returncode()
    assert "among its best" in hold(cluster)
    assert publish(cluster, write(tmp_path / "mended", turned, turned), "--dry-run").returncode == 0


NEAR = FIRST + np.float32(0.25)  # so that any two rows lie near each other


def test_rows_that_served_as_copies_of_one_may_be_mended_under_the_same_tower(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "half", FIRST, changed(NEAR, END, NEAR[END.start - 1])), "--no-wait")
    assert "one vector" in hold(cluster)
    cluster.run("accept", 1, "--for", "quality")
    assert publish(cluster, write(tmp_path / "mended", FIRST, NEAR), "--dry-run").returncode == 0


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

    def padded(ids, **more):
        return [it | {"item_ids": it["item_ids"] + ids} | more for it in ALL]

    bare = quality("bare", ALL)
    assert quality("padded", padded([0, 0])) == bare
    assert quality("with weights", padded([0, 0], weights=[1] * 10)) == bare
    assert quality("closed, and padded with another id", padded([7, -1, -1])) == bare


def test_a_sample_whose_newest_views_no_catalog_has_is_no_comparison(shared, tmp_path):
    newer = [it | {"item_ids": [*it["item_ids"], ITEMS + user]} for user, it in enumerate(ALL)]
    done = publish(shared, write(tmp_path, DENSE, DENSE, newer), "--dry-run")
    assert done.returncode == 1 and "in neither catalog" in done.stderr and "Quality" not in done.stderr


def test_a_holdout_shows_a_model_that_fits_only_its_training_traffic(shared, tmp_path):
    overfitted = write(tmp_path, changed(DENSE, slice(0, ITEMS - HOT), DENSE + 6 * noise(8)), DENSE, RECENT)
    assert publish(shared, overfitted, "--dry-run").returncode == 0
    later = tmp_path / "later.jsonl"

    def report(requests):
        towers.write_lines(later, requests)
        return json.loads(publish(shared, overfitted, "--dry-run", "--json", "--holdout", later).stdout)

    held = report(ALL)
    assert held["holds"] == ["quality"] and held["hit_rate"] < held["serving_hit_rate"] / 2
    assert "later.jsonl line 2" in report([ALL[0], {"item_ids": [1, 2]}])["error"]
    assert "two views" in report([ALL[0] | {"item_ids": [1]}])["error"]


@pytest.mark.parametrize(
    ("vectors", "holds"),
    [(DENSE[:19_000], ["small", "quality"]), (changed(DENSE, slice(-500, None), 0), ["quality"])],
    ids=["short", "zeros"],
)
def test_a_dry_run_fails_on_an_export_that_would_be_held(shared, tmp_path, vectors, holds):
    done = publish(shared, write(tmp_path, DENSE, vectors), "--dry-run", "--json")
    report = json.loads(done.stdout)
    assert (done.returncode, report["outcome"], report["holds"]) == (1, "held", holds)


def test_a_holdout_that_was_cut_short_turns_no_check_off(shared, tmp_path):
    export, few = write(tmp_path, DENSE, DENSE[:25_000]), tmp_path / "few.jsonl"
    towers.write_lines(few, ALL[:10])
    assert "lacks the next view" in publish(shared, export, "--dry-run", "--holdout", few).stderr


def test_a_sample_that_was_cut_short_turns_no_check_off(shared, tmp_path):
    export = write(tmp_path, DENSE, DENSE[:25_000])
    towers.write_lines(export.histories, ALL[:10])
    done = publish(shared, export, "--dry-run", "--json")
    assert json.loads(done.stdout).get("holds") == ["quality"], done.stderr
    assert "has only 10 requests" in done.stderr and "chance may hide" in done.stderr


def test_added_and_removed_items_are_counted(shared, tmp_path):
    export = write(tmp_path, DENSE, np.concatenate([DENSE[30:], DENSE[:7]]))
    np.save(export.ids, np.arange(30, ITEMS + 7))
    done = publish(shared, export, "--dry-run", "--json")
    assert "7 items added and 30 removed" in done.stderr
    assert json.loads(done.stdout).items() >= {"items_added": 7, "items_removed": 30}.items()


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
