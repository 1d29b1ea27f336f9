"""delay.py MILLISECONDS PORT...: passes 127.0.0.2's ports on to 127.0.0.1. SIGUSR1 begins the delay."""

import asyncio
import signal
import sys
from functools import partial

delay_s = 0.0


async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()

    def send(data: bytes) -> None:
        if not writer.is_closing():
            writer.write(data)

    try:
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, send, data)
    except OSError:
        pass
    loop.call_later(delay_s, writer.close)


async def serve(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
    except OSError:
        return writer.close()
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


def begin() -> None:
    global delay_s
    delay_s = float(sys.argv[1]) / 1000


async def main() -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, begin)
    for port in map(int, sys.argv[2:]):
        await asyncio.start_server(partial(serve, port), "127.0.0.2", port, limit=1 << 20)
    await asyncio.Event().wait()


asyncio.run(main())
