"""A gateway keeps its permit although single requests to the store stall, and under many takedowns."""

import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

import numpy as np
import pytest
from outcomes import assert_all_complete

from harness import program
from harness.checker import checked_load


@contextmanager
def stalling_s3(directory, stalls):
    """Serves a directory store for reading. The first request whose URL holds a word of `stalls` takes
    that word out, and gets no answer."""
    ended = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            for word in list(stalls):
                if word in unquote(self.path):
                    stalls.remove(word)
                    return ended.wait()
            url = urlsplit(self.path)
            if url.query:
                found = directory.glob(parse_qs(url.query)["prefix"][0] + "[!.]*")
                keys = "".join(f"<Contents><Key>{p.relative_to(directory)}</Key></Contents>" for p in found)
                body = f"<ListBucketResult><Name>bucket</Name>{keys}</ListBucketResult>".encode()
            else:
                body = (directory / url.path.removeprefix("/bucket/")).read_bytes()
            self.send_response(200)
            self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            return self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}"
        finally:
            ended.set()
            server.shutdown()


@pytest.mark.parametrize("stalled", ["cluster.json", "floors/", "takedowns/"])
def test_one_stalled_request_to_the_store_fails_no_request(start_cluster, exports, stalled):
    cluster, stalls = start_cluster(1, 1), []
    cluster.publish(exports[0])
    with stalling_s3(cluster.directory / "store", stalls) as url:
        cluster.relaunch(cluster.nodes("gateway")[0], {"--store": url})
        cluster.wait_until_ready()
        with checked_load(cluster, exports[0]) as load:
            stalls.append(stalled)
            if stalled == "takedowns/":
                cluster.takedown("add", [1])
            else:
                cluster.kill(*cluster.nodes("etcd"))
                program.wait_until(lambda: not stalls, "the stall")
                time.sleep(6)  # longer than a permit
    assert not stalls
    assert_all_complete(load)


def test_a_burst_of_takedowns_on_a_long_list_stores_only_the_changes(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    standing, burst = range(-200_000, 0), np.load(exports[0].ids)[:40].tolist()
    (tmp_path / "ids.txt").write_text("\n".join(map(str, standing)))
    cluster.run("takedown add", "--file", tmp_path / "ids.txt")
    for command in [cluster.start("takedown add", "--", item) for item in burst]:
        program.finish(command)
    versions = sorted((cluster.directory / "store/default/takedowns").iterdir())
    # A change takes its id and its digest. A version takes two digests, its base and the cluster's id.
    assert sum(path.stat().st_size for path in versions[1:]) <= 40 * 76 + len(versions[1:]) * 156
    # The clean-up writes a checkpoint from 16 versions on, and a burst makes only a few.
    repeats = []
    for version in range(len(versions), 20):
        repeats.append(cluster.start("takedown add", "--", burst[0]))
        versions.append(versions[0].with_name(f"{version + 1:010}"))
        program.wait_until(versions[-1].exists, "its version")
    for command in repeats:
        program.finish(command)

    cluster.publish(exports[1])
    checkpoint = cluster.directory / "store/default/takedown-checkpoints" / versions[-1].name
    program.wait_until(checkpoint.exists, "the clean-up")
    for spent in versions[:-16]:  # as the clean-up does hours later
        spent.unlink()
    cluster.kill(*cluster.nodes("gateway"))
    cluster.restart(*cluster.nodes("gateway"))
    cluster.wait_until_ready()
    assert list(map(int, cluster.run("takedown list").stdout.split())) == sorted({*standing, *burst})
