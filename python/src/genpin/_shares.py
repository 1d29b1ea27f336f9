"""Shares calls among gateways by recent latency and by the calls that each owes. No I/O and no clock.

The rule and its constants are those of src/base/peer_share.cc, which gives the reasons.
"""

import itertools
import math
import random

STEEPNESS = 8
MARGIN_SECONDS = 0.002
REMEMBERED_SECONDS, MOST_FOR_ONE_REPLY = 1.0, 0.1
HALF_FORGOTTEN_SECONDS = 5.0
SLOWEST_REPLY, SLOWEST_GATEWAY = 2.5, 0.8  # logarithms
MOST_FAVOUR = 3.0
LATENCIES_REMEMBERED = 128
WARMING_UP_SECONDS = 1.0  # First answers include the connecting.

_choices = itertools.count(1)


class UsualLatency:
    def __init__(self) -> None:
        self._median, self._observed = 0.0, 0

    def observe(self, seconds: float) -> float:
        """Returns the recent median."""
        median = self._median if self._observed else seconds
        self._observed = min(self._observed + 1, LATENCIES_REMEMBERED)
        step = (median + MARGIN_SECONDS) / self._observed
        self._median = min(max(seconds, median - step), median + step)
        return self._median


class Share:
    def __init__(self) -> None:
        self.owed = 0
        self.turn = 0.0  # At 1 it is next.
        self.last_choice = -random.random()  # breaks ties, at first differently in each client
        self._log_slowness = 0.0
        self._warm_at = self._last_reply = math.inf
        self._last = 0.0, 0.0  # that reply's slowness and part, which count once the next is known

    def log_slowness(self, now: float) -> float:
        return self._log_slowness * math.pow(0.5, max(0, now - self._last_reply) / HALF_FORGOTTEN_SECONDS)

    def answered(self, seconds: float, usual: float, now: float) -> None:
        self._warm_at = min(self._warm_at, now + WARMING_UP_SECONDS)
        if now >= self._warm_at:
            this = min(math.log((seconds + MARGIN_SECONDS) / (usual + MARGIN_SECONDS)), SLOWEST_REPLY)
            (last, part), mean = self._last, self.log_slowness(now)
            self._log_slowness = min(mean + part * (min(last, this + math.log(2)) - mean), SLOWEST_GATEWAY)
            self._last = this, min((now - self._last_reply) / REMEMBERED_SECONDS, MOST_FOR_ONE_REPLY)
        self._last_reply = now


def next_in_turn(shares: list[Share], now: float) -> int:
    if len(shares) == 1:
        return 0
    slowness = [share.log_slowness(now) for share in shares]
    bar = sorted(slowness)[-1 - max(1, len(shares) // 3)]
    parts = [min(math.exp(STEEPNESS * (bar - each)), MOST_FAVOUR) for each in slowness]
    owed_by_part = sum(share.owed for share in shares) / sum(parts)
    paces = [
        part * min(((1 + owed_by_part * part) / (1 + share.owed)) ** 3, MOST_FAVOUR)
        for share, part in zip(shares, parts, strict=True)
    ]
    waits = [(1 - share.turn) / pace for share, pace in zip(shares, paces, strict=True)]
    chosen = min(range(len(shares)), key=lambda each: (waits[each], shares[each].last_choice))
    for share, pace in zip(shares, paces, strict=True):
        share.turn += waits[chosen] * pace
    shares[chosen].turn, shares[chosen].last_choice = 0, next(_choices)
    return chosen
