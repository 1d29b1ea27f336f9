"""Open bugs of filters."""

import grpc
import pytest
from open_bug import shows

from genpin.v1 import candidates_pb2 as pb


@shows("B2040")
def test_over_grpc_an_empty_any_of_beside_another_test_is_refused(start_cluster, attributed):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(attributed[0])
    nobody = pb.Condition(attribute="creator", any_of_ints=[], none_of_ints=[5])
    with grpc.insecure_channel(cluster.nodes("gateway")[0].grpc, [("grpc.enable_http_proxy", 0)]) as channel:
        ask = channel.unary_unary("/genpin.v1.Candidates/GetCandidates")
        with pytest.raises(grpc.RpcError, match="INVALID_ARGUMENT"):
            ask(pb.CandidatesRequest(filter=[nobody]).SerializeToString())
