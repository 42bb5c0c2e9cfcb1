"""Reading client histories and the replicas' archives."""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleetgrad.errors import InputError
from fleetgrad.simulation.history.events import FORMAT_VERSION, ClientEvent, ClientHeader
from fleetgrad.storage.archive import Archive

_MAX_HEADER_SIZE = 4096
_ENTRY_BATCH_SIZE = 256
_EVENT_DECODER = msgspec.json.Decoder(ClientEvent)


class ClientHistory(NamedTuple):
    """The events of one recorder, in the order in which it wrote them."""

    source: str
    host: str
    events: Iterable[ClientEvent]


class ReplicaLog(NamedTuple):
    """One replica's encoded entries, from the first on."""

    source: str
    entries: Iterable[bytes]


def list_history_files(paths: Sequence[Path]) -> list[Path]:
    """Replace each directory with the `*.jsonl` files under it. A file that is named twice counts once."""
    files = []
    for path in paths:
        matches = sorted(path.rglob("*.jsonl")) if path.is_dir() else [path]
        if not matches:
            raise InputError(f"{path}: the directory has no *.jsonl history file")
        files += matches
    return list({file.resolve(): file for file in files}.values())


def read_client_history(path: Path) -> ClientHistory:
    """Validate the header now, and each event when it is iterated."""
    try:
        with path.open("rb") as file:
            line = file.readline(_MAX_HEADER_SIZE)
        if not line:
            raise InputError(f"{path}: the file is empty")
        header = msgspec.json.decode(line, type=ClientHeader)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}, line 1: not the header of a client history ({error})") from error
    if header.format_version != FORMAT_VERSION:
        raise InputError(
            f"{path}: format_version={header.format_version}; this release reads {FORMAT_VERSION}"
        )
    return ClientHistory(str(path), header.host, _iterate_events(path))


def _iterate_events(path: Path) -> Iterator[ClientEvent]:
    with path.open("rb") as file:
        file.readline()
        for line_number, line in enumerate(file, start=2):
            try:
                yield _EVENT_DECODER.decode(line)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                # A recorder that was killed leaves its last line unterminated.
                if line.endswith(b"\n") and not line.isspace():
                    raise InputError(f"{path}, line {line_number}: invalid event ({error})") from error


def read_archive_log(path: Path) -> ReplicaLog:
    return ReplicaLog(str(path), _iterate_entries(path))


def _iterate_entries(path: Path) -> Iterator[bytes]:
    try:
        with closing(Archive(path, read_only=True)) as archive:
            for first_index in range(1, archive.head_index + 1, _ENTRY_BATCH_SIZE):
                yield from archive.read_entries(first_index, _ENTRY_BATCH_SIZE)
    except sqlite3.Error as error:
        raise InputError(f"{path}: not a readable archive ({error})") from error
