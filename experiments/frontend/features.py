"""Times each request feature of 0.8.0, small and at its limits, through every interface.

    python tools/make_export.py EXPORT --items 300000 --requests 2000
    features.py --attributes EXPORT    # adds 64 of them
    genpin cluster up --dir CLUSTER --shards 4 --replicas 1 && genpin publish EXPORT --cluster CLUSTER
    features.py --cluster CLUSTER [CASE...]

Each cell is the median wait in ms, and then the mean CPU ms of the caller, the gateway and all replicas.
"""

import argparse
import http.client
import json
import os
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import grpc
import numpy as np
import pyarrow as pa
from google.protobuf import json_format
from pyarrow import parquet

from genpin import Boost, Cap, Client, Condition, Either, Request, Source
from genpin._messages import encode
from genpin.v1 import candidates_pb2 as pb

NOW, DAY = 1_800_000_000, 86_400
NAMES = ["creator", "language", "quality", "uploaded", "channel", "tags", *(f"n{i}" for i in range(58))]
RNG = np.random.default_rng(3430)


def write_attributes(export: Path) -> None:
    ids = np.load(export / "item_ids.npy")
    size = len(ids)
    columns = [
        RNG.integers(100_000, size=size),
        RNG.choice(["de", "en", "fr", "es"], size),
        RNG.random(size),
        pa.array(NOW - RNG.integers(30 * DAY, size=size), pa.timestamp("s")),
        [f"chaîne-{i}" for i in RNG.integers(100_000, size=size)],
        RNG.integers(100_000, size=(size, 5)).tolist(),
        *RNG.integers(1000, size=(58, size)),
    ]
    table = pa.table({"item_id": ids, **dict(zip(NAMES, columns, strict=True))})
    parquet.write_table(table, export / "attributes.parquet")


def some(count: int) -> list[int]:
    return [int(each) for each in RNG.choice(100_000, count, replace=False)]


def cases(known: list[int]) -> dict[str, Request]:
    history = known[:50]
    fresh = Boost(0.1, attribute="uploaded", origin=NOW, half_life=DAY)
    quality = Boost(0.05, attribute="quality")
    german, good = Condition("language", any_of="de"), Condition("quality", min=0.9)

    def branches(count: int, values: int) -> list[Either]:
        return [Either([[Condition("creator", any_of=some(values)), german] for _ in range(count)])]

    def ranges(count: int) -> Either:
        return Either([[Condition(f"n{i % 58}", min=i, max=i)] for i in range(count)])

    def four() -> list[Boost]:
        return [fresh, quality, *(Boost(0.1, when=[Condition("creator", any_of=some(1000))]) for _ in "12")]

    blocked = [Condition("creator", none_of=some(50_000))]
    liked = [Source(250, like_item_ids=known[i : i + 2]) for i in range(0, 16, 2)]
    three = [Source(50, [good]), Source(50, like_item_ids=known[:2]), Source(100)]
    return {
        "plain": Request(history),
        "2000 items": Request(history, count=2000),
        "generation, timing": Request(history, generation=1, return_timing=True),
        "3 sources": Request(history, sources=three),
        "8 sources": Request(history, sources=liked, cap=Cap("creator", 3)),
        "8 sources, few values": Request(history, sources=liked, cap=Cap("language", 100)),
        "8 sources, long filter": Request(history, sources=liked, filter=blocked),
        "2 branches": Request(history, filter=[Either([[german], [good]])]),
        "12 branches": Request(history, filter=branches(12, 400)),
        "120 branches": Request(history, filter=branches(120, 400)),
        "255 list branches": Request(
            history, filter=[Either([[Condition("tags", any_of=some(1))] for _ in range(255)])]
        ),
        "50000 ints": Request(history, filter=blocked),
        "50000 strings": Request(
            history, filter=[Condition("channel", none_of=[f"chaine-{i}" for i in some(50_000)])]
        ),
        "50000 accents": Request(
            history, filter=[Condition("channel", none_of=[f"chaîne-{i}" for i in some(50_000)])]
        ),
        "seen and an accent": Request(
            history, exclude_item_ids=known[:10_000], filter=[Condition("channel", none_of="chaîne-1")]
        ),
        "seen": Request(history, exclude_item_ids=known[:10_000], filter=[Condition("channel", none_of="c")]),
        "1 boost": Request(history, boosts=[quality]),
        "4 boosts": Request(history, boosts=four()),
        "36 boosts": Request(history, boosts=four(), sources=[Source(250, boosts=four()) for _ in range(8)]),
        "250 whens": Request(history, boosts=[Boost(0.5, when=[ranges(250)])]),
        "250 ranges": Request(history, filter=[ranges(250)]),
        "250 ranges, 8 sources": Request(history, filter=[ranges(250)], sources=liked),
        "strong boost": Request(history, boosts=[Boost(10, attribute="quality")]),
        "3 attributes": Request(history, return_attributes=["creator", "language", "uploaded"]),
        "64 attributes": Request(history, return_attributes=NAMES),
        "64 attributes of 2000": Request(history, count=2000, return_attributes=NAMES),
    }


def cpu_ms(pids: list[int]) -> float:
    tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e6


def own_cpu_ms() -> float:
    return 1000 * (time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))


class Interfaces:
    def __init__(self, home: str, scratch: Path) -> None:
        nodes = json.loads(Path(home, "cluster.json").read_text())["nodes"]
        gateway = next(node for node in nodes if node["role"] == "gateway")
        self.servers = [gateway["pid"]], [node["pid"] for node in nodes if node["role"] == "replica"]
        self.home, self.file = home, scratch / "request.jsonl"
        self.client = Client.local(home)
        self.unary = grpc.insecure_channel(gateway["grpc"]).unary_unary("/genpin.v1.Candidates/GetCandidates")
        self.http = gateway["http"]

    def genpin(self, command: str, *flags: object) -> str:
        line = [os.environ.get("GENPIN", "genpin"), command, "--cluster", self.home, *map(str, flags)]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return done.stdout

    def post(self, body: bytes) -> None:
        connection = http.client.HTTPConnection(self.http)
        connection.request("POST", "/v1/candidates", body)
        response = connection.getresponse()
        text = response.read()
        if response.status != 200:
            raise RuntimeError(text)

    def timed(self, call: Callable[[], object], times: int) -> str:
        def used() -> list[float]:
            return list(map(cpu_ms, self.servers))

        waits, before, own = [], used(), own_cpu_ms()
        try:
            for _ in range(times):
                start = time.perf_counter()
                call()
                waits.append(1000 * (time.perf_counter() - start))
        except Exception as error:
            return " ".join(str(error).split())[:150]
        spent = [own_cpu_ms() - own, *np.subtract(used(), before)]
        return f"{statistics.median(waits):.1f} ({', '.join(f'{each / times:.1f}' for each in spent)})"

    def load(self) -> str:
        summary = json.loads(
            self.genpin("load", "--requests", self.file, "--rate=5", "--seconds=1.5", "--json")
        )
        return f"{summary['p50_ms']:.1f} {summary['first_refusal'][:60]}"

    def row(self, request: Request, item: int) -> list[str]:
        message = encode(request)
        wire, fields = (
            message.SerializeToString(),
            json_format.MessageToDict(message, preserving_proto_field_name=True),
        )
        body = json.dumps(fields).encode()
        self.file.write_bytes(body)
        flags = ["--history", ",".join(fields.pop("item_ids"))]
        for name, value in fields.items():
            flags += query_flag(name, value)
        return [
            self.timed(lambda: pb.CandidatesResponse.FromString(self.unary(wire)), 9),
            self.timed(lambda: self.post(body), 9),
            self.timed(lambda: self.client.get(request), 9),
            self.timed(lambda: self.genpin("query", *flags), 3),
            self.timed(lambda: self.genpin("explain", "--request", self.file, "--item", item), 3),
            self.load(),
        ]


def query_flag(name: str, value: object) -> list[str]:
    flag = "--" + name.removesuffix("_item_ids").replace("_", "-")
    match value:
        case True:
            return [flag]
        case {"attribute": attribute, "most": most}:
            return [flag, f"{attribute}={most}"]
        case [str(), *_] as texts:
            return [flag, ",".join(map(str, texts))]
        case list():
            return [flag, json.dumps(value)]
    return [flag, str(value)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--attributes", type=Path)
    parser.add_argument("--cluster")
    parser.add_argument("names", nargs="*")
    arguments = parser.parse_args()
    if arguments.attributes:
        write_attributes(arguments.attributes)
        return
    with tempfile.TemporaryDirectory() as scratch:
        interfaces = Interfaces(arguments.cluster, Path(scratch))
        answers = (interfaces.client.get(Request([i], count=2000)).item_ids for i in range(12))
        known = list(dict.fromkeys(item for answer in answers for item in answer))
        print("| Request | gRPC | JSON | Python | `query` | `explain` | `load` |")
        for name, request in cases(known).items():
            if name in arguments.names or not arguments.names:
                print("|", " | ".join([name, *interfaces.row(request, known[-1])]), "|", flush=True)


if __name__ == "__main__":
    main()
