"""A checkpoint's directory, and the manifest of its files. docs/reference/seals.md defines both."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from hashlib import sha256
from pathlib import Path

OWN = Path("genpin")  # the folder that finish_checkpoint adds
MANIFEST = OWN / "checkpoint.json"
CODE = OWN / "code.py"
LOADS_DIFFER = OWN / "loads_differ.txt"  # there if load leaves some weights to chance
_FORMAT = 1


def sha256_of(path: Path) -> str:
    digest = sha256()
    with path.open("rb") as file:
        while piece := file.read(1 << 20):
            digest.update(piece)
    return digest.hexdigest()


def stamp_of(path: Path) -> tuple[int, ...]:
    """It changes when the file does."""
    status = path.stat()
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _raise(error: OSError) -> None:
    raise error


def file_names(directory: Path) -> list[str]:
    """Without what editors, file systems and Python leave behind."""
    names = []
    for folder, folders, files in os.walk(directory, onerror=_raise, followlinks=True):
        folders[:] = [name for name in folders if not name.startswith(".") and name != "__pycache__"]
        names += [Path(folder, name).relative_to(directory) for name in files if not name.startswith(".")]
    return sorted(name.as_posix() for name in names if name != MANIFEST)


def digests_of(directory: Path, names: list[str]) -> dict[str, str]:
    with ThreadPoolExecutor(8) as pool:
        return dict(zip(names, pool.map(sha256_of, (directory / name for name in names))))


@dataclass(frozen=True)
class Manifest:
    module: str  # the name under which the trainer imported the code
    id_column: str | None
    same_items_as: str | None  # the id of an earlier export
    files: dict[str, str]
    outside_files: dict[str, str] = field(default_factory=dict)  # that the code read for the trainer
    may_read: list[str] = field(default_factory=list)  # besides, whatever they hold

    @property
    def text(self) -> str:
        fields = {name: value for name, value in asdict(self).items() if value not in ({}, [])}
        return json.dumps({"format": _FORMAT} | fields, indent=1) + "\n"

    @property
    def checkpoint_id(self) -> str:
        return self.same_items_as or sha256(self.text.encode()).hexdigest()

    @staticmethod
    def read(directory: Path) -> "Manifest":
        path = directory / MANIFEST
        if not path.exists():
            raise FileNotFoundError(
                f"{path} is missing: have the trainer call seal.finish_checkpoint, and copy all of the "
                "directory to a local or mounted file system"
            )
        try:
            fields = json.loads(path.read_bytes())
            if (found := fields.pop("format")) == _FORMAT:
                return Manifest(**fields)
        except (ValueError, KeyError, TypeError, AttributeError) as error:
            raise ValueError(f"{path} is damaged: copy the checkpoint again") from error
        raise ValueError(f"{path} has format {found}, and this package reads {_FORMAT}: upgrade it")


class Watch:
    """Fails unless a directory has just the files of its manifest."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._directory, self._due = directory, manifest.files
        self._stamps: dict[str, tuple[int, ...]] = {}

    def check_all(self) -> None:
        self._stamps = {}
        self.check()

    def check(self) -> None:
        """Reads only the files that were touched since the last check."""
        stamps = {name: stamp_of(self._directory / name) for name in file_names(self._directory)}
        self._refuse(self._due.keys() - stamps.keys(), "is missing")
        self._refuse(stamps.keys() - self._due.keys(), "was added")
        if touched := [name for name in stamps if stamps[name] != self._stamps.get(name)]:
            found = digests_of(self._directory, touched)
            self._refuse({name for name in touched if found[name] != self._due[name]}, "has changed")
        self._stamps = stamps

    def _refuse(self, names: set[str], fault: str) -> None:
        if names:
            raise ValueError(
                f"{self._directory} is not the checkpoint that the trainer finished, since {min(names)} "
                f"{fault}: give each checkpoint a directory of its own, copy it whole, and write nothing "
                "more there"
            )
