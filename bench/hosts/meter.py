"""What one host spends during a run, second by second."""

import os
import re
import ssl
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

from plan import Plan
from servers import Server

_TICKS = os.sysconf("SC_CLK_TCK")


def _process(pid: int | None, forked: bool = False) -> tuple[float, int]:
    """CPU seconds and resident bytes, with its children's, or zeros if it is gone. Forks share memory."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0, 0
    lists = []
    with suppress(OSError):  # A thread may end meanwhile.
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                lists.append(path.read_text())
    children = [_process(int(child), forked=True) for child in " ".join(lists).split()]
    seconds = sum(map(int, fields[11:15])) / _TICKS + sum(seconds for seconds, _ in children)
    shared = 0 if forked else sum(resident for _, resident in children)
    return seconds, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") + shared


def _machine() -> dict[str, float]:
    user, nice, system, _, disk, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    kernel = system + irq + softirq
    ticks = {"machine": user + nice + kernel, "kernel": kernel, "disk": disk, "stolen": steal}
    return {name: count / _TICKS for name, count in ticks.items()}


def _traffic() -> dict[str, list[int]]:
    """Bytes and packets received, and then sent, by interface."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {row[0]: [int(row[column]) for column in (1, 2, 9, 10)] for row in rows if row[0] != "lo"}


class _Readiness:
    """When the host's nodes last said that a part of each generation was ready."""

    def __init__(self, servers: list[Server]) -> None:
        logs = (server.data.with_suffix(".log") for server in servers)
        self._read = {log: log.stat().st_size for log in logs if log.exists()}
        self.times: dict[str, float] = {}

    def follow(self) -> None:
        for log, done in self._read.items():
            with log.open("rb") as lines:
                lines.seek(done)
                text = lines.read()
            self._read[log] += len(text)
            for generation in re.findall(rb"generation (\d+) is ready", text):
                self.times[generation.decode()] = time.time()


def _processor() -> str:
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    facts = {name.strip(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    return "{}, family {}, model {}".format(*map(facts.get, ("model name", "cpu family", "model")))


def _metrics(plan: Plan, servers: list[Server]) -> dict[str, float]:
    trust = ssl.create_default_context(cafile=plan.certs and plan.certs / "client/ca.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
    )
    samples: dict[str, float] = defaultdict(float)
    for server in servers:
        if server.role not in ("gateway", "replica"):
            continue
        try:
            with opener.open(f"{plan.scheme}://127.0.0.1:{server.port + 1}/metrics", timeout=2) as reply:
                lines = reply.read().decode().splitlines()
        except OSError:  # A run may kill it.
            continue
        for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("genpin_")):
            samples[name] += float(value)
    return samples


def measure(plan: Plan, servers: list[Server], start: float, seconds: int) -> dict[str, Any]:
    """`cpu` has a list of CPU seconds for each role, and for the machine as a whole."""
    time.sleep(max(0, start - time.time()))
    first_metrics, first_traffic, readiness = _metrics(plan, servers), _traffic(), _Readiness(servers)
    cpu: dict[str, list[float]] = {}
    memory: dict[str, int] = {}
    before: dict[str, float] = {}
    for second in range(seconds + 1):
        time.sleep(max(0, start + second - time.time()))
        now = _machine()
        for server in servers:
            seconds_used, resident = _process(server.pid())
            now[server.role] = now.get(server.role, 0) + seconds_used
            memory[server.role] = max(memory.get(server.role, 0), resident)
        for name in before:
            cpu.setdefault(name, []).append(round(max(0, now[name] - before[name]), 2))
        before = now
        readiness.follow()
    traffic = {
        name: [(last - first) / seconds for first, last in zip(first_traffic[name], counts)]
        for name, counts in _traffic().items()
    }
    metrics = {"first": first_metrics, "last": _metrics(plan, servers)}
    return {
        "cores": os.cpu_count(),
        "processor": _processor(),
        "cpu": cpu,
        "memory": memory,
        "traffic": max(traffic.values(), default=[0, 0, 0, 0]),
        "ready": readiness.times,
        "metrics": metrics,
    }
