"""A network link that a test can cut or slow, made of TCP proxies on loopback. It needs no privileges."""

import asyncio
import contextlib
import threading
import time
from types import TracebackType
from typing import Literal

Direction = Literal["requests", "replies"]

# Bytes in flight wait in the proxy up to here, and after that in the sender's socket.
_CHUNK_BYTES, _MOST_CHUNKS = 65536, 256


class Cable:
    """A cut is silent, as on a real network: nothing is reset, and bytes held up arrive after `mend`."""

    def __init__(self) -> None:
        self.reply_delay_s = 0.0
        self._open: dict[Direction, asyncio.Event] = {"requests": asyncio.Event(), "replies": asyncio.Event()}
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self.mend()

    def __enter__(self) -> "Cable":
        return self

    def __exit__(self, *_: type[BaseException] | BaseException | TracebackType | None) -> None:
        asyncio.run_coroutine_threadsafe(self._close(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def lead_to(self, address: str) -> str:
        """Returns a new address that reaches `address` over this cable."""
        listen = asyncio.start_server(lambda *client: self._connect(address, *client), "127.0.0.1", 0)
        self._servers.append(asyncio.run_coroutine_threadsafe(listen, self._loop).result())
        return f"127.0.0.1:{self._servers[-1].sockets[0].getsockname()[1]}"

    def cut(self, *directions: Direction) -> None:
        """Cuts both directions unless one is named."""
        for direction in directions or self._open:
            self._loop.call_soon_threadsafe(self._open[direction].clear)

    def mend(self) -> None:
        for event in self._open.values():
            self._loop.call_soon_threadsafe(event.set)

    async def _close(self) -> None:
        for server in self._servers:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _connect(
        self, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        host, _, port = address.rpartition(":")
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(host, port)
            with contextlib.closing(far_writer):
                await asyncio.gather(
                    self._carry("requests", reader, far_writer), self._carry("replies", far_reader, writer)
                )

    async def _carry(
        self, direction: Direction, source: asyncio.StreamReader, sink: asyncio.StreamWriter
    ) -> None:
        in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MOST_CHUNKS)

        async def receive() -> None:
            with contextlib.suppress(OSError):
                while chunk := await source.read(_CHUNK_BYTES):
                    delay = self.reply_delay_s if direction == "replies" else 0
                    await in_flight.put((time.monotonic() + delay, chunk))
            await in_flight.put((0, b""))

        receiver = asyncio.create_task(receive())
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while True:
                due, chunk = await in_flight.get()
                await asyncio.sleep(due - time.monotonic())
                await self._open[direction].wait()
                if not chunk:
                    break
                sink.write(chunk)
                await sink.drain()
        receiver.cancel()
