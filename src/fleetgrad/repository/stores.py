"""Object stores with an atomic create-if-absent: a directory, and any S3-compatible service."""

import contextlib
import os
import re
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote

from fleetgrad.durability import create_directory_durably, sync_path
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import UnreachableRepositoryError
from fleetgrad.repository.objects import DESCRIPTOR_KEY
from fleetgrad.repository.s3_store import S3_PREFIX, S3Store

_SCHEME_PATTERN = re.compile(r"([A-Za-z][A-Za-z0-9+.-]*):/|(s3):", re.IGNORECASE)
_S3_PATTERN = re.compile(r"//([A-Za-z0-9][\w.-]*)((?:/(?!\.\.?(?:/|$))[\w.=+-]+)*)/*", re.ASCII)


class Store(Protocol):
    """Each method raises `UnreachableRepositoryError`. Reads reflect all completed writes."""

    url: str

    def create_object(self, key: str, data: bytes) -> bool:
        """Store `data` unless `key` exists, and return whether it was absent. The object is then durable."""

    def read_object(self, key: str) -> bytes | None: ...

    def has_object(self, key: str) -> bool: ...

    def sync_object(self, key: str) -> None:
        """Make an object durable whose writer may have crashed before `create_object` returned."""

    def list_names(self, prefix: str) -> list[str]:
        """Return the names of the objects and prefixes directly below `prefix`, in any order."""


def is_url(text: str) -> bool:
    """Return whether `text` starts with a scheme, and so must not be used as a local path."""
    return _SCHEME_PATTERN.match(text.strip()) is not None


def is_directory_url(url: str) -> bool:
    """`url` is a result of `normalize_url`."""
    return not url.startswith(S3_PREFIX)


def normalize_url(text: str) -> str:
    """Return an absolute path or `s3://BUCKET/PREFIX`. Errors omit `text`, which may hold credentials."""
    if not (text := text.strip()):
        raise InputError("the repository URL is empty; expected a directory or s3://BUCKET/PREFIX")
    if (match := _SCHEME_PATTERN.match(text)) is None:
        return os.path.abspath(os.path.expanduser(text))
    scheme, remainder = (match[1] or match[2]).lower(), text.partition(":")[2]
    if scheme == "file":
        if not remainder.startswith("///"):
            raise InputError("a repository URL with scheme='file' must be file:///ABSOLUTE/PATH")
        return os.path.abspath(unquote(remainder[2:]))
    if scheme != "s3":
        raise InputError(f"the repository URL has {scheme=}; expected a directory or s3://BUCKET/PREFIX")
    if (match := _S3_PATTERN.fullmatch(remainder)) is None:
        raise InputError(
            "the repository URL must be s3://BUCKET/PREFIX, of letters, digits and '._-=+'; pass the rest in "
            "AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        )
    return f"{S3_PREFIX}{match[1]}{match[2]}"


def open_store(url: str) -> Store:
    """No I/O happens until the first call of a method."""
    url = normalize_url(url)
    return DirectoryStore(url) if is_directory_url(url) else S3Store(url)


@contextlib.contextmanager
def _report_errors(url: str, *error_types: type[Exception]) -> Iterator[None]:
    try:
        yield
    except error_types as error:
        raise UnreachableRepositoryError(f"repository={url} is unreachable: {error}") from error


class DirectoryStore:
    """obstore's local store calls no `fsync`. `link` is atomic, and fails if its target exists."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._root = Path(url)

    def _share_path(self, path: Path, descriptor: os.stat_result) -> None:
        """Let every user who may enter the root read `path`, whether by owner, group or ACL."""
        mode = 0o755 if path.is_dir() else 0o644
        with contextlib.suppress(PermissionError):  # the writer may be outside the group
            os.chown(path, -1, descriptor.st_gid, follow_symlinks=False)
            mode |= self._root.stat().st_mode & (stat.S_ISGID | stat.S_IWGRP) if path.is_dir() else 0
        with contextlib.suppress(PermissionError):  # a mount may have fixed modes
            path.chmod(mode)

    def _inherit_access(self, path: Path, writer_uid: int) -> None:
        """Replicas must be able to read the fence of another user. Paths of other writers stay unchanged."""
        with contextlib.suppress(FileNotFoundError):
            descriptor = (self._root / DESCRIPTOR_KEY).stat()
            if path.stat().st_uid != writer_uid:
                return
            if is_shared := descriptor.st_mode & (stat.S_IRGRP | stat.S_IROTH):
                self._share_path(path, descriptor)
            if writer_uid != descriptor.st_uid:
                try:
                    os.chown(path, descriptor.st_uid, descriptor.st_gid, follow_symlinks=False)
                except PermissionError as error:
                    if not is_shared:
                        raise PermissionError(
                            f"only its owner, uid={descriptor.st_uid}, or root may write it"
                        ) from error

    def create_object(self, key: str, data: bytes) -> bool:
        path = self._root / key
        with _report_errors(self.url, OSError):
            if path.parent == self._root:  # no other object creates the root, which may be an absent mount
                create_directory_durably(self._root)
            with tempfile.NamedTemporaryFile(dir=self._root, prefix=".partial-") as file:
                writer_uid = os.fstat(file.fileno()).st_uid  # a mount may map the process's uid
                self._inherit_access(Path(file.name), writer_uid)
                for directory in reversed(Path(key).parents[:-1]):
                    create_directory_durably(self._root / directory, creates_parents=False)
                    self._inherit_access(self._root / directory, writer_uid)
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
                try:
                    os.link(file.name, path)
                except FileExistsError:
                    is_created = False
                else:
                    is_created = True
        self.sync_object(key)
        return is_created

    def read_object(self, key: str) -> bytes | None:
        with _report_errors(self.url, OSError), contextlib.suppress(FileNotFoundError):
            return (self._root / key).read_bytes()
        return None

    def has_object(self, key: str) -> bool:
        with _report_errors(self.url, OSError):
            return (self._root / key).exists()

    def sync_object(self, key: str) -> None:
        with _report_errors(self.url, OSError):
            for parent in Path(key).parents:
                sync_path(self._root / parent)

    def list_names(self, prefix: str) -> list[str]:
        with _report_errors(self.url, OSError), contextlib.suppress(FileNotFoundError):
            names = os.listdir(self._root / prefix)
            return [name for name in names if not name.startswith(".partial-") and name != "lost+found"]
        return []
