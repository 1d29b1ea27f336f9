"""A process that has used the Python client ends cleanly."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import grpc

from harness.program import ROOT, genpin

# Each child skips Python's own teardown, which usually gives gRPC's threads the time to end.
LEAVERS = """
import contextlib, ctypes, os, resource, sys, time
from genpin import Client, Refused, Request
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
end = time.monotonic() + 15
while time.monotonic() < end:
    if not os.fork():
        with Client(sys.argv[1], tls_dir="client") as client, contextlib.suppress(Refused):
            client.get(Request([1]))
        del client
        ctypes.CDLL(None).exit(0)
    assert os.wait()[1] == 0
"""


def test_a_caller_that_has_used_tls_exits_cleanly(tmp_path):
    certs = tmp_path / "certs"
    genpin("certs", "--out", certs, "--host", "127.0.0.1")
    identity = [(certs / "node" / name).read_bytes() for name in ("key.pem", "cert.pem")]
    server = grpc.server(ThreadPoolExecutor(1))
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([identity]))
    server.start()
    try:
        environment = os.environ | {"PYTHONPATH": str(ROOT / "python/src")}
        command = [sys.executable, "-c", LEAVERS, f"127.0.0.1:{port}"]
        subprocess.run(command, cwd=certs, env=environment, timeout=60, check=True)
    finally:
        server.stop(None)
