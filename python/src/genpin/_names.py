"""Follows the addresses behind the gateways' names."""

import contextlib
import ipaddress
import socket
import threading
import time
import weakref
from urllib.parse import urlsplit

LOOK_UP_SECONDS = 5.0
SHORTEST_SECONDS = 0.25  # between look-ups, while gateways fail


def _host_and_port(target: str) -> tuple[str, int] | None:
    """None for an IP address, and for what only gRPC can resolve, such as unix:PATH."""
    with contextlib.suppress(ValueError):
        parts = urlsplit(f"//{target}")
        if parts.hostname and parts.port and not parts.path:
            try:
                ipaddress.ip_address(parts.hostname)
            except ValueError:
                return parts.hostname, parts.port
    return None


def _look_up(host: str, port: int) -> frozenset[str]:
    found = {str(entry[4][0]) for entry in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)}
    return frozenset(f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}" for ip in found)


class Names:
    """`addresses` maps each target that is a name to its ip:port addresses, and is replaced when they change.

    Each name has a thread, so that one which is not answered delays no other.
    """

    def __init__(self, targets: list[str]) -> None:
        self._names = {target: name for target in targets if (name := _host_and_port(target))}
        self.addresses: dict[str, frozenset[str]] = dict.fromkeys(self._names, frozenset())
        self._due: dict[str, threading.Event] = {}  # of the names that have their thread
        self._lock, self._closed = threading.Lock(), False

    def start(self) -> None:
        """Starts the threads that are missing. gRPC's own look-up serves while there is none to be had."""
        with contextlib.suppress(RuntimeError):
            for target in self._names.keys() - self._due.keys():
                due = threading.Event()
                threading.Thread(
                    target=Names._follow, args=(weakref.ref(self), target, due), daemon=True
                ).start()
                self._due = self._due | {target: due}

    def hurry(self) -> None:
        for due in self._due.values():
            due.set()

    def close(self) -> None:
        self._closed = True
        self.hurry()

    @staticmethod
    def _follow(reference: "weakref.ref[Names]", target: str, due: threading.Event) -> None:
        """Ends with its client, even one that is never closed."""
        while (names := reference()) and not names._closed:
            due.clear()
            names._update(target)
            del names
            time.sleep(SHORTEST_SECONDS)
            due.wait(LOOK_UP_SECONDS - SHORTEST_SECONDS)

    def _update(self, target: str) -> None:
        with contextlib.suppress(OSError):  # The gateways may well outlast the name server.
            found = _look_up(*self._names[target])
            with self._lock:
                if found != self.addresses[target]:
                    self.addresses = self.addresses | {target: found}
