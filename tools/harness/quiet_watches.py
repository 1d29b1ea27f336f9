"""A way to etcd on which calls work and watches go quiet, as behind a proxy that passes them to a member that
is cut off. It reads HTTP/2 frames, so it cannot carry TLS."""

import asyncio
import contextlib

from harness.cable import Cable

_PREFACE_BYTES, _HEADER_BYTES = 24, 9
_DATA, _END_STREAM = 0, 1


async def _read_frame(source: asyncio.StreamReader) -> tuple[bytes, bytes]:
    """The stream's id if it is a data frame, and the whole frame."""
    header = await source.readexactly(_HEADER_BYTES)
    frame = header + await source.readexactly(int.from_bytes(header[:3]))
    return header[5:] if header[3] == _DATA else b"", frame


class QuietWatches(Cable):
    """While `quiet`, drops what etcd sends on the streams that the client has left open."""

    quiet = False

    async def _connect(
        self, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        calls: set[bytes] = set()

        async def requests(sink: asyncio.StreamWriter) -> None:
            with contextlib.closing(sink):
                sink.write(await reader.readexactly(_PREFACE_BYTES))
                while True:
                    stream, frame = await _read_frame(reader)
                    if frame[4] & _END_STREAM:
                        calls.add(stream)
                    sink.write(frame)

        async def replies(source: asyncio.StreamReader) -> None:
            while True:
                stream, frame = await _read_frame(source)
                if not (self.quiet and stream and stream not in calls):
                    writer.write(frame)

        host, _, port = address.rpartition(":")
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(requests(far_writer), replies(far_reader))
