"""Both clients, with all gateways behind one DNS name or one proxy."""

import asyncio
import json
import shutil
import signal
import subprocess
import threading
import time

import pytest

from genpin import AsyncClient, Client, Request
from harness import program
from harness.network import Network, isolated
from harness.process import Node
from harness.program import genpin, wait_until


class Caller(threading.Thread):
    """Calls through both Python clients, and has `genpin load` call through the C++ one, until `stop`."""

    def __init__(self, address, export, rate, *flags, tls_dir=None):
        super().__init__(daemon=True)
        self.address, self.tls_dir, self.failures, self.calls, self.stopping = address, tls_dir, [], 0, False
        traffic = [
            "--gateway",
            address,
            "--requests",
            export.requests,
            "--rate",
            rate,
            "--seconds",
            600,
            "--json",
        ]
        traffic += ["--tls-dir", tls_dir] if tls_dir else []
        self.loads = [program.start("load", *traffic, *flags, *kind) for kind in ([], ["--unary"])]
        self.start()

    def run(self):
        asyncio.run(self.call())

    async def call(self):
        with Client(self.address, tls_dir=self.tls_dir) as blocking:
            async with AsyncClient(self.address, tls_dir=self.tls_dir) as awaiting:
                while not self.stopping:
                    try:
                        blocking.get(Request([1]))
                        await awaiting.get(Request([1]))
                    except Exception as error:
                        self.failures.append(error)
                    self.calls += 1
                    await asyncio.sleep(0.005)

    def stop(self):
        """What each of the three lost."""
        self.stopping = True
        self.join()
        for load in self.loads:
            load.send_signal(signal.SIGINT)
        summaries = [json.loads(program.finish(load).stdout) for load in self.loads]
        assert self.calls and all(summary["complete"] for summary in summaries)
        return [self.failures, *(summary["first_refusal"] for summary in summaries)]


class Fleet:
    """Gateways with TLS on addresses of their own, behind the name `gateways`."""

    def __init__(self, start_cluster, export, directory):
        self.network = Network(directory)
        self.cluster, self.export, self.directory = start_cluster(1, 1, "--tls"), export, directory
        self.certs = self.cluster.directory / "certs"
        self.cluster.publish(export)
        genpin(
            "certs",
            "--out",
            self.certs,
            "--renew",
            "--host",
            "gateways," + ",".join(f"127.0.1.{n}" for n in range(9)),
        )

    def start(self, number):
        host = f"127.0.1.{number}"
        etcd = ",".join(node.grpc for node in self.cluster.nodes("etcd"))
        places = [
            "--etcd",
            etcd,
            "--store",
            self.cluster.description()["store"],
            "--data-dir",
            self.directory / host,
        ]
        process = program.start(
            "gateway", *places, "--listen", f"{host}:7400", "--tls-dir", self.certs / "node"
        )
        node = Node.from_json(
            {"name": host, "role": "gateway", "pid": process.pid, "data_dir": "", "http": f"{host}:7401"},
            self.certs / "client/ca.pem",
        ).as_process(process.pid)
        wait_until(node.ready, "a gateway")
        return node

    def announce(self, *gateways):
        self.network.names["gateways.test"] = [node.name for node in gateways]


def answered(node):
    return node.total("genpin_requests_total")


@isolated
def test_no_request_is_lost_while_every_gateway_is_replaced(start_cluster, exports, tmp_path):
    fleet = Fleet(start_cluster, exports[0], tmp_path)
    gateways = [fleet.start(number) for number in range(5)]
    fleet.announce(*gateways[:2])
    caller = Caller("gateways:7400", exports[0], 100, tls_dir=fleet.certs / "client")
    # Each of the four clients holds a connection to each, as does this question.
    wait_until(
        lambda: all(node.total("genpin_client_connections") >= 5 for node in gateways[:2]),
        "every client to use both",
    )
    for old in range(3):  # faster than the clients look the name up
        fleet.announce(*gateways[old + 1 : old + 3])
        gateways[old].signal(signal.SIGINT)  # which gives no notice
        time.sleep(1.5)
    wait_until(lambda: all(answered(node) > 100 for node in gateways[3:]), "the new gateways to be used")
    assert caller.stop() == [[], "", ""]


@isolated
def test_each_client_finds_a_new_gateway_and_the_cpp_one_avoids_a_silent_one(
    start_cluster, exports, tmp_path
):
    fleet = Fleet(start_cluster, exports[0], tmp_path)
    old, for_cpp, for_python = (fleet.start(number) for number in range(3))
    fleet.announce(old)
    tls_dir, record = fleet.certs / "client", tmp_path / "record"
    traffic = ["--requests", exports[0].requests, "--rate", 100, "--seconds", 600, "--record", record]
    load = program.start("load", "--gateway", "gateways:7400", "--tls-dir", tls_dir, *traffic, "--json")
    wait_until(lambda: answered(old) > 20, "the load")
    fleet.announce(old, for_cpp)
    wait_until(lambda: answered(for_cpp) > 20, "the C++ client to find the new gateway", timeout=30)
    fleet.cluster.pause(for_cpp)
    time.sleep(6)
    load.send_signal(signal.SIGINT)
    seconds = json.loads(program.finish(load).stdout)["seconds"]
    assert [second["refused"] for second in seconds[-3:]] == [0, 0, 0]

    fleet.announce(old)
    with Client("gateways:7400", tls_dir=tls_dir) as client:
        client.get(Request([1]))
        fleet.announce(old, for_python)
        wait_until(
            lambda: client.get(Request([1])) and answered(for_python),
            "the Python client to find it",
            timeout=30,
        )


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx on PATH")
@isolated
def test_nothing_is_lost_through_nginx_with_its_defaults(start_cluster, exports, tmp_path):
    """It ends a stream after 1 MB, and a connection after 1,000 calls."""
    Network(tmp_path)
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(exports[0])
    (gateway,) = cluster.nodes("gateway")
    paths = "".join(
        f"{kind}_temp_path {tmp_path};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    (
        tmp_path / "nginx.conf"
    ).write_text(f"""user root root; daemon off; master_process off; pid {tmp_path}/pid; events {{}}
        http {{ access_log off; {paths} upstream gateways {{ server {gateway.grpc}; keepalive 64; }}
                server {{ listen 127.0.0.1:8001 http2; location / {{ grpc_pass grpc://gateways; }} }} }}""")
    subprocess.Popen(["nginx", "-e", tmp_path / "log", "-p", tmp_path, "-c", tmp_path / "nginx.conf"])
    wait_until(lambda: genpin("query", "--gateway", "127.0.0.1:8001", check=False).returncode == 0, "nginx")
    caller = Caller("127.0.0.1:8001", exports[0], 500)
    wait_until(lambda: caller.calls > 1100 and answered(gateway) > 10_000, "enough requests")
    assert "too large" in (tmp_path / "log").read_text()
    after = answered(gateway)
    wait_until(lambda: answered(gateway) > after + 500, "requests after that")
    assert caller.stop() == [[], "", ""]
