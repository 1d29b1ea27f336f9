"""`genpin cluster`: starting, restarting, growing and stopping local clusters."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.request
from collections import Counter

import pytest

from harness import program
from harness.checker import check_answers
from harness.program import genpin, wait_until


def assert_serves(cluster, export, generation):
    request = export.first_requests(1)[0] | {"return_user_vector": True, "require_complete": True}
    wait_until(lambda: cluster.query(request)[0] == 200, "a complete answer")
    _, response = cluster.query(request)
    assert int(response["generation"]) == generation
    check_answers(cluster, [(request, response)]).require_pass()


def addresses(cluster):
    return [(node.name, node.grpc, node.http, node.shard) for node in cluster.nodes()]


def test_up_places_each_shard_in_three_zones(start_cluster):
    cluster = start_cluster(3, 3, "--gateways", 2)
    nodes = cluster.nodes()
    assert Counter(node.role for node in nodes) == {"etcd": 3, "controller": 2, "gateway": 2, "replica": 9}
    assert all(node.running() for node in nodes)
    for shard in range(3):
        assert len({node.zone for node in cluster.nodes("replica", shard)}) == 3


def test_down_and_up_keep_addresses_and_generations(start_cluster, exports):
    cluster = start_cluster(2, 1)
    generation = cluster.publish(exports[0])
    before = addresses(cluster)
    genpin("cluster", "down", "--dir", cluster.directory)
    assert not any(node.running() for node in cluster.nodes())

    refused = genpin("cluster", "up", "--dir", cluster.directory, "--shards", 3, check=False)
    assert refused.returncode == 1 and "--shards 2" in refused.stderr
    assert not any(node.running() for node in cluster.nodes())

    genpin("cluster", "up", "--dir", cluster.directory)
    assert addresses(cluster) == before
    assert_serves(cluster, exports[0], generation)


def test_restart_and_add_touch_only_their_nodes(start_cluster):
    cluster = start_cluster(2, 1)
    before = {node.name: node.pid for node in cluster.nodes()}
    cluster.kill(cluster.node("replica-1"))
    cluster.restart()
    added = genpin("cluster", "add", "--dir", cluster.directory, "--replicas", 1, "--gateways", 1)
    assert added.stdout.split() == ["gateway-1", "replica-2"]
    changed = {node.name for node in cluster.nodes() if node.pid != before.get(node.name)}
    assert changed == {"replica-1", "gateway-1", "replica-2"}
    assert all(node.running() for node in cluster.nodes())

    unknown = genpin("cluster", "restart", "--dir", cluster.directory, "gateway-0", "replica-9", check=False)
    assert unknown.returncode == 1 and "replica-9" in unknown.stderr
    assert cluster.node("gateway-0").pid == before["gateway-0"]


@pytest.mark.parametrize("flags", [[], ["--tls"]], ids=["plain", "tls"])
def test_an_etcd_member_returns_with_an_empty_disk(start_cluster, exports, flags):
    cluster = start_cluster(1, 1, *flags)
    wiped = cluster.node("etcd-0")
    cluster.kill(wiped)
    shutil.rmtree(wiped.data_dir)
    cluster.restart(wiped)
    cluster.kill(cluster.node("etcd-1"))  # The quorum now needs the new member.
    wait_until(lambda: cluster.run("status", check=False).returncode == 0, "a quorum")
    assert cluster.publish(exports[0]) == 1


def test_a_node_that_cannot_start_is_explained(start_cluster):
    cluster = start_cluster(1, 1)
    gateway = cluster.node("gateway-0")
    cluster.kill(gateway)
    with socket.create_server(("127.0.0.1", int(gateway.grpc.rpartition(":")[2]))):
        result = genpin("cluster", "restart", "--dir", cluster.directory, check=False)
    assert result.returncode == 1
    assert "gateway-0 exited" in result.stderr and gateway.grpc in result.stderr


def test_down_spares_a_process_that_has_a_former_nodes_pid(start_cluster):
    stopped, bystander = start_cluster(1, 1), start_cluster(1, 1)
    stopped.down()
    path = stopped.directory / "cluster.json"
    original, description = path.read_text(), stopped.description()
    description["nodes"][0]["pid"] = bystander.node("gateway-0").pid
    path.write_text(json.dumps(description))
    genpin("cluster", "down", "--dir", stopped.directory)
    path.write_text(original)
    assert bystander.node("gateway-0").running()


def test_a_cluster_on_s3_rolls_out_across_a_restart_of_the_store(start_cluster, exports):
    cluster = start_cluster(2, 2, "--store", "s3")
    assert cluster.description()["store"].startswith("s3://genpin?endpoint=http://127.0.0.1:")
    first = cluster.publish(exports[0])
    cluster.kill(*cluster.nodes("store"))
    assert_serves(cluster, exports[0], first)
    cluster.restart()
    assert_serves(cluster, exports[1], cluster.publish(exports[1]))
    assert_serves(cluster, exports[0], cluster.rollback(first))


def test_the_s3_store_syncs_every_write_or_says_that_it_cannot(start_cluster):
    def chattr(*args):
        return subprocess.run(["chattr", *args], check=False).returncode == 0

    def unsynced():
        listing = subprocess.run(["lsattr", "-R", data], capture_output=True, text=True, check=False).stdout
        files = [line.split() for line in listing.splitlines() if " /" in line]
        assert any(name.endswith(".dat") for _, name in files)
        return [name for flags, name in files if "S" not in flags]

    cluster = start_cluster(1, 1, "--store", "s3")
    data = cluster.directory / "data/store-0"
    (probe := cluster.directory / "probe").touch()
    if supported := chattr("+S", probe):
        assert not unsynced()
    cluster.kill(*cluster.nodes("store"))
    chattr("-R", "-S", data)  # As an earlier release left it.
    said = genpin("cluster", "up", "--dir", cluster.directory).stderr
    assert ("power" in said) != supported
    assert not (supported and unsynced())


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_down_finds_what_an_interrupted_up_had_started(tmp_path, number):
    def running():
        lines = subprocess.check_output(["ps", "-e", "-ww", "-o", "pid,args"], text=True).splitlines()
        return [int(line.split()[0]) for line in lines if f"--data-dir {tmp_path}/" in line]

    # A node's log is opened as it starts, and a pipe's opening waits for a reader.
    (tmp_path / "logs").mkdir()
    os.mkfifo(gate := tmp_path / "logs/replica-1.log")
    up = program.start("cluster", "up", "--dir", tmp_path, "--shards", 2, "--replicas", 1)
    try:
        wait_until((tmp_path / "data/replica-1").exists, "the other nodes")
        up.send_signal(number)
        reader = os.open(gate, os.O_RDONLY | os.O_NONBLOCK)
        up.communicate()
        genpin("cluster", "down", "--dir", tmp_path)
        os.close(reader)
        assert running() == []
    finally:
        for pid in running():
            os.kill(pid, signal.SIGKILL)


def test_a_refused_up_leaves_the_directory_usable(start_cluster, tmp_path):
    shutil.copytree(start_cluster(1, 1).directory / "store", tmp_path / "store")
    assert "leave out" in genpin("cluster", "up", "--dir", tmp_path, "--replicas", 2, check=False).stderr
    assert not (tmp_path / "cluster.json").exists()


def test_up_starts_a_replica_that_is_too_small_for_shards(start_cluster, exports):
    cluster = start_cluster(4, 2, "--hosts", 5)
    cluster.publish(exports[0])
    small, described = cluster.nodes("replica")[-1], cluster.description()
    described["nodes"][-1]["args"] += ["--memory-limit", "1MiB"]
    (cluster.directory / "cluster.json").write_text(json.dumps(described))
    cluster.restart(small)
    wait_until(
        lambda: any(
            n["name"] == small.name and n["live"] and not n["shards"] for n in cluster.status()["nodes"]
        ),
        "its shards to move",
    )
    cluster.kill(cluster.nodes("replica")[-1])
    genpin("cluster", "up", "--dir", cluster.directory)
    assert all(node.running() for node in cluster.nodes())


def test_up_takes_certificates_that_have_none_for_etcds_peer_port(tmp_path):
    genpin("certs", "--out", tmp_path / "certs")
    shutil.rmtree(tmp_path / "certs/etcd-peer")
    try:
        genpin("cluster", "up", "--dir", tmp_path, "--shards", 1, "--replicas", 1, "--tls")
        genpin("status", "--cluster", tmp_path)
    finally:
        genpin("cluster", "down", "--dir", tmp_path, check=False)
    authorities = {(tmp_path / "certs" / part / "ca.pem").read_text() for part in ("node", "etcd-peer")}
    assert len(authorities) == 2


def test_up_makes_certificates_that_were_left_unmade(tmp_path):
    (tmp_path / "certs").mkdir()
    (tmp_path / "certs.partial/node").mkdir(parents=True)
    try:
        genpin("cluster", "up", "--dir", tmp_path, "--shards", 1, "--replicas", 1, "--tls")
    finally:
        genpin("cluster", "down", "--dir", tmp_path, check=False)
    assert not (tmp_path / "certs.partial").exists()


def test_up_says_what_a_folder_of_certificates_lacks(tmp_path):
    (tmp_path / "certs").mkdir()
    (tmp_path / "certs/.gitkeep").touch()
    try:
        refused = genpin("cluster", "up", "--dir", tmp_path, "--tls", check=False)
    finally:
        genpin("cluster", "down", "--dir", tmp_path, check=False)
    assert refused.returncode == 1 and "certs has no node/" in refused.stderr
    assert [path.name for path in (tmp_path / "certs").iterdir()] == [".gitkeep"]


def test_only_etcds_own_certificate_opens_its_peer_port(start_cluster):
    cluster = start_cluster(1, 1, "--tls")
    member = next(node for node in cluster.description()["nodes"] if node["role"] == "etcd")

    def members(identity):
        context = ssl._create_unverified_context()
        context.load_cert_chain(
            *(cluster.directory / "certs" / identity / name for name in ("cert.pem", "key.pem"))
        )
        return urllib.request.urlopen(f"https://{member['peer']}/members", context=context).status

    with pytest.raises(OSError):
        members("node")
    assert members("etcd-peer") == 200
    cluster.restart(cluster.nodes("etcd")[0])
