"""Envoy in front of a local cluster's gateways."""

import json
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from harness.cluster import Cluster
from harness.haproxy import Proxy
from harness.program import wait_until

_TYPES = "type.googleapis.com/envoy.extensions."


def _address(port: int) -> dict[str, Any]:
    return {"socket_address": {"address": "127.0.0.1", "port_value": port}}


def _port(address: object) -> int:
    return int(str(address).rpartition(":")[2])


def _extension(kind: str, **settings: object) -> dict[str, Any]:
    return {"name": kind, "typed_config": {"@type": _TYPES + kind, **settings}}


def _listener(port: int) -> dict[str, Any]:
    """It never retries, and logs only the calls that fail."""
    line = {"text_format_source": {"inline_string": "failed call: %UPSTREAM_HOST% %RESPONSE_FLAGS%\n"}}
    log = _extension("access_loggers.stream.v3.StdoutAccessLog", log_format=line)
    route = {"match": {"prefix": "/"}, "route": {"cluster": "gateways"}}
    calls = _extension(
        "filters.network.http_connection_manager.v3.HttpConnectionManager",
        stat_prefix="genpin",
        route_config={"virtual_hosts": [{"name": "all", "domains": ["*"], "routes": [route]}]},
        http_filters=[_extension("filters.http.router.v3.Router")],
        access_log=[log | {"filter": {"grpc_status_filter": {"statuses": ["OK"], "exclude": True}}}],
    )
    return {"address": _address(port), "filter_chains": [{"filters": [calls]}]}


def _gateways(cluster: Cluster) -> dict[str, Any]:
    """It probes as often as HAProxy does."""
    endpoints = [{"endpoint": {"address": _address(_port(node.grpc))}} for node in cluster.nodes("gateway")]
    protocol = "upstreams.http.v3.HttpProtocolOptions"
    http2 = {"@type": _TYPES + protocol, "explicit_http_config": {"http2_protocol_options": {}}}
    times = {"interval": "2s", "no_traffic_interval": "2s", "timeout": "1s"}
    return {
        "name": "gateways",
        "lb_policy": "LEAST_REQUEST",
        "typed_extension_protocol_options": {f"envoy.extensions.{protocol}": http2},
        "load_assignment": {"cluster_name": "gateways", "endpoints": [{"lb_endpoints": endpoints}]},
        "health_checks": [
            {**times, "unhealthy_threshold": 3, "healthy_threshold": 2, "grpc_health_check": {}}
        ],
    }


@contextmanager
def envoy(cluster: Cluster) -> Iterator[Proxy]:
    if not (program := shutil.which("envoy")):
        raise SystemExit("envoy is not on PATH")
    file, log = cluster.directory / "envoy.json", cluster.directory / "envoy.log"
    # Envoy cannot inherit a socket, but may share the port of one that does not listen.
    with socket.socket() as reserved, log.open("a") as output:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        reserved.bind(("127.0.0.1", 0))
        port = reserved.getsockname()[1]
        resources = {"listeners": [_listener(port)], "clusters": [_gateways(cluster)]}
        file.write_text(json.dumps({"static_resources": resources}))
        flags = ["--cpuset-threads", "--disable-hot-restart", "--file-flush-interval-msec", "100"]
        with subprocess.Popen([program, "-c", file, *flags], stdout=output, stderr=output) as process:
            try:
                wait_until(
                    lambda: process.poll() is not None or "starting workers" in log.read_text(), "Envoy"
                )
                if process.poll() is not None:
                    raise SystemExit(f"Envoy did not start; see {log}")
                yield Proxy(f"127.0.0.1:{port}", log)
            finally:
                process.kill()
