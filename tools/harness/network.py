"""A network of a test's own, with a name server and machines. Nothing in it can reach beyond it."""

import functools
import ipaddress
import os
import random
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import ParamSpec

import pytest

from harness.program import ROOT, wait_until

P = ParamSpec("P")

_INSIDE = "GENPIN_TEST_NETWORK"
_UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def isolated(test: Callable[P, None]) -> Callable[P, None]:
    """Runs the test again in namespaces of its own. All that it starts ends with it."""
    if _INSIDE in os.environ:
        return test

    @functools.wraps(test)
    def outside(*_: P.args, **__: P.kwargs) -> None:
        if subprocess.run([*_UNSHARE, "true"]).returncode != 0:
            pytest.skip("needs user namespaces")
        name = os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)")
        environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
        # The shell is the first process, and so reaps the orphans.
        shell = ["sh", "-c", '"$@"; exit $?', "-"]
        command = [*_UNSHARE, *shell, sys.executable, "-um", "pytest", "-q", "-p", "no:cacheprovider", name]
        subprocess.run(command, cwd=ROOT, env=environment | {_INSIDE: "1"}, check=True)

    return outside


def _run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True)


def use_own_tmp(kept: Path) -> None:
    """In an `isolated` test, hides all of /tmp but `kept`, the checkout and the toolchain."""
    assert _INSIDE in os.environ
    needed = [path for path in (kept, ROOT, Path(sys.prefix)) if path.is_relative_to("/tmp")]
    descriptors = [os.open(path, os.O_PATH) for path in needed]
    _run("mount", "-t", "tmpfs", "none", "/tmp")
    for path, descriptor in zip(needed, descriptors):
        path.mkdir(parents=True, exist_ok=True)
        _run("mount", "--no-canonicalize", "--rbind", f"/proc/{os.getpid()}/fd/{descriptor}", path)
        os.close(descriptor)


class Network:
    """Make one in an `isolated` test. `names` maps full names to addresses, and may be changed.

    Questions about the names in `silent` get no reply.
    """

    def __init__(self, directory: Path, prefix: str = "10.7.0.0/24", search: str = "test") -> None:
        assert _INSIDE in os.environ
        self.names: dict[str, list[str]] = {}
        self.silent: set[str] = set()
        self._prefix = ipaddress.ip_network(prefix)
        self._addresses = map(str, self._prefix.hosts())
        _run("ip", "link", "set", "lo", "up")
        # Without an address of its own, a bridge changes it as machines join.
        _run("ip", "link", "add", "name", "switch", "address", "02:00:00:00:00:01", "up", "type", "bridge")
        own = self._give_address([], "switch")
        self._server = socket.socket(socket.AF_INET6 if ":" in own else socket.AF_INET, socket.SOCK_DGRAM)
        self._server.bind((own, 53))
        threading.Thread(target=self._serve_names, daemon=True).start()
        (directory / "resolv.conf").write_text(f"nameserver {own}\nsearch {search}\noptions ndots:5\n")
        _run("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")

    def add_machine(self, hostname: str) -> tuple[str, list[str]]:
        """Its address, and the words that run a command on it."""
        pid = subprocess.Popen(["unshare", "--net", "--uts", "sleep", "infinity"]).pid
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "a namespace")
        enter = ["nsenter", f"--target={pid}", "--net", "--uts"]
        cable = ["name", f"port{pid}", "up", "master", "switch", "type", "veth"]
        _run("ip", "link", "add", *cable, "peer", "name", "eth0", "netns", pid)
        _run(*enter, "sh", "-c", f"hostname {hostname} && ip link set lo up && ip link set eth0 up")
        return self._give_address(enter, "eth0"), enter

    def _give_address(self, enter: list[str], device: str) -> str:
        address = next(self._addresses)
        at_once = ["nodad"] if ":" in address else []
        _run(*enter, "ip", "address", "add", f"{address}/{self._prefix.prefixlen}", "dev", device, *at_once)
        return address

    def _serve_names(self) -> None:
        """Answers A and AAAA in random order, and knows no reverse names."""
        while True:
            query, client = self._server.recvfrom(1024)
            labels, at = [], 12
            while size := query[at]:
                labels.append(query[at + 1 : at + 1 + size].decode().lower())
                at += 1 + size
            if ".".join(labels) in self.silent:
                continue
            kind = int.from_bytes(query[at + 1 : at + 3])
            known = [ipaddress.ip_address(each).packed for each in self.names.get(".".join(labels), [])]
            found = [each for each in known if len(each) == {1: 4, 28: 16}.get(kind)]
            random.shuffle(found)
            header = query[:2] + struct.pack(">5H", 0x8180 if known else 0x8183, 1, len(found), 0, 0)
            records = [struct.pack(">HHHIH", 0xC00C, kind, 1, 1, len(each)) + each for each in found]
            self._server.sendto(header + query[12 : at + 5] + b"".join(records), client)
