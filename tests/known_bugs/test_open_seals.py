"""What a checkpoint's sample does not show."""

import pytest
from open_bug import shows
from trainer import IDS, trainer_with

from genpin import seal

__all__ = ["trainer_with"]


@shows("B2804")
def test_same_items_as_compares_every_row_of_items_with_features(trainer_with, tmp_path):
    trainer = trainer_with('def embed_items(model, batch): return model["items"][batch["id"]]')
    options = {"items": {"id": IDS[1:]}, "id_column": "id"}
    seal.write_rows(tmp_path / "out", trainer.finish(**options).embed({"id": IDS}), item_ids=IDS)
    trainer.model["items"][0] *= -1
    with pytest.raises(ValueError):
        trainer.finish(same_items_as=tmp_path / "out", **options)
