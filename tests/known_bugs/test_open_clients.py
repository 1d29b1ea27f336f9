"""What the clients' libraries do to their callers."""

import os
import shutil
import subprocess
import sys

import pytest
from open_bug import shows

from harness.program import ROOT, wait_until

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
