"""The status page in a real browser."""

import json
import re
import shutil
import subprocess
import threading
from functools import partial
from html import unescape
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from outcomes import publish_held_by

from harness.program import ROOT, wait_until

BROWSER = shutil.which("chromium") or shutil.which("google-chrome")
pytestmark = pytest.mark.skipif(not BROWSER, reason="needs chromium or google-chrome on PATH")


@pytest.fixture
def browse(tmp_path):
    """Gives the page's markup, without its script, after its first polls."""

    def rendered(address):
        flags = [
            "--headless",
            "--no-sandbox",
            "--disable-background-networking",
            "--virtual-time-budget=2500",
        ]
        command = [BROWSER, *flags, f"--user-data-dir={tmp_path}/profile", "--dump-dom", f"http://{address}/"]
        page = subprocess.run(command, capture_output=True, text=True, check=True, timeout=120).stdout
        return page[page.index("<header>") : page.rindex("<script>")]

    return rendered


def text_of(markup):
    return " ".join(unescape(re.sub(r'<(?:[^>"]|"[^"]*")*>', " ", markup)).split())


@pytest.fixture
def page_server(tmp_path):
    """Serves the page from `tmp_path`, beside any status.json that the test puts there."""
    shutil.copy(ROOT / "src/roles/controller/status_page/page.html", tmp_path / "index.html")
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)
    ) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def test_it_follows_a_cluster_through_a_lost_shard(start_cluster, exports, browse):
    cluster = start_cluster(3, 1)
    controller = cluster.nodes("controller")[0].http
    assert "Nothing is published yet" in text_of(browse(controller))

    cluster.publish(exports[0])
    page = browse(controller)
    assert "Serving generation 1" in text_of(page)
    assert f"1 serving {exports[0].training_run}" in text_of(page)
    assert "Catalog 20,000 items" in text_of(page)
    assert page.count("generation 1 ready") == 4  # three replicas and the gateway

    # Its shard gets a stand-in after ten seconds, so the checks of `publish` come first.
    [lost] = cluster.nodes("replica", shard=1)
    publish_held_by(cluster, exports[1], lost)
    cluster.kill(lost)
    wait_until(
        lambda: not all(node["live"] for node in cluster.status()["nodes"]), "the replica to be missed"
    )
    wait_until(lambda: cluster.status()["rollout"]["shards_ready"] == 2, "the other shards to load")
    text = text_of(browse(controller))
    assert "Answers are partial: 1 of 3 shards missing" in text
    assert "Rolling out generation 2 ready: 2/3 shards" in text
    assert "Waiting for" in text
    assert "Replicas live 2 / 3" in text
    assert re.search(r"Set 1 has 0 copies, and waits for replica-\d to work again", text)


def test_it_is_not_green_while_every_request_is_refused(start_cluster, exports, browse, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    cluster.publish(exports[1])
    (tmp_path / "requests.jsonl").write_text('{"item_ids": [1], "min_generation": 9}\n')
    cluster.start("load", "--requests", tmp_path / "requests.jsonl", "--rate", 100, "--seconds", 600)
    cluster.wait_for_status("refusals", lambda status: status["refusals"] and status["rollback_targets"])
    text = text_of(browse(cluster.nodes("controller")[0].http))
    assert "Every request is refused" in text
    assert "UNAVAILABLE: this gateway serves generation 2, which is below min_generation 9" in text
    assert "1 retired · can be rolled back to" in text


def test_text_from_users_stays_text(page_server, tmp_path, browse):
    markup = '"><blink>x</blink>'
    held = {"generation": 1, "state": "ready", "bytes_done": 1, "bytes_total": 1, "problem": markup}
    held["ready_shards"] = [0]
    node = dict.fromkeys(["name", "zone", "address", "problem", "version"], markup)
    node |= {"role": "replica", "shards": [0], "live": True, "draining": False, "memory_bytes": 1}
    status = dict.fromkeys(["waiting_for", "cluster_id", "controller"], markup) | {
        "serving": 1,
        "shards": 1,
        "replicas": 1,
        "requests_per_second": 0,
        "p99_ms": 0,
        "partial_per_second": 0,
        "refused_per_second": 2,
        "refusals": [{"code": "INVALID_ARGUMENT", "per_second": 2, "example": markup}],
        "rollback_targets": [],
        "problems": [markup],
        "nodes": [node | {"generations": [held], "handing_over": []}],
        "zones": [{"name": markup, "replicas": {"ready": 1}, "gateways": {}}],
        "sets": [{"shards": [0], "replicas": {"ready": 1}, "copies": 1, "waiting_for": markup}],
        "placement_waits_for": markup,
        "history": [{"id": 1, "state": "serving", "training_run": markup, "manifest": markup}],
    }
    (tmp_path / "status.json").write_text(json.dumps(status))
    page = browse(page_server)
    # The controller, the problem, the refusal, the zone, the run and three waits.
    assert text_of(page).count(markup) == 8
    assert "<blink>" not in re.sub(r'="[^"]*"', "", page)


def test_it_says_when_the_controller_does_not_answer(page_server, browse):
    assert "No fresh status from this controller" in text_of(browse(page_server))
