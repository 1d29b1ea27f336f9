"""What nodes take from the store and from their machines."""

from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster
from harness.process import Node


def holders(cluster: Cluster) -> list[Node]:
    """The running nodes that hold generations."""
    return [node for node in cluster.nodes() if node.role in ("gateway", "replica") and node.running()]


def fetched_bytes(nodes: list[Node], source: str) -> int:
    """Since the nodes started, from `source`: "store" or "peer"."""
    return int(sum(node.metrics()[f'genpin_fetched_bytes_total{{source="{source}"}}'] for node in nodes))


def disk_bytes(directory: Path) -> int:
    """Hard links to one file count once."""
    sizes = {}
    for path in directory.rglob("*"):
        try:
            found = path.stat()
        except FileNotFoundError:
            continue
        sizes[found.st_ino] = found.st_size if path.is_file() else 0
    return sum(sizes.values())


def stored_bytes(cluster: Cluster) -> int:
    """Of the files and manifests in a directory store."""
    return sum(disk_bytes(cluster.directory / "store/default" / part) for part in ("files", "manifests"))


@dataclass(frozen=True)
class Footprint:
    memory: int  # without what the kernel can take back
    peak_memory: int  # with mapped files, such as the program's
    threads: int
    descriptors: int
    sockets: int

    @staticmethod
    def of(node: Node) -> "Footprint":
        process = Path(f"/proc/{node.pid}")
        lines = (line.split() for line in (process / "status").read_text().splitlines())
        status = {words[0]: words[1] for words in lines if len(words) > 1}
        lazily_free = (process / "smaps_rollup").read_text().partition("LazyFree:")[2].split()[0]
        opened = []
        for descriptor in (process / "fd").iterdir():
            with suppress(FileNotFoundError):  # It has just been closed.
                opened.append(descriptor.readlink().name)
        return Footprint(
            memory=(int(status["RssAnon:"]) - int(lazily_free)) << 10,
            peak_memory=int(status["VmHWM:"]) << 10,
            threads=int(status["Threads:"]),
            descriptors=len(opened),
            sockets=sum(name.startswith("socket:") for name in opened),
        )
