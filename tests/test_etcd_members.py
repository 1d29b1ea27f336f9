"""An etcd that has really reached its quota, a member that lags, and one that has lost its data."""

import base64
import json
import re
import resource
import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
from test_control_faults import etcdctl
from test_etcd import call, field

from harness import faults, program


def put(cluster, key, value):
    pair = {"key": key.encode(), "value": value}
    call(cluster, "kv/put", {part: base64.b64encode(content).decode() for part, content in pair.items()})


def test_status_works_while_etcd_is_over_its_quota_and_the_runbook_mends_it(start_cluster):
    cluster = start_cluster(1, 1)
    for number in range(16):
        put(cluster, f"/another-program/{number}", bytes(500_000))
    for member in cluster.nodes("etcd"):
        cluster.relaunch(member, {"--quota-backend-bytes": 4_000_000})
    status = cluster.wait_for_status("the alarm", lambda now: "etcd is full" in str(now["problems"]))
    assert status["replicas"] == 1

    def through_one_member(*words):
        member = f"--endpoints={cluster.nodes('etcd')[0].grpc}"
        command = ["etcdctl", member, "--command-timeout=60s", "--write-out=json", *words]
        return subprocess.check_output(command, text=True)

    revision = json.loads(through_one_member("del", "--prefix", "/another-program/"))["header"]["revision"]
    remedy = (
        (program.ROOT / "docs/tasks/recover.md")
        .read_text()
        .partition("## etcd is full")[2]
        .partition("##")[0]
    )
    for command in re.findall(r"`etcdctl (.*?)`", remedy):
        through_one_member(*command.replace("REVISION", str(revision)).split())
    sizes = [member["Status"]["dbSize"] for member in json.loads(etcdctl(cluster, "endpoint", "status"))]
    assert len(sizes) == 3 and max(sizes) < 4_000_000
    cluster.run("takedown add", 1)


def test_a_page_of_statuses_may_be_larger_than_a_reply(start_cluster):
    cluster = start_cluster(1, 1)
    names = {f"far-{number}" for number in range(200)}
    for name in names:
        put(
            cluster,
            f"/genpin/default/status/{name}",
            field(1, field(2, name.encode())) + 2 * field(5, bytes(15_000)),
        )
    assert {node["name"] for node in cluster.status()["nodes"]} >= names


class TooManyRequests(grpc.GenericRpcHandler):
    def service(self, _details):
        return grpc.unary_unary_rpc_method_handler(
            lambda _, context: context.abort(
                grpc.StatusCode.RESOURCE_EXHAUSTED, "etcdserver: too many requests"
            )
        )


def test_a_member_that_lags_is_passed_over(start_cluster):
    cluster = start_cluster(1, 1)
    lagging = grpc.server(ThreadPoolExecutor(1), [TooManyRequests()])
    address = f"127.0.0.1:{lagging.add_insecure_port('127.0.0.1:0')}"
    lagging.start()
    try:
        members = ",".join([address] * 3 + [cluster.nodes("etcd")[0].grpc])
        for _ in range(8):  # Each begins with any member.
            program.genpin("status", "--etcd", members, "--store", cluster.directory / "store")
    finally:
        lagging.stop(None)


def test_a_member_that_has_lost_its_data_is_named_and_the_runbook_brings_it_back(start_cluster):
    cluster = start_cluster(1, 1)
    member = cluster.nodes("etcd")[0]
    command = member.command()
    cluster.kill(member)
    faults.wipe_disk(member)
    cluster.wait_for_status("the problem", lambda now: f"member {member.name} " in str(now["problems"]))

    listed = next(
        one for one in json.loads(etcdctl(cluster, "member", "list"))["members"] if one["name"] == member.name
    )
    etcdctl(cluster, "member", "remove", f"{listed['ID']:x}")
    etcdctl(cluster, "member", "add", member.name, "--peer-urls", listed["peerURLs"][0])
    # Its supervisor starts it once more, without the flag.
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as early:
        try:
            program.wait_until(lambda: any(member.data_dir.glob("member/wal/*.wal")), "its old id")
        finally:
            early.kill()
    faults.wipe_disk(member)
    with subprocess.Popen([*command, "--initial-cluster-state=existing"], stderr=subprocess.DEVNULL) as again:
        try:
            health = ["etcdctl", f"--endpoints={member.grpc}", "endpoint", "health"]
            program.wait_until(
                lambda: subprocess.run(health, capture_output=True).returncode == 0, "the member"
            )
            cluster.wait_for_status("no problem", lambda now: not now["problems"])
        finally:
            again.kill()


def test_a_controller_without_descriptors_outlives_its_look_at_an_absent_member(start_cluster):
    cluster = start_cluster(1, 1)
    member, controllers = cluster.nodes("etcd")[0], cluster.nodes("controller")
    cluster.kill(member)
    cluster.wait_for_status("the problem", lambda now: f"member {member.name} " in str(now["problems"]))
    for node in controllers:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, 3))
    cluster.wait_for_status(
        "their next look", lambda now: f"member {member.name} " not in str(now["problems"])
    )
    assert all(node.running() for node in controllers)
