"""A replica scans in bounded memory, however much is asked of it at once."""

import grpc

from genpin.v1 import candidates_pb2 as pb
from harness.export import reference_export
from harness.footprint import Footprint
from harness.network import Network, isolated
from harness.program import wait_until

DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED = 4, 8
MEMORY_LIMIT_MB = 200
LARGEST_BATCH = pb.RequestBatch(requests=[pb.CandidatesRequest(count=2000)] * 16_384).SerializeToString()


def test_the_largest_batches_keep_a_replica_within_its_limit(start_cluster, tmp_path):
    cluster = start_cluster(4, 1, "--gateways", 1)
    limit = {"--memory-limit": f"{MEMORY_LIMIT_MB}MB"}
    replicas = [cluster.relaunch(node, limit) for node in cluster.nodes("replica")]
    generation = cluster.publish(reference_export(tmp_path, 100_000, 1, requests=100))
    cluster.wait_until_ready()

    with grpc.insecure_channel(cluster.nodes("gateway")[0].grpc, [("grpc.enable_http_proxy", 0)]) as channel:
        stream = channel.stream_stream(
            "/genpin.v1.Candidates/StreamCandidates", response_deserializer=pb.ResponseBatch.FromString
        )

        def answers():
            batches = list(stream(iter([LARGEST_BATCH]), timeout=60))
            responses = [each for batch in batches for each in batch.responses]
            codes = [each.code for batch in batches for each in batch.refusals]
            assert len(responses) + len(codes) == 16_384 and set(codes) <= {
                DEADLINE_EXCEEDED,
                RESOURCE_EXHAUSTED,
            }
            return any(not each.partial for each in responses)

        for _ in range(3):
            wait_until(answers, "a batch that the replicas scan in part")

    peaks_mb = [Footprint.of(node).peak_memory >> 20 for node in replicas]
    assert max(peaks_mb) < MEMORY_LIMIT_MB
    assert cluster.rollback(generation) > generation


@isolated
def test_a_rollout_goes_on_once_the_cgroups_limit_is_raised(start_cluster, exports, tmp_path):
    Network(tmp_path)
    cluster = start_cluster(1, 1)
    group = tmp_path / "cgroup"
    group.mkdir()
    (group / "self").write_text("0::/\n")
    (group / "memory.high").write_text(f"{20 << 20}\n")
    mock = f'mount --bind {group} /sys/fs/cgroup && mount --bind {group}/self /proc/$$/cgroup && exec "$@"'
    cluster.relaunch(cluster.nodes("replica")[0], {}, ["unshare", "--mount", "sh", "-c", mock, "-"])
    rollout = cluster.start_publish(exports[0])
    cluster.wait_for_status("the limit", lambda now: "the limit is 20 MiB" in now["waiting_for"])
    (group / "memory.high").write_text("max\n")
    assert rollout.generation(60) == 1
