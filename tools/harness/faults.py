"""Faults beyond signals: cut links, an absent store, and damaged disks."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.cable import Cable
from harness.cluster import Cluster
from harness.process import Node
from harness.program import GENPIN


def put_behind(cable: Cable, cluster: Cluster, node: Node, store: Path | None = None) -> Node:
    """Starts a node again so that its calls to etcd, and a replica's frames, cross the cable.

    With `store`, it also reaches the store through that symbolic link, which `away` can remove.
    """
    members = [cable.lead_to(str(member.grpc)) for member in cluster.nodes("etcd")]
    flags: dict[str, object] = {"--etcd": ",".join(members)}
    if node.role == "replica":
        flags["--advertise"] = cable.lead_to(str(node.grpc))
    if store:
        store.symlink_to(cluster.directory / "store")
        flags["--store"] = store
    return cluster.relaunch(node, flags)


def hide_from_peers(cluster: Cluster, *nodes: Node) -> None:
    """Starts the nodes again, with their peer ports at another address than they advertise."""
    for node in nodes:
        command = node.command()
        port = command[command.index("--peer-listen") + 1].rpartition(":")[2]
        cluster.relaunch(node, {"--peer-listen": f"127.0.0.2:{port}"})
    cluster.wait_until_ready()


@contextmanager
def stragglers(cluster: Cluster, replicas: list[Node]) -> Iterator[None]:
    """Starts the replicas again behind proxies (tools/straggler), so that `delay_replies` works on them."""
    with ExitStack() as stack:
        for node in replicas:
            command = [GENPIN.with_name("straggler"), "127.0.0.1:0", str(node.grpc), _delay_file(node)]
            proxy = stack.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE))
            stack.callback(proxy.kill)
            assert proxy.stdout
            cluster.relaunch(node, {"--advertise": f"127.0.0.1:{int(proxy.stdout.readline())}"})
        cluster.wait_until_ready()
        yield


def delay_replies(replicas: list[Node], share: float, milliseconds: int = 100) -> None:
    for node in replicas:
        _delay_file(node).write_text(f"{share} {milliseconds}")


def _delay_file(node: Node) -> Path:
    return node.data_dir.with_suffix(".delay")


@contextmanager
def away(path: Path) -> Iterator[None]:
    hidden = path.rename(path.with_suffix(".away"))
    try:
        yield
    finally:
        hidden.rename(path)


def wipe_disk(node: Node) -> None:
    shutil.rmtree(node.data_dir)


def save_disk(node: Node) -> None:
    """The node must be stopped or paused."""
    shutil.copytree(node.data_dir, node.data_dir.with_suffix(".saved"))


def restore_disk(node: Node) -> None:
    wipe_disk(node)
    node.data_dir.with_suffix(".saved").rename(node.data_dir)


def flip_byte(path: Path) -> None:
    """Flipping it again repairs the file."""
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        byte = file.read(1)
        file.seek(-1, 1)
        file.write(bytes([byte[0] ^ 0xFF]))


def corrupt_disk(node: Node) -> None:
    """Flips a byte in each artifact. Hard links to one file get it once."""
    files = {path.stat().st_ino: path for path in node.data_dir.rglob("*") if path.is_file()}
    for path in files.values():
        if path.stat().st_size > 1024:
            flip_byte(path)


def on_small_disk(cluster: Cluster, node: Node, megabytes: int) -> Path:
    """Starts a node again on an empty disk that only it sees. Returns the way to that disk from outside."""
    mount = f'mount -t tmpfs -o size={megabytes}m none "$0" && exec "$@"'
    node = cluster.relaunch(node, {}, ["unshare", "-rm", "sh", "-c", mount, node.data_dir])
    return Path(f"/proc/{node.pid}/root{node.data_dir}")
