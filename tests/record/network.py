"""A network namespace for each process, on one bridge with no route out, and the cuts between them."""

import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from events import Journal

_NET = "10.77.0."
_VERDICTS = {"drop": "drop", "reset": "reject with tcp reset", "lossy": "numgen random mod 100 < 15 drop"}
OPERATOR = "op"  # where commands and clients run
Cut = tuple[str, str, str]  # sender, receiver, verdict


def _shell(*commands: str, text: str | None = None) -> None:
    subprocess.run(" && ".join(commands), shell=True, check=True, text=True, input=text)


class Network:
    def __init__(self, journal: Journal) -> None:
        self.ip = {OPERATOR: f"{_NET}1"}
        self._journal, self._free, self._lock = journal, iter(range(10, 250)), threading.Lock()
        self._cuts: list[Cut] = []
        # A bridge without an address of its own takes another whenever a port joins.
        _shell(
            "ip link add br0 address 02:00:00:00:00:01 type bridge",
            f"ip addr add {_NET}1/24 dev br0",
            "ip link set br0 up",
        )

    def add(self, name: str) -> None:
        address = f"{_NET}{next(self._free)}"
        _shell(
            f"ip netns add {name}",
            f"ip link add v{name} type veth peer name eth0 netns {name}",
            f"ip link set v{name} master br0 up",
            f"ip -n {name} addr add {address}/24 dev eth0",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} link set lo up",
        )
        self.ip[name] = address

    def move(self, name: str) -> None:
        """Gives a stopped node another address, as a new pod gets."""
        with self._lock:
            self.ip[name] = f"{_NET}{next(self._free)}"
            _shell(f"ip -n {name} addr flush dev eth0", f"ip -n {name} addr add {self.ip[name]}/24 dev eth0")
            self._write_rules(self._cuts)

    @contextmanager
    def cut(self, cuts: list[Cut]) -> Iterator[None]:
        with self._journal.span("cut", pairs=[cut[:2] for cut in cuts]):
            with self._lock:
                self._cuts += cuts
                self._write_rules(cuts)
            yield
            with self._lock:
                for cut in cuts:
                    self._cuts.remove(cut)
                self._write_rules(cuts)

    def _write_rules(self, changed: list[Cut]) -> None:
        for name in {receiver for _, receiver, _ in changed}:
            rules = [
                f"ip saddr {self.ip[a]} meta l4proto tcp {_VERDICTS[how]}"
                for a, b, how in self._cuts
                if b == name
            ]
            lines = [
                "flush ruleset",
                "table ip lab { chain in { type filter hook input priority 0;",
                *rules,
                "}",
                "}",
                "",
            ]
            _shell(
                "nft -f -" if name == OPERATOR else f"ip netns exec {name} nft -f -", text="\n".join(lines)
            )
