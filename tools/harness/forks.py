"""Spreads work over all cores, in processes that share the caller's memory."""

import multiprocessing
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

from threadpoolctl import threadpool_limits

T = TypeVar("T")
R = TypeVar("R")
_work: tuple[Callable[[Any], Any], Sequence[Any]]


def map_in_forks(function: Callable[[T], R], tasks: Sequence[T]) -> Iterator[R]:
    """Only the results are pickled. A process that has used gRPC must go through `in_new_process`."""
    workers = max(1, min(len(os.sched_getaffinity(0)), len(tasks)))
    with ProcessPoolExecutor(workers, multiprocessing.get_context("fork"), _begin, (function, tasks)) as pool:
        yield from pool.map(_do, range(len(tasks)))


def in_new_process(function: Callable[..., R], *args: object) -> R:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *args).result()


def _begin(function: Callable[[Any], Any], tasks: Sequence[Any]) -> None:
    global _work
    _work = function, tasks
    threadpool_limits(1)


def _do(number: int) -> Any:
    function, tasks = _work
    return function(tasks[number])
