"""Works through a list of requests, and hands over only answers that are current at that moment.

An answer is known to be current for a few seconds. A list may take longer, so a new answer vouches for the
older ones that have its generation and its takedowns, and the others are asked for again.
"""

import itertools
import math
from collections.abc import Generator, Iterable, Iterator

import grpc

from genpin import _exchange
from genpin._exchange import Currency, Exchange, Prepared, prepare
from genpin._gateways import Gateways
from genpin._messages import Outcome, Refused, Request

REQUESTS_PER_EXCHANGE = 256
MAX_RENEWALS = 3
MARGIN = 0.05  # seconds that it may take to hand a list over


def _vouches(witness: Currency, answer: Currency) -> bool:
    theirs, ours = witness.takedown_version, answer.takedown_version
    return answer.generation >= witness.generation and (theirs is None or ours is None or ours >= theirs)


class AnswerList:
    """Carry out each of `exchanges()`, and then take `outcomes()`."""

    def __init__(self, gateways: Gateways, timeout: float) -> None:
        self._gateways, self._timeout = gateways, timeout
        self._requests: list[Prepared] = []  # not as given, since a caller may use its arrays again
        self._outcomes: dict[int, Outcome] = {}
        self._currencies: dict[int, Currency] = {}  # of the answers among them

    def exchanges(self, requests: Iterable[Request]) -> Iterator[Exchange]:
        witness = yield from self._ask(map(self._keep, requests))
        for _ in range(MAX_RENEWALS):
            if outdated := self._outdated(witness, MARGIN):
                witness = yield from self._ask(outdated[:1])
                # That one's refusal may be for a demand of its own, and says nothing of the others.
                outdated = self._outdated(witness, MARGIN) if witness else outdated
                witness = (yield from self._ask(outdated if witness else outdated[1:])) or witness
            if not outdated:
                return
        self._outdated(witness, MARGIN)

    def outcomes(self) -> list[Outcome]:
        refusal = Refused(
            grpc.StatusCode.DEADLINE_EXCEEDED, "the answer grew too old before the list was done"
        )
        margin = 0.0
        while True:
            for place in self._outdated(None, margin):
                self._outcomes[place] = refusal
                del self._currencies[place]
            until = min((each.until for each in self._currencies.values()), default=math.inf)
            outcomes = list(self._outcomes.values())
            # This comes last, since the process may be paused at any time.
            if _exchange.now() <= until:
                return outcomes
            margin = 2 * margin + MARGIN

    def _keep(self, request: Request) -> int:
        self._requests.append(prepare(request))
        return len(self._requests) - 1

    def _ask(self, places: Iterable[int]) -> Generator[Exchange, None, Currency | None]:
        """Returns the last answer's currency."""
        remaining, last = iter(places), None
        while group := list(itertools.islice(remaining, REQUESTS_PER_EXCHANGE)):
            exchange = Exchange(self._gateways, [self._requests[place] for place in group], self._timeout)
            yield exchange
            for tag, place in enumerate(group):
                if tag in exchange.currencies:
                    self._outcomes[place] = exchange.outcomes[tag]
                    self._currencies[place] = last = exchange.currencies[tag]
                self._outcomes.setdefault(place, exchange.outcomes[tag])
        return last

    def _outdated(self, witness: Currency | None, margin: float) -> list[int]:
        """Lets `witness` vouch for all that it can, and lists those that will not last `margin` more."""
        if witness:
            for place, each in self._currencies.items():
                if each.until < witness.until and _vouches(witness, each):
                    self._currencies[place] = each._replace(until=witness.until)
        soon = _exchange.now() + margin
        return [place for place, each in self._currencies.items() if each.until < soon]
