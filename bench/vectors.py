"""Measure what several vectors, liked items and item vectors cost.

A replica spends spare time on shorter passes, so a fixed rate would flatter the dearer kinds. Each kind is
sent in turns instead, one batch at a time, with the same number of vectors in a batch.
"""

import argparse
import itertools
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import onnx
from google.protobuf.json_format import ParseDict
from onnx import numpy_helper

import make_export
from genpin import Request
from genpin.v1 import candidates_pb2 as pb
from harness import record
from harness.benchmark import Benchmark, add_flags, say
from harness.checker import check_answers
from harness.cluster import Cluster
from harness.export import Export
from harness.reference import Tower

USERS = 2048
INTERESTS = 4
Fields = dict[str, Any]

# The reference tower, but for each quarter of the topics by itself.
GRAPH = f"""<ir_version: 8, opset_import: ["" : 17]>
tower (int64[b,h] item_ids, float[b,h] weights) => (float[b,{INTERESTS},{make_export.DIM}] user_vector) {{
    row = Mod(item_ids, rows)
    packed = Gather(table, row)
    embedded = Cast<to=1>(packed)
    row_row = Unsqueeze(row, axis1)
    interest = Gather(interests, row_row)
    own = Equal(interest, all_interests)
    mask = Cast<to=1>(own)
    weight_row = Unsqueeze(weights, axis1)
    own_weights = Mul(mask, weight_row)
    total = ReduceSum(own_weights, axis2)
    safe_total = Max(total, tiny)
    shares = Div(own_weights, safe_total)
    pooled = MatMul(shares, embedded)
    product = MatMul(pooled, w1)
    hidden = Add(product, b1)
    active = Relu(hidden)
    residual = MatMul(active, w2)
    skipped = MatMul(pooled, skip)
    raw = Add(skipped, residual)
    unit = LpNormalization<axis=2>(raw)
    used = Sign(total)
    user_vector = Mul(unit, used)
}}"""


# This file is the code of that tower's checkpoint.
load, embed_items = make_export.load, make_export.embed_items


def embed_user(model: make_export.Weights, request: Request) -> np.ndarray:
    ids, shares = np.asarray(request.item_ids, np.int64), np.asarray(request.weights)
    vectors = np.zeros((INTERESTS, make_export.DIM))
    for interest in np.unique(own := model["interests"][ids % len(model["table"])]):
        vectors[interest] = make_export.embed_user(
            model, Request(ids[own == interest], shares[own == interest])
        )
    return vectors


def export_tower(model: make_export.Weights, path: Path) -> None:
    tower = onnx.parser.parse_model(GRAPH)
    tower.graph.initializer.extend(make_export.build_tower(model, model["table"]).graph.initializer)
    more = {"interests": model["interests"], "all_interests": np.arange(INTERESTS)[:, None], "axis2": [2]}
    tower.graph.initializer.extend(numpy_helper.from_array(np.array(it), name) for name, it in more.items())
    onnx.save(tower, path, save_as_external_data=True)


def with_interests(export: Export, catalog: make_export.Catalog, directory: Path) -> Export:
    """The same items and run, so that the same index serves."""
    model, topics = load(export.directory / "checkpoint"), np.arange(len(catalog.sizes))
    model["interests"] = np.resize(np.repeat(topics, catalog.watched) % INTERESTS, len(model["table"]))
    checkpoint = make_export.save_checkpoint(
        directory / "checkpoint", model, catalog, code=__name__, same_items_as=export.directory
    )
    histories = [Request(**each) for each in export.first_requests(10_000)[USERS:]]
    checkpoint.write_tower(directory, training_run=export.training_run, histories=histories)
    for file in export.vectors, export.ids, export.requests:
        (directory / file.name).unlink(missing_ok=True)
        (directory / file.name).symlink_to(file)
    return Export(directory)


def own_vectors(export: Export, users: list[Fields], towers: int = 1) -> list[Fields]:
    """Each request gets what the tower gives for so many users."""
    tower = Tower(export.tower)
    vectors = np.array([tower.embed(record.Request.from_json(user)) for user in users])
    joined = np.stack([np.roll(vectors, -i * len(users) // towers, 0) for i in range(towers)], 1)
    return [
        user | {"query_vectors": [{"training_run": export.training_run, "values": each} for each in own]}
        for user, own in zip(users, joined.reshape(len(users), -1, make_export.DIM).tolist())
    ]


def turn(cluster: Cluster, batches: list[bytes], seconds: float) -> dict[str, float]:
    """CPU microseconds for an answer, by role, and the share that took a further round."""

    def totals() -> dict[str, float]:
        cpu = {role: 1e6 * used for role, used in cluster.cpu_seconds().items()}
        return cpu | {
            "all": sum(cpu.values()),
            "again": cluster.total("gateway", "genpin_later_round_requests_total"),
        }

    with grpc.insecure_channel(cluster.nodes("gateway")[0].grpc) as channel:
        stream = channel.stream_stream(
            "/genpin.v1.Candidates/StreamCandidates", None, pb.ResponseBatch.FromString
        )
        answers, before, end = 0, totals(), time.monotonic() + seconds
        for batch in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(batches)):
            answers += sum(len(each.responses) for each in stream(iter([batch])))
    return {name: (after - before[name]) / answers for name, after in totals().items()}


def measure(cluster: Cluster, kinds: dict[str, tuple[int, list[Fields]]], flags: argparse.Namespace) -> None:
    """Each kind has so many vectors to a request. The first is the yardstick."""
    batches, turns = {}, defaultdict(list)
    for name, (vectors, requests) in kinds.items():
        check_answers(
            cluster, [(each, cluster.query(each)[1]) for each in requests[: flags.check]]
        ).require_pass()
        parsed = [ParseDict(each, pb.CandidatesRequest()) for each in requests]
        groups = itertools.batched(parsed, flags.batch // vectors)
        batches[name] = [pb.RequestBatch(requests=group).SerializeToString() for group in groups]
    for _, name in itertools.product(range(flags.turns), kinds):
        turns[name].append(turn(cluster, batches[name], flags.seconds))
    for name, own in turns.items():
        usual = {key: statistics.median(each[key] for each in own) for key in own[0]}
        ratios = sorted(each["all"] / first["all"] for each, first in zip(own, next(iter(turns.values()))))
        say(
            f"{name}: {statistics.median(ratios):.2f} ({ratios[0]:.2f} to {ratios[-1]:.2f}); "
            f"{usual['all']:.0f} us, gateway {usual['gateway']:.0f}, replicas {usual['replica']:.0f}; "
            f"{usual['again']:.1%} again"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("--batch", type=int, default=128, help="vectors")
    parser.add_argument("--seconds", type=float, default=1.5, help="of a turn")
    parser.add_argument("--turns", type=int, default=5)
    parser.add_argument("--check", type=int, default=30, help="answers of each kind")
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    plain = benchmark.exports[0]
    catalog = make_export.Catalog(flags.items, benchmark.seed)
    several = with_interests(plain, catalog, flags.out.resolve() / "interests" / plain.directory.name)
    users = plain.first_requests(USERS)
    yardstick = {"one vector of the caller's": (1, own_vectors(plain, users))}

    def liking(count: int) -> list[Fields]:
        return [{"like_item_ids": np.resize(user["item_ids"], count).tolist()} for user in users]

    with benchmark.cluster() as cluster:
        kinds = {
            "a tower with one vector": (1, users),
            "the same with item vectors": (1, [user | {"return_item_vectors": True} for user in users]),
            "four users' vectors": (4, own_vectors(plain, users, 4)),
            "sixteen users' vectors": (16, own_vectors(plain, users[: USERS // 4], 16)),
            "one liked item": (1, liking(1)),
            "four liked items": (4, liking(4)),
        }
        measure(cluster, yardstick | kinds, flags)
    benchmark.exports[0] = several
    with benchmark.cluster() as cluster:
        reserving = [user | {"min_per_vector": 20} for user in users]
        kinds = {"a tower with four interests": (4, users), "the same with min_per_vector 20": (4, reserving)}
        measure(cluster, yardstick | kinds, flags)


if __name__ == "__main__":
    main()
