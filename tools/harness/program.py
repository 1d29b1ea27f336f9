"""Runs the genpin program."""

import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

ROOT = Path(__file__).resolve().parents[2]
OWN_BUILD = ROOT / "build/bin/genpin"
GENPIN = Path(os.environ.get("GENPIN", OWN_BUILD))
# Local runs hold no cloud credentials, and must never ask a cloud for any.
ENVIRONMENT = os.environ | {"AWS_EC2_METADATA_DISABLED": "true"}

T = TypeVar("T")


class CommandError(RuntimeError):
    """A command that had to succeed did not."""


class RolloutError(CommandError):
    """That command was `publish` or `rollback`."""


def start(*args: object, build: Path | None = None) -> subprocess.Popen[str]:
    """Starts `genpin ARGS` with its output captured."""
    command = [str(arg) for arg in (build or GENPIN, *args)]
    return subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env=ENVIRONMENT,
    )


def finish(
    process: subprocess.Popen[str], check: bool = True, timeout: float = 900
) -> subprocess.CompletedProcess[str]:
    """Waits for a started command, and kills it if it outlasts `timeout` seconds."""
    try:
        stdout, stderr = process.communicate(timeout=timeout)
    except subprocess.TimeoutExpired:
        process.kill()
        stdout, stderr = process.communicate()
        raise CommandError(f"{process.args!r} took over {timeout} s:\n{stderr}") from None
    if check and process.returncode != 0:
        raise CommandError(f"{process.args!r} exited with {process.returncode}:\n{stderr}")
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def genpin(*args: object, check: bool = True, timeout: float = 900) -> subprocess.CompletedProcess[str]:
    """Runs `genpin ARGS` to its end."""
    return finish(start(*args), check, timeout)


def wait_until(condition: Callable[[], T | None], what: str, timeout: float = 120) -> T:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {what}")
        time.sleep(0.1)
    return value
