"""An S3-compatible service as a `stores.Store`.

Invariants: a transfer that makes progress finishes, and every failure is an `UnreachableRepositoryError`
with its cause and without a secret. See journal/decisions/store-timeouts.md.
"""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from datetime import timedelta
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fleetgrad.repository.errors import UnreachableRepositoryError

if TYPE_CHECKING:
    import obstore.store

S3_PREFIX = "s3://"
_STALL_SECONDS = 30.0
_CONNECT_SECONDS = 20.0
"""Includes the name lookup, which takes 5 s for each silent name server."""
_MIN_UPLOAD_BYTES_PER_SECOND = 1000
_RETRY_COUNT, _MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 6, 0.5, 2.0
_TOKEN_PATTERN, _ENDPOINT_PATTERN = r"[^\x00-\x1f\x7f]*", r"(?i)(https?://[^\s\"']+)?"
_VARIABLE_PATTERNS = {
    **dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"), _TOKEN_PATTERN),
    **dict.fromkeys(("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT"), _ENDPOINT_PATTERN),
    **dict.fromkeys(("AWS_REGION", "AWS_DEFAULT_REGION"), r"[^\s\"']*"),
}
_CAUSE_PATTERN = re.compile(
    r'TimedOut|InvalidCertificate\( \w+|InvalidMessage|"[^"]*(?:refused|lookup|reset)[^"]*"'
)
"""Finds the cause of a failed connection, which only the debug text of obstore's errors has."""


def _check_variables() -> None:
    """The messages omit the values, which are secret."""
    for name, pattern in _VARIABLE_PATTERNS.items():
        if not re.fullmatch(pattern, os.environ.get(name, "")):
            expected = "an http:// or https:// URL" if pattern == _ENDPOINT_PATTERN else "one line"
            raise ValueError(f"{name} must be {expected}, without quotes or a trailing newline")


def _describe_error(error: BaseException) -> str:
    summary, _, details = " ".join(str(error).split()).partition(" Debug source:")
    if "HttpError" in details and (match := _CAUSE_PATTERN.search(details)):
        summary += ": " + match[0].strip('"').replace("( ", " ")
    for name in ("AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):  # a store's error can quote the request
        if len(secret := os.environ.get(name, "")) >= 8:
            summary = summary.replace(secret, name)
    return re.sub(r"://[^/\s]*@", "://", summary)


def _is_connection_lost(error: UnreachableRepositoryError) -> bool:
    """obstore does not repeat a conditional write then. A store may close a connection after a conflict."""
    return "HTTP error" in str(error) and not re.search(r"TimedOut|after \d+ retries", str(error))


class S3Store:
    """obstore reads the endpoint, the region and the credentials from the standard `AWS_*` variables."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._upload_seconds = _STALL_SECONDS
        """The longest timeout that an upload has needed."""
        self._upload_clients: dict[float, obstore.store.S3Store] = {}

    @contextlib.contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            # A panic of obstore's native code derives from `BaseException`, and its type has no module.
            if not isinstance(error, Exception) and type(error).__name__ != "PanicException":
                raise
            message = f"repository={self.url} is unreachable: {_describe_error(error)}"
            raise UnreachableRepositoryError(message) from None

    def _create_client(self, **timeouts: timedelta) -> "obstore.store.S3Store":
        import obstore.store

        _check_variables()
        bucket, _, prefix = self.url.removeprefix(S3_PREFIX).partition("/")
        # Only an explicit http:// endpoint is plain text, and objects are encrypted.
        options: Any = {
            "allow_http": True,
            "connect_timeout": timedelta(seconds=_CONNECT_SECONDS),
            **timeouts,
        }
        if authority_path := os.environ.get("AWS_CA_BUNDLE"):
            options["root_certificate"] = Path(authority_path).read_bytes()
        return obstore.store.S3Store(
            bucket,
            prefix=prefix or None,
            checksum_algorithm="SHA256",  # Object Lock requires one
            client_options=options,
            retry_config={
                "max_retries": _RETRY_COUNT,
                "retry_timeout": timedelta(seconds=_RETRY_COUNT * _MAX_RETRY_SECONDS),
                "backoff": {
                    "init_backoff": timedelta(seconds=_MIN_RETRY_SECONDS),
                    "max_backoff": timedelta(seconds=_MAX_RETRY_SECONDS),
                    "base": 3,
                },
            },
        )

    @cached_property
    def _read_client(self) -> "obstore.store.S3Store":
        with self._report_errors():
            stall_timeout = timedelta(seconds=_STALL_SECONDS)
            return self._create_client(read_timeout=stall_timeout, timeout=timedelta(days=30))

    def _upload_object(self, key: str, data: bytes) -> bool:
        """Return False if the store reports a conflict, or if a write that timed out has taken effect.

        obstore cannot see an upload's progress, so the timeout doubles while the store answers reads.
        """
        from obstore.exceptions import AlreadyExistsError

        needed_seconds = len(data) / _MIN_UPLOAD_BYTES_PER_SECOND
        while True:
            seconds = self._upload_seconds if needed_seconds > _STALL_SECONDS else _STALL_SECONDS
            start_time = time.monotonic()
            try:
                with self._report_errors(), contextlib.suppress(AlreadyExistsError):
                    if seconds not in self._upload_clients:
                        self._upload_clients[seconds] = self._create_client(
                            timeout=timedelta(seconds=seconds)
                        )
                    self._upload_clients[seconds].put(key, data, mode="create", use_multipart=False)
                    return True
                return False
            except UnreachableRepositoryError:
                if time.monotonic() - start_time < seconds or seconds >= needed_seconds:
                    raise
            if self.has_object(key):
                return False
            self._upload_seconds = 2 * seconds

    def create_object(self, key: str, data: bytes) -> bool:
        last_error = UnreachableRepositoryError(f"repository={self.url} has a write of {key} in progress")
        for _ in range(_RETRY_COUNT):
            try:
                if self._upload_object(key, data):
                    return True
            except UnreachableRepositoryError as error:
                if not _is_connection_lost(error):
                    raise
                last_error = error
            if self.has_object(key):  # status 409 means a concurrent write, which may yet fail
                return False
            time.sleep(_MIN_RETRY_SECONDS)
        raise last_error

    def read_object(self, key: str) -> bytes | None:
        client = self._read_client
        with self._report_errors(), contextlib.suppress(FileNotFoundError):
            return bytes(client.get(key).bytes())
        return None

    def has_object(self, key: str) -> bool:
        client = self._read_client
        with self._report_errors(), contextlib.suppress(FileNotFoundError):
            client.get(key)  # the body is not read; a failed HEAD request would lack the error's code
            return True
        return False

    def sync_object(self, key: str) -> None:
        """S3 shows an object only once it is durable."""

    def list_names(self, prefix: str) -> list[str]:
        client = self._read_client
        with self._report_errors():
            result = client.list_with_delimiter(prefix or None)
        paths = [*result["common_prefixes"], *(metadata["path"] for metadata in result["objects"])]
        return [path.rpartition("/")[2] for path in paths if path]
