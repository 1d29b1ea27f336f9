"""The server processes of one host."""

import argparse
import os
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from itertools import count, takewhile
from pathlib import Path

from plan import DIRECT, ETCD_PEER_PORT, ETCD_PORT, MASTER_PORT, S3_PORT, STORE_ROLES, Host, Plan, port_of

ENVIRONMENT = os.environ | {"AWS_EC2_METADATA_DISABLED": "true"}


@dataclass(frozen=True)
class Server:
    role: str
    directory: Path
    number: int = 0  # among this host's servers of that role

    @property
    def data(self) -> Path:
        return self.directory / f"{self.role}{self.number or ''}"

    @property
    def port(self) -> int:
        return port_of(self.role, self.number)

    def pid(self) -> int | None:
        """A pid file can outlive its process, so the process must still name our data directory."""
        try:
            pid = int(self.data.with_suffix(".pid").read_text())
            return pid if bytes(self.data) in Path(f"/proc/{pid}/cmdline").read_bytes() else None
        except (OSError, ValueError):
            return None

    def start(self, command: list[str]) -> None:
        if self.pid():
            return
        self.data.mkdir(exist_ok=True)
        with self.data.with_suffix(".log").open("a") as log:
            child = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENVIRONMENT
            )
        self.data.with_suffix(".pid").write_text(str(child.pid))

    def stop(self, number: signal.Signals) -> None:
        if pid := self.pid():
            os.kill(pid, number)
        while self.pid():
            time.sleep(0.1)


def servers_of(me: Host, directory: Path) -> list[Server]:
    return [
        Server(role, directory.resolve(), me.roles[:place].count(role))
        for place, role in enumerate(me.roles)
        if role not in ("load", "operator")
    ]


def replacements_in(me: Host, directory: Path) -> list[Server]:
    """The replicas that have been started in place of listed ones."""
    later = (Server("replica", directory.resolve(), number) for number in count(me.roles.count("replica")))
    return list(takewhile(lambda server: server.data.exists(), later))


def command_of(server: Server, plan: Plan, me: Host, flags: argparse.Namespace) -> list[str]:
    if server.role in STORE_ROLES:
        return _seaweed(server, plan, me)
    if server.role == "etcd":
        return _etcd(server, plan, me)
    if server.role == "straggler":
        replica = Server("replica", server.directory, server.number)
        return [
            "straggler",
            f"0.0.0.0:{server.port}",
            f"127.0.0.1:{replica.port}",
            str(server.data / "control"),
        ]
    port = server.port
    advertised = port
    if server.role == "replica" and "straggler" in me.roles:
        advertised = Server("straggler", server.directory, server.number).port
    command = ["genpin", server.role, *plan.cluster_flags(me), "--zone", me.zone]
    command += [] if plan.certs else ["--insecure"]
    command += [
        f"--listen=0.0.0.0:{port}",
        f"--advertise={me.name}:{advertised}",
        f"--data-dir={server.data}",
    ]
    if server.role != "controller" and flags.apart:
        command += [f"--host={me.name}-{server.data.name}", "--cores=1"]
    elif server.role == "gateway" and "replica" in me.roles:
        command += ["--cores=2"]
    if server.role == "controller":
        command += [f"--shards={flags.shards}", f"--replicas={flags.replicas}"]
        command += [f"--items-listen=0.0.0.0:{port_of('items', server.number)}"]
        command += [f"--row-width={flags.row_width}"] if flags.row_width else []
        command += [f"--store-readers={flags.store_readers}"] if flags.store_readers else []
    return command


def _seaweed(server: Server, plan: Plan, me: Host) -> list[str]:
    if server.role == "front":
        ports = [f"-port={server.port}", f"-port.grpc={server.port + 1}", "-port.iceberg=0"]
        filer = f"-filer={plan.addresses('store', 8888)}.8889"
        return ["weed", "s3", filer, *ports, "-iam=false", f"-localSocket={server.data}/socket"]
    common = [f"-dir={server.data}", f"-ip={me.name}", "-ip.bind=0.0.0.0"]
    if server.role == "volume":
        master = f"{plan.addresses('store', MASTER_PORT)}.{MASTER_PORT + 1}"
        return ["weed", "volume", *common, f"-mserver={master}", "-port=8081", "-port.grpc=8082", "-max=0"]
    master_flags = ["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024"]
    s3 = ["-s3", f"-s3.port={S3_PORT}", "-s3.port.iceberg=0", "-s3.iam=false"]
    # Its own choices lie among the ports that some hosts give to outgoing connections.
    grpc = {"master": MASTER_PORT + 1, "s3": S3_PORT + 1, "filer": 8889, "volume": 8079}
    ports = [f"-{part}.port.grpc={port}" for part, port in grpc.items()]
    return ["weed", "server", *common, *master_flags, *s3, *ports, "-volume.max=0"]


def _etcd(server: Server, plan: Plan, me: Host) -> list[str]:
    members = ",".join(f"{name}={plan.scheme}://{name}:{ETCD_PEER_PORT}" for name in plan.names("etcd"))
    files = {"cert-file": "cert.pem", "key-file": "key.pem", "trusted-ca-file": "ca.pem"}
    tls = []
    for side, holder in {"--": "node", "--peer-": "etcd-peer"}.items():
        if plan.certs:
            tls += [f"{side}{flag}={plan.certs / holder / file}" for flag, file in files.items()]
            tls += [f"{side}client-cert-auth"]
    return [
        *("etcd", f"--name={me.name}", f"--data-dir={server.data}", f"--initial-cluster={members}"),
        f"--listen-client-urls={plan.scheme}://0.0.0.0:{ETCD_PORT}",
        f"--advertise-client-urls={plan.scheme}://{me.name}:{ETCD_PORT}",
        f"--listen-peer-urls={plan.scheme}://0.0.0.0:{ETCD_PEER_PORT}",
        f"--initial-advertise-peer-urls={plan.scheme}://{me.name}:{ETCD_PEER_PORT}",
        *("--logger=zap", "--pre-vote", "--auto-compaction-retention=1m", "--snapshot-count=10000"),
        *tls,
    ]


def make_buckets(plan: Plan) -> None:
    """Waits for SeaweedFS to start."""
    for bucket in ("genpin", "bench"):
        request = urllib.request.Request(f"{plan.s3}/{bucket}", method="PUT")
        for _ in range(120):
            try:
                DIRECT.open(request, timeout=30).close()
                break
            except OSError as error:
                if getattr(error, "code", None) == 409:  # It exists.
                    break
                time.sleep(0.5)
        else:
            raise SystemExit(f"{plan.s3} does not answer; see store.log")
