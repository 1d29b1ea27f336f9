"""`genpin backup --to` copies one whole state, whatever goes on meanwhile."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from arms import model, wait_for_generations
from test_backup import answer
from test_backup_beside_commands import EVERYTHING, add, attributed_model
from test_item_attributes import marked, set_creators
from towers import ITEMS

from harness.cluster import local_cluster
from harness.program import genpin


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

    serving.write_bytes(sound)
    for path in earlier:
        path.unlink()
    assert "Generation 1 is not whole" in cluster.run("backup", "--to", copy).stderr
    assert {path.name for path in copy.glob("default/files/*")} == {path.name for path in files.iterdir()}
    assert "either --to" in genpin("backup", "--cluster", cluster.directory, check=False).stderr
