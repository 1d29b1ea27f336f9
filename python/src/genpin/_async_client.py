"""The asyncio client."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import ExitStack, suppress
from typing import Any

import grpc

from genpin._answer_list import AnswerList
from genpin._client_base import ClientBase
from genpin._exchange import Attempt, Exchange, News, prepare
from genpin._messages import Candidates, Refused, Request


async def _unary(attempt: Attempt) -> AsyncIterator[Any]:
    yield await attempt.gateway.unary(attempt.requests[0], timeout=attempt.seconds)


async def _carry_out(exchange: Exchange, call: Callable[[Attempt], Any]) -> None:
    news = asyncio.Queue[News]()

    async def make(attempt: Attempt) -> None:
        end = None
        try:
            async for message in call(attempt):
                news.put_nowait((attempt, message))
        except Exception as error:
            end = error
        finally:
            news.put_nowait((attempt, end))

    with exchange, ExitStack() as tasks:
        while not exchange.is_over():
            if attempt := exchange.due_attempt():
                tasks.callback(asyncio.create_task(make(attempt)).cancel)
            with suppress(asyncio.TimeoutError):
                exchange.hear(await asyncio.wait_for(news.get(), exchange.patience()))


class AsyncClient(ClientBase):
    """Client for asyncio. Make it inside the event loop that uses it."""

    _api = grpc.aio

    async def get(self, request: Request) -> Candidates:
        """Answers one request, or raises Refused."""
        exchange = Exchange(self._gateways, [prepare(request)], self._timeout)
        await _carry_out(exchange, _unary)
        return exchange.only_answer()

    async def get_many(self, requests: Iterable[Request]) -> list[Candidates | Refused]:
        """Answers in order, over the stream. Every answer is current when the list is returned."""
        answers = AnswerList(self._gateways, self._timeout)
        for exchange in answers.exchanges(requests):
            await _carry_out(exchange, Attempt.stream)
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
