"""Items that are added between generations are served, by their own run alone, whatever fails."""

import itertools

import numpy as np
import pytest
from outcomes import wait_for_missing

from harness import faults, program
from harness.checker import check_answers
from harness.uploads import add_items, items_of, judge_as_whole, without


@pytest.fixture(scope="module")
def late(exports):
    """Ids of both exports that come too late for their catalogs."""
    return np.random.default_rng(0).permutation(np.intersect1d(*(np.load(one.ids) for one in exports)))[:4000]


@pytest.fixture(scope="module")
def catalogs(exports, late, tmp_path_factory):
    return [without(one, late, tmp_path_factory.mktemp("late") / "catalog") for one in exports]


@pytest.fixture
def upload(tmp_path):
    numbers = itertools.count()
    return lambda export, ids: items_of(export, ids, tmp_path / f"upload{next(numbers)}")


def ask(cluster, export, position, count=30):
    pairs = []
    for request in export.first_requests(count):
        request |= {"min_position": position, "return_user_vector": True}
        code, answer = cluster.query(request)
        assert code == 200 and int(answer["position"]) >= position, answer
        pairs.append((request, answer))
    return pairs


def served(pairs):
    return {int(item) for _, answer in pairs for item in answer["itemIds"]}


def assert_right(cluster, export, position):
    pairs = ask(cluster, export, position)
    check_answers(cluster, pairs).require_pass()
    return served(pairs)


def missing(cluster, export, *flags):
    return list(
        map(int, cluster.run("items missing", "--training-run", export.training_run, *flags).stdout.split())
    )


def test_added_items_are_served_once_and_outlast_every_process(
    start_cluster, exports, catalogs, late, upload
):
    cluster = start_cluster(4, 2, "--hosts", 4)
    cluster.publish(catalogs[0])
    judge_as_whole(cluster, catalogs[0], exports[0])
    first = add_items(cluster, upload(exports[0], late[:100]))
    assert set(late[:100]) & served(ask(cluster, exports[0], first))
    add_items(cluster, upload(exports[0], late))

    # Other vectors for ids that the catalog or the log has would head every answer.
    known = upload(exports[0], np.r_[np.load(catalogs[0].ids)[:500], late[:500]])
    known = known.unsealed_copy(known.directory.with_suffix(".changed"))
    np.save(known.vectors, 100 * np.load(known.vectors))
    position = add_items(cluster, known)
    assert position > first
    best = assert_right(cluster, exports[0], position) & set(late)

    cluster.takedown("add", sorted(best)[:50])
    assert_right(cluster, exports[0], position)

    code, refusal = cluster.query({"min_position": position + 1, "timeout_ms": 300})
    assert code == 503 and "below min_position" in str(refusal)

    with faults.away(cluster.directory / "store"):
        with pytest.raises(program.CommandError):
            add_items(cluster, known)
        assert_right(cluster, exports[0], position)
        cluster.kill(*cluster.nodes("replica"))
        cluster.restart(*cluster.nodes("replica"))
        wait_for_missing(cluster, [])
        assert_right(cluster, exports[0], position)

    nodes = cluster.nodes()
    cluster.kill(*nodes)
    for node in cluster.nodes("etcd") + cluster.nodes("replica"):
        faults.wipe_disk(node)
    cluster.restart(*nodes)
    cluster.run("recover")
    cluster.wait_until_ready()
    wait_for_missing(cluster, [])
    assert_right(cluster, exports[0], 0)
    latest = add_items(cluster, known)
    assert latest > position
    assert_right(cluster, exports[0], latest)

    segment = max(
        (cluster.directory / "store/default/items/segments").glob("*/*"), key=lambda path: path.name
    )
    faults.flip_byte(segment)
    cluster.kill(*cluster.nodes("replica"))
    cluster.restart(*cluster.nodes("replica"))
    wait_for_missing(cluster, [])
    assert_right(cluster, exports[0], position)
    cluster.kill(*cluster.nodes("replica"))
    for node in cluster.nodes("replica"):
        faults.wipe_disk(node)
    cluster.restart(*cluster.nodes("replica"))
    cluster.wait_for_status(
        "the damage to show", lambda status: "genpin items repair" in str(status["problems"])
    )
    assert "Gave up the additions" in cluster.run("items repair").stderr
    cluster.wait_until_ready()

    cluster.refresh()
    copies = cluster.nodes("replica", shard=0)
    cluster.kill(*copies)
    wait_for_missing(cluster, copies[0].shards)
    assert_right(cluster, exports[0], position)


def test_a_cutover_waits_for_added_items_and_a_rollback_finds_its_own(
    cluster, exports, catalogs, late, upload
):
    old = cluster.publish(catalogs[0])
    add_items(cluster, upload(exports[0], late[:3000]))
    cluster.takedown("add", late[:10])

    rollout = cluster.start_publish(catalogs[1])
    status = cluster.wait_for_status("the hold", lambda status: status["held_for"] == ["fresh-gap"])
    assert "lacks 2990 of the items" in status["waiting_for"]
    assert missing(cluster, exports[1]) == sorted(late[10:3000])

    # These come after the staging, and hold nothing.
    add_items(cluster, upload(exports[0], late[3000:-7]))
    add_items(cluster, upload(exports[1], late[:3000]))
    rollout.generation()
    assert missing(cluster, exports[1], "--from-run", exports[0].training_run) == sorted(late[3000:-7])
    assert not served(ask(cluster, exports[1], 3)) & set(late[3000:])

    position = add_items(cluster, upload(exports[1], late[3000:]))
    for part, whole in zip(catalogs, exports):
        judge_as_whole(cluster, part, whole)
    assert_right(cluster, exports[1], position)

    rollback = cluster.start_rollback(old)
    assert "It lacks 7 of the items" in rollback.result().stderr
    assert not served(ask(cluster, exports[0], position)) & set(late[-7:])
    gap = missing(cluster, exports[0], "--from-run", exports[1].training_run)
    assert_right(cluster, exports[0], add_items(cluster, upload(exports[0], np.array(gap))))


def test_only_vectors_that_are_proved_to_be_of_the_run_are_added(
    start_cluster, exports, catalogs, late, upload
):
    cluster = start_cluster(1, 1)
    cluster.publish(catalogs[0])
    run = exports[0].training_run

    def refusal(items, training_run=run):
        files = ["--vectors", items.vectors, "--ids", items.ids, "--training-run", training_run]
        result = cluster.run("items add", *files, check=False)
        assert result.returncode == 1 and not result.stdout
        return result.stderr

    assert "the seal does not hold" in refusal(upload(exports[1], late))
    assert "not staged, serving or a rollback target" in refusal(
        upload(exports[1], late), exports[1].training_run
    )
    stale = upload(exports[0], late)
    vectors = np.load(stale.vectors)
    vectors[-1] = vectors[0]
    np.save(stale.vectors, vectors)
    assert "in 1 of the 4000 rows" in refusal(stale)

    unsealed = stale.unsealed_copy(stale.directory.with_suffix(".unsealed"))
    with pytest.MonkeyPatch.context() as patch:
        patch.delitem(program.ENVIRONMENT, "GENPIN_UNSEALED")
        assert "--unsealed" in refusal(unsealed)
    np.save(unsealed.vectors, vectors[:, :64])
    assert "64 dimensions" in refusal(unsealed)
    vectors[-1, 0] = np.nan
    np.save(unsealed.vectors, vectors)
    assert str(late[-1]) in refusal(unsealed)
    assert cluster.run("items position").stdout == f"0@{cluster.status()['cluster_id']}\n"
