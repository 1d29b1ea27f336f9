"""Works through a list of requests, and hands over only answers that are current at that moment.

An answer is known to be current for MAX_TIMEOUT from its request. A list may take longer, so a fresh answer
vouches for the older ones that have its generation and its takedowns, and the others are asked for again.
"""

import itertools
from collections.abc import Iterable, Iterator

import grpc

from genpin import _exchange
from genpin._exchange import MAX_TIMEOUT, Currency, Exchange
from genpin._gateways import Gateways
from genpin._messages import Outcome, Refused, Request

REQUESTS_PER_EXCHANGE = 256
MAX_RENEWALS = 3


class AnswerList:
    """Carry out each of `exchanges()`, and then take `outcomes()`."""

    def __init__(self, gateways: Gateways, timeout: float) -> None:
        self._gateways, self._timeout = gateways, timeout
        self._requests: list[Request] = []
        self._outcomes: dict[int, Outcome] = {}
        self._currencies: dict[int, Currency] = {}  # of the answers among them
        self._newest: Currency | None = None

    def exchanges(self, requests: Iterable[Request]) -> Iterator[Exchange]:
        yield from self._ask(map(self._keep, requests))
        for _ in range(MAX_RENEWALS):
            if not self._is_fresh(self._newest):
                yield from self._ask(itertools.islice(list(self._currencies), 1))
            if self._is_fresh(self._newest):
                if not (outdated := self._outdated()):
                    return
                yield from self._ask(outdated)

    def outcomes(self) -> list[Outcome]:
        refusal = Refused(
            grpc.StatusCode.DEADLINE_EXCEEDED, "the answer grew too old before the list was done"
        )
        self._outcomes.update(dict.fromkeys(self._outdated(), refusal))
        outcomes = list(self._outcomes.values())
        # This comes last, since the process may be paused at any time.
        if self._is_fresh(self._newest):
            return outcomes
        return [each if isinstance(each, Refused) else refusal for each in outcomes]

    def _keep(self, request: Request) -> int:
        self._requests.append(request)
        return len(self._requests) - 1

    def _ask(self, places: Iterable[int]) -> Iterator[Exchange]:
        remaining = iter(places)
        while group := list(itertools.islice(remaining, REQUESTS_PER_EXCHANGE)):
            exchange = Exchange(self._gateways, [self._requests[place] for place in group], self._timeout)
            yield exchange
            for tag, place in enumerate(group):
                if tag in exchange.currencies:
                    self._outcomes[place] = exchange.outcomes[tag]
                    self._currencies[place] = exchange.currencies[tag]
                self._outcomes.setdefault(place, exchange.outcomes[tag])
            # Gateways differ during a change, and the one that is furthest behind vouches for the most.
            self._newest = min(exchange.currencies.values(), default=self._newest)

    @staticmethod
    def _is_fresh(currency: Currency | None) -> bool:
        return currency is not None and _exchange.now() <= currency.sent + MAX_TIMEOUT

    def _outdated(self) -> list[int]:
        """The answers for which the newest does not vouch."""
        if (newest := self._newest) is None:
            return []
        return [
            place
            for place, each in self._currencies.items()
            if each.sent < newest.sent
            and (each.generation < newest.generation or each.takedown_version < newest.takedown_version)
        ]
