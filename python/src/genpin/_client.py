"""The blocking client."""

import queue
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import grpc

from genpin._answer_list import AnswerList
from genpin._client_base import ClientBase
from genpin._exchange import Attempt, Exchange, News, prepare
from genpin._messages import Candidates, Refused, Request


def _unary(attempt: Attempt) -> Any:
    return [attempt.gateway.unary(attempt.requests[0], timeout=attempt.seconds)]


def _carry_out(exchange: Exchange, call: Callable[[Attempt], Any]) -> None:
    news = queue.SimpleQueue[News]()

    def make(attempt: Attempt, tell: Callable[[News], None]) -> None:
        try:
            for message in call(attempt):
                tell((attempt, message))
            tell((attempt, None))
        except Exception as error:
            tell((attempt, error))

    def start(attempt: Attempt) -> None:
        if attempt.may_be_joined or attempt.joins_another:
            with suppress(RuntimeError):  # There is no thread to be had.
                return threading.Thread(target=make, args=[attempt, news.put]).start()
        return make(attempt, exchange.hear)

    with exchange:
        while not exchange.is_over():
            if attempt := exchange.due_attempt():
                start(attempt)
                continue
            with suppress(queue.Empty):
                exchange.hear(news.get(timeout=exchange.patience()))


class Client(ClientBase):
    """Balances and retries across gateways. Thread-safe. Use none before the process forks."""

    _api = grpc

    def get(self, request: Request) -> Candidates:
        """Answers one request, or raises Refused."""
        exchange = Exchange(self._gateways, [prepare(request)], self._timeout)
        _carry_out(exchange, _unary)
        return exchange.only_answer()

    def get_many(self, requests: Iterable[Request]) -> list[Candidates | Refused]:
        """Answers in order, over the stream. Every answer is current when the list is returned."""
        answers = AnswerList(self._gateways, self._timeout)
        for exchange in answers.exchanges(requests):
            _carry_out(exchange, Attempt.stream)
        return answers.outcomes()

    def close(self) -> None:
        for channel in self._gateways.close():
            channel.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
