"""Trains warm starts on a real log, and shows what `publish --unsealed` makes of them and of mistakes.

Usage: mistakes.py LOG.txt.xz OPTIMISER SCRATCH PROGRAM...   Needs PyTorch. Each program gets a column.
"""

import json
import lzma
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import torch
from onnx import numpy_helper

log, kind, scratch, *programs = sys.argv[1:]
root, DIM, RUNS = Path(scratch), 32, 4
os.environ["GENPIN_UNSEALED"] = "1"
torch.set_num_threads(1)
torch.manual_seed(0)
rng = np.random.default_rng(0)
with lzma.open(log, "rt") as lines:
    logged = [it for line in lines if len(it := [int(word) for word in line.split()[1:]]) > 2]
known = np.unique(np.concatenate(logged))
users = [np.searchsorted(known, it) + 1 for it in logged]
ROWS = len(known) + 1
# A twentieth of the items arrives with each run. Half of those are listed one run before they are trained.
born = np.where(rng.random(ROWS) < 0.05 * RUNS, rng.integers(1, RUNS + 1, ROWS), 0)
listed = born - (rng.random(ROWS) < 0.5)

views, items = (torch.nn.Embedding(ROWS, DIM, sparse=kind == "sparse") for _ in range(2))
weights = [torch.nn.init.normal_(it.weight, std=0.1) for it in (views, items)]
optimiser = {
    "sparse": lambda: torch.optim.SparseAdam(weights, 0.01),
    "l2": lambda: torch.optim.Adam(weights, 0.01, weight_decay=1e-5),
}.get(kind, lambda: torch.optim.AdamW(weights, 0.01))()


def embed(ids: torch.Tensor) -> torch.Tensor:
    return 3 * torch.nn.functional.normalize(items(ids)) if kind == "normalised" else items(ids)


def train(run: int) -> tuple[np.ndarray, np.ndarray, list[list[int]]]:
    seen = [own[-40:].tolist() for it in users if len(own := it[born[it] <= run]) > 1]
    optimiser.param_groups[0]["lr"] = 0.003 if run else 0.01
    for _ in range(100 if run else 500):
        ids, targets = np.zeros((256, 20), int), []
        for row, user in enumerate(rng.integers(len(seen), size=256)):
            at = int(rng.integers(1, len(seen[user])))
            ids[row, : min(at, 20)] = seen[user][:at][-20:]
            targets.append(seen[user][at])
        mask = torch.tensor(ids > 0)[..., None]
        vectors = (views(torch.tensor(ids)) * mask).sum(1) / mask.sum(1)
        rivals = torch.tensor(np.r_[targets, rng.choice(np.flatnonzero(born <= run), 1024)])
        optimiser.zero_grad()
        torch.nn.functional.cross_entropy(vectors @ embed(rivals).T, torch.arange(256)).backward()
        optimiser.step()
    return (
        views.weight.detach().numpy().copy(),
        embed(torch.arange(ROWS)).detach().numpy().copy(),
        seen[:5000],
    )


def genpin(*words: object, program: str = programs[0]) -> str:
    return subprocess.run([program, *map(str, words)], capture_output=True, text=True).stdout


def attempt(
    name: str, table: np.ndarray, ids: np.ndarray, vectors: np.ndarray, sample: list[list[int]]
) -> list[object]:
    out = root / "export"
    out.mkdir(exist_ok=True)
    tower = onnx.parser.parse_model(f"""<ir_version: 10, opset_import: ["" : 20]>
        tower (int64[b,h] item_ids, float[b,h] weights) => (float[b,{DIM}] user_vector) {{
          row = Mod(item_ids, rows) v = Gather(table, row) w = Unsqueeze(weights, one) p = MatMul(w, v)
          s = Squeeze(p, one) n = ReduceSum(weights, one) m = Max(n, least) user_vector = Div(s, m) }}""")
    constants = {"table": table, "rows": np.int64(ROWS), "one": [1], "least": np.float32(1)}
    tower.graph.initializer.extend(numpy_helper.from_array(np.asarray(v), k) for k, v in constants.items())
    onnx.helper.set_model_props(tower, {"training_run": name})
    onnx.save(tower, out / "tower.onnx")
    np.save(out / "v.npy", vectors)
    np.save(out / "i.npy", ids)
    (out / "h.jsonl").write_text("".join(json.dumps({"item_ids": it}) + "\n" for it in sample))
    files = ["--vectors", out / "v.npy", "--ids", out / "i.npy", "--out", out / "index"]
    genpin("index", "build", *files, "--training-run", name, "--shards", 1)
    command = ["publish", "--cluster", root / "cluster", "--tower", out / "tower.onnx", "--json", "--exact"]
    command += ["--index", out / "index", "--histories", out / "h.jsonl"]
    outcomes = []
    for program in programs:
        done = subprocess.run([program, *map(str, command), "--dry-run"], capture_output=True, text=True)
        held = done.stderr.partition("It will be held: it ")[2][:44]
        outcomes.append("held: " + held if held else "refused" if done.returncode else "passes")
    print(f"{Path(log).name[:5]} {kind:10} {name:22}", *(f"{it:52}" for it in outcomes), flush=True)
    return command


genpin("cluster", "up", "--dir", root / "cluster", "--shards", 1, "--replicas", 1)
old_table = old_rows = np.zeros((ROWS, DIM))
try:
    for run in range(RUNS):
        table, rows, sample = train(run)
        ids = np.flatnonzero(listed <= run)[1:]
        vectors, place = rows[ids], np.arange(len(ids)) / len(ids)
        by_use = np.argsort(-np.bincount(np.concatenate(sample), minlength=ROWS)[ids])
        attempt(f"sound {run}, by use", table, ids[by_use], vectors[by_use], sample)
        attempt(f"sound {run}, centred", table, ids[by_use], vectors[by_use] - vectors.mean(0), sample)
        if run == 0:
            noise = np.random.default_rng(1).standard_normal(vectors.shape, np.float32) * vectors.std()
            for name, filler in ("random", noise), ("constant", vectors[0]):
                attempt(f"1/4 {name}", table, ids, np.where(place[:, None] < 0.75, vectors, filler), sample)
        if run == 1:
            mixed = np.where(place[:, None] < 0.5, vectors, old_rows[ids])
            attempt("late items", table, ids, old_rows[ids], sample)
            attempt("late tower", old_table, ids, vectors, sample)
            attempt("half old rows", table, ids, mixed, sample)
            attempt("half old, centred", table, ids, mixed - mixed.mean(0), sample)
            attempt("half zeros", table, ids, vectors * (place[:, None] < 0.5), sample)
            attempt("half a file", table, ids[place < 0.5], vectors[place < 0.5], sample)
            attempt("1/8 lost", table, ids[ids % 8 > 0], vectors[ids % 8 > 0], sample)
            for part in (0, 5, 10, 15, None):
                chosen = np.flatnonzero(ids % 16 == 0 if part is None else (16 * place).astype(int) == part)
                shuffled = ids.copy()
                shuffled[chosen] = rng.permutation(ids[chosen])
                attempt(f"1/16 shuffled: {part}", table, shuffled, vectors, sample)
        command = attempt(f"sound {run}", table, ids, vectors, sample)
        if run + 1 < RUNS and json.loads(genpin(*command, "--leave-held"))["outcome"] == "held":
            genpin("accept", "--cluster", root / "cluster")
        old_table, old_rows = table, rows
finally:
    genpin("cluster", "down", "--dir", root / "cluster")
