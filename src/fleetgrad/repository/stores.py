"""Object stores with an atomic create-if-absent: a directory, and any S3-compatible service."""

import contextlib
import os
import re
import tempfile
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote

from fleetgrad.durability import create_directory_durably, sync_path
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import UnreachableRepositoryError

_SCHEME_PATTERN = re.compile(r"([A-Za-z][A-Za-z0-9+.-]*):/|(s3):", re.IGNORECASE)
_S3_PATTERN = re.compile(r"//([A-Za-z0-9][\w.-]*)((?:/(?!\.\.?(?:/|$))[\w.=+-]+)*)/*", re.ASCII)
_S3_PREFIX = "s3://"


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
    return not url.startswith(_S3_PREFIX)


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
    return f"{_S3_PREFIX}{match[1]}{match[2]}"


def open_store(url: str) -> Store:
    """No I/O happens until the first call of a method."""
    url = normalize_url(url)
    return DirectoryStore(url) if is_directory_url(url) else S3Store(url)


@contextlib.contextmanager
def _report_errors(url: str, *error_types: type[Exception]) -> Iterator[None]:
    try:
        yield
    except error_types as error:
        cause = " ".join(str(error).partition("\n\nDebug source")[0].split())
        raise UnreachableRepositoryError(f"repository={url} is unreachable: {cause}") from error


class DirectoryStore:
    """obstore's local store calls no `fsync`. `link` is atomic, and fails if its target exists."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._root = Path(url)

    def create_object(self, key: str, data: bytes) -> bool:
        path = self._root / key
        with _report_errors(self.url, OSError):
            if path.parent != self._root:
                self._root.stat()  # only a top-level object creates the root, which may be an absent mount
            create_directory_durably(path.parent)
            with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".partial-") as file:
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


class S3Store:
    """obstore reads the endpoint, the region and the credentials from the standard `AWS_*` variables."""

    def __init__(self, url: str) -> None:
        import obstore.exceptions
        import obstore.store

        self.url = url
        self._error_types = (obstore.exceptions.BaseError, OSError, ValueError)
        self._conflict_type = obstore.exceptions.AlreadyExistsError
        bucket, _, prefix = url.removeprefix(_S3_PREFIX).partition("/")
        with _report_errors(url, *self._error_types):
            self._store = obstore.store.S3Store(
                bucket,
                prefix=prefix or None,
                # Only an explicit http:// endpoint is plain text, and objects are encrypted.
                client_options={"allow_http": True, "connect_timeout": "3s", "timeout": "30s"},
                retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=10)},
            )

    def create_object(self, key: str, data: bytes) -> bool:
        with _report_errors(self.url, *self._error_types), contextlib.suppress(self._conflict_type):
            self._store.put(key, data, mode="create", use_multipart=False)
            return True
        if not self.has_object(key):  # status 409 means a concurrent write, which may yet fail
            raise UnreachableRepositoryError(f"repository={self.url} has a write of {key} in progress")
        return False

    def read_object(self, key: str) -> bytes | None:
        with _report_errors(self.url, *self._error_types), contextlib.suppress(FileNotFoundError):
            return bytes(self._store.get(key).bytes())
        return None

    def has_object(self, key: str) -> bool:
        with _report_errors(self.url, *self._error_types), contextlib.suppress(FileNotFoundError):
            self._store.head(key)
            return True
        return False

    def sync_object(self, key: str) -> None:
        """S3 shows an object only once it is durable."""

    def list_names(self, prefix: str) -> list[str]:
        with _report_errors(self.url, *self._error_types):
            result = self._store.list_with_delimiter(prefix or None)
        paths = [*result["common_prefixes"], *(metadata["path"] for metadata in result["objects"])]
        return [path.rpartition("/")[2] for path in paths if path]
