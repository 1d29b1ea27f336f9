"""What holds for a checkpoint does not depend on which items were sampled."""

import numpy as np
import pytest
from trainer import HISTORIES, IDS, trainer_with, write_tower

from genpin import seal

__all__ = ["trainer_with"]

UNSAVED_BUCKETS = """
    sound = load
    def buckets(): return np.random.default_rng().standard_normal((8, 32), np.float32)
    def load(directory): return sound(directory) | {"buckets": buckets()}
    def embed_items(model, ids): return np.concatenate([model["items"], model.get("buckets", buckets())])[ids]
"""


def test_weights_that_load_leaves_random_reach_no_row(trainer_with, tmp_path):  # B2801
    trainer = trainer_with(UNSAVED_BUCKETS)
    checkpoint = trainer.finish()
    with pytest.raises(ValueError, match="two loads"):
        checkpoint.embed([3, 403])
    assert np.array_equal(checkpoint.embed(IDS).vectors, trainer.model["items"])
    write_tower(checkpoint, tmp_path / "out")


def test_weights_that_load_leaves_random_reach_no_tower(trainer_with, tmp_path):  # B2801
    in_tower = """
    export = export_tower
    def export_tower(model, path): export({"views": np.concatenate([model["views"], model["buckets"]])}, path)
    """
    checkpoint = trainer_with(UNSAVED_BUCKETS + in_tower).finish()
    with pytest.raises(ValueError, match="two loads"):
        write_tower(checkpoint, tmp_path / "out")


def test_same_items_as_compares_every_row(trainer_with, tmp_path):  # B2802
    trainer = trainer_with()
    (first := trainer.finish()).write_items(tmp_path / "out", item_ids=IDS)
    trainer.model["views"] += 1
    assert trainer.finish(items=IDS[1:], same_items_as=tmp_path / "out").id == first.id
    trainer.model["items"][0] *= -1
    with pytest.raises(ValueError, match="differ from those in"):
        trainer.finish(items=IDS[1:], same_items_as=tmp_path / "out")


def test_same_items_as_compares_every_row_of_items_with_features(trainer_with, tmp_path):  # B2804
    trainer = trainer_with('def embed_items(model, batch): return model["items"][batch["id"]]')
    options = {"items": {"id": IDS[1:]}, "id_column": "id"}
    first = trainer.finish(**options)
    seal.write_rows(tmp_path / "out", first.embed({"id": IDS[:-1]}), item_ids=IDS[:-1])
    options["same_items_as"] = tmp_path / "out"
    batches = [{"id": IDS[100:]}, {"id": IDS[-1:]}, {"id": IDS[:100][::-1]}]
    trainer.model["views"] += 1
    assert trainer.finish(all_items=iter(batches), **options).id == first.id
    trainer.model["items"][0] *= -1
    for all_items, cause in (None, "as all_items"), (batches[:1], "lacks 100 of"), (batches, "differ from"):
        with pytest.raises(ValueError, match=cause):
            trainer.finish(all_items=all_items, **options)


def test_finishing_again_with_another_sample_keeps_the_id(trainer_with):  # B2803
    trainer = trainer_with()
    first = trainer.finish()
    assert trainer.finish(first.directory, items=IDS[9:], histories=HISTORIES[7:]).id == first.id
    assert first.embed([1]).checkpoint == first.id
