"""An etcd that is full, holds more than one reply can carry, or has several addresses."""

import base64
import json
import signal
import socket
import subprocess
import time
import urllib.request

import pytest
from test_control_faults import etcdctl

from harness import program
from harness.program import wait_until


def call(cluster, method, request):
    """Uses etcd's JSON gateway, which unlike etcdctl can raise an alarm."""
    url = f"http://{cluster.nodes('etcd')[0].grpc}/v3/{method}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(url, json.dumps(request).encode(), timeout=60))


def test_a_command_that_stood_still_does_not_blame_etcd(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.pause(*cluster.nodes("etcd"))
    command = cluster.start("status", "--json")
    time.sleep(1)  # It is then in a call, unless the machine is slow.
    command.send_signal(signal.SIGSTOP)
    cluster.resume(*cluster.nodes("etcd"))
    time.sleep(11)  # longer than its patience
    command.send_signal(signal.SIGCONT)
    assert json.loads(program.finish(command).stdout)["serving"] is None


def test_a_full_etcd_is_named_and_not_taken_for_a_dead_one(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    call(cluster, "maintenance/alarm", {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"})
    assert any("etcd is full" in problem for problem in cluster.status()["problems"])
    wait_until(lambda: "etcd is full" in cluster.nodes("controller")[0].fetch("/status.json")[1], "the page")
    result = cluster.run("takedown add", 1, check=False)
    assert result.returncode == 1 and "refuses" in result.stderr and "is away" not in result.stderr
    assert cluster.query({})[0] == 200

    etcdctl(cluster, "alarm", "disarm")
    assert cluster.rollback(1) == 2
    assert [problem for problem in cluster.status()["problems"] if "etcd" in problem] == []


def field(number, content):
    """A length-delimited protobuf field of under 16 kB."""
    size = len(content)
    return bytes([number << 3 | 2, *([size] if size < 128 else [size & 127 | 128, size >> 7])]) + content


def test_the_statuses_of_a_large_fleet_are_all_read(start_cluster):
    cluster = start_cluster(1, 1)
    cluster_id = cluster.status()["cluster_id"].encode()
    cluster.kill(*cluster.nodes("controller"))
    names = [f"far-{number}" for number in range(1500)]

    def put(name):
        member = field(1, cluster_id) + field(2, name.encode()) + field(6, b"h" * 3000)
        pair = {"key": f"/genpin/default/status/{name}".encode(), "value": field(1, member)}
        return {"request_put": {part: base64.b64encode(value).decode() for part, value in pair.items()}}

    for first in range(0, len(names), 100):
        call(cluster, "kv/txn", {"success": [put(name) for name in names[first : first + 100]]})
    assert {node["name"] for node in cluster.status()["nodes"]} >= set(names)


def test_every_address_of_a_name_is_tried(tmp_path):
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("a hosts file of its own needs a mount namespace")
    (tmp_path / "hosts").write_text("127.0.0.1 etcd.test\n127.0.0.2 etcd.test\n")
    (tmp_path / "host.conf").write_text("multi on\n")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        port = silent.getsockname()[1]
        client, peer = f"http://127.0.0.2:{port}", f"http://127.0.0.3:{port}"
        flags = [
            f"--listen-client-urls={client}",
            f"--advertise-client-urls={client}",
            f"--listen-peer-urls={peer}",
        ]
        flags += [f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=default={peer}"]
        with subprocess.Popen(["etcd", *flags], cwd=tmp_path, stderr=subprocess.DEVNULL) as etcd:
            try:
                health = ["etcdctl", f"--endpoints={client}", "endpoint", "health"]
                program.wait_until(
                    lambda: subprocess.run(health, capture_output=True).returncode == 0, "etcd"
                )
                script = 'mount --bind hosts /etc/hosts && mount --bind host.conf /etc/host.conf && exec "$@"'
                status = [program.GENPIN, "status", "--etcd", f"etcd.test:{port}", "--store", tmp_path]
                subprocess.run(
                    ["unshare", "-rm", "sh", "-c", script, "sh", *status], cwd=tmp_path, check=True
                )
            finally:
                etcd.kill()
