"""Turns a hang into an error: gRPC's threads do not survive a fork, and it would wait for them for ever.

Closing a client does not help, since gRPC shuts down only some time after its last channel has been freed.
"""

import os

_owner: int | None = None  # the process that first used gRPC


def was_forked() -> bool:
    return _owner not in (None, os.getpid())


def claim_grpc() -> None:
    global _owner
    if was_forked():
        raise RuntimeError(
            "this process was forked after a genpin client had made a call, which gRPC does not survive: "
            "make no call before the fork, or start processes with 'spawn'"
        )
    _owner = os.getpid()
