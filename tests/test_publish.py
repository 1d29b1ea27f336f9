"""What a pipeline relies on: a run's name keeps its meaning, and `publish` says what became of a pair."""

import json
import signal
import tarfile
from pathlib import Path

import numpy as np
import towers
from towers import ITEMS, tower, write_export

from harness import program
from harness.cluster import local_cluster
from harness.export import Export
from harness.program import wait_until


def export_of(directory, run, model=None, vectors=None):
    export = write_export(directory, model or tower(run=run))
    (directory / "training_run.txt").write_text(run)
    return export if vectors is None else with_vectors(export, vectors)


def with_vectors(export, vectors):
    np.save(export.vectors, vectors)
    np.save(export.ids, np.arange(len(vectors)))
    return export


def publish(cluster, export, *flags):
    """Builds the index anew, and returns what --json printed."""
    index = export.build_index(cluster.shards, export.directory / "index")
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    result = cluster.run("publish", *files, *export.flags, "--json", *flags, check=False)
    report = json.loads(result.stdout)
    assert result.returncode == ("error" in report), result.stderr
    return report


def stored(cluster):
    """But for what the leader writes in its own time."""
    store = cluster.directory / "store"
    program.wait_until((store / "default/ballast").exists, "the leader's first clean-up")
    own = {"rosters", "inventory", "inventory-spares", "room-check"}
    return sorted(path for path in store.rglob("*") if not own & set(path.parts))


def test_a_name_keeps_its_vector_space_after_its_files_are_gone(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    vectors = towers.item_vectors()
    export = export_of(tmp_path / "first", "a/run", vectors=vectors[: ITEMS // 2])
    assert publish(cluster, export)["generation"] == 1
    assert publish(cluster, with_vectors(export, vectors))["outcome"] == "acknowledged"
    for later in "bcde":
        cluster.publish(export_of(tmp_path / later, later))
    manifests = cluster.directory / "store/default/manifests"
    manifests.with_name("full").touch()  # As an upload does that lacks room. Deletions would else wait hours.
    wait_until(lambda: len(list(manifests.iterdir())) == 4, "the clean-up")

    other = export_of(tmp_path / "other", "a/run", tower("user_vector = Add(pooled, pooled)", run="a/run"))
    assert "with another tower" in publish(cluster, other)["error"]
    moved = vectors.copy()
    moved[-1] *= 1.01  # an item that only the second catalog had
    assert "other vectors for the same ids" in publish(cluster, with_vectors(export, moved))["error"]
    assert publish(cluster, with_vectors(export, vectors[:-100]), "--no-wait")["generation"] == 7


def test_a_run_from_before_names_were_recorded_may_refresh_its_catalog_but_not_its_vectors(tmp_path):
    with tarfile.open(Path(__file__).parent / "stored/format-2.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    (tmp_path / "cluster").mkdir()
    (tmp_path / "store").rename(tmp_path / "cluster/store")
    export = Export(tmp_path / "export")
    vectors = np.load(export.vectors)
    with local_cluster(tmp_path / "cluster", 2, 1) as cluster:
        assert publish(cluster, with_vectors(export, vectors[:-1]), "--dry-run")["outcome"] == "checked"
        assert "are not that run's" in publish(cluster, with_vectors(export, vectors * 1.01))["error"]


def test_a_dry_run_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    before = stored(cluster)
    report = publish(cluster, export_of(tmp_path / "export", "run"), "--dry-run")
    assert (report["outcome"], report["training_run"], report["items"]) == ("checked", "run", ITEMS)
    assert "generation" not in report and stored(cluster) == before
    wrong = export_of(tmp_path / "wrong", "run", tower(table=towers.item_vectors(seed=7)))
    assert publish(cluster, wrong, "--dry-run")["outcome"] == "refused"


def hold_uploads(cluster, export):
    """A clean-up's notice holds a publish between its checks and its uploads, until it is removed."""
    shard = json.loads((cluster.index(export) / "index.json").read_text())["shards"][0]["sha256"]
    notice = cluster.directory / "store/default/sweeps/notice"
    notice.parent.mkdir(exist_ok=True)
    notice.write_text(f"default/files/{shard}")
    return notice


def test_if_serving_holds_at_the_moment_of_staging(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    first = export_of(tmp_path / "first", "first")
    second = export_of(tmp_path / "second", "second", vectors=towers.item_vectors() * 2)
    assert publish(cluster, first, "--if-serving", 0)["generation"] == 1
    assert "generation 1 is serving" in publish(cluster, second, "--if-serving", 0)["error"]

    notice = hold_uploads(cluster, second)
    late = cluster.start_publish(second, "--if-serving", 1)
    wait_until(lambda: list(cluster.directory.glob("store/default/reservations/[!.]*")), "the reservation")
    assert cluster.run("rollback", "--to", 1, "--if-serving", 1).stdout.split() == ["2"]
    notice.unlink()
    assert late.result().returncode == 1 and "generation 2 is serving" in late.result().stderr
    assert cluster.status()["staged"] is None


def test_a_timeout_leaves_nothing_that_could_serve_later(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    export = export_of(tmp_path / "export", "run")
    cluster.publish(export)
    notice = hold_uploads(cluster, export)
    result = cluster.start_publish(export, "--timeout", 1).result()
    assert result.returncode == 1 and "nothing was staged" in result.stderr
    notice.unlink()

    cluster.kill(*cluster.nodes("replica"))
    result = cluster.run("rollback", "--to", 1, "--timeout", 3, "--json", check=False)
    report = json.loads(result.stdout)
    assert (result.returncode, report["outcome"], report["generation"]) == (1, "refused", 2)
    assert [entry["state"] for entry in cluster.status()["history"]] == ["aborted", "serving"]


def test_a_retry_of_what_went_through_succeeds(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    first, second = (
        export_of(tmp_path / run, run, vectors=towers.item_vectors() * len(run)) for run in ("a", "bb")
    )
    cluster.publish(first)
    for _ in range(2):
        report = publish(cluster, second, "--if-serving", 1)
        assert (report["outcome"], report["generation"]) == ("acknowledged", 2)
    assert publish(cluster, second, "--if-serving", 1, "--exact")["outcome"] == "refused"
    shorter = with_vectors(second, np.load(second.vectors)[:-1])
    assert publish(cluster, shorter, "--if-serving", 1)["outcome"] == "refused"
    for _ in range(2):
        assert cluster.run("rollback", "--to", 1, "--if-serving", 2).stdout.split() == ["3"]
    assert cluster.run("rollback", "--to", 2, "--if-serving", 2, check=False).returncode == 1


def test_a_stopped_command_prints_what_became_of_it(start_cluster, tmp_path):
    def stop(rollout):
        rollout.process.terminate()
        assert rollout.result().returncode == -signal.SIGTERM
        report = json.loads(rollout.result().stdout)
        return report["outcome"], report.get("generation")

    cluster = start_cluster(1, 1)
    export = export_of(tmp_path / "export", "run")
    notice = hold_uploads(cluster, export)
    early = cluster.start_publish(export, "--json")
    wait_until(lambda: list(cluster.directory.glob("store/default/reservations/[!.]*")), "the reservation")
    assert stop(early) == ("refused", None)
    notice.unlink()

    cluster.kill(*cluster.nodes("replica"))
    late = cluster.start_publish(export, "--json")
    cluster.wait_for_status("the wait", lambda now: "a replica of shard" in now["waiting_for"])
    assert stop(late) in [("staged", 1), ("unknown", None)]  # It may not have heard of its own write yet.
    assert cluster.status()["staged"] == 1


def test_a_held_generation_can_be_left_staged(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    export = export_of(tmp_path / "export", "run")
    cluster.publish(export)
    small = export_of(tmp_path / "small", "small", vectors=towers.item_vectors()[: ITEMS // 3])
    report = publish(cluster, small, "--leave-held")
    assert (report["outcome"], report["generation"]) == ("held", 2) and "genpin accept" in report["error"]
    refresh = publish(cluster, export, "--if-serving", 1)
    assert refresh["outcome"] == "refused" and "is newer" in refresh["error"]
    assert publish(cluster, export, "--dry-run").get("error") == refresh["error"]
    assert publish(cluster, export, "--dry-run", "--allow-older")["outcome"] == "checked"
    assert cluster.status()["staged"] == 2
    assert publish(cluster, export, "--leave-held", "--allow-older")["outcome"] == "acknowledged"


def test_publish_foretells_resharding_and_memory(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    export = export_of(tmp_path / "export", "run")
    assert "reshards_from" not in publish(cluster, export, "--dry-run")
    cluster.shards = 2
    report = publish(cluster, export, "--dry-run")
    assert (report["reshards_from"], report["shards"]) == (1, 2)
    files = sum(
        int(shard["bytes"])
        for shard in json.loads((export.directory / "index/index.json").read_text())["shards"]
    )
    assert report["replica_memory_bytes"] >= files and report["gateway_memory_bytes"] > 0
