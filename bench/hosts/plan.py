"""The host list, and the bucket through which hosts pass requests and results to each other."""

import argparse
import shutil
import urllib.request
from dataclasses import dataclass
from pathlib import Path

ROLES = ("store", "volume", "etcd", "controller", "gateway", "replica", "straggler", "load", "operator")
ETCD_PORT, ETCD_PEER_PORT, S3_PORT, MASTER_PORT = 2379, 2380, 8333, 9333
PORTS = {"gateway": 7400, "replica": 7410, "controller": 7420, "straggler": 7409}

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Host:
    name: str
    zone: str
    roles: tuple[str, ...]


class Plan:
    """Reads lines of `NAME ZONE ROLE...`."""

    def __init__(self, path: Path, prefix: str) -> None:
        rows = filter(None, (line.partition("#")[0].split() for line in path.read_text().splitlines()))
        self.hosts: dict[str, Host] = {}
        for row in rows:
            if len(row) < 3 or not set(row[2:]) <= set(ROLES):
                raise SystemExit(
                    f"{path}: '{' '.join(row)}' is not NAME ZONE ROLE..., with roles from {ROLES}"
                )
            self.hosts[row[0]] = Host(row[0], row[1], tuple(row[2:]))
        if len(self.names("store")) != 1:
            raise SystemExit(f"{path}: exactly one host must have the role store")
        self.s3 = f"http://{self.names('store')[0]}:{S3_PORT}"
        self._store = f"s3://genpin/{prefix}".rstrip("/") + f"?endpoint={self.s3}"

    def names(self, *roles: str) -> list[str]:
        return [host.name for host in self.hosts.values() if set(roles) & set(host.roles)]

    def addresses(self, role: str, port: int) -> str:
        return ",".join(f"{name}:{port}" for name in self.names(role))

    def cluster_flags(self) -> list[str]:
        return ["--etcd", self.addresses("etcd", ETCD_PORT), "--store", self._store]

    def put(self, key: str, path: Path) -> None:
        with path.open("rb") as body:
            headers = {"Content-Length": str(path.stat().st_size), "Content-Type": "application/octet-stream"}
            request = urllib.request.Request(f"{self.s3}/bench/{key}", body, headers, method="PUT")
            DIRECT.open(request, timeout=300).close()

    def get(self, key: str, path: Path) -> Path:
        with DIRECT.open(f"{self.s3}/bench/{key}", timeout=300) as reply, path.open("wb") as out:
            shutil.copyfileobj(reply, out, 1 << 20)
        return path


def new_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--hosts", type=Path, required=True, help="lines of NAME ZONE ROLE...")
    parser.add_argument("--me", required=True, help="this host's name in the list")
    parser.add_argument("--dir", type=Path, required=True, help="for data, logs and results")
    parser.add_argument("--prefix", default="", help="in the store; each cluster needs its own")
    return parser


def read_plan(flags: argparse.Namespace) -> tuple[Plan, Host]:
    plan = Plan(flags.hosts, flags.prefix)
    if flags.me not in plan.hosts:
        raise SystemExit(f"{flags.hosts} does not list {flags.me}")
    flags.dir.mkdir(parents=True, exist_ok=True)
    return plan, plan.hosts[flags.me]
