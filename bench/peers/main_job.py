"""genpin's side of the comparison, which bench/run measures in the project's own environment."""

import re
import subprocess
import sys
from dataclasses import dataclass

from harness.program import ROOT


@dataclass(frozen=True)
class MainJob:
    cpu_us: float
    mean_recall: float
    worst_recall: float


def start_preparing(flags: list[str]) -> subprocess.Popen[bytes]:
    """Makes the exports, and then genpin's indexes."""
    return subprocess.Popen([ROOT / "bench/run", "--prepare", *flags], stdout=sys.stderr)


def run(rate: int, flags: list[str]) -> MainJob:
    command = [str(ROOT / "bench/run"), f"--rate={rate}", *flags]
    finished = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    print(finished.stdout)
    finished.check_returncode()

    def figure(pattern: str) -> float:
        return float(re.findall(pattern + r" ([0-9.]+)", finished.stdout)[-1])

    if figure("sustained rate:") == 0:
        print(f"genpin did not sustain {rate:,} requests/s, so the ratios below must not be quoted.\n")
    return MainJob(figure("CPU:"), figure("recall: mean"), figure("recall: .* worst"))
