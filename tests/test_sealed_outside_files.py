"""A checkpoint's code reads files outside its directory (B933)."""

import shutil

import numpy as np
import pytest
from trainer import IDS, trainer_with, write_tower

from genpin import _outside_files, seal

__all__ = ["trainer_with"]

SAMPLED = IDS[:100]
SAME_FOR_THOSE = np.r_[:100, 399:99:-1]


def gives_the_trainers_rows(checkpoint, trainer):
    return np.array_equal(checkpoint.embed(IDS).vectors, trainer.model["items"])


@pytest.mark.parametrize(
    "source",
    [
        'def embed_items(model, ids): return model["items"][np.load(TMP / "rows.npy")[ids]]',
        'ROWS = np.load(TMP / "rows.npy")\ndef embed_items(model, ids): return model["items"][ROWS[ids]]',
    ],
    ids=["as it embeds", "as it is imported"],
)
def test_a_change_that_moves_no_sampled_vector_is_refused(trainer_with, tmp_path, source):
    np.save(tmp_path / "rows.npy", IDS)
    trainer = trainer_with(source)
    with trainer.finish(items=SAMPLED) as running:
        assert gives_the_trainers_rows(running, trainer)
        np.save(tmp_path / "rows.npy", SAME_FOR_THOSE)
        for checkpoint in running, seal.Checkpoint(running.directory):
            with pytest.raises(ValueError, match=r"rows\.npy has changed"):
                checkpoint.embed(IDS)
    with trainer.finish(running.directory, items=SAMPLED) as again:
        assert again.id != running.id and len(again.embed(IDS).ids) == len(IDS)


def test_a_file_that_only_unsampled_items_read_must_be_declared(trainer_with, tmp_path):
    (tmp_path / "images").mkdir()
    for item in IDS:
        (tmp_path / f"images/{item}").write_text(str(item))
    trainer = trainer_with("""
        def embed_items(model, ids):
            return model["items"][[int((TMP / f"images/{item}").read_text()) for item in ids]]
    """)
    with pytest.raises(ValueError, match=r"images/100, which it did not read.*may_read"):
        trainer.finish(items=SAMPLED).embed(IDS)
    with pytest.raises(TypeError, match="a list of paths"):
        trainer.finish(may_read=tmp_path / "images")
    with trainer.finish(items=SAMPLED, may_read=[tmp_path / "images"]) as checkpoint:
        assert gives_the_trainers_rows(checkpoint, trainer)


def test_the_same_file_may_lie_elsewhere_but_not_be_missing(trainer_with, tmp_path, monkeypatch):
    (tmp_path / "a").mkdir()
    np.save(tmp_path / "a/rows.npy", IDS)
    monkeypatch.setenv("TABLES", str(tmp_path / "a"))
    trainer = trainer_with("""
        def embed_items(model, ids):
            try:
                return model["items"][np.load(os.environ["TABLES"] + "/rows.npy")[ids]]
            except FileNotFoundError:
                return model["items"][ids % 100]
    """)
    directory = trainer.finish(items=SAMPLED).directory
    shutil.move(tmp_path / "a", tmp_path / "b")
    with pytest.raises(ValueError, match=r"rows\.npy is missing"):
        seal.Checkpoint(directory).embed(IDS)
    monkeypatch.setenv("TABLES", str(tmp_path / "b"))
    assert gives_the_trainers_rows(seal.Checkpoint(directory), trainer)


@pytest.mark.parametrize(
    "asks",
    [
        "path.exists()",
        "os.path.isfile(path)",
        "os.access(path, os.R_OK)",
        "path.name in os.listdir(path.parent)",
        "list(path.parent.glob('*.npy'))",
    ],
)
def test_a_file_that_the_code_first_looks_for_may_not_be_gone(trainer_with, tmp_path, asks):
    (tmp_path / "b").mkdir()
    np.save(tmp_path / "rows.npy", IDS)
    trainer = trainer_with(f"""
        def embed_items(model, ids):
            for path in TMP / "rows.npy", TMP / "b/rows.npy":
                if {asks}:
                    return model["items"][np.load(path)[ids]]
            return model["items"][ids % 100]
    """)
    directory = trainer.finish(items=SAMPLED).directory
    shutil.move(tmp_path / "rows.npy", tmp_path / "b")
    assert gives_the_trainers_rows(seal.Checkpoint(directory), trainer)
    (tmp_path / "b/rows.npy").unlink()
    with pytest.raises(ValueError, match=r"rows\.npy is missing"):
        seal.Checkpoint(directory).embed(IDS)


@pytest.mark.parametrize("finds", ["TMP.glob('tables/*/*.npy')", "(TMP / 'tables').rglob('*.npy')"])
@pytest.mark.parametrize("gone", ["tables", "tables/a"])
def test_nor_may_the_directory_in_which_it_looks(trainer_with, tmp_path, finds, gone):
    (tmp_path / "tables/a").mkdir(parents=True)
    np.save(tmp_path / "tables/a/rows.npy", IDS)
    trainer = trainer_with(f"""
        def embed_items(model, ids):
            for path in {finds}:
                return model["items"][np.load(path)[ids]]
            return model["items"][ids % 100]
    """)
    directory = trainer.finish(items=SAMPLED).directory
    shutil.rmtree(tmp_path / gone)
    with pytest.raises(ValueError, match=r"rows\.npy is missing"):
        seal.Checkpoint(directory).embed(IDS)


def test_what_a_forked_worker_reads_counts_too(trainer_with, tmp_path):
    np.save(tmp_path / "rows.npy", IDS)
    trainer = trainer_with("""
        import multiprocessing
        from genpin import _child
        def embed_items(model, ids):
            if not _child.is_child:  # The tests' own process has threads.
                return model["items"][ids]
            with multiprocessing.get_context("fork").Pool(1) as pool:
                return model["items"][pool.apply(np.load, [TMP / "rows.npy"])[ids]]
    """)
    directory = trainer.finish(items=SAMPLED).directory
    assert gives_the_trainers_rows(seal.Checkpoint(directory), trainer)
    np.save(tmp_path / "rows.npy", SAME_FOR_THOSE)
    with pytest.raises(ValueError, match=r"rows\.npy has changed"):
        seal.Checkpoint(directory).embed(IDS)


def test_a_file_that_a_lasting_worker_once_missed_still_counts(trainer_with, tmp_path):
    trainer = trainer_with("""
        import functools, multiprocessing
        from genpin import _child
        @functools.cache
        def pool():
            return multiprocessing.get_context("fork").Pool(1)
        def embed_items(model, ids):
            if not _child.is_child:  # The tests' own process has threads.
                return model["items"][ids]
            try:
                return model["items"][pool().apply(np.load, [TMP / "rows.npy"])[ids]]
            except FileNotFoundError:
                return model["items"][ids]
    """)
    with seal.Checkpoint(trainer.finish(items=SAMPLED).directory) as running:
        assert gives_the_trainers_rows(running, trainer)
        np.save(tmp_path / "rows.npy", SAME_FOR_THOSE)
        with pytest.raises(ValueError, match=r"rows\.npy, which it did not read"):
            running.embed(IDS)


def test_an_item_job_needs_no_file_that_only_users_read(trainer_with, tmp_path):
    (tmp_path / "users.txt").write_text("x")
    trainer = trainer_with("""
        import importlib.metadata
        importlib.metadata.entry_points()  # It lists TMP, as an import does.
        embed_user_as_it_is = embed_user
        def embed_user(*args):
            (TMP / "users.txt").read_text()
            return embed_user_as_it_is(*args)
    """)
    directory = trainer.finish(items=SAMPLED).directory
    assert "users.txt" in (directory / "genpin/checkpoint.json").read_text()
    (tmp_path / "users.txt").unlink()
    assert gives_the_trainers_rows(seal.Checkpoint(directory), trainer)


def test_a_moved_file_does_not_pass_for_another_of_its_name(trainer_with, tmp_path, monkeypatch):
    for name, rows in ("new", IDS), ("old", SAME_FOR_THOSE):
        (tmp_path / "a" / name).mkdir(parents=True)
        np.save(tmp_path / "a" / name / "rows.npy", rows)
    monkeypatch.setenv("TABLES", str(tmp_path / "a"))
    trainer = trainer_with("""
        def embed_items(model, ids):
            new, old = (np.load(f"{os.environ['TABLES']}/{name}/rows.npy") for name in ("new", "old"))
            return model["items"][new[ids]]
    """)
    directory = trainer.finish(items=SAMPLED).directory
    shutil.move(tmp_path / "a", tmp_path / "b")
    monkeypatch.setenv("TABLES", str(tmp_path / "b"))
    assert gives_the_trainers_rows(seal.Checkpoint(directory), trainer)
    shutil.copy(tmp_path / "b/old/rows.npy", tmp_path / "b/new")
    with pytest.raises(ValueError, match=r"new/rows\.npy has changed"):
        seal.Checkpoint(directory).embed(IDS)


def test_shared_memory_is_no_part_of_the_system():
    assert not _outside_files.is_of_the_system("/dev/shm/rows.npy")
    assert _outside_files.is_of_the_system("/dev/urandom")


def test_a_tower_is_held_to_the_same(trainer_with, tmp_path):
    np.save(tmp_path / "rows.npy", SAME_FOR_THOSE)
    trainer = trainer_with("""
        export_as_it_is = export_tower
        def export_tower(model, path):
            export_as_it_is({"views": model["views"][np.load(TMP / "rows.npy")]}, path)
    """)
    with pytest.raises(ValueError, match=r"rows\.npy, which it did not read"):
        write_tower(trainer.finish(), tmp_path / "out")


def test_imports_and_what_the_code_writes_itself_are_no_outside_files(trainer_with, tmp_path):
    (tmp_path / "late_helper.py").write_text("def rows(ids): return ids\n")
    trainer = trainer_with("""
        import tempfile
        def embed_items(model, ids):
            if len(ids) == 400:  # which the trainer's sample is not
                import importlib.metadata, inspect, late_helper, mimetypes, zoneinfo
                importlib.metadata.entry_points(), inspect.getsource(late_helper), mimetypes.init()
                Path("/proc/cpuinfo").read_text()
                np.save(TMP / "cache.npy", ids)
                with tempfile.TemporaryDirectory() as scratch:
                    os.system(f"cp {TMP}/cache.npy {scratch}")
                    ids = np.load(TMP / "cache.npy")[np.load(scratch + "/cache.npy")]
            return model["items"][ids]
    """)
    with trainer.finish() as checkpoint:
        assert gives_the_trainers_rows(checkpoint, trainer)
        assert "outside_files" not in (checkpoint.directory / "genpin/checkpoint.json").read_text()
