"""What the machine is, and what its cores do."""

import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from os import sched_getaffinity, sysconf, uname
from pathlib import Path

_STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")


def machine_seconds() -> Counter[str]:
    """How long the cores that this process may use have been in each state."""
    ours = {f"cpu{number}" for number in sched_getaffinity(0)}
    total: Counter[str] = Counter()
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            total.update({state: int(n) / sysconf("SC_CLK_TCK") for state, n in zip(_STATES, ticks)})
    return total


def stolen_share(before: Counter[str], after: Counter[str]) -> float:
    return (after["stolen"] - before["stolen"]) / max(after.total() - before.total(), 1e-9)


def processor() -> str:
    """A virtual machine may give no more of a name than the maker's."""
    facts = dict(re.findall(r"^(.*?)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
    widths = [name for name in ("avx2", "avx512f", "amx_tile") if name in facts.get("flags", "").split()]
    details = [f"{name} {facts[name]}" for name in ("cpu family", "model") if name in facts]
    name = facts.get("model name", uname().machine)
    return f"{len(sched_getaffinity(0))} cores of {name} ({', '.join(details + widths)})"


@contextmanager
def standstills() -> Iterator[list[float]]:
    """The ms by which a thread's sleeps overran. A host that stops the machine shows no stolen time."""
    done, overruns = threading.Event(), [0.0]

    def watch() -> None:
        last = time.time()
        while not done.wait(0.005):
            last, before = time.time(), last
            overruns.append((last - before - 0.005) * 1e3)

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield overruns
    finally:
        done.set()
        thread.join()
