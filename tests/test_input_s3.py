"""`index build` reads from an S3 server what it reads from a disk."""

import io
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from urllib.request import Request, urlopen

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pipeline import PART, NumpyModel, catalog, run_job, write_items
from test_input import refusal
from test_input_attributes import build, stored
from test_sealed_items import proved

from harness.cluster import local_cluster


@pytest.fixture(scope="module")
def endpoint(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1, "--store", "s3") as cluster:
        yield cluster.description()["store"].partition("endpoint=")[2]


def send(endpoint, method, key, data=None):
    headers = {"Content-Type": "application/octet-stream"}
    urlopen(Request(f"{endpoint}/genpin/{key}", data, headers, method=method)).close()


def upload(endpoint, directory, prefix):
    for path in directory.iterdir():
        send(endpoint, "PUT", f"{prefix}/{path.name}", path.read_bytes())


def test_arrays_come_with_their_seal_and_their_run(tmp_path, endpoint):
    local = write_items(tmp_path / "export", NumpyModel(), range(200_000))
    (tmp_path / "export/training_run.txt").write_text("earlier")
    upload(endpoint, tmp_path / "export", "arrays")
    vectors, ids = (f"s3://genpin/arrays/item_{name}.npy?endpoint={endpoint}" for name in ("vectors", "ids"))
    remote = "--vectors", vectors, "--ids", ids
    assert proved(tmp_path, *remote) == proved(tmp_path, *local)

    for name, cause in [
        ("item_vectors.tags.npy", "s3://genpin/arrays/item_vectors.tags.npy is missing"),
        ("item_vectors.seal.json", 'from training run "earlier"'),
        ("item_ids.npy", "s3://genpin/arrays/item_ids.npy is no object"),
    ]:
        send(endpoint, "DELETE", f"arrays/{name}")
        assert cause in refusal(tmp_path, *remote)


def test_parts_lie_under_a_prefix(tmp_path, endpoint):
    local = run_job(tmp_path / "items", NumpyModel(), catalog(0))
    for prefix in "day=1", "day=10":
        upload(endpoint, local[1], prefix)
    remote = "--vectors", f"s3://genpin/day=1/?endpoint={endpoint}"
    assert proved(tmp_path, *remote) == proved(tmp_path, *local)
    send(endpoint, "DELETE", f"day=1/{PART.format(15)}")
    assert "there are 1500 rows" in refusal(tmp_path, *remote)


@pytest.mark.parametrize(
    ("sign", "cause"),
    [
        ("day=1/.hoodie/hoodie.properties", "is a table's log"),
        ("_delta_log/0.json", "is a table's log"),
        (".spark-staging-1/day=1/b.parquet", "has not been moved into the partition"),
        ("day=1/.b.parquet.inprogress", "its rows would be left out"),
    ],
)
def test_hidden_signs_count_as_they_do_on_a_disk(tmp_path, endpoint, sign, cause):
    pq.write_table(pa.table({"item_id": [0], "a": [1]}), part := io.BytesIO())
    table = uuid.uuid4()
    partition = f"s3://genpin/{table}/day=1?endpoint={endpoint}"
    send(endpoint, "PUT", f"{table}/day=1/a.parquet", part.getvalue())
    assert build(tmp_path, partition).returncode == 0
    send(endpoint, "PUT", f"{table}/{sign}", part.getvalue())
    assert cause in build(tmp_path, partition).stderr


def test_an_iceberg_tables_log_is_seen_from_its_data(tmp_path, endpoint):
    pq.write_table(pa.table({"item_id": [0], "a": [1]}), part := io.BytesIO())
    send(endpoint, "PUT", "iceberg/data/a.parquet", part.getvalue())
    send(endpoint, "PUT", "iceberg/metadata/v2.metadata.json", b"{}")
    assert "is a table's log" in build(tmp_path, f"s3://genpin/iceberg/data?endpoint={endpoint}").stderr


def test_a_partition_is_read_from_minio_though_its_folders_have_markers(tmp_path):
    pq.write_table(pa.table({"item_id": [0], "a": [1]}), part := io.BytesIO())
    objects = dict.fromkeys(["t", "t/day=1", "t/day=1/b=2"], b"") | {"t/day=1/b=2/a": part.getvalue()}

    class Minio(BaseHTTPRequestHandler):
        def do_GET(self):
            url = urlsplit(self.path)
            prefix = parse_qs(url.query).get("prefix", [""])[0]
            listed = "".join(
                f"<Contents><Key>{key}</Key><Size>{len(data)}</Size></Contents>"
                for key, data in objects.items()
                if key.startswith(prefix)
            )
            listing = f"<ListBucketResult><Name>b</Name>{listed}</ListBucketResult>".encode()
            body = objects.get(unquote(url.path).removeprefix("/b/"), listing)
            self.send_response(400 if "." in prefix.split("/") else 200)
            self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Minio) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        result = build(tmp_path, f"s3://b/t/day=1?endpoint=http://127.0.0.1:{server.server_port}")
        server.shutdown()
    assert stored(tmp_path, result, [0]) == {"a": ("INT64", [[1]]), "b": ("INT64", [[2]])}


def test_ids_that_are_replaced_while_the_vectors_are_copied_are_refused(tmp_path, endpoint):
    def put(name, array):
        np.save(data := io.BytesIO(), array)
        send(endpoint, "PUT", f"replaced/{name}.npy", data.getvalue())

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            if "vectors" in self.path:
                put("ids", np.arange(4, 8))
            with urlopen(Request(endpoint + self.path, headers=dict(self.headers))) as reply:
                body = reply.read()
            self.send_response(reply.status)
            for name in {"ETag", "Content-Range"}:
                self.send_header(name, reply.headers.get(name, ""))
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    put("ids", np.arange(4))
    put("vectors", np.eye(4))
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"s3://genpin/replaced/{{}}.npy?endpoint=http://127.0.0.1:{proxy.server_port}"
        said = refusal(tmp_path, "--vectors", url.format("vectors"), "--ids", url.format("ids"))
        proxy.shutdown()
    assert "ids.npy changed" in said
