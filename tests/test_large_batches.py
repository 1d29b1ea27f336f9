"""A large batch waits behind other clients' requests, and is still answered whole."""

from concurrent.futures import ThreadPoolExecutor

import grpc

from genpin.v1 import candidates_pb2 as pb
from harness.program import wait_until

SIZE = 300
BATCH = pb.RequestBatch(requests=[pb.CandidatesRequest(tag=tag) for tag in range(SIZE)]).SerializeToString()


def test_a_large_batch_enters_by_the_small_costly_window(start_cluster, exports):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(exports[0])
    cluster.wait_until_ready()
    gateway, replica = cluster.nodes("gateway")[0], cluster.nodes("replica")[0]

    def waiting():
        return gateway.metrics()['genpin_admission_waiting{class="costly"}']

    with (
        grpc.insecure_channel(gateway.grpc, [("grpc.enable_http_proxy", 0)]) as channel,
        ThreadPoolExecutor() as senders,
    ):
        stream = channel.stream_stream("/genpin.v1.Candidates/StreamCandidates")

        def send():
            return pb.ResponseBatch.FromString(b"".join(stream(iter([BATCH]), timeout=60)))

        assert sorted(response.tag for response in send().responses) == list(range(SIZE))
        cluster.pause(replica)
        wait_until(lambda: senders.submit(send) and waiting(), "part of the batch to wait as costly", 20)
        cluster.resume(replica)
