"""A trainer whose code a test writes, by overriding parts of a sound file."""

import importlib
import itertools
import textwrap

import numpy as np
import pytest

from genpin import Request, seal

ROWS = 400
IDS = np.arange(ROWS)
HISTORIES = [Request([first, first + 1]) for first in range(70)]

NUMPY = """
import functools, json, os, pickle, time
from pathlib import Path
import numpy as np

def new(seed=0):
    views, items = np.random.default_rng(seed).standard_normal((2, 400, 32), np.float32)
    return {"views": views, "items": items}

def save(model, directory):
    for name in "views", "items":
        np.save(directory / f"{name}.npy", model[name])

def load(directory):
    return {name: np.load(directory / f"{name}.npy") for name in ("views", "items")}

def embed_items(model, ids):
    return model["items"][ids]

def embed_user(model, request):
    return model["views"][list(request.item_ids)].sum(0)

def export_tower(model, path):
    import onnx, towers
    onnx.save(towers.tower(run=None, table=model["views"], rows=np.int64(400)), path)
"""

# The test defines the class Towers, which has `views` and gives item vectors.
TORCH = """
import numpy as np, torch
from torch import nn

def new():
    return Towers()

def save(model, directory):
    torch.save(model.state_dict(), directory / "model.pt")

def load(directory):
    model = Towers()
    model.load_state_dict(torch.load(directory / "model.pt"))
    return model

def embed_items(model, ids):
    return model(torch.from_numpy(ids))

def embed_user(model, request):
    return model.views[list(request.item_ids)].sum(0)

def export_tower(model, path):
    import onnx, towers
    onnx.save(towers.tower(run=None, table=model.views.detach().numpy(), rows=np.int64(400)), path)
"""

_numbers = itertools.count()


class Trainer:
    def __init__(self, directory, source):
        self.directory, name = directory, f"towers_{next(_numbers)}"
        (directory / f"{name}.py").write_text(source)
        importlib.invalidate_caches()
        self.code = importlib.import_module(name)
        self.model = self.code.new()

    def save(self, name=None):
        directory = self.directory / (name or f"checkpoint-{next(_numbers)}")
        directory.mkdir(exist_ok=True)
        self.code.save(self.model, directory)
        return directory

    def finish(self, directory=None, **options):
        options = {"code": self.code, "items": IDS, "histories": HISTORIES} | options
        return seal.finish_checkpoint(directory or self.save(), self.model, **options)


@pytest.fixture
def trainer_with(tmp_path, monkeypatch):
    """trainer_with(source) gives a Trainer, whose code knows the test's directory as TMP."""
    monkeypatch.syspath_prepend(tmp_path)
    header = f"import pathlib; TMP = pathlib.Path({str(tmp_path)!r})\n"
    return lambda source="", base=NUMPY: Trainer(tmp_path, header + base + textwrap.dedent(source))


def write_tower(checkpoint, directory):
    checkpoint.write_tower(directory, training_run="run", histories=HISTORIES)
