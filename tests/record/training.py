"""Training runs, which differ in dimension, shape of the data and tower. An odd one is a warm start."""

import hashlib
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from hashes import Array
from wire import Message
from world import LATENT, TOWER_ROWS, World

MOST_INTERESTS = 4
SLOTS = 4  # A flawed tower fails on a higher value of the feature `slot`.


def pick(rng: np.random.Generator, *options: Any) -> Any:
    return options[rng.integers(len(options))]


def features(rng: np.random.Generator, views: int) -> dict[str, Any]:
    return {
        "hour": {"floats": [round(rng.random(), 2)]},
        "dwell": {"floats": rng.uniform(0.5, 1.5, views).round(2).tolist()},
        "num": {"ints": [int(rng.integers(50))]},
        "den": {"ints": [7]},
        "slot": {"ints": [int(rng.integers(SLOTS))]},
    }


class Run:
    """Named `run-N`, or `flawed-N`."""

    def __init__(self, world: World, name: str) -> None:
        self.world, self.name, self.number = world, name, int(name.split("-")[1])
        pair, own = self._rng(1, self.number // 2), self._rng(2, self.number)
        self.dim: int = pick(pair, 16, 33, 64, 64, 100, 128, 128, 128)
        self.shape = pick(pair, "plain", "plain", "heavy", "copies", "positive", "offset", "half")
        self.interests = pick(own, [1], [1], [1], [1, 1], [1, 0.7, 1.2], [1, 0.9, 0.5, 0])
        self.length = pick(own, 0, 0, 0, 24)
        self.uses = pick(own, [], ["hour"], ["div"], ["hour", "div"]) + pick(own, [], ["dwell"]) * (
            not self.length
        )
        self.uses += ["slot"] * name.startswith("flawed")
        self._scales = np.repeat(self.interests, self.dim).astype(np.float32)
        self.bias = own.standard_normal(len(self._scales), np.float32) / self.dim**0.5 * self._scales

    def _rng(self, *key: int) -> np.random.Generator:
        return np.random.default_rng([self.world.seed, *key])

    @cached_property
    def vectors(self) -> Array:
        """Of every item of the world."""
        pair, own, root = self._rng(3, self.number // 2), self._rng(4, self.number), self.dim**0.5
        latent = self.world.latent + 0.07 * (own.random(self.world.latent.shape, np.float32) - 0.5)
        vectors: Array = latent @ (pair.standard_normal((LATENT, self.dim), np.float32) / root)
        vectors += (pair.random(vectors.shape, np.float32) - 0.5) / root
        if self.shape == "heavy":
            vectors[TOWER_ROWS:] *= np.exp(0.5 * pair.standard_normal((len(vectors) - TOWER_ROWS, 1)))
        elif self.shape == "copies":
            copies = vectors[TOWER_ROWS + 9 :: 5]
            copies[:] = vectors[pair.integers(40, size=len(copies)) * pair.integers(1, 50, size=len(copies))]
        elif self.shape == "positive":
            vectors = np.maximum(vectors, 0) + 1e-3
        elif self.shape == "offset":
            vectors += 0.7 * pair.standard_normal(self.dim, np.float32) / root
        elif self.shape == "half":
            vectors = vectors.astype(np.float16).astype(np.float32)
        return vectors

    @cached_property
    def table(self) -> Array:
        turns = [np.roll(self.vectors[:TOWER_ROWS], -turn, axis=0) for turn in range(len(self.interests))]
        return np.asarray(np.hstack(turns) * self._scales)

    @cached_property
    def checkpoint(self) -> str:
        return hashlib.sha256(self.table.tobytes()).hexdigest()

    def fails_on(self, request: Message) -> bool:
        return ("div" in self.uses and request.features["den"].ints[0] <= 0) or (
            "slot" in self.uses and request.features["slot"].ints[0] >= SLOTS
        )

    def user(self, request: Message) -> Array:
        """What the tower must give, as [interests, dim], worked out without ONNX."""
        given, newest = request.features, slice(-self.length, None)
        ids = np.array(request.item_ids[:], np.int64)
        weights = np.array(request.weights[:]) if request.weights else np.ones(len(ids))
        if "dwell" in self.uses:
            weights = weights * given["dwell"].floats[:]
        user = weights[newest] @ self.table[ids[newest] % TOWER_ROWS]
        if "hour" in self.uses:
            user += given["hour"].floats[0] * self.bias
        if "div" in self.uses:
            user += given["num"].ints[0] // given["den"].ints[0] * 0.01 * self.bias
        return np.asarray(user, np.float32).reshape(-1, self.dim)

    def write_tower(self, path: Path) -> None:
        import onnx.parser  # Here, since only the operator needs it.

        views, several = self.length or "h", len(self.interests) > 1
        inputs = {
            "hour": "float[b,1] hour",
            "dwell": f"float[b,{views}] dwell",
            "div": "int64[b,1] num, int64[b,1] den",
            "slot": "int64[b,1] slot",
        }
        terms = {
            "hour": "by_hour = Mul(hour, bias)",
            "div": "q = Div(num, den)  qf = Cast<to=1>(q)  qs = Mul(qf, small)  by_div = Mul(qs, bias)",
            "slot": "by_slot = Gather(zeros, slot)",
        }
        body = [
            "w0 = Mul(weights, dwell)" if "dwell" in self.uses else "w0 = Identity(weights)",
            "row = Mod(item_ids, rows)  views = Gather(table, row)  w = Unsqueeze(w0, one)",
            "p = MatMul(w, views)  u0 = Squeeze(p, one)",
        ]
        added = [use for use in self.uses if use in terms]
        body += [f"{terms[use]}  u{n + 1} = Add(u{n}, by_{use})" for n, use in enumerate(added)]
        body += [
            f"user_vector = Reshape(u{len(added)}, split)"
            if several
            else f"user_vector = Identity(u{len(added)})"
        ]
        ports = [
            f"int64[b,{views}] item_ids",
            f"float[b,{views}] weights",
            *(inputs[use] for use in self.uses),
        ]
        output = f"{len(self.interests)},{self.dim}" if several else self.dim
        text = "\n".join(body)
        tower = onnx.parser.parse_model(
            f'<ir_version: 8, opset_import: ["" : 17]> tower ({", ".join(ports)})'
            f" => (float[b,{output}] user_vector) {{ {text} }}"
        )
        weights = {
            "table": self.table,
            "rows": np.int64(TOWER_ROWS),
            "one": [1],
            "bias": self.bias[None],
            "small": np.float32(0.01),
            "zeros": np.zeros(SLOTS, np.float32),
            "split": [-1, len(self.interests), self.dim],
        }
        used = {name: np.asarray(value) for name, value in weights.items() if name in text}
        tower.graph.initializer.extend(
            onnx.numpy_helper.from_array(value, name) for name, value in used.items()
        )
        onnx.helper.set_model_props(tower, {"training_run": self.name})
        onnx.save(tower, path)
