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


@shows("B2501: printers of doubles, and of unused tests, write the same bytes")
@pytest.mark.parametrize(
    "tests",
    [
        '"min": 1.8800000000000001E+18',
        '"any_of_ints": null, "none_of_ints": [5], "min": null',
        '"any_of": null, "none_of": null, "any_of_ints": null, "none_of_ints": [5]',
        '"any_of": [], "none_of": [], "any_of_ints": [], "none_of_ints": [5]',
    ],
)
def test_json_that_could_mean_another_condition_is_refused(start_cluster, attributed, tests):
    cluster = start_cluster(1, 1)
    cluster.publish(attributed[0])
    conditions = f'[{{"attribute": "creator", {tests}}}]'
    assert cluster.run("query", "--history", 1, "--filter", conditions, check=False).returncode != 0
