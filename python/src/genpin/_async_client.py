"""The asyncio client."""

import asyncio
from collections.abc import Iterable

import grpc

from genpin._answer_list import AnswerList
from genpin._client_base import ClientBase
from genpin._exchange import Exchange, prepare
from genpin._messages import Candidates, Refused, Request


class AsyncClient(ClientBase):
    """Client for asyncio. Make it inside the event loop that uses it."""

    _api = grpc.aio

    async def get(self, request: Request) -> Candidates:
        """Answers one request, or raises Refused."""
        exchange = Exchange(self._gateways, [prepare(request)], self._timeout)
        for gateway, seconds in exchange.attempts():
            try:
                exchange.receive(await gateway.unary(exchange.only_request(), timeout=seconds))
            except grpc.RpcError as error:
                exchange.fail(error)
        return exchange.only_answer()

    async def get_many(self, requests: Iterable[Request]) -> list[Candidates | Refused]:
        """Answers in order, over the stream. Every answer is current when the list is returned."""
        answers = AnswerList(self._gateways, self._timeout)
        for exchange in answers.exchanges(requests):
            for gateway, seconds in exchange.attempts():
                try:
                    async for batch in gateway.stream(iter(exchange.batches()), timeout=seconds):
                        exchange.receive_batch(batch)
                except grpc.RpcError as error:
                    exchange.fail(error)
        return answers.outcomes()

    async def close(self) -> None:
        """Lets the calls that are open end first, since gRPC would cancel the tasks that made them."""
        channels = self._gateways.close()
        while self._gateways.has_calls():
            await asyncio.sleep(0.01)
        for channel in channels:
            await channel.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
