"""The files outside a checkpoint that its code reads. Each must be as it was when the trainer finished."""

import os
import site
import sys
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from types import FrameType
from typing import Any

from genpin._checkpoint_files import MANIFEST, Manifest, sha256_of, stamp_of

_SYSTEM = "/dev/", "/etc/", "/proc/", "/sys/", "/usr/lib/", "/usr/share/"
_CODE = ".py", ".pyc", ".so"
_ABOUT_CODE = "__pycache__", ".dist-info", ".egg-info"  # folders
_SEARCHING_FOR_CODE = "importlib", "_frozen_importlib", "pkgutil", "pkg_resources"  # modules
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


class _SharedPaths:
    """A set to which this process's forks can add too, as the workers of a data loader are.

    It only grows, since a fork reports each path just once.
    """

    def __init__(self) -> None:
        self._paths = set[str]()
        self._owner = os.getpid()
        self._from_forks = tempfile.TemporaryFile("a+b", buffering=0)  # noqa: SIM115
        self._taken = 0  # bytes of that

    def add(self, path: str) -> None:
        if path not in self._paths and os.getpid() != self._owner:
            self._from_forks.write(os.fsencode(path) + b"\0")
        self._paths.add(path)

    def sorted(self) -> list[str]:
        descriptor = self._from_forks.fileno()
        for path in os.pread(descriptor, os.fstat(descriptor).st_size - self._taken, self._taken).split(
            b"\0"
        )[:-1]:
            self._paths.add(os.fsdecode(path))
            self._taken += len(path) + 1
        return sorted(self._paths)


class _Gone:
    """The recorded files that are not there, by the paths at which code would find that out."""

    def __init__(self, recorded: Iterable[str]) -> None:
        self.by_probe: dict[str, list[str]] = {}
        self.by_listing: dict[str, list[str]] = {}
        for file in recorded:
            path, is_gone = file, not os.path.isfile(file)
            while is_gone:
                self.by_probe.setdefault(path, []).append(file)
                path = os.path.dirname(path)
                self.by_listing.setdefault(path, []).append(file)
                is_gone = not os.path.isdir(path)


def is_of_the_system(path: str) -> bool:
    """Teams keep data in /dev/shm."""
    return path.startswith(_SYSTEM) and not path.startswith("/dev/shm/")


def _shared_ending(one: str, other: str) -> int:
    """How many names two paths end in alike."""
    return len(os.path.commonprefix([one.split(os.sep)[::-1], other.split(os.sep)[::-1]]))


def is_unchanged(path: str, digest: str) -> bool:
    return os.path.isfile(path) and sha256_of(Path(path)) == digest


class OutsideFiles:
    """Notes what Python opens from now on, here and in forks, but not what compiled code opens itself."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._due = manifest.outside_files
        self._installed = _Places(_installed())
        covered = [str(directory / name) for name in (str(MANIFEST), *manifest.files)]
        self._exempt = _Places([*_installed(), *covered, *manifest.may_read, os.getcwd()])
        self._read = _SharedPaths()
        self._stamps: dict[str, tuple[int, ...]] = {}  # of those, once they are checked
        self._matched = set[str]()  # the digests of those
        self._gone = _Gone(self._due)
        self._sought = _SharedPaths()  # of those; a job need not have files that it never asks for
        if self._gone.by_probe:
            self._note_probes()
        sys.addaudithook(self._note)

    def allow(self, path: Path) -> None:
        self._exempt.add(str(path))

    def digests(self) -> dict[str, str]:
        return {path: sha256_of(Path(path)) for path in self._read.sorted() if os.path.isfile(path)}

    def check(self) -> None:
        """Reads only the files that were touched since the last check."""
        for path in self._read.sorted():
            if not os.path.isfile(path):
                if path in self._due:
                    raise ValueError(f"{path} is missing, and the checkpoint's code reads it. {_REMEDY}")
            elif (stamp := stamp_of(Path(path))) != self._stamps.get(path):
                self._check_content(path)
                self._stamps[path] = stamp
        for path in self._sought.sorted():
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

    def _note_probes(self) -> None:
        """`exists` and its like raise no audit event."""
        plain_stat, plain_access = os.stat, os.access

        def stat(path: Any, **options: Any) -> os.stat_result:
            try:
                return plain_stat(path, **options)
            except (FileNotFoundError, NotADirectoryError):
                self._note_look(self._gone.by_probe, path, sys._getframe(1))
                raise

        def access(path: Any, mode: int, **options: Any) -> bool:
            self._note_look(self._gone.by_probe, path, sys._getframe(1))
            return plain_access(path, mode, **options)

        tables = os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids
        for able in tables:
            able.update(own for plain, own in ((plain_stat, stat), (plain_access, access)) if plain in able)
        os.stat, os.access = stat, access

    def _note_look(self, missed: Mapping[str, list[str]], where: Any, caller: FrameType) -> None:
        if not isinstance(where, str | bytes | os.PathLike):
            return
        gone = missed.get(os.path.abspath(os.fsdecode(where)), ())
        if gone and not caller.f_globals.get("__name__", "").startswith(_SEARCHING_FOR_CODE):
            for path in gone:
                self._sought.add(path)

    def _note(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "open" and not isinstance(args[0], int):
            self._note_open(os.path.abspath(os.fsdecode(args[0])), args[2])
        elif event in ("os.listdir", "os.scandir"):
            self._note_look(self._gone.by_listing, args[0], sys._getframe().f_back or sys._getframe())
        elif event in ("tempfile.mkstemp", "tempfile.mkdtemp"):
            self._exempt.add(os.path.abspath(os.fsdecode(args[0])))

    def _note_open(self, path: str, flags: int) -> None:
        if flags & (os.O_TRUNC | os.O_EXCL) and path not in self._due:  # All that it holds is this process's.
            self._exempt.add(path)
        is_code = path.endswith(_CODE) or any(part.endswith(_ABOUT_CODE) for part in path.split(os.sep))
        is_exempt = is_code or is_of_the_system(path) or path in self._exempt
        if not (flags & os.O_WRONLY or is_exempt or self._is_importing_a_package()):
            self._read.add(path)

    def _is_importing_a_package(self) -> bool:
        """Many read their settings then. The team's own modules are not installed, and may read a table."""
        frame: FrameType | None = sys._getframe()
        while frame is not None and frame.f_code.co_name != "<module>":
            frame = frame.f_back
        return frame is not None and frame.f_code.co_filename in self._installed
