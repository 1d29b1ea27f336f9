"""What the clients' libraries do to their callers."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from open_bug import shows

from harness.program import ROOT, genpin, wait_until

CALLER = """
import contextlib, resource, time
from genpin import Client, Refused, Request
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
client, end = Client("unix:socket"), time.monotonic() + 15
while time.monotonic() < end:
    with contextlib.suppress(Refused):
        client.get(Request([1]))
    time.sleep(0.004)
"""


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx on PATH")
@shows("B1603: gRPC's C core aborts on a 503 that has a body", race=True)
def test_a_proxys_error_page_aborts_no_caller(tmp_path):
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    paths = "".join(f"{kind}_temp_path {tmp_path}/temp;" for kind in kinds)
    (tmp_path / "nginx.conf").write_text(f"""daemon off; master_process off; pid pid; events {{}}
        http {{ access_log off; {paths} server {{ listen unix:socket http2; return 503; }} }}""")
    place = {"cwd": tmp_path, "env": os.environ | {"PYTHONPATH": str(ROOT / "python/src")}}
    with subprocess.Popen(["nginx", "-e", "log", "-p", tmp_path, "-c", "nginx.conf"], **place) as proxy:
        try:
            wait_until((tmp_path / "socket").exists, "nginx")
            callers = [subprocess.Popen([sys.executable, "-c", CALLER], **place) for _ in range(8)]
            codes = [caller.wait() for caller in callers]
        finally:
            proxy.kill()
    assert codes == [0] * 8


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


@shows("B2448: gRPC's threads may still be ending while OpenSSL cleans up", race=True)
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
