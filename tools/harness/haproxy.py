"""HAProxy in front of a local cluster's gateways."""

import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster

# It balances each gRPC call, probes as by default, never retries, and logs only the calls that fail.
# Its usual 100 calls at a time on a connection would hold one client to about 7,000 a second.
_CONFIGURATION = """global
  log stdout format raw local0
  tune.h2.max-concurrent-streams 1000
listen gateways
  mode http
  bind fd@{descriptor} proto h2
  balance leastconn
  retries 0
  timeout connect 1s
  timeout client 1m
  timeout server 1m
  option httpchk GET /readyz
  log global
  option dontlog-normal
  log-format "failed call: %s %ST %ts"
"""


@dataclass
class Proxy:
    address: str
    log: Path

    def failed_calls(self) -> int:
        """A client that retries hides these."""
        return self.log.read_text().count("failed call")


@contextmanager
def haproxy(cluster: Cluster) -> Iterator[Proxy]:
    if not (program := shutil.which("haproxy")):
        raise SystemExit("haproxy is not on PATH")
    file, log = cluster.directory / "haproxy.cfg", cluster.directory / "haproxy.log"
    with socket.create_server(("127.0.0.1", 0)) as listener, log.open("w") as output:
        servers = (
            f"  server {node.name} {node.grpc} proto h2 "
            f"check check-proto h1 port {str(node.http).rpartition(':')[2]}\n"
            for node in cluster.nodes("gateway")
        )
        file.write_text(_CONFIGURATION.format(descriptor=listener.fileno()) + "".join(servers))
        with subprocess.Popen(
            [program, "-db", "-f", file], stdout=output, stderr=output, pass_fds=[listener.fileno()]
        ) as process:
            try:
                yield Proxy(f"127.0.0.1:{listener.getsockname()[1]}", log)
            finally:
                process.kill()
