#!/usr/bin/env python3
"""Steals a share of every allowed core in short bursts, as a crowded host does. Needs CAP_SYS_NICE."""

import argparse
import multiprocessing
import os
import random
import signal
import time

BURST_S = 0.003


def steal(core: int, share: float, until: float, parent: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    pauses = random.Random()
    while time.monotonic() < until and os.getppid() == parent:
        time.sleep(pauses.expovariate(share / (1 - share) / BURST_S))
        end = time.monotonic() + BURST_S
        while time.monotonic() < end:
            pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("percent", type=int, choices=range(1, 81), metavar="PERCENT")
    parser.add_argument("seconds", type=float)
    flags = parser.parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    arguments = (flags.percent / 100, time.monotonic() + flags.seconds, os.getpid())
    thieves = [
        multiprocessing.Process(target=steal, args=(core, *arguments)) for core in os.sched_getaffinity(0)
    ]
    for thief in thieves:
        thief.start()
    for thief in thieves:
        thief.join()
    return int(any(thief.exitcode for thief in thieves))


if __name__ == "__main__":
    raise SystemExit(main())
