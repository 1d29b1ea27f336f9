"""The files outside a checkpoint that its code reads. Each must be as it was when the trainer finished."""

import os
import site
import sys
from collections.abc import Iterable
from pathlib import Path
from types import FrameType
from typing import Any

from genpin._checkpoint_files import MANIFEST, Manifest, sha256_of, stamp_of

_SYSTEM = "/dev/", "/etc/", "/proc/", "/sys/", "/usr/lib/", "/usr/share/"
_CODE = ".py", ".pyc", ".so"
_ABOUT_CODE = "__pycache__", ".dist-info", ".egg-info"  # folders
_REMEDY = (
    "Save it in the checkpoint's directory. If it is an item's own input or a cache, name it or its "
    "directory in finish_checkpoint's may_read"
)


def _installed() -> list[str]:
    """Where Python and its packages lie. Not all of a prefix, which may be a project's or a user's folder."""
    prefixes = {sys.prefix, sys.base_prefix}
    folders = [os.path.join(prefix, name) for prefix in prefixes for name in ("lib", "share", "ssl", "etc")]
    archives = filter(os.path.isfile, sys.path)
    return [*folders, *site.getsitepackages(), site.getusersitepackages(), *archives]


class _Places:
    """Some files and directories, with all that lies in those."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._paths = {form(path) for path in paths for form in (os.path.abspath, os.path.realpath)}

    def add(self, path: str) -> None:
        self._paths.add(path)

    def __contains__(self, path: str) -> bool:
        while path not in self._paths:
            parent = os.path.dirname(path)
            if parent == path:
                return False
            path = parent
        return True


def is_of_the_system(path: str) -> bool:
    """Teams keep data in /dev/shm."""
    return path.startswith(_SYSTEM) and not path.startswith("/dev/shm/")


def _shared_ending(one: str, other: str) -> int:
    """How many names two paths end in alike."""
    return len(os.path.commonprefix([one.split(os.sep)[::-1], other.split(os.sep)[::-1]]))


def is_unchanged(path: str, digest: str) -> bool:
    return os.path.isfile(path) and sha256_of(Path(path)) == digest


class OutsideFiles:
    """Notes what Python opens in this process from now on, but not what compiled code opens itself."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._due = manifest.outside_files
        self._installed = _Places(_installed())
        covered = [str(directory / name) for name in (str(MANIFEST), *manifest.files)]
        self._exempt = _Places([*_installed(), *covered, *manifest.may_read, os.getcwd()])
        self._stamps: dict[str, tuple[int, ...] | None] = {}  # of those that were read, once they are checked
        self._matched = set[str]()  # the digests of those
        self._sought = set[str]()  # recorded files that the code has looked for in vain
        if gone := {path for path in self._due if not os.path.isfile(path)}:
            self._note_looks_for(gone)
        sys.addaudithook(self._note)

    def allow(self, path: Path) -> None:
        self._exempt.add(str(path))

    def digests(self) -> dict[str, str]:
        return {path: sha256_of(Path(path)) for path in sorted(self._stamps) if os.path.isfile(path)}

    def check(self) -> None:
        """Reads only the files that were touched since the last check."""
        for path, checked in list(self._stamps.items()):
            if not os.path.isfile(path):
                if path in self._due:
                    raise ValueError(f"{path} is missing, and the checkpoint's code reads it. {_REMEDY}")
                del self._stamps[path]
            elif (stamp := stamp_of(Path(path))) != checked:
                self._check_content(path)
                self._stamps[path] = stamp
        for path in sorted(self._sought):
            if self._due[path] not in self._matched:
                raise ValueError(f"{path} is missing, and the checkpoint's code looks for it. {_REMEDY}")

    def _check_content(self, path: str) -> None:
        name = os.path.basename(path)
        # Another machine may keep the same file elsewhere.
        alike = [path] if path in self._due else [it for it in self._due if os.path.basename(it) == name]
        if not alike:
            raise ValueError(
                f"the checkpoint's code reads {path}, which it did not read for the trainer, so nothing "
                f"shows that the file belongs to this model. {_REMEDY}"
            )
        nearest = max(_shared_ending(path, it) for it in alike)
        digest = sha256_of(Path(path))
        if digest not in (self._due[it] for it in alike if _shared_ending(path, it) == nearest):
            raise ValueError(
                f"{path} has changed since the trainer finished, and the checkpoint's code reads it. "
                f"{_REMEDY}"
            )
        self._matched.add(digest)

    def _note_looks_for(self, gone: set[str]) -> None:
        """A job need not have files that it never asks for. `exists` and its like raise no audit event."""
        plain_stat = os.stat

        def stat(path: Any, **options: Any) -> os.stat_result:
            try:
                return plain_stat(path, **options)
            except (FileNotFoundError, NotADirectoryError):
                self._sought.update(gone & {os.path.abspath(os.fsdecode(path))})
                raise

        for able in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks:
            if plain_stat in able:
                able.add(stat)
        os.stat = stat

    def _note(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "open" and not isinstance(args[0], int):
            self._note_open(os.path.abspath(os.fsdecode(args[0])), args[2])
        elif event in ("tempfile.mkstemp", "tempfile.mkdtemp"):
            self._exempt.add(os.path.abspath(os.fsdecode(args[0])))

    def _note_open(self, path: str, flags: int) -> None:
        if flags & (os.O_TRUNC | os.O_EXCL) and path not in self._due:  # All that it holds is this process's.
            self._exempt.add(path)
        is_code = path.endswith(_CODE) or any(part.endswith(_ABOUT_CODE) for part in path.split(os.sep))
        is_exempt = is_code or is_of_the_system(path) or path in self._exempt
        if not (flags & os.O_WRONLY or is_exempt or self._is_importing_a_package()):
            self._stamps.setdefault(path, None)

    def _is_importing_a_package(self) -> bool:
        """Many read their settings then. The team's own modules are not installed, and may read a table."""
        frame: FrameType | None = sys._getframe()
        while frame is not None and frame.f_code.co_name != "<module>":
            frame = frame.f_back
        return frame is not None and frame.f_code.co_filename in self._installed
