"""The blocking client."""

from collections.abc import Iterable

import grpc

from genpin._answer_list import AnswerList
from genpin._client_base import ClientBase
from genpin._exchange import Exchange, prepare
from genpin._messages import Candidates, Refused, Request


class Client(ClientBase):
    """Balances and retries across gateways. Thread-safe. Use none before the process forks."""

    _api = grpc

    def get(self, request: Request) -> Candidates:
        """Answers one request, or raises Refused."""
        exchange = Exchange(self._gateways, [prepare(request)], self._timeout)
        for gateway, seconds in exchange.attempts():
            try:
                exchange.receive(gateway.unary(exchange.only_request(), timeout=seconds))
            except grpc.RpcError as error:
                exchange.fail(error)
        return exchange.only_answer()

    def get_many(self, requests: Iterable[Request]) -> list[Candidates | Refused]:
        """Answers in order, over the stream. Every answer is current when the list is returned."""
        answers = AnswerList(self._gateways, self._timeout)
        for exchange in answers.exchanges(requests):
            for gateway, seconds in exchange.attempts():
                try:
                    for batch in gateway.stream(iter(exchange.batches()), timeout=seconds):
                        exchange.receive_batch(batch)
                except grpc.RpcError as error:
                    exchange.fail(error)
        return answers.outcomes()

    def close(self) -> None:
        for channel in self._gateways.close():
            channel.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
