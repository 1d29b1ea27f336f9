"""Times sealing a PyTorch model, with whichever package is on PYTHONPATH: this one, or that of 0.7.0.

timing.py DIRECTORY ROWS
"""

import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn

from genpin import Request, seal

DIM = 128


class UserTower(nn.Module):  # type: ignore[misc]
    def __init__(self, views: torch.Tensor) -> None:
        super().__init__()
        self.views = nn.Embedding.from_pretrained(views)

    def forward(self, item_ids: torch.Tensor, weights: torch.Tensor) -> torch.Tensor:
        return (self.views(item_ids % self.views.num_embeddings) * weights.unsqueeze(2)).sum(1)


def build(views: torch.Tensor, items: torch.Tensor) -> Any:
    return nn.ModuleDict({"user": UserTower(views), "item": nn.Embedding.from_pretrained(items)})


def load(directory: Path) -> Any:
    return build(*torch.load(directory / "model.pt").values())


def embed_items(model: Any, ids: np.ndarray) -> torch.Tensor:
    return model.item(torch.from_numpy(ids))


def embed_user(model: Any, request: Request) -> torch.Tensor:
    ids = torch.tensor([request.item_ids], dtype=torch.int64)
    return model.user(ids, torch.ones(ids.shape))[0]


def export_tower(model: Any, path: Path) -> None:
    example, axes = (torch.ones(2, 3, dtype=torch.int64), torch.ones(2, 3)), {0: "batch", 1: "history"}
    names = {"input_names": ["item_ids", "weights"], "output_names": ["user_vector"]}
    torch.onnx.export(model.user, example, path, dynamic_shapes=(axes, axes), verbose=False, **names)


def timed(name: str, call: Callable[[], object], times: int = 1) -> None:
    began = time.monotonic()
    for _ in range(times):
        call()
    print(f"{name} {(time.monotonic() - began) / times:.4f}", end="  ", flush=True)


def main() -> None:
    out, rows = Path(sys.argv[1]), int(sys.argv[2])
    (saved := out / "checkpoint").mkdir(parents=True)
    model, ids, helpers = build(torch.rand(rows, DIM), torch.rand(rows, DIM)), np.arange(rows), vars(seal)
    histories = [Request(views) for views in np.random.default_rng(0).integers(rows, size=(10_000, 9))]
    tower: dict[str, Any] = {"training_run": "run", "histories": histories}
    torch.save(model.state_dict(), saved / "model.pt")
    if "Checkpoint" in helpers:
        finish = partial(seal.finish_checkpoint, saved, model, code=__name__, items=ids, histories=histories)
        timed("finish", finish)
        with seal.Checkpoint(saved) as checkpoint:
            timed("tower", lambda: checkpoint.write_tower(out, **tower))
            timed("items", lambda: checkpoint.write_items(out, item_ids=ids))
            timed("upload", lambda: checkpoint.embed([1, 2]), 100)
    else:
        timed(
            "tower",
            lambda: helpers["write_tower"](out, model, export=export_tower, embed=embed_user, **tower),
        )
        timed("items", lambda: helpers["write_items"](out, model, item_ids=ids, embed=embed_items))
        timed("upload", lambda: next(helpers["embed_rows"](model, [ids[:2]], embed_items)), 3)
    print()


if __name__ == "__main__":
    main()
