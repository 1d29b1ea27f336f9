"""A TLS cluster from end to end, and the refusal to listen in plain text."""

import json
import re
import shutil
import ssl
import subprocess
import time
import urllib.error
import urllib.request

import pytest

from genpin import Client, Request
from genpin._gateways import REFRESH_SECONDS
from harness.checker import check_load
from harness.cluster import local_cluster
from harness.program import genpin, wait_until


@pytest.fixture(scope="module")
def secured(tmp_path_factory, indexes, exports):
    """Serves one generation, to clients with certificates."""
    directory = tmp_path_factory.mktemp("secured")
    genpin("certs", "--out", directory / "certs", "--client-certificates")
    with local_cluster(directory, 2, 2, "--tls", indexes=indexes) as cluster:
        cluster.publish(exports[0])
        yield cluster


def https(cluster, identity, address, path, body=None):
    tls = cluster.directory / "certs" / identity
    context = ssl.create_default_context(cafile=tls / "ca.pem")
    if (tls / "cert.pem").exists():
        context.load_cert_chain(tls / "cert.pem", tls / "key.pem")
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    with urllib.request.build_opener(*handlers).open(f"https://{address}{path}", body, timeout=30) as reply:
        return reply.read()


@pytest.mark.parametrize("flags", [[], ["--unary"], ["--http"]], ids=["stream", "unary", "http"])
def test_answers_are_right_over_tls(secured, exports, flags):
    load = secured.start_load(exports[0], 100, 3, *flags)
    check_load(secured, load).require_pass()
    assert load.summary()["complete"] > 0


def test_http_needs_tls_and_a_certificate(secured):
    gateway, controller = secured.node("gateway-0"), secured.node("controller-0")
    answer = json.loads(https(secured, "client", gateway.http, "/v1/candidates", b'{"item_ids": []}'))
    assert len(answer["itemIds"]) == 200
    assert json.loads(https(secured, "operator", controller.http, "/status.json"))["serving"] == 1

    nameless = secured.directory / "certs/nameless"
    nameless.mkdir()
    shutil.copy(secured.directory / "certs/client/ca.pem", nameless)
    with pytest.raises(OSError):
        https(secured, "nameless", gateway.http, "/v1/candidates", b"{}")
    assert not gateway.ready()  # asks in plain text
    assert secured.run("query", "--history", 1, "--tls-dir", nameless, check=False).returncode == 1


def test_a_client_certificate_cannot_change_the_cluster(secured):
    as_client = ["--tls-dir", secured.directory / "certs/client"]
    assert secured.run("query", "--history", 1, *as_client).stdout
    assert secured.run("rollback", "--to", 1, *as_client, check=False).returncode == 1
    assert [generation["id"] for generation in secured.status()["history"]] == [1]


def test_renewed_certificates_are_used_without_a_restart_and_their_expiry_is_exported(secured):
    def expiries():
        nodes = [secured.nodes(role)[0] for role in ("gateway", "replica", "controller")]
        pages = [https(secured, "operator", node.http, "/metrics").decode() for node in nodes]
        return [
            int(re.search(r"^genpin_certificate_expiry_timestamp_seconds (\d+)", page, re.MULTILINE)[1])
            for page in pages
        ]

    before = expiries()
    assert before == pytest.approx([time.time() + 365 * 86400] * 3, abs=3600)
    genpin("certs", "--out", secured.directory / "certs", "--renew")
    wait_until(lambda: min(expiries()) > max(before), "the new certificates")
    assert secured.run("query", "--history", 1).stdout


def test_the_python_client_keeps_its_last_usable_files(secured, tmp_path):
    def answers():
        time.sleep(1.1 * REFRESH_SECONDS)
        return client.get(Request([1])).generation == 1

    issued, mine = secured.directory / "certs/client", tmp_path / "mine"
    shutil.copytree(issued, mine)
    with Client(secured.node("gateway-0").grpc, tls_dir=mine) as client:
        genpin("certs", "--out", issued.parent, "--renew")
        shutil.copy(issued / "cert.pem", mine)
        assert answers()
        (mine / "cert.pem").unlink()
        assert answers()
        shutil.copytree(issued, mine, dirs_exist_ok=True)
        (mine / "ca.pem").write_text("")
        assert answers()
        shutil.copy(issued / "ca.pem", mine)
        assert answers()
        assert (issued / "cert.pem").read_bytes() in client._gateways._tls.pems


def test_status_warns_of_a_certificate_that_expires_soon(secured):
    certs = secured.directory / "certs"
    authority = ["-CA", "authority/cluster/cert.pem", "-CAkey", "authority/cluster/key.pem"]
    subprocess.run(
        ["openssl", "x509", "-in", "node/cert.pem", *authority, "-days", "29", "-out", "soon.pem"],
        cwd=certs,
        check=True,
    )
    (certs / "soon.pem").rename(certs / "node/cert.pem")
    secured.wait_for_status(
        "a warning", lambda status: "gateway-0: its certificate expires on" in str(status["problems"])
    )
    secured.wait_for_status(
        "a controller's", lambda now: "controller-0: its certificate" in str(now["problems"])
    )
    genpin("certs", "--out", certs, "--renew")
    secured.wait_for_status("no warning", lambda status: not status["problems"])


def test_logs_hold_no_history_and_no_key(secured):
    watched = 7351900246813579
    gateway = secured.node("gateway-0")
    secured.run("query", "--history", watched)
    for body in (f'{{"item_ids": [{watched}], "weights": [1, 2]}}', f'{{"item_ids": [{watched}x'):
        with pytest.raises(urllib.error.HTTPError, match="400"):
            https(secured, "client", gateway.http, "/v1/candidates", body.encode())
    key = (secured.directory / "certs/node/key.pem").read_text().splitlines()[1]
    logs = [path.read_text() for path in (secured.directory / "logs").iterdir()]
    assert len(logs) == len(secured.nodes())
    assert not any(str(watched) in log or key in log for log in logs)


@pytest.mark.parametrize(
    "role, flag",
    [
        ("controller", "--listen"),
        ("gateway", "--listen"),
        ("gateway", "--http-listen"),
        ("replica", "--listen"),
        ("replica", "--peer-listen"),
    ],
)
def test_plain_text_is_refused_beyond_loopback(secured, tmp_path, role, flag):
    places = ["--etcd", secured.node("etcd-0").grpc, "--store", tmp_path, "--data-dir", tmp_path / "data"]
    result = genpin(role, *places, flag, "0.0.0.0:7400", check=False, timeout=60)
    assert result.returncode == 1
    assert "0.0.0.0:7400" in result.stderr and "--insecure" in result.stderr
