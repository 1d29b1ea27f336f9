"""A checkpoint serves scripts, notebooks, distributed jobs and upload services."""

import json
import multiprocessing
import os
import pickle
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import numpy_models
import pyarrow as pa
import pytest
from pipeline import NumpyModel, checkpoint_of
from pipeline import write_items as write_items_of
from pipeline import write_tower as write_tower_of
from stored import make_store as made
from test_sealed_pairs import passes
from test_stored_formats import STORED, unpack
from trainer import HISTORIES, IDS, NUMPY, trainer_with, write_tower

from genpin import Refused, Writer, seal
from harness.export import Export
from harness.program import wait_until

__all__ = ["trainer_with"]

# Its last dimension tells which process made a vector, if the trainer is done.
TELLS_ITS_PROCESS = """
    def embed_items(model, ids):
        if ids[0] == -1: os._exit(9)
        if ids[0] == -2: (TMP / "waiting").touch(), time.sleep(60)
        if ids[0] == -3: return np.full((1, 32), float(os.getpid()))
        return model["items"][ids]
"""


def process_of(checkpoint):
    return int(checkpoint.embed([-3]).vectors[0, 0])


def has_ended(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("Z")
    except OSError:
        return True


@pytest.mark.parametrize(
    "call",
    [
        lambda model: seal.write_tower("out", model, training_run="run", export=id, embed=id, histories=[]),
        lambda model: seal.write_items("out", model, item_ids=[1], embed=id),
        lambda model: seal.embed_rows(model, [[1]], id),
        seal.checkpoint_id,
        seal.Checkpoint,
    ],
)
def test_a_live_model_is_told_the_new_form(call):
    with pytest.raises(TypeError, match=r"(?s)seal.finish_checkpoint\(.*saved.write_tower\("):
        call(NumpyModel())


TRAIN = """
from genpin import Request, seal
model = new(); directory = Path("checkpoint"); directory.mkdir(); save(model, directory)
saved = seal.finish_checkpoint(directory, model, code=__name__, items=range(400), histories=[Request([1])])
saved.write_items("out", item_ids=range(400))
"""


def run_python(directory, *args):
    return subprocess.run([sys.executable, *args], cwd=directory, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize("args", [["team/train.py"], ["-m", "team.train"]])
def test_a_script_may_be_its_own_code(tmp_path, monkeypatch, args):
    (script := tmp_path / "team/train.py").parent.mkdir()
    (tmp_path / "team/helpers.py").touch()
    head = "from . import helpers" if "-m" in args else ""
    script.write_text(head + NUMPY + 'if __name__ == "__main__":' + TRAIN.replace("\n", "\n    "))
    assert run_python(tmp_path, *args).stderr == ""
    script.unlink()
    monkeypatch.syspath_prepend(tmp_path)
    again = seal.Checkpoint(tmp_path / "checkpoint").embed(IDS)
    assert np.array_equal(again.tags, seal.read_rows(tmp_path / "out").tags)


@pytest.mark.parametrize(
    "args, remedy",
    [
        (["train.py"], 'under `if __name__ == "__main__":`'),
        (["-c", "import train"], 'under `if __name__ == "__main__":`'),
        (["-c", NUMPY + TRAIN], "%%writefile towers.py"),
    ],
    ids=["a script that trains at its top level", "such a module", "a notebook"],
)
def test_code_that_no_process_can_import_is_told_the_remedy(tmp_path, args, remedy):
    (tmp_path / "train.py").write_text(NUMPY + TRAIN)
    assert remedy in run_python(tmp_path, *args).stderr


def test_threads_share_one_process_until_it_is_closed(trainer_with):
    trainer = trainer_with(TELLS_ITS_PROCESS)
    with trainer.finish() as checkpoint, ThreadPoolExecutor(8) as pool:
        pid = process_of(checkpoint)
        vectors = [rows.vectors for rows in pool.map(checkpoint.embed, IDS[:, None])]
        assert np.array_equal(np.concatenate(vectors), trainer.model["items"])
        with pytest.raises(IndexError, match="out of bounds") as failure:
            checkpoint.embed([400])
        assert "in embed_items" in str(failure.value.__cause__)
        assert checkpoint.embed([]).to_arrow().num_rows == 0
        assert process_of(checkpoint) == pid != os.getpid()
    assert has_ended(pid)


def test_a_process_that_dies_costs_one_call_at_most(trainer_with):
    checkpoint = trainer_with(TELLS_ITS_PROCESS).finish()
    with pytest.raises(RuntimeError, match="ended with status 9"):
        checkpoint.embed([-1])
    os.kill(pid := process_of(checkpoint), signal.SIGKILL)
    wait_until(lambda: has_ended(pid), "its end")
    assert process_of(checkpoint) != pid


def test_an_interrupted_call_does_not_answer_the_next(trainer_with, tmp_path):
    checkpoint = trainer_with(TELLS_ITS_PROCESS).finish()
    script = f"""if True:
        import os, signal, threading, time
        from genpin import seal
        def interrupt():
            while not os.path.exists("waiting"): time.sleep(0.01)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        checkpoint = seal.Checkpoint("{checkpoint.directory}")
        threading.Thread(target=interrupt).start()
        try:
            checkpoint.embed([-2])
        except KeyboardInterrupt:
            assert checkpoint.embed([5]).ids.tolist() == [5]
            open("pid", "w").write(str(int(checkpoint.embed([-3]).vectors[0, 0])))
            os._exit(0)
    """
    assert run_python(tmp_path, "-c", script).stderr == ""
    wait_until(lambda: has_ended((tmp_path / "pid").read_text()), "the end of a process that has no owner")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_fork_gets_a_process_of_its_own(trainer_with):
    checkpoint, context = trainer_with(TELLS_ITS_PROCESS).finish(), multiprocessing.get_context("fork")
    pid, of_fork = process_of(checkpoint), context.Value("i")

    def work():
        with checkpoint:
            of_fork.value = process_of(checkpoint)

    (fork := context.Process(target=work)).start()
    fork.join()
    assert of_fork.value not in (0, pid) and process_of(checkpoint) == pid


def test_a_workers_tasks_share_one_process_and_the_drivers_checkpoint(trainer_with, tmp_path):
    trainer = trainer_with(TELLS_ITS_PROCESS)
    trainer.finish(trainer.save("7"))
    (tmp_path / "latest").symlink_to("7")
    task, overwritten = pickle.dumps(seal.Checkpoint(tmp_path / "latest")), trainer.finish(trainer.save("8"))
    (tmp_path / "latest").unlink()
    assert process_of(pickle.loads(task)) == process_of(pickle.loads(task))

    trainer.model["items"] += 1
    trainer.finish(trainer.save("8"))
    with pytest.raises(ValueError, match="another checkpoint here"):
        pickle.loads(pickle.dumps(overwritten))


def test_batches_may_have_features(trainer_with, tmp_path):
    trainer = trainer_with("""
        def embed_items(model, batch): return model["items"][batch["genre"].to_numpy()]
    """)
    table = pa.table({"clip": IDS + 2**60, "genre": IDS % 7})
    checkpoint = trainer.finish(items=table.slice(9, 99), id_column="clip")
    seal.write_rows(tmp_path / "out", map(checkpoint.embed, table.to_batches(64)), item_ids=table["clip"])
    assert np.array_equal(seal.read_rows(tmp_path / "out").vectors, trainer.model["items"][IDS % 7])
    with pytest.raises(ValueError, match="write_rows"):
        checkpoint.write_items(tmp_path / "out", item_ids=IDS)


@pytest.mark.parametrize(
    "source, options, cause",
    [
        ("del embed_user", {}, r"lacks \['embed_user'\]"),
        ("def save(*_): pass", {}, "no directory with files"),
        ("def load(_): pass", {}, "load returned None"),
        ("def embed_items(_, ids): return np.ones((1, 4))", {}, "one row of floats for each"),
        ("def embed_items(_, ids): return np.full((len(ids), 4), np.nan)", {}, "NaN"),
        ("", {"items": []}, "0 rows"),
        ("", {"items": {"id": np.arange(5000)}, "id_column": "id"}, "pass about 256"),
        ("", {"histories": iter([])}, "histories is empty"),
    ],
)
def test_what_cannot_be_finished(trainer_with, source, options, cause):
    with pytest.raises((TypeError, ValueError, FileNotFoundError), match=cause):
        trainer_with(source).finish(**options)


def test_an_export_may_not_go_into_its_checkpoint(trainer_with):
    checkpoint = trainer_with().finish()
    with pytest.raises(ValueError, match="export elsewhere"):
        write_tower(checkpoint, checkpoint.directory)
    with pytest.raises(ValueError, match="export elsewhere"):
        checkpoint.write_items(checkpoint.directory / "out", item_ids=IDS)


def test_a_run_that_an_earlier_release_sealed_takes_uploads_through_a_cutover(start_cluster, tmp_path):
    # made.sealed_export(directory, 2), by the package of 0.7.0
    export = Export(unpack(STORED / "export-0.7.0.tar.xz", tmp_path) / "export")
    old, new, cluster = NumpyModel(), NumpyModel(), start_cluster(1, 1)
    old.update(views=made.vectors_of(2), items=made.vectors_of(2))
    new.update(views=np.float32(1.01) * old["views"], items=np.float32(1.01) * old["items"])

    def finished_for_the_export(model):
        (directory := tmp_path / "checkpoint").mkdir(exist_ok=True)
        numpy_models.save(model, directory)
        options = {"code": numpy_models, "items": made.CATALOG, "histories": HISTORIES}
        return seal.finish_checkpoint(directory, model, same_items_as=export.directory, **options)

    with pytest.raises(ValueError, match=r"differ from those in .* by up to 1.0%"):
        finished_for_the_export(new)
    checkpoints = {"run2": finished_for_the_export(old), "next": checkpoint_of(new)}

    def embed(run, ids):
        return checkpoints[run].embed(ids)

    passes(cluster, export)
    with Writer.local(cluster.directory) as writer:
        with pytest.raises(Refused, match="the seal does not hold"):
            writer.add("run2", checkpoint_of(old).embed([5001]))
        assert writer.upload([5001], embed) == 1
        cluster.run(
            "items add", *write(checkpoints["run2"], tmp_path / "more", [5002]), "--training-run", "run2"
        )

        refresh = Export(shutil.copytree(export.directory, tmp_path / "refresh", ignore=lambda *_: ["index"]))
        rows = [seal.read_rows(export.directory), embed("run2", [5003])]
        seal.write_rows(refresh.directory, rows, item_ids=[*made.CATALOG, 5003])
        passes(cluster, refresh, "--dry-run")

        # The package of 0.6.0 knows this model by another id, which the seal has too.
        former = json.loads((export.directory / "tower.seal.json").read_text())["former_checkpoint"]
        seal.write_rows(refresh.directory, rows[0].carry_over(former), item_ids=made.CATALOG)
        shutil.rmtree(refresh.directory / "index")
        passes(cluster, refresh, "--dry-run")
        writer.add("run2", rows[1].carry_over(former))

        write_tower_of(tmp_path / "next", new, 0, "next")
        write_items_of(tmp_path / "next", new, made.CATALOG)
        following = Export(tmp_path / "next")
        files = "--tower", following.tower, "--histories", following.histories
        cluster.run("publish", *files, "--index", following.build_index(1, tmp_path / "index"), "--no-wait")
        assert wait_until(lambda: writer.fill_gaps(embed), "a gap") == 3
        wait_until(lambda: writer.state().serving == "next", "the cutover")


def write(checkpoint, directory, ids):
    checkpoint.write_items(directory, item_ids=ids)
    return "--vectors", directory / "item_vectors.npy", "--ids", directory / "item_ids.npy"
