"""The asyncio client."""

from collections.abc import Iterable

import grpc

from genpin._client_base import ClientBase
from genpin._exchange import Exchange, groups
from genpin._messages import Candidates, Refused, Request


class AsyncClient(ClientBase):
    """Client for asyncio. Make it inside the event loop that uses it."""

    _api = grpc.aio

    async def get(self, request: Request) -> Candidates:
        """Answers one request, or raises Refused."""
        exchange = Exchange(self._gateways, [request], self._timeout)
        for gateway, seconds in exchange.attempts():
            try:
                exchange.receive(await gateway.unary(exchange.only_request(), timeout=seconds))
            except grpc.RpcError as error:
                exchange.fail(error)
        return exchange.only_answer()

    async def get_many(self, requests: Iterable[Request]) -> list[Candidates | Refused]:
        """Answers in order, over the stream. Each 256 requests have a timeout of their own."""
        outcomes = []
        for group in groups(requests):
            exchange = Exchange(self._gateways, group, self._timeout)
            for gateway, seconds in exchange.attempts():
                try:
                    async for batch in gateway.stream(iter(exchange.batches()), timeout=seconds):
                        exchange.receive_batch(batch)
                except grpc.RpcError as error:
                    exchange.fail(error)
            outcomes += exchange.outcomes
        return outcomes

    async def close(self) -> None:
        for channel in self._gateways.close():
            await channel.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
