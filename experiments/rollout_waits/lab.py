"""Times a rollout of many processes that pose as machines, with a delay to peers and to SeaweedFS.

    unshare --net python lab.py GENPIN DIRECTORY EXPORT1 INDEX1 EXPORT2 INDEX2 [flags]

With --dry-runs it only times those programs' checks of the second export. See journal/rollout-waits.md.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

parser = argparse.ArgumentParser()
for name in ("genpin", "directory", "export1", "index1", "export2", "index2"):
    parser.add_argument(name, type=Path)
parser.add_argument("--gateways", type=int, default=1)
parser.add_argument("--round-trip-ms", type=float, default=8)
parser.add_argument("--store-rate")
parser.add_argument("--dry-runs", type=Path, nargs="*", default=[])
flags = parser.parse_args()
assert [name for _, name in socket.if_nameindex()] == ["lo"], "run this under `unshare --net`"

ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
ENVIRONMENT["AWS_EC2_METADATA_DISABLED"] = "true"
CLUSTER = ["--etcd", "127.0.0.1:2379", "--store", "s3://genpin?endpoint=http://127.0.0.2:8333"]
children: list[subprocess.Popen[bytes]] = []


def start(name: str, *command: object) -> None:
    with (flags.directory / f"{name}.log").open("w") as log:
        children.append(subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=ENVIRONMENT))


def node(role: str, name: str, *more: object) -> None:
    port = 10000 + 10 * len(children)
    own = [f"--listen=127.0.0.1:{port}", f"--data-dir={flags.directory / name}"]
    if role == "gateway":
        own += [f"--peer-listen=127.0.0.1:{port + 5}", f"--advertise=127.0.0.2:{port}"]
    start(name, flags.genpin, role, *CLUSTER, "--insecure", *own, *more)


def publish(program: Path, export: Path, index: Path, *more: str) -> None:
    """Prints each line with its time."""
    files: list[str | Path] = [
        "--tower",
        export / "tower.onnx",
        "--index",
        index,
        "--histories",
        export / "histories.jsonl",
    ]
    began = time.monotonic()
    command = subprocess.Popen(
        [program, "publish", *CLUSTER, *files, *more], stderr=subprocess.PIPE, text=True, env=ENVIRONMENT
    )
    assert command.stderr
    for line in command.stderr:
        print(f"{time.monotonic() - began:6.1f} {line.rstrip()[:150]}", flush=True)
    _, code, usage = os.wait4(command.pid, 0)
    cpu = usage.ru_utime + usage.ru_stime
    print(f"{program.name}: {time.monotonic() - began:.1f} s, {cpu:.1f} of CPU, {usage.ru_maxrss >> 10} MiB")
    assert code == 0


def nodes() -> list[dict[str, Any]]:
    text = subprocess.run([flags.genpin, "status", "--json", *CLUSTER], capture_output=True, env=ENVIRONMENT)
    listed = json.loads(text.stdout or "{}").get("nodes", [])
    return [one for one in listed if one["role"] != "controller"]


def ready(generation: int) -> set[str]:
    return {
        one["name"]
        for one in nodes()
        for held in one["generations"]
        if (held["generation"], held["state"]) == (generation, "ready")
    }


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    flags.directory.mkdir()
    (flags.directory / "store").mkdir()
    ports = [8333, *range(10000, 10100 + 10 * flags.gateways, 5)]
    start("delay", sys.executable, Path(__file__).with_name("delay.py"), flags.round_trip_ms / 2, *ports)
    weed = ["-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-volume.max=0", "-s3"]
    weed += ["-master.volumeSizeLimitMB=1024", "-s3.port.iceberg=0", "-s3.iam=false", "-ip.bind=127.0.0.1"]
    start("store", "weed", "server", f"-dir={flags.directory / 'store'}", *weed)
    start("etcd", "etcd", f"--data-dir={flags.directory / 'etcd'}", "--unsafe-no-fsync")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(120):
        try:
            direct.open(urllib.request.Request("http://127.0.0.1:8333/genpin", method="PUT"), timeout=30)
            break
        except OSError:
            time.sleep(0.5)
    shards = len(list(flags.index1.glob("shard-*")))
    rate = [f"--store-rate={flags.store_rate}"] if flags.store_rate else []
    node("controller", "controller", f"--shards={shards}", "--replicas=1", *rate)
    node("replica", "replica", "--host=replica")
    for number in range(flags.gateways):
        node("gateway", f"gateway{number}", f"--host=gateway{number}", "--cores=1")
    while len(nodes()) <= flags.gateways:
        time.sleep(1)
    publish(flags.genpin, flags.export1, flags.index1)
    while len(ready(1)) <= flags.gateways:
        time.sleep(1)
    children[0].send_signal(signal.SIGUSR1)
    for program in flags.dry_runs:
        publish(program, flags.export2, flags.index2, "--dry-run")
    if flags.dry_runs:
        return
    publish(flags.genpin, flags.export2, flags.index2, "--no-wait")
    staged = time.monotonic()
    times: dict[str, float] = {}
    while len(times) <= flags.gateways:
        times = dict.fromkeys(ready(2), time.monotonic() - staged) | times
        time.sleep(0.3)
    print("ready after:", *(f"{seconds:.0f}" for seconds in sorted(times.values())))


try:
    main()
finally:
    for child in children:
        child.kill()
        child.wait()
    for entry in flags.directory.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
