#!/usr/bin/env python3
"""Train a two-tower model on viewing histories, and write the sealed export that genpin serves.

Each line of the data is `user item item ...`, oldest item first. Each user's last item is held out.
"""

import argparse
import json
import lzma
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn

from genpin import Request, seal

DIM = 64
HISTORY = 32  # fixed, so that attention has a bounded cost; genpin passes the newest views that fit
BATCH = 512
COUNT = 200

Example = tuple[list[int], int]  # a history, and the item that came next


class UserTower(nn.Module):  # type: ignore[misc]
    """A small transformer. Slots of weight 0 are padding, and must not change the result."""

    def __init__(self, catalog: Tensor, interests: int) -> None:
        super().__init__()
        # Row 0 is for unknown ids, which the last slot of the look-up table also stands for.
        row_of_id = torch.zeros(int(catalog.max()) + 2, dtype=torch.int32)
        row_of_id[catalog] = torch.arange(1, len(catalog) + 1, dtype=torch.int32)
        self.register_buffer("row_of_id", row_of_id)
        self.items = nn.Embedding(len(catalog) + 1, DIM, padding_idx=0)
        self.ages = nn.Embedding(HISTORY + 1, DIM)
        for table in (self.items.weight[1:], self.ages.weight):
            nn.init.normal_(table.data, std=0.05)
        self.attention = nn.TransformerEncoderLayer(DIM, 2, 2 * DIM, 0.2, batch_first=True, norm_first=True)
        self.out = nn.Linear(DIM, DIM)
        self.interests = nn.Linear(DIM, interests) if interests > 1 else None

    def rows(self, item_ids: Tensor) -> Tensor:
        unknown = len(self.row_of_id) - 1
        return self.row_of_id[torch.where(item_ids < 0, unknown, item_ids.clamp(max=unknown))].long()

    def forward(self, item_ids: Tensor, weights: Tensor) -> Tensor:
        seen = (weights != 0).long()
        age = seen.sum(1, keepdim=True) - seen.cumsum(1)
        views = self.items(self.rows(item_ids)) + self.ages(age)
        # A finite mask and a clamped sum keep an empty history from giving NaN.
        views = self.attention(views, src_key_padding_mask=(seen - 1) * 1e4)
        if self.interests is not None:  # Each attends to views of its own.
            heed = (self.interests(views) + (seen - 1).unsqueeze(2) * 1e4).softmax(1) * weights.unsqueeze(2)
            return self.out(heed.transpose(1, 2) @ views)
        shares = weights / weights.abs().sum(1, keepdim=True).clamp(min=1e-6)
        return self.out((views * shares.unsqueeze(2)).sum(1))


class TwoTowers(nn.Module):  # type: ignore[misc]
    """The item tower is a table, with a row for each id of the sorted `catalog`."""

    def __init__(self, catalog: Tensor, interests: int) -> None:
        super().__init__()
        self.register_buffer("catalog", catalog)
        self.user = UserTower(catalog, interests)
        self.vectors = nn.Parameter(0.05 * torch.randn(len(catalog), DIM))

    def scores(self, users: Tensor) -> Tensor:
        """For each user and item. With several interests, an item has its highest."""
        return (users.reshape(len(users), -1, DIM) @ self.vectors.T).amax(1)


# genpin.seal copies this file into the checkpoint, and calls these four functions.


def load(directory: Path) -> TwoTowers:
    weights = torch.load(directory / "model.pt")
    model = TwoTowers(weights["catalog"], interests=len(weights.get("user.interests.bias", [0])))
    model.load_state_dict(weights)
    return model


def embed_items(model: TwoTowers, item_ids: np.ndarray) -> Tensor:
    return model.vectors[torch.searchsorted(model.catalog, torch.from_numpy(item_ids))]


def embed_user(model: TwoTowers, request: Request) -> Tensor:
    return model.user(*padded([(list(request.item_ids), 0)]))[0]


def export_tower(model: TwoTowers, path: Path) -> None:
    batch = {0: torch.export.Dim("batch")}
    torch.onnx.export(
        model.user,
        padded([([1], 0), ([1, 2], 0)]),
        path,
        input_names=["item_ids", "weights"],
        output_names=["user_vector"],
        dynamic_shapes=(batch, batch),
        verbose=False,
    )


def read_histories(path: Path) -> list[list[int]]:
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as lines:
        return [[int(item) for item in line.split()[1:]] for line in lines if line.strip()]


def padded(examples: list[Example]) -> tuple[Tensor, Tensor]:
    item_ids = np.zeros((len(examples), HISTORY), np.int64)
    weights = np.zeros((len(examples), HISTORY), np.float32)
    for row, (history, _) in enumerate(examples):
        item_ids[row, : len(history)] = history[-HISTORY:]
        weights[row, : len(history)] = 1
    return torch.from_numpy(item_ids), torch.from_numpy(weights)


def train(catalog: Tensor, examples: list[Example], epochs: int, interests: int) -> TwoTowers:
    model = TwoTowers(catalog, interests)
    optimiser = torch.optim.AdamW(model.parameters(), lr=3e-3, weight_decay=0.1)
    item_ids, weights = padded(examples)
    targets = torch.searchsorted(catalog, torch.tensor([target for _, target in examples]))
    for epoch in range(1, epochs + 1):
        losses = []
        for batch in torch.randperm(len(examples)).split(BATCH):
            loss = nn.functional.cross_entropy(
                model.scores(model.user(item_ids[batch], weights[batch])), targets[batch]
            )
            optimiser.zero_grad()
            loss.backward()
            optimiser.step()
            losses.append(loss.item())
        print(f"epoch {epoch}: loss {np.mean(losses):.3f}", flush=True)
    model.eval()
    return model


def hits(scores: Tensor, catalog: Tensor, example: Example) -> bool:
    """Whether the next item is among the best COUNT that the user has not watched."""
    history, target = example
    unwatched = scores.index_fill(0, torch.searchsorted(catalog, torch.tensor(history)), -torch.inf)
    return target not in history and target in catalog[unwatched.topk(COUNT).indices]


def export(out: Path, model: TwoTowers, sample: list[Example]) -> None:
    directory, histories = out / "checkpoint", [Request(history) for history, _ in sample]
    directory.mkdir(parents=True)
    torch.save(model.state_dict(), directory / "model.pt")
    seal.finish_checkpoint(directory, model, code=__name__, items=model.catalog, histories=histories)

    # Jobs of their own could do each of these, since they need only the directory.
    with seal.Checkpoint(directory) as checkpoint:
        checkpoint.write_tower(out, training_run=out.name, histories=histories)
        checkpoint.write_items(out, item_ids=model.catalog)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("out", type=Path, help="a new directory, whose name also names the training run")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--interests", type=int, default=1, help="vectors for each user")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    if args.out.exists():
        parser.error(f"{args.out} exists: write each training run to a new directory")
    torch.manual_seed(args.seed)

    histories = read_histories(args.data)
    catalog = torch.tensor(sorted({item for history in histories for item in history}))
    examples = [(seen[:end][-HISTORY:], seen[end]) for seen in histories for end in range(1, len(seen) - 1)]
    held_out = [(seen[:-1], seen[-1]) for seen in histories if len(seen) > 1]
    model = train(catalog, examples, args.epochs, args.interests)

    export(args.out, model, examples[:: max(1, len(examples) // 10_000)])
    with torch.no_grad(), (args.out / "requests.jsonl").open("w") as out:
        users = model.user(*padded(held_out))
        offline = [
            hits(model.scores(user[None])[0], catalog, example) for user, example in zip(users, held_out)
        ]
        for (history, target), hit in zip(held_out, offline):
            # genpin ignores the last two keys, which are for hit_rate.py.
            line = {"item_ids": history, "exclude_item_ids": history, "next": target, "offline_hit": hit}
            print(json.dumps(line), file=out)
    print(f"offline hit rate at {COUNT}: {np.mean(offline):.4f} for {len(offline)} users")


if __name__ == "__main__":
    main()
