"""Turns a hang into an error: gRPC's threads do not survive a fork, and it would wait for them for ever."""

import os
import weakref

channels: "weakref.WeakSet[object]" = weakref.WeakSet()  # gRPC shuts down when the last one is freed.
broken = False


def _after_fork() -> None:
    global broken
    broken = broken or bool(channels)


def check() -> None:
    if broken:
        raise RuntimeError(
            "this process was forked while a genpin client was in use, which gRPC does not survive: "
            "make no call before the fork, or start processes with 'spawn'"
        )


os.register_at_fork(after_in_child=_after_fork)
