"""The models in PyTorch that pipeline.py trains, and their checkpoints' code."""

from functools import partial

import torch
from numpy_models import embed_items, embed_user, export_tower
from torch import nn
from towers import DIM, ITEMS

__all__ = ["embed_items", "embed_user", "export_tower"]

OPTIMISERS = {
    "AdamW": partial(torch.optim.AdamW, lr=0.01, weight_decay=0.1),
    "Adam with L2": partial(torch.optim.Adam, lr=0.01, weight_decay=1e-5),
    "SparseAdam": partial(torch.optim.SparseAdam, lr=0.02),
}


class TorchModel(nn.Module):
    def __init__(self, optimiser, seed=0, normalised=False):
        super().__init__()
        torch.manual_seed(seed)
        self.settings = {"optimiser": optimiser, "normalised": normalised}
        self.normalised, sparse = normalised, optimiser == "SparseAdam"
        self.user, self.item = (nn.Sequential(nn.Embedding(ITEMS, DIM, sparse=sparse)) for _ in range(2))
        for tower in self.user, self.item:
            nn.init.normal_(tower[0].weight, std=0.1)
            if not sparse:
                tower.extend([nn.Dropout(0.1), nn.Linear(DIM, DIM)])
        # Their state is part of a checkpoint, and a warm start goes on with it.
        self.optimisers = {
            name: OPTIMISERS[optimiser](tower.parameters()) for name, tower in self.named_children()
        }

    def forward(self, item_ids, weights):
        shares = weights / weights.sum(1, keepdim=True).clamp(min=1e-6)
        return (self.user(item_ids % ITEMS) * shares.unsqueeze(2)).sum(1)

    def fit(self, batches, frozen=None):
        for batch in map(torch.from_numpy, batches):
            scores = self(batch[:, :-1], torch.ones(batch[:, :-1].shape)) @ self.embed_items(batch[:, -1]).T
            self.zero_grad()
            nn.functional.cross_entropy(scores, torch.arange(len(batch))).backward()
            for name in self.optimisers.keys() - {frozen}:
                self.optimisers[name].step()

    def embed_items(self, ids):
        vectors = self.item(torch.as_tensor(ids) % ITEMS)
        return nn.functional.normalize(vectors) if self.normalised else vectors

    def embed_user(self, request):
        return self(torch.tensor([request.item_ids]), torch.ones(1, len(request.item_ids)))[0]

    def export(self, path):
        axes = {0: "batch", 1: "history"}
        example = torch.ones(2, 3, dtype=torch.int64), torch.ones(2, 3)
        names = {"input_names": ["item_ids", "weights"], "output_names": ["user_vector"]}
        torch.onnx.export(self, example, path, dynamic_shapes=(axes, axes), verbose=False, **names)


def save(model, directory):
    torch.save((model.settings, model.state_dict()), directory / "model.pt")


def load(directory):
    settings, weights = torch.load(directory / "model.pt")
    model = TorchModel(**settings)
    model.load_state_dict(weights)
    return model


TORCH_MODELS = {name: partial(TorchModel, name) for name in OPTIMISERS}
TORCH_MODELS["normalised"] = partial(TorchModel, "AdamW", normalised=True)
