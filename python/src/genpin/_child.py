"""An object that lives in a new interpreter, which inherits nothing but the environment and sys.path.

A fork, or a pickled function, would bring along whatever model the caller holds.
"""

import json
import os
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
import weakref
from multiprocessing.connection import Connection, Pipe
from typing import Any

_START = "import json, sys; sys.path[:] = json.loads(sys.argv[1]); import genpin._child as it; it.serve()"
_HUNG_UP = EOFError, ConnectionError, pickle.UnpicklingError

is_child = False


class ChildTraceback(Exception):
    """Where an error arose in the other process."""


def _send(pipe: Connection, value: object) -> None:
    """This protocol writes arrays and bytes straight to the pipe, and reads them into place."""
    with open(pipe.fileno(), "wb", closefd=False) as file:
        pickle.dump(value, file, protocol=5)


def _receive(pipe: Connection) -> Any:
    with open(pipe.fileno(), "rb", closefd=False) as file:
        return pickle.load(file)


def _end(owner: int, process: subprocess.Popen[bytes], pipe: Connection, scratch: str) -> None:
    pipe.close()
    if os.getpid() == owner:  # A fork of the owner must leave it running.
        process.kill()
        process.wait()
        shutil.rmtree(scratch, ignore_errors=True)


class Child:
    """Holds `make(*args)`. It is for one thread at a time, and ends with its last reference."""

    def __init__(self, make: type, *args: Any) -> None:
        if is_child:
            raise RuntimeError(
                "a checkpoint's code uses genpin.seal while it is imported or run: move the training and the "
                'export under `if __name__ == "__main__":`'
            )
        self._pipe, theirs = Pipe()
        # In an empty directory, a relative path cannot reach a file that the checkpoint lacks.
        scratch = tempfile.mkdtemp(prefix="genpin-")
        path = json.dumps([os.path.abspath(entry) for entry in sys.path])
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-u", "-c", _START, path, str(theirs.fileno())],
                stdin=subprocess.DEVNULL,
                cwd=scratch,
                pass_fds=[theirs.fileno()],
            )
        self.close = weakref.finalize(self, _end, os.getpid(), self._process, self._pipe, scratch)
        try:
            self._exchange((make, args))
        except BaseException:
            self.close()
            raise

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    def call(self, method: str, *args: Any) -> Any:
        return self._exchange((method, args))

    def _exchange(self, request: object) -> Any:
        message = pickle.dumps(
            request
        )  # in full, so that what the child cannot read leaves nothing in the pipe
        try:
            _send(self._pipe, message)
            result, error, trace = _receive(self._pipe)
        except BaseException as failure:
            has_ended = self._pipe.closed or isinstance(failure, _HUNG_UP)
            self.close()  # After an interrupt, this call's reply would answer the next.
            if not has_ended:
                raise
            raise RuntimeError(
                f"the process that holds the model ended with status {self._process.returncode}: "
                "see what it printed, and whether memory holds another copy of the model"
            ) from None
        if error is not None:
            raise error from ChildTraceback("\n" + trace)
        return result


def _portable(error: BaseException) -> Exception:
    """The caller may lack the class of any other error, or of its arguments."""
    is_plain = all(type(it) in (str, int) for it in error.args)
    if isinstance(error, Exception) and type(error).__module__ == "builtins" and is_plain:
        return error
    if isinstance(error, KeyError):
        return KeyError(str(error))
    return RuntimeError(f"{type(error).__name__}: {error}")


def serve() -> None:
    global is_child
    is_child = True
    pipe, scratch, held = Connection(int(sys.argv[2])), os.getcwd(), None
    del sys.argv[1:]
    os.set_inheritable(pipe.fileno(), False)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The caller decides what an interrupt ends.
    try:
        while True:
            message, result = _receive(pipe), None
            try:
                what, args = pickle.loads(message)
                if held is None:
                    held = what(*args)
                else:
                    result = getattr(held, what)(*args)
                reply: object = result, None, ""
            except (Exception, SystemExit) as error:
                reply = None, _portable(error), traceback.format_exc()
            _send(pipe, reply)
    except _HUNG_UP:  # The caller has died.
        shutil.rmtree(scratch, ignore_errors=True)
        os._exit(0)
