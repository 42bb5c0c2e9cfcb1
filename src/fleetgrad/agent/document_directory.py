"""Storage for a control loop, which no disk failure may interrupt or block."""

import threading
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.store import Document, FileStore

_WRITE_TIMEOUT_SECONDS = 10.0
_MAX_RECORDED_ID_COUNT = 64
_DIRECTORY_IDS_LOCK = threading.Lock()

Value = TypeVar("Value")
logger = get_logger(__name__)


def _read_directory_id(directory: Path) -> tuple[int, int] | None:
    try:
        status = directory.stat()
    except OSError:
        return None
    return status.st_dev, status.st_ino


def is_absent(path: Path) -> bool:
    """Any other error, such as EIO, proves nothing."""
    try:
        path.stat()
    except OSError as error:
        return isinstance(error, FileNotFoundError | NotADirectoryError)
    return False


class DocumentDirectory:
    """A failed read or write is logged, and sets `has_failed`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.has_failed = False
        self._lock = threading.Lock()
        self._writer: threading.Thread | None = None
        """None unless a write has exceeded its timeout and may still take effect."""
        self._unsaved_documents: dict[str, Document] = {}
        self._failed_names: set[str] = set()
        self._directory_ids: dict[str, frozenset[tuple[int, int]]] = {}
        """By a document's "id", the (st_dev, st_ino) of each directory in which it was read or written."""

    def __reduce__(self) -> tuple[object, ...]:
        """A copy has its own lock and writer."""
        state = {name: value for name, value in vars(self).items() if name not in ("_lock", "_writer")}
        return type(self), (self._directory,), state

    def read_document(self, name: str, decode: Callable[[Document], Value]) -> Value | None:
        try:
            if (document := FileStore(self._directory).read(name)) is not None:
                self._record_directory(document)
                return decode(document)
            if (self._directory / name).exists():
                raise ValueError("the checksum does not match")
        except Exception as error:  # a damaged file can make a decoder raise anything
            logger.error("ignoring the stored document name=%r: %r", name, error)
            self.has_failed = True
        return None

    def write_document(self, name: str, document: Document) -> bool:
        """Return whether `document` is durable. After `_WRITE_TIMEOUT_SECONDS`, keep it for a later call."""
        with self._lock:
            return self._start_writer(name, document) and name not in self._failed_names

    def delete_document(self, name: str, document_id: str) -> bool:
        """Delete the document unless it has another "id". Return False if a restart could still read it."""
        with self._lock:
            has_pending_write = self._writer is not None
        is_deleted = not has_pending_write and (
            is_absent(self._directory / name)
            or self.read_document(name, lambda document: document["id"] != document_id)
        )
        is_deleted = is_deleted or self.write_document(name, {})
        # After its volume is unmounted, the path leads to another directory.
        directory_ids = self._directory_ids.get(document_id, frozenset())
        return is_deleted and directory_ids <= {_read_directory_id(self._directory)}

    def _record_directory(self, document: Document) -> None:
        if (document_id := document.get("id")) and (directory_id := _read_directory_id(self._directory)):
            with _DIRECTORY_IDS_LOCK:
                ids = self._directory_ids
                ids[document_id] = ids.get(document_id, frozenset()) | {directory_id}
                if len(ids) > _MAX_RECORDED_ID_COUNT:
                    del ids[next(iter(ids))]

    def _start_writer(self, name: str, document: Document) -> bool:
        self._unsaved_documents[name] = document
        if not (self._writer and self._writer.is_alive()):
            documents, self._unsaved_documents = self._unsaved_documents, {}
            self._writer = threading.Thread(target=self._write_files, args=(documents,), daemon=True)
            try:
                self._writer.start()
                self._writer.join(_WRITE_TIMEOUT_SECONDS)
            except RuntimeError:  # the process is at its task limit, so this write has no timeout
                self._write_files(documents)
            if not self._writer.is_alive():
                self._writer = None
                return True
        logger.error("cannot save name=%r yet: a write exceeds %g s", name, _WRITE_TIMEOUT_SECONDS)
        self.has_failed = True
        return False

    def _write_files(self, documents: dict[str, Document]) -> None:
        for name, document in documents.items():
            try:
                store = FileStore(self._directory)
                self._record_directory(document)
                store.write(name, document)
                self._failed_names.discard(name)
            except OSError as error:
                self._failed_names.add(name)
                logger.error("cannot save name=%r, which stays in memory: %r", name, error)
                self.has_failed = True
