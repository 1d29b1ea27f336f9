"""The fence: gateways that miss a cutover, and replies that straddle one."""

import contextlib
import http.client
import signal
import time

import pytest
from outcomes import assert_all_complete, publish_held_by, wait_for_missing, window

from harness import faults
from harness.cable import Cable
from harness.checker import checked_load
from harness.program import wait_until


def assert_new_or_refused(gateway, generation, seconds=2):
    for _ in range(seconds * 20):
        code, response = gateway.query({})
        assert code == 503 or int(response["generation"]) == generation
        time.sleep(0.05)


def hold_before_commit(cluster, export, laggard):
    """Starts a rollout, and returns once it waits for nothing but the paused `laggard`."""
    old, others = cluster.status()["serving"], len(cluster.nodes("replica")) - 1
    rollout = publish_held_by(cluster, export, laggard)

    def held(status):
        ready = (status["rollout"]["replicas_ready"], status["rollout"]["gateways_ready"]) == (others, 2)
        return status["serving"] != old or (status["staged"] and ready)

    cluster.wait_for_status("all but one node to be ready", held)
    return rollout


def test_a_gateway_paused_across_a_cutover_neither_blocks_it_nor_answers_from_before(start_serving, exports):
    cluster = start_serving("--gateways", 2)
    sleeper = cluster.nodes("gateway")[0]
    with checked_load(cluster, exports[0]) as load:
        cluster.pause(sleeper)
        new = cluster.publish(exports[1])
        cluster.resume(sleeper)
        assert_new_or_refused(sleeper, new)
        cluster.wait_until_ready()
        healed = window()
    assert_all_complete(load, healed, generation=new)


@pytest.mark.parametrize(
    ("directions", "loses_store", "late"),
    [
        ((), True, False),
        (("requests",), True, False),
        (("replies",), True, False),
        ((), False, False),
        ((), True, True),
    ],
    ids=["both", "requests", "replies", "etcd-only", "just-before-the-commit"],
)
def test_a_gateway_cut_off_across_a_cutover_never_answers_from_before(
    start_serving, exports, tmp_path, directions, loses_store, late
):
    cluster = start_serving("--gateways", 2)
    with Cable() as cable:
        gateway = faults.put_behind(cable, cluster, cluster.nodes("gateway")[0], store=tmp_path / "store")
        # These replicas never hear of the cutover either, and would go on answering for the old generation.
        for replica in cluster.nodes("replica"):
            if replica.zone == gateway.zone:
                etcd = ",".join(cable.lead_to(member.grpc) for member in cluster.nodes("etcd"))
                cluster.relaunch(replica, {"--etcd": etcd, "--store": tmp_path / "store"})
        cluster.wait_until_ready()
        with checked_load(cluster, exports[0]) as load:
            # After an early cut, the rollout waits for the gateway's lease, and the permit ends meanwhile.
            # After a late one, nothing but the wait before the acknowledgement protects clients.
            laggard = next(node for node in cluster.nodes("replica") if node.zone != gateway.zone)
            rollout = hold_before_commit(cluster, exports[1], laggard) if late else None
            with faults.away(tmp_path / "store") if loses_store else contextlib.nullcontext():
                cable.cut(*directions)
                cluster.resume(laggard)
                new = (rollout or cluster.start_publish(exports[1])).generation()
                assert_new_or_refused(gateway, new)
            cable.mend()
            cluster.wait_until_ready()
            wait_for_missing(cluster, [])
            healed = window()
    assert_all_complete(load, healed, generation=new)


def test_a_gateway_that_has_not_joined_sends_clients_to_another(start_serving, exports, tmp_path):
    cluster = start_serving("--gateways", 2)
    (tmp_path / "empty").mkdir()
    with Cable() as cable:
        cable.cut()
        lost = {"--etcd": cable.lead_to(cluster.nodes("etcd")[0].grpc), "--store": tmp_path / "empty"}
        gateway = cluster.relaunch(cluster.nodes("gateway")[0], lost)

        def code():
            with contextlib.suppress(OSError):
                return gateway.query({})[0]

        assert wait_until(code, "the gateway to listen") == 503
        with checked_load(cluster, exports[0]) as load:
            window()
    assert_all_complete(load)


def publish_after_its_rollback(cluster, export, generation):
    rollout = cluster.start_publish(export)
    cluster.wait_for_status("the hold", lambda status: "rolled-back" in status["waiting_for"])
    cluster.run("accept", generation, "--for", "rolled-back", "--no-wait")
    return rollout.generation()


def test_nothing_is_mixed_when_delayed_replies_straddle_back_to_back_cutovers(start_serving, exports, long):
    cluster = start_serving("--gateways", 2)
    with Cable() as cable:
        for replica in cluster.nodes("replica"):
            if replica.shard in (0, 1):
                faults.put_behind(cable, cluster, replica)
        cluster.wait_until_ready()
        generations = [cluster.status()["serving"]]
        with checked_load(cluster, exports[0]) as load:
            cable.reply_delay_s = 0.2
            for turn in range(1, 101 if long else 5):
                export = exports[turn % 2]
                if turn % 3 == 0:
                    generations.append(cluster.rollback(generations[-2]))
                elif turn % 3 == 1 and turn > 1:
                    generations.append(publish_after_its_rollback(cluster, export, generations[-1] + 1))
                else:
                    generations.append(cluster.publish(export))
    assert set(load.events()["generation"].tolist()) - {0} == set(generations)


def test_a_stopping_gateway_fails_its_readiness_and_serves_on(start_cluster, exports):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(exports[0])
    gateway = cluster.relaunch(cluster.nodes("gateway")[0], {"--stop-delay": 3600})
    wait_until(gateway.ready, "the gateway to serve")
    gateway.signal(signal.SIGTERM)
    wait_until(lambda: not gateway.ready(), "the readiness to fail")
    with contextlib.closing(http.client.HTTPConnection(gateway.http)) as pooled:

        def is_renewed():
            pooled.request("POST", "/v1/candidates", "{}")
            with pooled.getresponse() as reply:
                assert (reply.status, bool(reply.read())) == (200, True)
                return reply.will_close

        wait_until(is_renewed, "a client's connection to end with a reply")
    cluster.kill(gateway, number=signal.SIGINT)


def test_a_gateway_waits_its_whole_stop_delay(start_cluster, exports):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(exports[0])
    gateway = cluster.relaunch(cluster.nodes("gateway")[0], {"--stop-delay": 5})
    gateway.wait_until_ready()
    began = time.monotonic()
    cluster.kill(gateway, number=signal.SIGTERM)
    assert time.monotonic() - began >= 5
