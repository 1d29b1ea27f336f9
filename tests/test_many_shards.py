"""What a replica and etcd spend on a generation grows with its shards, and not with their square."""

import subprocess

import grpc

from harness import program

SHARDS = 1024


def test_a_thousand_shards_on_one_replica_cost_little_memory_and_few_bytes_of_etcd(start_cluster, exports):
    cluster = start_cluster(SHARDS, 1, "--hosts", 1)
    few_files = ["prlimit", "--nofile=512"]
    replica = cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": "200MiB"}, few_files)
    cluster.publish(exports[0], "--timeout", 300)
    assert replica.total("genpin_loads_total") == SHARDS, "no attempt failed"
    assert cluster.total("etcd", "etcd_network_client_grpc_received_bytes_total") < 40e6
    assert not cluster.query({})[1].get("partial")
    peer = next(node["peer"] for node in cluster.description()["nodes"] if node["role"] == "replica")
    with grpc.insecure_channel(peer) as channel:
        reply = channel.unary_unary("/genpin.pb.Peer/Probe")(b"", timeout=60)
    assert len(reply) / SHARDS * 65_535 < 4 << 20, "the most shards fit in one message"


def test_an_index_may_have_more_shards_than_its_builder_has_descriptors(exports, tmp_path):
    export = exports[0].directory
    files = [
        "--vectors",
        export / "item_vectors.npy",
        "--ids",
        export / "item_ids.npy",
        "--out",
        tmp_path / "index",
    ]
    build = [
        program.GENPIN,
        "index",
        "build",
        *files,
        "--training-run",
        exports[0].training_run,
        "--shards",
        "200",
    ]
    subprocess.run(["prlimit", "--nofile=100", *build], check=True)
