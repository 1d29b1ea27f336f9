"""What becomes of takedowns that fail, that are very large, or that earlier releases stored.

takedown-logs.tar.xz has a store of each release, in which that release took down 1 to 20 and 101 to 1020,
allowed 3 and 103, cleaned up, took down two more, and allowed 4. In "0.5.0-withdrawn" a removal of 1 was
interrupted and withdrawn on the way, and a removal of 2 was killed at the end. In "0.6.0" a version
passes over those. Add a store for each new format.
"""

import http.server
import shutil
import tarfile
import threading
from pathlib import Path

import numpy as np
import pytest

from harness import program
from harness.cluster import local_cluster

LIMIT = 5_000_000


def listed(cluster):
    return set(map(int, cluster.run("takedown list").stdout.split()))


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.5.0-withdrawn", "0.6.0"])
def test_the_takedown_log_of_each_release_opens_whole(tmp_path, release):
    with tarfile.open(Path(__file__).with_name("stored") / "takedown-logs.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    shutil.copytree(tmp_path / release, tmp_path / "cluster/store")
    stored = {int(f"{head}{i}") for head in ("", "10") for i in range(1, 21)} - {3, 4, 103} | {-5, 2**63 - 1}
    with local_cluster(tmp_path / "cluster", 1, 1) as cluster:
        assert listed(cluster) == stored
        cluster.run("takedown add", 77)
        assert listed(cluster) == stored | {77}


def test_a_list_at_the_limit_is_served_and_a_longer_one_refused(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    cluster.wait_until_ready()
    request = {"item_ids": [], "count": 1000}
    best = cluster.query(request)[1]["itemIds"][0]
    others = np.arange(1 - LIMIT, 0).tolist()
    (tmp_path / "ids").write_text("\n".join(map(str, [best, *others])))
    cluster.run("takedown add", "--file", tmp_path / "ids")
    assert best not in cluster.query(request)[1]["itemIds"]
    refused = cluster.run("takedown add", "--", -LIMIT, check=False)
    assert refused.returncode == 1 and f"the most is {LIMIT}" in refused.stderr


class Overwriting(http.server.BaseHTTPRequestHandler):
    """An empty bucket that takes every write."""

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", '"tag"')
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def do_PUT(self):
        self.server.last = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(200)

    def do_HEAD(self):
        self.answer(200, self.server.last)

    def do_GET(self):
        self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")


def test_a_store_that_overwrites_stops_a_controller(start_cluster, tmp_path):
    etcd = ",".join(
        node["grpc"] for node in start_cluster(1, 1).description()["nodes"] if node["role"] == "etcd"
    )
    with http.server.HTTPServer(("127.0.0.1", 0), Overwriting) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        store = f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}"
        flags = ["--etcd", etcd, "--store", store, "--data-dir", tmp_path, "--listen", "127.0.0.1:0"]
        done = program.genpin("controller", *flags, check=False, timeout=60)
        server.shutdown()
    assert done.returncode == 1 and "If-None-Match" in done.stderr.splitlines()[-1]
