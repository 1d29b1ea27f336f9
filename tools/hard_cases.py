#!/usr/bin/env python3
"""Write a training export that is hard to search, in the same layout as make_export.py.

Each case breaks one assumption that an approximate index likes to make. Ids span all of int64,
with 0 among them. Needs numpy and onnx.
"""

import argparse
import json
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import onnx
from numpy.random import Generator
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

Floats = NDArray[np.float32]
Rows = NDArray[np.int64]
Viewer = Callable[[Generator], Rows]  # draws the catalog rows that one user has watched
Request = dict[str, list[int] | list[float]]

DIM = 128
ITEMS_PER_TOPIC = 500
SAMPLE_HISTORIES = 10_000
MAX_HISTORY = 10_000


@dataclass
class Case:
    vectors: Floats
    viewer: Viewer
    live_viewer: Viewer | None = None  # if traffic differs from the sample
    tastes: Floats | None = None  # what watching each item adds to a user, if not the item's vector
    disturb: Callable[[Generator, Request], Request] | None = None  # applied to live requests


def normal(rng: Generator, *shape: int) -> Floats:
    return rng.standard_normal(shape, dtype=np.float32)


def unit(vectors: Floats) -> Floats:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def spectrum(dim: int, decay: float = 0.3) -> Floats:
    return np.asarray(np.arange(1, dim + 1) ** -decay, np.float32)


def history_length(rng: Generator) -> int:
    return int(np.clip(rng.lognormal(3.0, 0.8), 1, 200))


def topical_vectors(rng: Generator, items: int, dim: int = DIM) -> Floats:
    """Unit vectors. Each run of ITEMS_PER_TOPIC rows is one topic."""
    centres = normal(rng, items // ITEMS_PER_TOPIC + 1, dim)[np.arange(items) // ITEMS_PER_TOPIC]
    return unit((centres + np.float32(1.4) * normal(rng, items, dim)) * spectrum(dim))


def topical_viewer(items: int) -> Viewer:
    """Watches a few topics among the first `items` rows."""

    def watch(rng: Generator) -> Rows:
        interests = rng.integers(-(-items // ITEMS_PER_TOPIC), size=rng.integers(1, 6))
        topics = rng.choice(interests, history_length(rng))
        return (topics * ITEMS_PER_TOPIC + rng.integers(ITEMS_PER_TOPIC, size=len(topics))) % items

    return watch


def plain(rng: Generator, items: int, dim: int) -> Case:
    return Case(topical_vectors(rng, items, dim), topical_viewer(items))


def no_structure(rng: Generator, items: int) -> Case:
    return Case(unit(normal(rng, items, DIM)), lambda rng: rng.integers(items, size=history_length(rng)))


def heavy_norms(rng: Generator, items: int) -> Case:
    directions = topical_vectors(rng, items)
    norms = (1 + rng.pareto(3.0, (items, 1))) * rng.lognormal(0, 0.4, (items, 1))
    return Case((directions * norms).astype(np.float32), topical_viewer(items), tastes=directions)


def dominant_dims(rng: Generator, items: int) -> Case:
    vectors = topical_vectors(rng, items)
    tastes = vectors.copy()
    loud = rng.choice(DIM, 4, replace=False)
    vectors[:, loud] *= 30
    vectors[:, loud[0]] += 20  # a mean far from the origin, as a popularity bias gives
    tastes[:, loud] *= rng.choice([0.01, 0.1, 3], (items, 1))  # some users care for little else
    return Case(vectors, topical_viewer(items), tastes=tastes)


def duplicates(rng: Generator, items: int) -> Case:
    vectors = topical_vectors(rng, items)
    first = 0
    while first < items:
        copies = vectors[
            first : first + int(rng.choice([1, 10, 100, 1000, 5000], p=[0.5, 0.3, 0.15, 0.04, 0.01]))
        ]
        copies[:] = copies[0] + rng.choice([0, 1e-6, 1e-4, 1e-3]) * normal(rng, len(copies), DIM)
        first += len(copies)
    return Case(vectors, topical_viewer(items))


def unlike_queries(rng: Generator, items: int) -> Case:
    scale = spectrum(DIM, 0.5)
    latent = topical_vectors(rng, items) / spectrum(DIM)
    # Users weigh most the dimensions in which items vary least, and share an offset that no item has.
    tastes = unit(latent / scale) + np.float32(0.5) * unit(normal(rng, 1, DIM) / scale)
    return Case(unit(latent * scale), topical_viewer(items), tastes=tastes)


def trend(rng: Generator, items: int) -> Case:
    vectors = topical_vectors(rng, items)
    known = items * 9 // 10
    # New videos have no topics, and differ in the dimensions that mattered least so far.
    vectors[known:] = unit(normal(rng, items - known, DIM) * spectrum(DIM)[::-1])
    viral = rng.integers(known, items, 40)
    usual = topical_viewer(known)

    def live(rng: Generator) -> Rows:
        if rng.random() < 0.2:
            return usual(rng)
        new = rng.choice(viral, history_length(rng)) if rng.random() < 0.5 else rng.integers(known, items, 8)
        return np.concatenate([usual(rng)[: rng.integers(4)], new])

    return Case(vectors, usual, live)


def small_topics(rng: Generator, items: int) -> Case:
    topics = items // 130
    sizes = 1 / (np.arange(topics) + 5)
    topic = np.sort(rng.choice(topics, items, p=sizes / sizes.sum()))
    widths = rng.uniform(0.3, 1.2, (topics, 1)).astype(np.float32)
    vectors = unit(unit(normal(rng, topics, DIM))[topic] + widths[topic] * unit(normal(rng, items, DIM)))

    def watch(rng: Generator) -> Rows:
        large_and_small = [topic[rng.integers(items)], topic[-1 - rng.integers(items // 4)]]
        first, last = np.searchsorted(topic, [large_and_small, np.add(large_and_small, 1)])
        return np.concatenate([rng.integers(*rows, rng.integers(1, 14)) for rows in zip(first, last)])

    return Case(vectors, watch)


def fan_of(groups: Rows, usual: Viewer, usual_views: int) -> Viewer:
    """Has watched about a dozen items of one row of `groups`, after up to `usual_views` as anyone might."""

    def watch(rng: Generator) -> Rows:
        followed = rng.choice(groups[rng.integers(len(groups))], rng.integers(8, 18), replace=False)
        return np.concatenate([usual(rng)[:usual_views], followed])

    return watch


def scattered_groups(rng: Generator, items: int, size: int, most: int | None = None) -> Rows:
    """Disjoint groups of rows from all over the catalog, one group to a row."""
    return rng.permutation(items)[: items // size * size].reshape(-1, size)[:most]


def creators(rng: Generator, items: int, dim: int = DIM) -> Case:
    centres = unit(normal(rng, items // ITEMS_PER_TOPIC + 1, dim))
    vectors = centres[np.arange(items) // ITEMS_PER_TOPIC] + np.float32(0.6) * unit(normal(rng, items, dim))
    channels = scattered_groups(rng, items, 50)
    vectors[channels] += np.float32(0.6) * unit(normal(rng, len(channels), dim))[:, None]
    vectors *= rng.lognormal(0, 0.1, (items, 1)).astype(np.float32)
    usual = topical_viewer(items)
    return Case(vectors, usual, fan_of(channels, usual, 3))


def series(rng: Generator, items: int) -> Case:
    vectors = unit(normal(rng, items, DIM) * spectrum(DIM, 0.5))
    episodes = scattered_groups(rng, items, 200)
    marks = np.float32(0.33) * unit(normal(rng, len(episodes), DIM // 2))
    vectors[episodes, DIM // 2 :] += marks[:, None]

    def usual(rng: Generator) -> Rows:
        return rng.integers(items, size=history_length(rng))

    return Case(unit(vectors), usual, fan_of(episodes, usual, 15))


def trending_sound(rng: Generator, items: int) -> Case:
    vectors = topical_vectors(rng, items)
    videos = scattered_groups(rng, items, 100, most=40)
    strengths = rng.uniform(0.3, 0.7, (len(videos), 1)).astype(np.float32)
    vectors[videos] += (strengths * unit(normal(rng, len(videos), DIM)))[:, None]
    usual = topical_viewer(items)
    return Case(unit(vectors), usual, fan_of(videos, usual, 10))


def odd_histories(rng: Generator, items: int) -> Case:
    def live(rng: Generator) -> Rows:
        length = rng.choice([0, 1, 30, 4000, MAX_HISTORY], p=[0.15, 0.25, 0.59, 0.007, 0.003])
        return rng.integers(items, size=length)

    def disturb(rng: Generator, request: Request) -> Request:
        length = len(request["item_ids"])
        changes: list[Request] = [
            {},
            {"item_ids": rng.integers(-(2**63), 2**63 - 1, length).tolist()},  # unknown to the catalog
            {"weights": []},
            {"weights": [0.0] * length},
            {"weights": np.round(rng.uniform(-1, 1, length), 2).tolist()},
        ]
        return request | changes[rng.integers(len(changes))]

    return Case(topical_vectors(rng, items), topical_viewer(items), live, disturb=disturb)


CASES: dict[str, tuple[Callable[[Generator, int], Case], str]] = {
    "no-structure": (no_structure, "items and users drawn uniformly from the sphere"),
    "heavy-norms": (heavy_norms, "heavy-tailed norms: a few long items top most lists"),
    "dominant-dims": (dominant_dims, "four dimensions are 30 times larger than the others"),
    "duplicates": (duplicates, "groups of up to 5,000 identical and nearly identical items"),
    "unlike-queries": (unlike_queries, "users point where items hardly vary"),
    "trend": (trend, "live traffic watches new videos that the sample never saw"),
    "small-topics": (small_topics, "each user has a large topic, and one of a few dozen items"),
    "creators": (creators, "live users follow a creator, whose videos lie one or two to a topic"),
    "series": (series, "live users follow a series, marked faintly where items vary least"),
    "trending-sound": (trending_sound, "live users have just watched one of 40 sounds, used across topics"),
    "odd-histories": (odd_histories, "live histories are empty, unknown, unweighted or very long"),
    "tiny": (partial(plain, dim=DIM), "150 items, fewer than a response asks for"),
    "dim64": (partial(plain, dim=64), "64 dimensions"),
    "dim100": (partial(plain, dim=100), "100 dimensions"),
    "dim256": (partial(plain, dim=256), "256 dimensions"),
}


def draw_ids(rng: Generator, items: int) -> Rows:
    """Distinct ids of either sign, whose remainder by `items` is their row."""
    reach = (2**63 - 1) // items - 1
    ids = rng.integers(-reach, reach, items) * items + np.arange(items)
    ids[0] = 0
    return ids


def build_tower(tastes: Floats, run: str) -> onnx.ModelProto:
    """The normalised weighted sum of the history's tastes. An empty history gives the zero vector."""
    weights = {
        "table": tastes.astype(np.float16),
        "rows": np.array(len(tastes), np.int64),
        "axis1": np.array([1], np.int64),
    }
    node = helper.make_node
    nodes = [
        node("Mod", ["item_ids", "rows"], ["row"]),
        node("Gather", ["table", "row"], ["packed"]),
        node("Cast", ["packed"], ["embedded"], to=TensorProto.FLOAT),
        node("Unsqueeze", ["weights", "axis1"], ["weight_row"]),
        node("MatMul", ["weight_row", "embedded"], ["pooled_row"]),
        node("Squeeze", ["pooled_row", "axis1"], ["pooled"]),
        node("LpNormalization", ["pooled"], ["user_vector"], axis=1, p=2),
    ]
    inputs = [
        helper.make_tensor_value_info("item_ids", TensorProto.INT64, ["batch", "history"]),
        helper.make_tensor_value_info("weights", TensorProto.FLOAT, ["batch", "history"]),
    ]
    output = helper.make_tensor_value_info("user_vector", TensorProto.FLOAT, ["batch", tastes.shape[1]])
    initializers = [numpy_helper.from_array(np.asarray(value), name) for name, value in weights.items()]
    graph = helper.make_graph(nodes, "user_tower", inputs, [output], initializers)
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)
    helper.set_model_props(model, {"training_run": run})
    return model


def draw_request(rng: Generator, ids: Rows, viewer: Viewer) -> Request:
    watched = ids[viewer(rng)].tolist()
    request: Request = {
        "item_ids": watched,
        "weights": np.round(rng.uniform(0.05, 1, len(watched)), 2).tolist(),
    }
    return request | {"exclude_item_ids": watched} if rng.random() < 0.3 else request


def write_lines(path: Path, count: int, draw: Callable[[], Request]) -> None:
    with path.open("w") as out:
        out.writelines(json.dumps(draw(), separators=(",", ":")) + "\n" for _ in range(count))


def write_export(out: Path, name: str, items: int, seed: int, requests: int) -> None:
    rng = np.random.default_rng(seed)
    case = CASES[name][0](rng, items)
    ids = draw_ids(rng, items)
    run = f"{name}-{seed}"
    out.mkdir(parents=True, exist_ok=True)
    np.save(out / "item_vectors.npy", case.vectors)
    np.save(out / "item_ids.npy", ids)
    (out / "training_run.txt").write_text(run + "\n")
    (out / "tower.data").unlink(missing_ok=True)  # onnx appends to an existing file
    tower = build_tower(case.vectors if case.tastes is None else case.tastes, run)
    onnx.save(tower, out / "tower.onnx", save_as_external_data=True, location="tower.data")

    def live() -> Request:
        request = draw_request(rng, ids, case.live_viewer or case.viewer)
        return case.disturb(rng, request) if case.disturb else request

    write_lines(out / "histories.jsonl", SAMPLE_HISTORIES, lambda: draw_request(rng, ids, case.viewer))
    write_lines(out / "requests.jsonl", requests, live)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="case", required=True)
    for name, (_, description) in CASES.items():
        command = commands.add_parser(name, help=description)
        command.add_argument("out", type=Path)
        command.add_argument("--items", type=int, default=150 if name == "tiny" else 200_000)
        command.add_argument("--seed", type=int, default=0)
        command.add_argument("--requests", type=int, default=20_000)
    args = parser.parse_args()
    write_export(args.out, args.case, args.items, args.seed, args.requests)


if __name__ == "__main__":
    main()
