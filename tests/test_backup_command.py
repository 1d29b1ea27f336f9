"""`genpin backup --to` copies one whole state, whatever goes on meanwhile."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from arms import model, wait_for_generations
from test_backup import answer
from test_backup_beside_commands import EVERYTHING, add, attributed_model
from test_item_attributes import marked, set_creators
from towers import ITEMS

from harness import faults
from harness.cluster import local_cluster
from harness.program import genpin, wait_until


@pytest.mark.parametrize("flags", [(), ("--store", "s3")], ids=["directory", "bucket"])
def test_a_backup_restores_all_that_was_confirmed_before_it(tmp_path, flags):
    copy = tmp_path / "restored/store"
    with local_cluster(tmp_path / "lost", 1, 1, *flags) as lost, ThreadPoolExecutor() as pool:
        lost.publish(attributed_model(tmp_path, 2))
        lost.run("keep", 1)
        lost.publish(attributed_model(tmp_path, 0))
        lost.run("model create", "exp")
        lost.publish(attributed_model(tmp_path, 1), "--model", "exp")
        lost.route("feed", default=50, exp=50)
        lost.takedown("add", [1])
        add(lost, 0, 5000, tmp_path)
        set_creators(lost, [2], [-7])

        busy = pool.submit(lambda: [lost.takedown("add", [-item]) for item in range(1, 3)])
        if flags:  # From one bucket to another place in it, and on from there.
            bucket = "s3://genpin/copy?" + lost.description()["store"].partition("?")[2]
            lost.run("backup", "--to", bucket)
        assert "default serves generation 2" in lost.run("backup", "--to", copy).stdout
        busy.result()
        assert "not empty" in lost.run("backup", "--to", bucket if flags else copy, check=False).stderr

    with local_cluster(copy.parent, 1, 1) as restored:
        found = answer(restored, **EVERYTHING)["itemIds"]
        assert set(map(int, found)) == set(range(ITEMS)) - {1} | {5000}
        assert marked(restored) == {2, 5000}
        wait_for_generations(restored.nodes("gateway")[0], {2, 3}, model="feed")
        restored.wait_for_status("the keep", lambda status: status["kept"] == [1] and not status["problems"])
        assert restored.run("rollback", "--to", 1).stdout.split() == ["4"]


def test_a_backup_that_fails_is_no_store_and_is_taken_up_again(start_cluster, tmp_path):
    cluster, copy = start_cluster(1, 1), tmp_path / "restored/store"
    files = cluster.directory / "store/default/files"
    cluster.publish(model(tmp_path, 0))
    earlier = set(files.iterdir())
    cluster.publish(model(tmp_path, 1))
    serving = min(set(files.iterdir()) - earlier)
    sound = serving.read_bytes()
    serving.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    failed = cluster.run("backup", "--to", copy, check=False)
    assert failed.returncode == 1 and f"generation 2: default/files/{serving.name}" in failed.stderr
    assert not (copy / "default/cluster.json").exists()
    assert not list(files.parent.glob("backups/*"))

    killed = cluster.run("backup begin").stdout.strip()  # B3147: its hold stays
    (copy / "default/unfinished-backup").write_text(killed)
    serving.write_bytes(sound)
    cut = next(path for path in copy.glob("default/files/*") if path.name not in {it.name for it in earlier})
    cut.write_bytes(b"cut")  # B3143
    for path in earlier:
        path.unlink()
    assert "Generation 1 is not whole" in cluster.run("backup", "--to", copy).stderr
    assert {path.name for path in copy.glob("default/files/*")} == {path.name for path in files.iterdir()}
    assert not list(files.parent.glob("backups/*"))
    assert cut.read_bytes() == (files / cut.name).read_bytes()
    assert "either --to" in genpin("backup", "--cluster", cluster.directory, check=False).stderr


def test_a_backup_reads_its_item_log_back_and_has_what_other_models_store(start_cluster, tmp_path):
    cluster, copy = start_cluster(1, 1), tmp_path / "copy"
    store = cluster.directory / "store"
    cluster.publish(attributed_model(tmp_path, 0))
    for item in 5000, 5001, 5002:
        add(cluster, 0, item, tmp_path)
    segment = sorted(store.glob("default/items/segments/*/*"))[1]
    sound = segment.read_bytes()
    for spoil in lambda: segment.write_bytes(sound[:-1]), segment.unlink:  # B3142
        spoil()
        assert "items repair" in cluster.run("backup", "--to", copy, check=False).stderr
        assert not (copy / "default/cluster.json").exists()
    segment.write_bytes(sound)

    cluster.run("model create", "exp")
    wait_until(lambda: list(store.glob("default/converted*")), "the first leader to have converted the store")
    (mark := store / "exp/kept/0000000002-1-digest").parent.mkdir()  # B3144: as until an upgrade has ended
    mark.touch()
    cluster.run("backup", "--to", copy)
    assert (copy / mark.relative_to(store)).exists()


def test_a_replica_that_slept_through_a_restore_stays_away_until_it_has_checked_its_log(
    start_cluster, tmp_path
):  # B3146
    cluster, link = start_cluster(1, 2, "--hosts", 2), tmp_path / "link"
    link.symlink_to(store := cluster.directory / "store")
    sleeper = cluster.relaunch(cluster.nodes("replica")[0], {"--store": link})
    cluster.publish(attributed_model(tmp_path, 0))
    add(cluster, 0, 5000, tmp_path)
    cluster.run("backup", "--to", tmp_path / "copy")
    for item in range(5001, 5006):
        add(cluster, 0, item, tmp_path)
    wait_until(lambda: sleeper.total("genpin_item_log_position") >= 6, "it to have the additions")
    cluster.pause(sleeper)
    cluster.kill(*(others := [node for node in cluster.nodes() if node.name != sleeper.name]))
    for node in others:
        faults.wipe_disk(node)
    shutil.rmtree(store)
    shutil.copytree(tmp_path / "copy", store)
    cluster.restart(*others)
    cluster.run("recover")
    set_creators(cluster, [2], [-7])

    link.unlink()
    cluster.resume(sleeper)
    log = cluster.directory / f"{sleeper.name}.relaunched.log"

    def stays_away():
        assert marked(cluster) == {2, 5000}
        return "has yet to check its item log" in log.read_text()

    wait_until(stays_away, "it to find that the cluster was recovered")
    link.symlink_to(store)
    cluster.wait_until_ready()
    cluster.kill(*(node for node in cluster.nodes("replica") if node.name != sleeper.name))
    assert marked(cluster) == {2, 5000}
