"""Works through a list of requests, and hands over only answers that are current at that moment.

An answer is known to be current for a few seconds. A list may take longer, so a new answer vouches for the
older ones that have the same basis, and the others are asked for again.
"""

import math
from collections.abc import Iterable, Iterator

import grpc

from genpin import _exchange
from genpin._exchange import Basis, Exchange, Prepared, prepare
from genpin._gateways import Gateways
from genpin._messages import Outcome, Refused, Request

REQUESTS_PER_EXCHANGE = 256
BYTES_PER_EXCHANGE = 1_000_000  # By default, nginx ends a stream at 1 MiB.
MAX_RENEWALS = 3
MARGIN = 0.05  # seconds that it may take to hand a list over


class AnswerList:
    """Carry out each of `exchanges()`, and then take `outcomes()`."""

    def __init__(self, gateways: Gateways, timeout: float) -> None:
        self._gateways, self._timeout = gateways, timeout
        self._requests: list[Prepared] = []  # not as given, since a caller may use its arrays again
        self._outcomes: dict[int, Outcome] = {}
        self._bases: dict[int, Basis] = {}  # of the answers among them
        self._current_until: dict[Basis, float] = {}

    def exchanges(self, requests: Iterable[Request]) -> Iterator[Exchange]:
        yield from self._ask(map(self._keep, requests))
        for _ in range(MAX_RENEWALS):
            if not (outdated := self._outdated(MARGIN)):
                return
            witnesses = set({self._bases[place]: place for place in reversed(outdated)}.values())
            yield from self._ask(witnesses)
            yield from self._ask(place for place in self._outdated(MARGIN) if place not in witnesses)

    def outcomes(self) -> list[Outcome]:
        refusal = Refused(
            grpc.StatusCode.DEADLINE_EXCEEDED, "the answer grew too old before the list was done"
        )
        margin = 0.0
        while True:
            for place in self._outdated(margin):
                self._outcomes[place] = refusal
                del self._bases[place]
            until = min((self._current_until[basis] for basis in set(self._bases.values())), default=math.inf)
            outcomes = list(self._outcomes.values())
            # This comes last, since the process may be paused at any time.
            if _exchange.now() <= until:
                return outcomes
            margin = 2 * margin + MARGIN

    def _keep(self, request: Request) -> int:
        self._requests.append(prepare(request))
        return len(self._requests) - 1

    def _groups(self, places: Iterable[int]) -> Iterator[list[int]]:
        group, room = list[int](), BYTES_PER_EXCHANGE
        for place in places:
            request = self._requests[place]
            size = 0 if isinstance(request, Refused) else request.ByteSize()
            if group and size > room:
                yield group
                group, room = [], BYTES_PER_EXCHANGE
            group.append(place)
            room -= size
            if len(group) == REQUESTS_PER_EXCHANGE:
                yield group
                group, room = [], BYTES_PER_EXCHANGE
        if group:
            yield group

    def _ask(self, places: Iterable[int]) -> Iterator[Exchange]:
        for group in self._groups(places):
            exchange = Exchange(self._gateways, [self._requests[place] for place in group], self._timeout)
            yield exchange
            for tag, place in enumerate(group):
                if tag in exchange.currencies:
                    basis, until = exchange.currencies[tag]
                    self._outcomes[place], self._bases[place] = exchange.outcomes[tag], basis
                    self._current_until[basis] = max(until, self._current_until.get(basis, until))
                self._outcomes.setdefault(place, exchange.outcomes[tag])

    def _outdated(self, margin: float) -> list[int]:
        """The answers that will not last `margin` more."""
        soon = _exchange.now() + margin
        ending = {basis for basis, until in self._current_until.items() if until < soon}
        return [place for place, basis in self._bases.items() if basis in ending] if ending else []
