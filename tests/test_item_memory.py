"""Whatever the item log accepts fits the replicas' memory: at once, at a restart, and in the next rollout."""

import json
import threading
from contextlib import contextmanager, suppress

import grpc
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from genpin import Refused, Writer
from harness.footprint import Footprint
from harness.program import wait_until

LIMIT = 256 << 20
STEP = 5000


@contextmanager
def within_limit(cluster, limit=LIMIT):
    """Restarts the replicas, and watches their memory for as long as they run."""
    flags = {"--memory-limit": limit, "--cores": 2}
    replicas = [cluster.relaunch(replica, flags) for replica in cluster.nodes("replica")]
    seen, done = [], threading.Event()

    def watch():
        while not done.wait(0.02):
            for replica in replicas:
                with suppress(OSError, KeyError, IndexError):  # It has been killed.
                    seen.append(Footprint.of(replica).memory)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        done.set()
        watcher.join()
    print(f"the most memory was {max(seen) >> 20} of {limit >> 20} MiB")
    assert max(seen) >> 20 <= limit >> 20


def regions(ids, members):
    return [list(range(item % 50, item % 50 + members)) for item in ids.tolist()]


def catalog(export, directory, members, added=0):
    """With so many of the items that `add` adds."""
    copy = export.unsealed_copy(directory)
    ids = np.r_[np.load(export.ids), -1 - np.arange(added)]
    np.save(
        copy.vectors, np.concatenate([np.load(export.vectors), *map(vectors_from, range(0, added, STEP))])
    )
    np.save(copy.ids, ids)
    if members:
        lists = regions(ids[: len(ids) - added], 1) + regions(ids[len(ids) - added :], members)
        pq.write_table(pa.table({"item_id": ids, "regions": lists}), copy.attributes)
    return copy


def vectors_from(first):
    return np.random.default_rng(first).standard_normal((STEP, 128), np.float32) / 12


def add(writer, run, first, members=0):
    ids = -1 - np.arange(first, first + STEP)
    writer.add_unsealed(
        run, ids, vectors_from(first), {"regions": regions(ids, members)} if members else None
    )


def until_refused(write):
    """Returns how many items were accepted."""
    for first in range(0, 60 * STEP, STEP):
        try:
            write(first)
        except Refused as refusal:
            assert refusal.code == grpc.StatusCode.RESOURCE_EXHAUSTED and "replica-" in refusal.message
            return first
    pytest.fail("nothing was refused")


def publish_at_end(cluster, export, never_accepted=("fresh-gap", "copies")):
    index = export.build_index(
        cluster.shards,
        export.directory / "index",
        "--position",
        cluster.run("items position").stdout.split()[-1],
    )
    files = "--tower", export.tower, "--index", index, "--histories", export.histories
    cluster.run("publish", *files, *export.flags, "--unsealed", "--no-wait")

    def goes_live(status):
        if reasons := set(status.get("held_for", [])) - set(never_accepted):
            cluster.run("accept", status["staged"], "--for", ",".join(reasons), check=False)
        return status["serving"] == 2

    cluster.wait_for_status("the export to go live", goes_live)


def loads(cluster, generation):
    def is_short(status):
        return "MiB of memory" in json.dumps(status)

    def is_settled(status):
        return status["serving"] == generation or is_short(status)

    return not is_short(cluster.wait_for_status("the load to end", is_settled))


def added_items(cluster):
    return cluster.nodes("replica")[0].metrics()["genpin_added_items"]


@pytest.mark.parametrize(("members", "least"), [(0, 90_000), (200, 5_000)])
def test_all_that_is_accepted_fits_a_restart_and_an_export(start_cluster, exports, tmp_path, members, least):
    cluster = start_cluster(1, 1)
    with Writer.local(cluster.directory) as writer:
        with within_limit(cluster):
            cluster.publish(catalog(exports[0], tmp_path / f"before{members}", members))
            added = until_refused(lambda first: add(writer, exports[0].training_run, first, members))
            assert added >= least
            wait_until(lambda: added_items(cluster) == added, "the replica to follow")
        with within_limit(cluster):
            cluster.wait_until_ready()
            publish_at_end(cluster, catalog(exports[0], tmp_path / "after", members, added))
            wait_until(lambda: added_items(cluster) == 0, "the export to replace the additions")


def test_full_replicas_restart_lose_one_roll_out_and_roll_back(start_cluster, exports, tmp_path):
    cluster, run, limit = start_cluster(4, 2, "--hosts", 4), exports[0].training_run, 128 << 20
    ids = np.load(exports[0].ids)

    def write(first):
        writer.set_attributes(ids[:2000], {"regions": regions(ids[:2000] + first, 2)})
        add(writer, run, first, members=1)

    def wait_for_additions(count):
        wait_until(lambda: cluster.total("replica", "genpin_added_items") == count, f"{count} added items")

    with Writer.local(cluster.directory) as writer:
        with within_limit(cluster, limit):
            cluster.publish(catalog(exports[0], tmp_path / "before", members=1))
            added = until_refused(write)
            assert added >= 30_000
            wait_for_additions(2 * added)
        with within_limit(cluster, limit):
            cluster.wait_until_ready()
            wait_for_additions(2 * added)
            cluster.kill(cluster.nodes("replica")[-1])
            publish_at_end(cluster, catalog(exports[0], tmp_path / "after", 1, added), ["fresh-gap"])
            wait_for_additions(0)
            cluster.run("rollback", "--to", 1, "--no-wait")

            def goes_back(status):
                if "copies" in status.get("held_for", []):
                    cluster.run("accept", status["staged"], "--for", "copies", check=False)
                return status["acknowledged"] == 3

            cluster.wait_for_status("the rollback", goes_back)
            for item in range(-added, 0, added // 20):
                request = {"item_ids": [1], "explain_item_id": item, "require_complete": True}
                told = wait_until(
                    lambda asked=request: cluster.query(asked)[1].get("explanation"), "an answer"
                )
                assert told["reason"] in ("RETURNED", "OUTSCORED", "MISSED")


def test_changed_lists_are_refused_before_they_fill_a_replica(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    ids = np.load(exports[0].ids)
    with Writer.local(cluster.directory) as writer, within_limit(cluster):
        cluster.publish(catalog(exports[0], tmp_path / "before1", members=1))

        def change(first):
            some = ids[first : first + STEP]
            writer.set_attributes(some, {"regions": regions(some, 200)})

        assert until_refused(change) > 0


def test_a_rollback_target_takes_no_more_than_a_rollback_can_load(start_cluster, exports):
    cluster = start_cluster(1, 1)
    with Writer.local(cluster.directory) as writer, within_limit(cluster):
        old = cluster.publish(exports[0])
        cluster.publish(exports[1])
        added = until_refused(lambda first: add(writer, exports[0].training_run, first))
        controllers = cluster.nodes("controller")
        cluster.kill(*controllers)
        cluster.restart(*controllers)
        assert until_refused(lambda first: add(writer, exports[0].training_run, added + first)) == 0
        cluster.rollback(old, "--timeout", 300)
        wait_until(lambda: added_items(cluster) == added, "the additions")


@pytest.mark.parametrize("past", ["another run", "a refresh"])
def test_a_load_whose_additions_do_not_fit_waits_for_more_memory(start_cluster, exports, tmp_path, past):
    """The log is filled under no limit, as 0.6.0 would have let it be."""
    cluster = start_cluster(1, 1)
    old = cluster.publish(exports[0])
    if past == "another run":
        cluster.publish(exports[1])
    with Writer.local(cluster.directory) as writer:
        for first in range(0, 30 * STEP, STEP):
            add(writer, exports[0].training_run, first)
    if past == "a refresh":
        publish_at_end(cluster, catalog(exports[0], tmp_path / "after", members=0))
    with within_limit(cluster, 128 << 20):
        cluster.wait_until_ready()
        rollback = cluster.start_rollback(old)
        cluster.wait_for_status("the sizes", lambda status: "MiB for added items" in json.dumps(status))
        assert cluster.query({"require_complete": True})[0] == 200
    with within_limit(cluster):
        rollback.generation()
        wait_until(lambda: added_items(cluster) == 30 * STEP, "the additions")


def test_one_change_of_long_columns_leaves_the_next_rollout_its_room(start_cluster, exports, tmp_path):
    names = [f"list{number}" for number in range(20)]
    wide = [export.unsealed_copy(tmp_path / f"lists-{export.training_run}") for export in exports]
    for export in wide:
        ids = np.load(export.ids)
        lists = pa.ListArray.from_arrays(np.arange(len(ids) + 1) * 25, np.tile(np.arange(25), len(ids)))
        pq.write_table(pa.table({"item_id": ids} | dict.fromkeys(names, lists)), export.attributes)
    cluster = start_cluster(1, 1)
    with Writer.local(cluster.directory) as writer, within_limit(cluster, 300 << 20):
        cluster.publish(wide[0])
        writer.set_attributes(np.load(wide[0].ids)[:1], {name: [[1, 2]] for name in names})
        cluster.start_publish(wide[1])
        assert loads(cluster, 2)


@pytest.mark.parametrize("forget", [False, True])
def test_the_generation_before_a_refresh_keeps_its_room_until_it_is_forgotten(
    start_cluster, exports, tmp_path, forget
):
    cluster, run = start_cluster(1, 1), exports[0].training_run
    with Writer.local(cluster.directory) as writer, within_limit(cluster, 160 << 20):
        first = cluster.publish(catalog(exports[0], tmp_path / "before0", members=0))
        added = until_refused(lambda start: add(writer, run, start))
        publish_at_end(cluster, catalog(exports[0], tmp_path / "after", members=0))
        cluster.wait_for_status(
            "the first generation to go",
            lambda status: all(len(node["generations"]) == 1 for node in status["nodes"]),
        )
        later = until_refused(lambda start: add(writer, run, added + start))
        assert later > 0
        if forget:
            with pytest.raises(Refused, match=f"genpin forget {first}"):
                add(writer, run, added + later)
            cluster.run("forget", first)
            wait_until(lambda: until_refused(lambda start: add(writer, run, added + later + start)), "room")
        else:
            cluster.run("rollback", "--to", first, "--no-wait")
            assert loads(cluster, 3)
            wait_until(lambda: added_items(cluster) == added + later, "all additions")


def test_after_a_scale_out_replicas_have_only_their_own_shards_additions(start_cluster, exports):
    def assert_held_once(count):
        wait_until(
            lambda: sum(one.total("genpin_added_items") for one in replicas) == count, "one copy of each"
        )
        for item in range(-count, 0, count // 40):
            request = {"item_ids": [1], "explain_item_id": item, "require_complete": True}
            told = wait_until(lambda asked=request: cluster.query(asked)[1].get("explanation"), "an answer")
            assert told["reason"] in ("RETURNED", "OUTSCORED", "MISSED")

    cluster = start_cluster(2, 1, "--gateways", 1, "--hosts", 2)
    cluster.publish(exports[0])
    replicas = cluster.nodes("replica")
    with Writer.local(cluster.directory) as writer:
        cluster.run("drain", replicas[1].name)
        replicas[0] = cluster.relaunch(replicas[0], {})  # so that it loads both shards together
        replicas[0].wait_until_ready()
        run = writer.state().serving
        writer.add_unsealed(run, -1 - np.arange(STEP), vectors_from(0))
        cluster.run("drain", "--undo", replicas[1].name)
        wait_until(lambda: replicas[1].total("genpin_added_items"), "the move")
        assert_held_once(STEP)
        writer.add_unsealed(run, -1 - STEP - np.arange(STEP), vectors_from(STEP))
        assert_held_once(2 * STEP)
        cluster.run("drain", replicas[1].name)
        assert_held_once(2 * STEP)
