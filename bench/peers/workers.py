"""Processes that each build and measure one design at a time."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor


def process_pool(jobs: int) -> tuple[ProcessPoolExecutor, int]:
    """Also returns the threads that each job may use."""
    pool = ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"))
    # More than a fair share, since some designs are done long before the others.
    return pool, max(1, 2 * len(os.sched_getaffinity(0)) // jobs)
