"""The Go and Java examples get their balancing, retries and deadlines from gRPC's service config."""

import os
import re
import shutil
import signal
import socket
import subprocess

import pytest

from harness import program
from harness.network import Network, isolated
from harness.process import Node
from harness.program import ROOT, wait_until

PLUGINS = {"go": "protoc-gen-go-grpc", "java": "grpc_java_plugin"}
REQUEST = {"item_ids": [12, 34], "count": 5, "filter": [{"attribute": "age_rating", "max": 12}]}


def start_gateway(cluster, host):
    etcd = ",".join(node.grpc for node in cluster.nodes("etcd"))
    places = [
        "--etcd",
        etcd,
        "--store",
        cluster.description()["store"],
        "--data-dir",
        cluster.directory / host,
    ]
    pid = program.start("gateway", *places, "--listen", f"{host}:7400").pid
    entry = {"name": host, "role": "gateway", "pid": pid, "data_dir": "", "http": f"{host}:7401"}
    return Node.from_json(entry, None).as_process(pid)


def has_unread_input(gateway):
    sockets = subprocess.check_output(["ss", "-Htn", "src", f"{gateway.name}:7400"], text=True)
    return any(line.split()[1] != "0" for line in sockets.splitlines())


in_each_language = pytest.mark.parametrize(
    "language",
    [
        pytest.param(language, marks=pytest.mark.skipif(not shutil.which(plugin), reason=f"needs {plugin}"))
        for language, plugin in PLUGINS.items()
    ],
)


@in_each_language
@isolated
def test_an_example_outlasts_a_killed_gateway(language, request, start_cluster, tmp_path):
    subprocess.run([ROOT / "examples/grpc/build", language, tmp_path], check=True)
    network, cluster = Network(tmp_path), start_cluster(1, 1)
    cluster.publish(request.getfixturevalue("attributed")[0], "--exact")
    gateways = [start_gateway(cluster, f"127.0.1.{number}") for number in (1, 2)]
    wait_until(lambda: all(node.ready() for node in gateways), "the gateways")
    network.names["gateways.test"] = [node.name for node in gateways]
    right = ["1", *cluster.query(REQUEST)[1]["itemIds"]]

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([tmp_path / "feed", "gateways:7400"], **pipes) as feed:

        def ask(times, meanwhile=lambda: None):
            print("12 34\n" * times, end="", file=feed.stdin, flush=True)
            meanwhile()
            lines = [feed.stdout.readline() for _ in range(times)]
            assert all(lines)
            return [line for line in lines if re.findall(r"-?\d+", line) != right]

        def kill_with_a_call_in_flight():
            wait_until(lambda: has_unread_input(gateways[0]), "a call to reach the gateway")
            gateways[0].signal(signal.SIGKILL)

        def answered():
            return [node.total("genpin_requests_total") for node in gateways]

        wait_until(lambda: not ask(20) and all(answered()), "both connections")
        before = answered()
        assert not ask(20)
        assert answered() == [count + 10 for count in before]

        cluster.pause(gateways[0])
        assert not ask(20, kill_with_a_call_in_flight)

        cluster.pause(gateways[1])
        assert re.match("refused: .*deadline.?exceeded", ask(1)[0].lower())


@in_each_language
@isolated
def test_an_example_keeps_dialling_and_asking_without_a_name_server(
    language, request, start_cluster, tmp_path
):
    subprocess.run([ROOT / "examples/grpc/build", language, tmp_path], check=True)
    network, cluster = Network(tmp_path), start_cluster(1, 1)
    cluster.publish(request.getfixturevalue("attributed")[0], "--exact")
    gateway = start_gateway(cluster, "127.0.1.1")
    wait_until(gateway.ready, "the gateway")
    network.names["gateways.test"] = [gateway.name, "127.0.1.2"]
    no_cache = os.environ | {"JAVA_TOOL_OPTIONS": "-Dsun.net.inetaddr.ttl=0"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        socket.create_server(("127.0.1.2", 7400)) as absent,
        subprocess.Popen([tmp_path / "feed", "gateways:7400"], env=no_cache, **pipes) as feed,
    ):

        def answered():
            print("12 34", file=feed.stdin, flush=True)
            line = feed.stdout.readline()
            assert line
            return not line.startswith("refused")

        wait_until(answered, "an answer")
        network.silent |= {"gateways.test", "gateways"}
        # gRPC's own pause would pass this at the ninth dial. All of them outlast a look-up every 30 s.
        absent.settimeout(30)
        for _ in range(45):
            absent.accept()[0].close()
        wait_until(answered, "an answer without the name server", 60)
