"""Both halves come from the same files, freshly loaded, and reproduce the trainer's vectors."""

import json
import random
import shutil

import numpy as np
import pyarrow as pa
import pytest
from trainer import IDS, ROWS, TORCH, trainer_with, write_tower

from genpin import seal

__all__ = ["trainer_with"]

NOT_THE_TRAINERS = "does not give the trainer's vectors"

# A vocabulary lies outside the checkpoint, the files are mapped, and the model caches a table.
CARELESS = """
    def load(directory):
        model = {name: np.load(directory / f"{name}.npy", "r") for name in ("views", "items")}
        return model | {"rows": np.load(TMP / "rows.npy")}

    def embed_items(model, ids):
        return model.setdefault("cache", np.tanh(model["items"]))[model["rows"][ids]]
"""


@pytest.mark.parametrize("seed", range(4))
def test_whatever_a_careless_team_does_each_half_is_its_checkpoints_or_is_refused(
    trainer_with, tmp_path, seed
):
    trainer, draw, rng = trainer_with(CARELESS), random.Random(seed), np.random.default_rng(seed)
    model, due, opened = trainer.model, {}, []

    def train():
        for name in "views", "items":
            model[name] += rng.standard_normal(model[name].shape, np.float32) / 3

    def renumber():
        model["rows"] = rng.permutation(ROWS)
        np.save(tmp_path / "rows.npy", model["rows"])

    def finish():
        opened.append(trainer.finish(trainer.save(draw.choice(["latest", None]))))
        due[opened[-1].id] = model["views"].copy(), np.tanh(model["items"])[model["rows"]]

    def embed(checkpoint):
        rows = checkpoint.embed(IDS)
        assert np.array_equal(rows.vectors, due[rows.checkpoint][1])

    def export(checkpoint):
        write_tower(checkpoint, tmp_path / "out")
        named = json.loads((tmp_path / "out/tower.seal.json").read_text())["checkpoint"]
        assert (tmp_path / "out/tower.data").read_bytes() == due[named][0].tobytes()

    slips = [train, renumber, lambda: trainer.save("latest"), lambda: model.pop("cache", None)]
    renumber()
    finish()
    for _ in range(4):
        for step in [*draw.choices(slips, k=2), finish][: draw.randint(0, 3)]:
            try:
                step()
            except ValueError as error:
                assert NOT_THE_TRAINERS in str(error)
        try:
            draw.choice([embed, embed, export])(draw.choice(opened[-2:]))
        except ValueError as error:
            assert NOT_THE_TRAINERS in str(error) or "has changed" in str(error)
    model.pop("cache", None)
    finish()
    embed(opened[-1])


CACHES = {
    "a table": 'return model.setdefault("table", np.tanh(model["items"]))[ids]',  # B2512
    "functools": "global held; held = model; return table()[ids]",  # B2512
    "lists under strings": (  # B2632
        'return [model.setdefault(str(it), np.tanh(model["items"][it]).tolist()) for it in ids]'
    ),
    "the last 300": (  # B2652
        'rows = [recent.setdefault(it, np.tanh(model["items"][it])) for it in ids]; '
        "[recent.pop(it) for it in list(recent)[:-300]]; return rows"
    ),
}


@pytest.mark.parametrize("name", CACHES)
def test_no_cache_outlives_its_checkpoint(trainer_with, name):
    trainer = trainer_with(f"""
        recent, table = {{}}, functools.cache(lambda: np.tanh(held["items"]))
        def embed_items(model, ids):
            {CACHES[name]}
    """)
    trainer.code.embed_items(trainer.model, IDS)  # a validation
    trainer.model["items"] += 1
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer.finish()

    # A job that goes from one checkpoint to the next has nothing to clear.
    for seed in 1, 2:
        trainer.model, trainer.code.recent = trainer.code.new(seed), {}
        trainer.code.table.cache_clear()
        assert np.allclose(trainer.finish().embed(IDS).vectors, np.tanh(trainer.model["items"]))


def test_a_cache_that_is_too_little_stale_to_show_is_not_sealed_either(trainer_with):
    trainer = trainer_with(f"def embed_items(model, ids): {CACHES['a table']}")
    trainer.code.embed_items(trainer.model, IDS)
    trainer.model["items"] *= np.float32(1.001)
    assert np.array_equal(trainer.finish().embed(IDS).vectors, np.tanh(trainer.model["items"]))


def test_a_pickled_model_is_refused_since_it_brings_its_caches(trainer_with):
    trainer = trainer_with(f"""
        class Model(dict): pass
        def save(model, directory): (directory / "model.pkl").write_bytes(pickle.dumps(model))
        def load(directory): return pickle.loads((directory / "model.pkl").read_bytes())
        def embed_items(model, ids): {CACHES["a table"]}
    """)
    trainer.finish()
    trainer.model = trainer.code.Model(trainer.model)
    with pytest.raises(ValueError, match="unpickles a whole Model"):
        trainer.finish()


def test_plain_arrays_of_another_model_are_refused(trainer_with):  # B933
    trainer = trainer_with('stale = None\ndef embed_items(model, ids): return (stale or model)["items"][ids]')
    trainer.code.stale = trainer.code.new(1)
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer.finish()


@pytest.mark.parametrize("half", ["item", "user"])
@pytest.mark.parametrize("name, value", [("buckets", 399), ("genre_scores", {"cats": 1.5})])  # B2427
def test_a_number_or_a_table_that_was_not_saved_is_refused(trainer_with, half, name, value):
    trainer = trainer_with(f"""
        def rows(model, name, ids):
            own = model if name == "{"items" if half == "item" else "views"}" else {{}}
            scale = own.get("genre_scores", {{"cats": 1}})["cats"]
            return scale * model[name][(np.array(ids, int) + 400) % own.get("buckets", 400)]
        def embed_items(model, ids): return rows(model, "items", ids)
        def embed_user(model, request): return rows(model, "views", request.item_ids).sum(0)
    """)
    trainer.model[name] = value
    with pytest.raises(ValueError, match=f"{half} vectors differ"):
        trainer.finish()


def test_every_file_and_the_code_count_but_not_their_place(trainer_with, tmp_path):  # B2427
    trainer = trainer_with()
    first = trainer.finish()
    copy = shutil.copytree(first.directory, tmp_path / "copied [1] é")
    for litter in ".DS_Store", ".items.npy.crc", "__pycache__/x.pyc", ".ipynb_checkpoints/x":
        (copy / litter).parent.mkdir(exist_ok=True)
        (copy / litter).touch()
    assert seal.Checkpoint(copy).embed([1]).checkpoint == first.id == trainer.finish().id

    (copy / "settings").mkdir()
    (copy / "settings/buckets.txt").write_text("7")
    assert len({first.id, trainer.finish(copy).id, trainer_with("BUCKETS = 8").finish().id}) == 3


def test_a_vocabulary_outside_the_checkpoint_may_not_change(trainer_with, tmp_path):
    trainer = trainer_with(CARELESS)
    trainer.model["rows"] = IDS
    np.save(tmp_path / "rows.npy", IDS)
    checkpoint = trainer.finish()
    np.save(tmp_path / "rows.npy", np.roll(IDS, 1))
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        checkpoint.embed([1])


@pytest.mark.parametrize(
    "place, error, cause",
    [("TMP / 'latest'", ValueError, "no fixed path"), ("Path('latest')", FileNotFoundError, "latest")],
)
def test_load_must_read_the_directory_that_it_is_given(
    trainer_with, tmp_path, monkeypatch, place, error, cause
):
    monkeypatch.chdir(tmp_path)
    trainer = trainer_with(f"sound = load\ndef load(directory): return sound({place})")
    trainer.save("latest")
    with pytest.raises(error, match=cause):
        trainer.finish(trainer.save("7"))
    with pytest.raises(FileNotFoundError, match="finish_checkpoint"):
        seal.Checkpoint(tmp_path / "7")


def test_load_may_start_afresh_where_there_are_no_files(trainer_with):
    resume = "def load(directory): return sound(directory) if any(directory.iterdir()) else new(1)"
    assert len(trainer_with(f"sound = load\n{resume}").finish().embed(IDS)) == ROWS


def test_filler_is_refused(trainer_with):  # B31
    trainer = trainer_with("""
        def embed_items(model, ids):
            noise = np.random.default_rng().standard_normal((len(ids), 32))
            return np.where(ids[:, None] < 380, model["items"][ids], noise)
    """)
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer.finish()


def test_a_batch_need_not_be_a_table(trainer_with):
    trainer = trainer_with("""
        def embed_items(model, batch): return np.add.reduceat(model["items"][batch["words"]], batch["starts"])
    """)
    batch = {"id": IDS[:50], "words": IDS, "starts": IDS[::8]}
    assert len(trainer.finish(items=batch, id_column="id").embed(batch)) == 50


def test_a_model_that_uses_up_its_own_features_is_refused(trainer_with):
    trainer = trainer_with("""
        features = dict.fromkeys(range(400), 5.0)
        def embed_items(model, ids): return model["items"][ids] + [[features.pop(it, 0)] for it in ids]
    """)
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer.finish()


def test_embed_may_use_up_its_batch_and_keep_masks_and_counts(
    trainer_with,
):  # B2441, B2511, B2631, B2653, B2656
    trainer = trainer_with("""
        import collections, threading
        class Mapper:
            def __init__(self): self.seen, self.lock = collections.defaultdict(int), threading.Lock()
        sound, masks = load, {}
        def load(directory): return sound(directory) | {"deep": {"by": [Mapper()] * 65}, "masks": masks}
        def embed_items(model, batch):
            for it in batch["id"]:
                model.setdefault("deep", {"by": [Mapper()]})["by"][0].seen[it] += 1
                model.setdefault("features", {})[it] = [0.5] * 8
            return model["items"][batch["id"]] * masks.setdefault(0, np.ones(32)) + batch.pop("bonus", 0)
    """)
    for _ in range(2):
        trainer.model["items"] += 1
        checkpoint = trainer.finish(items={"id": IDS[:9], "bonus": 5}, id_column="id")
        for bonus in 5, 7:
            rows = checkpoint.embed({"id": IDS, "bonus": bonus})
            assert np.allclose(rows.vectors, trainer.model["items"] + bonus, atol=1e-5)
            assert rows.checkpoint == checkpoint.id
    write_tower(checkpoint, trainer.directory / "out")


def test_a_change_to_one_row_is_seen_at_once_or_not_at_all(trainer_with):  # B2025
    trainer = trainer_with("""
        def load(directory): return {path.stem: np.load(path, "r") for path in directory.glob("*.npy")}
    """)
    checkpoint, row = trainer.finish(items=IDS[2:]), trainer.model["items"][1].copy()
    checkpoint.embed([0])
    trainer.model["items"][1] = 2
    assert np.array_equal(checkpoint.embed([1]).vectors, [row])
    with (checkpoint.directory / "items.npy").open("r+b") as file:
        np.save(file, trainer.model["items"])
    with pytest.raises(ValueError, match="items.npy has changed"):
        checkpoint.embed([1])


def test_a_model_that_drifts_leaves_the_earlier_export(trainer_with, tmp_path):
    trainer = trainer_with("""
        def embed_items(model, ids):
            model["items"] *= 1 + 0.02 * (len(ids) == 4000)
            return model["items"][ids % 400]
    """)
    checkpoint, out = trainer.finish(), tmp_path / "out"
    checkpoint.write_items(out, item_ids=IDS)
    before = {path: path.read_bytes() for path in out.iterdir()}
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        checkpoint.write_items(out, item_ids=range(40_000), batch_size=4000)
    assert {path: path.read_bytes() for path in out.iterdir()} == before
    assert np.array_equal(checkpoint.embed(IDS).vectors, trainer.model["items"])


@pytest.mark.parametrize(
    "slip, cause",
    [
        (lambda it: (it / "views.npy").unlink(), "views.npy is missing"),
        (lambda it: (it / "epoch-2.npy").touch(), "epoch-2.npy was added"),
        (lambda it: (it / "views.npy").write_bytes(b"half"), "views.npy has changed"),
        (lambda it: (it / "genpin/code.py").write_text("edited"), "code.py has changed"),
        (lambda it: (it / "genpin/checkpoint.json").write_text("{"), "is damaged"),
        (lambda it: (it / "genpin/checkpoint.json").write_text('{"format": 2}'), "upgrade"),
    ],
)
def test_a_checkpoint_that_is_not_as_it_was_finished_is_refused(trainer_with, tmp_path, slip, cause):
    slip(directory := trainer_with().finish().directory)
    with pytest.raises(ValueError, match=cause):
        seal.Checkpoint(directory).embed([1])
    with pytest.raises(ValueError, match=cause):
        write_tower(seal.Checkpoint(directory), tmp_path / "out")


def test_a_file_that_changes_while_it_is_loaded_is_refused(trainer_with, tmp_path):
    trainer = trainer_with("""
        sound = load
        def load(directory):
            if (TMP / "saving").exists():
                np.save(directory / "items.npy", 1.001 * sound(directory)["items"])
            return sound(directory)
    """)
    checkpoint = trainer.finish()
    (tmp_path / "saving").touch()
    with pytest.raises(ValueError, match="items.npy has changed"):
        write_tower(checkpoint, tmp_path / "out")


def test_the_checkpoints_own_code_runs_whatever_becomes_of_the_original(trainer_with):
    trainer = trainer_with()
    checkpoint = trainer.finish()
    (trainer.directory / f"{trainer.code.__name__}.py").write_text("raise SystemExit")
    assert np.array_equal(checkpoint.embed(IDS).vectors, trainer.model["items"])


def test_a_table_that_was_derived_from_earlier_weights_is_refused(trainer_with):  # B2659
    source = """
        class Towers(nn.Module):
            def __init__(self):
                super().__init__()
                self.views = nn.Parameter(torch.randn(400, 32))
                self.table = self.views.tanh()
            def forward(self, ids): return self.table[ids]
    """
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer_with(source, TORCH).finish()


def test_a_modules_own_switch_to_eval_mode_runs(trainer_with, tmp_path):  # B2704
    source = """
        class Towers(nn.Module):
            def __init__(self):
                super().__init__()
                self.views, self.noise = nn.Parameter(torch.randn(400, 32)), 0.5
                self.frozen = nn.BatchNorm1d(32).eval()
                self.register_buffer("table", torch.zeros(400, 32))
            def smoothed(self): return (self.views + self.views.roll(1, 0)) / 2
            def forward(self, ids):
                table = self.smoothed() if self.training else self.table
                return nn.functional.dropout(table[ids], self.noise)
            def train(self, mode=True):
                self.noise = 0.5 * mode
                if not mode: self.table.copy_(self.smoothed().detach())
                return super().train(mode)
    """
    trainer = trainer_with(source, TORCH)
    model = trainer.model
    model.eval().train().frozen.eval()  # a validation
    model.views.data += 1  # and further epochs
    checkpoint = trainer.finish()
    assert (model.training, model.noise, model.frozen.training) == (True, 0.5, False)
    assert np.array_equal(checkpoint.embed(IDS).vectors, model.smoothed().detach())


def test_layers_that_change_their_own_weights_are_sealed(trainer_with, tmp_path):  # B2718, B2658
    source = """
        class Towers(nn.Module):
            def __init__(self):
                super().__init__()
                self.views = nn.Parameter(torch.randn(400, 32))
                self.items = nn.Embedding(400, 32, max_norm=1.0)
                self.out = nn.utils.weight_norm(nn.Linear(32, 32))
            def forward(self, ids): return self.out(self.items(ids))
    """
    with pytest.warns(FutureWarning, match="weight_norm"):
        trainer = trainer_with(source, TORCH)
    checkpoint = trainer.finish()
    write_tower(checkpoint, tmp_path / "out")
    checkpoint.write_items(tmp_path / "out", item_ids=IDS)
    due = trainer.code.embed_items(trainer.model, IDS).detach()
    assert np.allclose(seal.read_rows(tmp_path / "out").vectors, due, atol=1e-6)
    assert (tmp_path / "out/tower.data").read_bytes() == trainer.model.views.detach().numpy().tobytes()


def test_a_wrapper_of_modules_is_switched_to_eval_mode_too(trainer_with):
    source = """
        class Towers:
            def __init__(self):
                self.net = nn.Sequential(nn.Embedding(400, 32), nn.BatchNorm1d(32))
                self.views, self.state_dict = self.net[0].weight, self.net.state_dict
                self.load_state_dict = self.net.load_state_dict
            def __call__(self, ids): return self.net(ids)
    """
    trainer = trainer_with(source, TORCH)
    vectors = trainer.finish().embed([3, 4]).vectors
    assert np.allclose(vectors, trainer.model.views[3:5].detach(), atol=1e-4) and trainer.model.net.training


@pytest.mark.parametrize("form", [None, dict, pa.table], ids=["ids", "a dictionary", "a table"])
@pytest.mark.parametrize(
    "result", ["vectors - vectors.mean(0)", "vectors[np.argsort(vectors[:, 0])]"], ids=["centred", "sorted"]
)
def test_a_vector_may_not_depend_on_its_batch(trainer_with, form, result):  # B2516
    trainer = trainer_with(f"""
        def embed_items(model, batch):
            vectors = model["items"][batch if isinstance(batch, np.ndarray) else np.array(batch["id"])]
            return {result}
    """)
    with pytest.raises(ValueError, match="in a smaller batch"):
        trainer.finish(**{"items": form({"id": IDS}), "id_column": "id"} if form else {})


def test_what_all_vectors_share_does_not_hide_another_vocabulary(trainer_with):
    trainer = trainer_with(
        'def embed_items(model, ids): return 100 + model["items"][ids - model.get("by", 0)]'
    )
    trainer.finish()
    trainer.model["by"] = 1
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer.finish()


def test_a_failure_to_finish_again_leaves_the_checkpoint(trainer_with):
    trainer = trainer_with()
    first, trainer.model = trainer.finish(), trainer.code.new(1)
    with pytest.raises(ValueError, match=NOT_THE_TRAINERS):
        trainer.finish(first.directory)
    assert seal.Checkpoint(first.directory).embed([1]).checkpoint == first.id
