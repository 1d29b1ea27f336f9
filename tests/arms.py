"""Small models and requests for the tests of canaries, models and routes."""

import threading
from base64 import b64encode
from contextlib import contextmanager, suppress

import numpy as np
from towers import item_vectors, tower, write_export

from harness import faults
from harness.program import wait_until

RARE = {"item_ids": [1, 777777]}
PICKY = """
    is_rare = Equal(item_ids, rare)
    flags = Cast<to = 7>(is_rare)
    index = ReduceSum<keepdims = 0>(flags, one)
    factor = Gather(gain, index)
    user_vector = Mul(pooled, factor)
"""


def model(directory, seed, body="user_vector = Identity(pooled)", **weights):
    """An export of the training run `run<seed>`."""
    run, vectors = f"run{seed}", item_vectors(seed)
    # Clusters share indexes by the name of this folder.
    folder = directory / f"{directory.name}-{run}"
    export = write_export(folder, tower(body, run=run, table=vectors, **weights), run=run)
    np.save(export.vectors, vectors)
    (folder / "publish_flags.txt").write_text("--accept-cost")
    return export


def picky(directory, seed):
    """Its tower fails on RARE alone."""
    return model(directory, seed, PICKY, rare=np.int64(777777), gain=np.ones((1, 1), np.float32))


def keyed(key, **fields):
    return {"item_ids": [1, 2, 3], "count": 5, "routing_key": b64encode(str(key).encode()).decode()} | fields


def generation(gateway, request):
    """The one that answers, or else the refusal."""
    code, reply = gateway.query(request)
    return int(reply["generation"]) if code == 200 else f"{code} {reply['message']}"


def generations(gateway, **fields):
    """What 40 users get."""
    return {generation(gateway, keyed(key, **fields)) for key in range(40)}


def wait_for_generations(gateway, wanted, timeout=120, **fields):
    wait_until(lambda: generations(gateway, **fields) == wanted, f"generations {wanted} to answer", timeout)


@contextmanager
def asking(gateway, request_for):
    """Meanwhile the gateway gets request_for(0), request_for(1) and so on."""
    over = threading.Event()

    def ask():
        number = 0
        while not over.wait(0.02):
            with suppress(OSError):
                gateway.query(request_for(number))
            number += 1

    thread = threading.Thread(target=ask)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def with_canary(start_cluster, tmp_path, *flags):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.publish(picky(tmp_path, 1), "--canary", 50, *flags)
    [gateway] = cluster.nodes("gateway")
    wait_for_generations(gateway, {1, 2})
    return cluster, gateway


def bucket_behind(cable, cluster, nodes):
    """Starts the nodes again, to reach the cluster's S3 store over the cable."""
    bucket, _, endpoint = cluster.description()["store"].partition("http://")
    address, *rest = endpoint.split("&")
    url = "&".join([f"{bucket}http://{cable.lead_to(address)}", *rest])
    nodes = [cluster.relaunch(node, {"--store": url}) for node in nodes]
    cluster.wait_until_ready()
    return nodes


def gateway_behind(cable, cluster):
    """The last one, whose calls to etcd now cross the cable."""
    gateway = faults.put_behind(cable, cluster, cluster.nodes("gateway")[-1])
    cluster.wait_until_ready()
    return gateway
