"""Follows the addresses behind the gateways' names."""

import contextlib
import ipaddress
import socket
import threading
import weakref
from urllib.parse import urlsplit

LOOK_UP_SECONDS = 5.0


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


class Names:
    """`addresses` maps each target that is a name to its ip:port addresses. A thread replaces it."""

    def __init__(self, targets: list[str]) -> None:
        self._names = {target: name for target in targets if (name := _host_and_port(target))}
        self.addresses: dict[str, frozenset[str]] = dict.fromkeys(self._names, frozenset())
        self._closed = threading.Event()
        if self._names:
            follow = threading.Thread(
                target=Names._follow, args=(weakref.ref(self), self._closed), daemon=True
            )
            follow.start()

    def close(self) -> None:
        self._closed.set()

    @staticmethod
    def _follow(reference: "weakref.ref[Names]", closed: threading.Event) -> None:
        """Ends with its client, even one that is never closed."""
        while not closed.is_set() and (names := reference()):
            names._look_up()
            del names
            closed.wait(LOOK_UP_SECONDS)

    def _look_up(self) -> None:
        for target, (host, port) in self._names.items():
            with contextlib.suppress(OSError):  # The gateways may well outlast the name server.
                found = {
                    str(entry[4][0]) for entry in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
                }
                addresses = frozenset(f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}" for ip in found)
                self.addresses = self.addresses | {target: addresses}
