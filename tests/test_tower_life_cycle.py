"""The node sees what becomes of its towers' processes, counts them, and never waits for one without end."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from outcomes import assert_all_complete
from test_towers import ask_together, require_right
from towers import DIM, dense_tower, histories, item_vectors, tower, write_run

from harness import program
from harness.checker import checked_load
from harness.program import wait_until

REQUESTS = list(histories(64, seed=2))
AGAIN = [[], ["--exact"]]  # One export gives two generations in turn.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, 1)


@pytest.fixture
def gateway(cluster):
    return cluster.nodes("gateway")[0]


def require_serving(cluster):
    require_right(cluster, REQUESTS, ask_together(cluster, REQUESTS))


def stat(pid):
    """From the state on, or nothing if the process has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return fields if fields[0] not in "ZX" else []
    return []


def hosts(gateway):
    return {pid for pid in gateway.family()[1:] if stat(pid)[1:2] == [str(gateway.pid)]}


def holders(gateway):
    """The hosts and their heirs, which have the same pipe as their standard input."""

    def pipe(pid):
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{pid}/fd/0")

    pipes = set(map(pipe, hosts(gateway))) - {None}
    return {pid for pid in gateway.family()[1:] if pipe(pid) in pipes}


def send(number, pids):
    assert pids
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def wait_for_end(pids, what):
    wait_until(lambda: not any(map(stat, pids)), what)


def held(cluster, gateway, generation):
    nodes = [node for node in cluster.status()["nodes"] if node["name"] == gateway.name]
    return next((one for node in nodes for one in node["generations"] if one["generation"] == generation), {})


@pytest.mark.parametrize("weights", ["table", "dense"])
def test_two_hosts_take_turns_and_an_unloaded_tower_does_not_count(cluster, gateway, tmp_path, weights):
    size = 64 << 20
    table = np.resize(item_vectors(), (size // (4 * DIM), DIM))
    export = write_run(tmp_path, tower(table=table) if weights == "table" else dense_tower(64), REQUESTS * 2)
    if weights == "dense":  # Its requests are slow, so each core would add a process, which counts too.
        gateway = cluster.relaunch(gateway, {"--cores": 2})
        wait_until(lambda: answers(gateway), "its start")
    seen = set()
    for flags in AGAIN * 2:
        cluster.publish(export, *flags)
        require_right(cluster, REQUESTS[:20], ask_together(cluster, REQUESTS[:20]))
        seen |= hosts(gateway)
        wait_until(lambda: size < gateway.metrics()["genpin_memory_bytes"] < 2 * size, "one tower to count")
        wait_until(lambda: gateway.memory() < 2 * size, "one tower to be in memory")
    assert len(seen) == 2


def test_stopped_processes_hold_no_request_no_rollout_and_no_shutdown(cluster, gateway, tmp_path):
    export = write_run(tmp_path, tower())
    for flags in AGAIN:
        cluster.publish(export, *flags)
    wait_until(lambda: gateway.total("genpin_resident_generations") == 1, "a spare host")
    require_serving(cluster)
    assert len(hosts(gateway)) == 2
    send(signal.SIGSTOP, gateway.family()[1:])
    require_serving(cluster)
    cluster.publish(export, "--timeout", 90)
    require_serving(cluster)
    family = gateway.family()
    send(signal.SIGSTOP, family[1:])
    cluster.kill(gateway, number=signal.SIGINT)
    wait_for_end(family, "the tower's processes to end with the gateway")


def test_killed_processes_are_replaced_and_none_is_left(cluster, gateway, tmp_path):
    cluster.publish(write_run(tmp_path, tower()))
    require_serving(cluster)
    runners = set(gateway.family()[1:]) - holders(gateway)
    send(signal.SIGKILL, runners)
    wait_for_end(runners, "the kill")
    require_serving(cluster)

    # The links that the tower was loaded through are made again.
    shutil.rmtree(gateway.data_dir / "generations")
    family = gateway.family()[1:]
    send(signal.SIGKILL, holders(gateway))
    wait_for_end(family, "the runners, which hold the weights too, to end with their host")
    wait_until(lambda: gateway.query(REQUESTS[0])[0] == 200, "the tower to load again")
    require_serving(cluster)
    family = [pid for pid in gateway.family() if stat(pid)]  # The lost host may be reaped at any moment.
    assert len({os.getpriority(os.PRIO_PROCESS, pid) for pid in family}) == 1
    cluster.kill(gateway)
    wait_for_end(family, "the tower's processes to end with the gateway")


def test_no_request_is_refused_when_the_host_is_killed_again_and_again(cluster, gateway, exports):
    cluster.publish(exports[0])
    loads = gateway.total("genpin_loads_total")
    with checked_load(cluster, exports[0]) as load:
        for _ in range(3):
            wait_until(lambda: len(holders(gateway)) == 2, "an heir")
            host = holders(gateway) & hosts(gateway)
            send(signal.SIGKILL, host)
            wait_until(lambda host=host: not host & set(gateway.family()), "no zombie to be left")
    assert_all_complete(load)
    assert gateway.total("genpin_loads_total") == loads == 1
    family = gateway.family()[1:]
    cluster.publish(exports[1])
    wait_for_end(family, "the orphans to end with their generation")


def test_requests_wait_for_a_lost_tower_to_load_again(cluster, gateway, tmp_path):
    cluster.publish(write_run(tmp_path, tower()))
    send(signal.SIGKILL, gateway.family()[1:])
    began = time.monotonic()
    # A busy machine may not load it within the 600 ms that the request can wait.
    assert gateway.query(REQUESTS[0])[0] == 200 or time.monotonic() - began > 0.5


def test_a_gateway_is_not_ready_while_it_cannot_load_its_lost_tower(cluster, gateway, tmp_path):
    generation = cluster.publish(write_run(tmp_path, tower()))
    links = gateway.data_dir / "generations"
    shutil.rmtree(links)
    links.touch()
    lost = holders(gateway)
    send(signal.SIGKILL, lost)
    wait_for_end(lost, "the kill")
    wait_until(lambda: not gateway.ready(), "the loss to show", 20)
    wait_until(lambda: "cannot create" in held(cluster, gateway, generation)["problem"], "the cause to show")
    assert not gateway.ready() and held(cluster, gateway, generation)["state"] != "ready"
    links.unlink()
    cluster.wait_until_ready()
    require_serving(cluster)


def test_the_load_of_a_withdrawn_tower_ends(cluster, gateway, tmp_path):
    # The runtime folds these products of constants while it loads.
    chain = " ".join(f"c{i + 1} = MatMul(c{i}, c0)" for i in range(20))
    slow = tower(
        f"c0 = ConstantOfShape<value = float[1] {{0.0005}}>(side) {chain} top = ReduceMax<keepdims=0>(c20) "
        "none = Mul(top, nought) user_vector = Add(pooled, none)",
        side=np.array([2000, 2000]),
        nought=np.float32(0),
    )
    (tmp_path / "slow").mkdir()
    cluster.publish(write_run(tmp_path, tower()))
    serving = hosts(gateway)
    cluster.publish(write_run(tmp_path / "slow", slow), "--no-wait")
    (loading,) = wait_until(lambda: hosts(gateway) - serving, "the load to begin")
    cluster.pause(gateway)
    send(signal.SIGSTOP, [loading])
    cluster.run("abort")
    cluster.resume(gateway)

    def ended():
        """It is held back, so that it does not finish first. One that did would stay, as the spare."""
        send(signal.SIGSTOP, [loading])
        return not stat(loading)

    wait_until(ended, "the load to end")
    require_serving(cluster)


def test_a_tower_gets_no_secret_and_needs_no_package(cluster, gateway, tmp_path):
    package = tmp_path / "package"
    package.mkdir()
    copy = Path(shutil.copy(program.GENPIN, package))
    libraries = [
        line.split() for line in subprocess.check_output(["ldd", program.GENPIN], text=True).splitlines()
    ]
    paths = {words[0]: Path(words[2]) for words in libraries if words[1] == "=>"}
    for name, path in paths.items():
        if path.parent != paths["libc.so.6"].parent:
            (package / name).symlink_to(path)
    subprocess.run(["patchelf", "--force-rpath", "--set-rpath", "$ORIGIN", copy], check=True)
    secret = "not-for-towers"
    run_copy = ["sh", "-c", f'shift; AWS_SECRET_ACCESS_KEY={secret} exec {copy} "$@"', "sh"]
    gateway = cluster.relaunch(gateway, {}, run_copy)
    wait_until(lambda: answers(gateway), "its start")
    shutil.rmtree(package)

    cluster.publish(write_run(tmp_path, tower()), "--timeout", 90)
    require_serving(cluster)
    knows = [secret.encode() in Path(f"/proc/{pid}/environ").read_bytes() for pid in gateway.family()]
    assert knows[0] and len(knows) > 2 and not any(knows[1:])


def answers(node):
    with contextlib.suppress(OSError):
        return node.fetch("/healthz")[0] == 200
    return False
