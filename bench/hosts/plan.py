"""The host list, and the bucket through which hosts pass requests and results to each other."""

import argparse
import shutil
import urllib.request
from dataclasses import dataclass
from pathlib import Path

STORE_ROLES = ("store", "volume", "front")
ROLES = (*STORE_ROLES, "etcd", "controller", "gateway", "replica", "straggler", "load", "operator")
ETCD_PORT, ETCD_PEER_PORT, S3_PORT, MASTER_PORT = 2379, 2380, 8333, 9333
PORTS = {
    "gateway": 7400,
    "replica": 7410,
    "controller": 7420,
    "items": 7421,
    "straggler": 7409,
    "front": 8343,
}

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Host:
    name: str
    zone: str
    roles: tuple[str, ...]


def port_of(role: str, number: int) -> int:
    """`number` counts a host's servers of that role."""
    return PORTS[role] + 30 * number


def _words(line: str) -> list[str]:
    """`replica*3` stands for the word three times."""
    parts = (word.partition("*") for word in line.partition("#")[0].split())
    return [word for word, _, times in parts for _ in range(int(times or 1))]


class Plan:
    """Reads lines of `NAME ZONE ROLE...`."""

    def __init__(self, path: Path, prefix: str, certs: Path | None) -> None:
        rows = filter(None, map(_words, path.read_text().splitlines()))
        self.certs = certs
        self.scheme = "https" if certs else "http"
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
        self._bucket = f"s3://genpin/{prefix}".rstrip("/")
        self.store = f"{self._bucket}?endpoint={self.s3}"

    def store_for(self, host: Host) -> str:
        """Replicas, which only read, divide among the fronts."""
        fronts = self.names("front")
        if not fronts or "replica" not in host.roles or "controller" in host.roles:
            return self.store
        front = fronts[self.names("replica").index(host.name) % len(fronts)]
        return f"{self._bucket}?endpoint=http://{front}:{PORTS['front']}"

    def names(self, *roles: str) -> list[str]:
        return [host.name for host in self.hosts.values() if set(roles) & set(host.roles)]

    def addresses(self, role: str, port: int) -> str:
        return ",".join(f"{name}:{port}" for name in self.names(role))

    def gateways(self) -> list[str]:
        return [
            f"{host.name}:{port_of('gateway', number)}"
            for host in self.hosts.values()
            for number in range(host.roles.count("gateway"))
        ]

    def tls_flags(self, holder: str) -> list[str]:
        """`holder` is a directory that `genpin certs` makes."""
        return [f"--tls-dir={self.certs / holder}"] if self.certs else []

    def cluster_flags(self, node: Host | None = None) -> list[str]:
        """For a node on that host, or else for an operator."""
        store, holder = (self.store_for(node), "node") if node else (self.store, "operator")
        return ["--etcd", self.addresses("etcd", ETCD_PORT), "--store", store, *self.tls_flags(holder)]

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
    parser.add_argument("--certs", type=Path, help="what `genpin certs` wrote, to use TLS")
    return parser


def read_plan(flags: argparse.Namespace) -> tuple[Plan, Host]:
    plan = Plan(flags.hosts, flags.prefix, flags.certs)
    if flags.me not in plan.hosts:
        raise SystemExit(f"{flags.hosts} does not list {flags.me}")
    flags.dir.mkdir(parents=True, exist_ok=True)
    return plan, plan.hosts[flags.me]
