"""Creating, opening, reading and fencing a repository. Every object that is returned has been verified."""

import bisect
import contextlib
import os
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import chain

import msgspec

from fleetgrad.coordinator.entries import ChainError, RepositoryLink, decode_entry, hash_entry
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository import keys
from fleetgrad.repository.errors import (
    DamagedRepositoryError,
    ReplacedRepositoryError,
    UnreachableRepositoryError,
    UsedStoreError,
)
from fleetgrad.repository.objects import (
    DESCRIPTOR_KEY,
    FORMAT_VERSION,
    LOG_PREFIX,
    WITNESS_PREFIX,
    Deployment,
    Descriptor,
    LogObject,
    Secrets,
    create_first_fence,
    create_skip,
    create_successor,
    decode_object,
    decrypt_object,
    encode_object,
    encrypt_object,
    format_key,
)
from fleetgrad.repository.stores import Store

_MIN_PREFETCH_COUNT, _MAX_PREFETCH_COUNT, _PREFETCH_BYTES = 16, 64, 2 << 20
"""The object of a round is small, so the store's latency limits the rate of reading an old log."""
_MAX_DAMAGED_COUNT = 16
_ABSENT_KEY = f"{LOG_PREFIX}/absent"
_PREDECESSOR_KEY, _SUCCESSOR_KEY = "predecessor", "successor"
_FIRST_FENCE_KEY = "first-fence"
"""A copy of object 0, which has the only server key until a takeover. Release 0.8.0 wrote none."""


def _read_descriptor(store: Store) -> Descriptor:
    if (data := store.read_object(DESCRIPTOR_KEY)) is None:
        raise UnreachableRepositoryError(
            f"repository={store.url} is unreachable: {DESCRIPTOR_KEY} is missing"
        )
    try:
        descriptor = msgspec.json.decode(data, type=Descriptor)
    except ValueError as error:
        raise DamagedRepositoryError(store.url, DESCRIPTOR_KEY, f"is damaged: {error}") from error
    if descriptor.checksum != descriptor.compute_checksum():
        raise DamagedRepositoryError(store.url, DESCRIPTOR_KEY, "is damaged: it fails its checksum")
    if descriptor.format_version != FORMAT_VERSION:
        raise InputError(
            f"repository={store.url} has format_version={descriptor.format_version}; install a later release"
        )
    return descriptor


def check_repository_id(store: Store, expected_id: str) -> None:
    """An absent mount, an emptied bucket and another repository are all unreachable, and never empty."""
    if (repository_id := _read_descriptor(store).repository_id) != expected_id:
        raise ReplacedRepositoryError(
            f"repository={store.url} has repository_id={repository_id}, expected {expected_id}"
        )


def _iterate_sequences_descending(store: Store, prefix: str, depth: int = 2) -> Iterator[int]:
    for name in sorted(filter(str.isdecimal, store.list_names(prefix)), key=int, reverse=True):
        yield from (
            _iterate_sequences_descending(store, f"{prefix}/{name}", depth - 1) if depth else [int(name)]
        )


def _find_last_sequence(store: Store, prefix: str) -> int:
    """Return -1 if there is none. Probing keys instead would mistake a missing object for the end."""
    return next(_iterate_sequences_descending(store, prefix), -1)


class Repository:
    """Methods raise `UnreachableRepositoryError` and `DamagedRepositoryError`. An instance has no state."""

    def __init__(self, store: Store, data_key: bytes, recovery_public_key: bytes) -> None:
        self.store = store
        self.url = store.url
        self.repository_id = keys.derive_repository_id(data_key)
        self._data_key = data_key
        self._recovery_public_key = recovery_public_key

    def check_descriptor(self) -> None:
        check_repository_id(self.store, self.repository_id)

    def check_conditional_writes(self) -> None:
        """Write the descriptor again, which changes nothing even if the store ignores the condition."""
        self.check_descriptor()
        data = self.store.read_object(DESCRIPTOR_KEY)
        if data and self.store.create_object(DESCRIPTOR_KEY, data):
            raise InputError(
                f"repository={self.url} has no conditional writes: it overwrote an object despite "
                "If-None-Match, so a restore could not fence the old cluster; use another store"
            )

    def create_link(
        self, epoch: int, server_private_key: bytes, unix_time: float, cluster_directory: str = ""
    ) -> RepositoryLink:
        """Return what the log of the cluster that writes `epoch` must hold."""
        return RepositoryLink(
            self.url,
            self.repository_id,
            epoch,
            self._recovery_public_key,
            keys.wrap_data_key(self._data_key, server_private_key),
            unix_time,
            cluster_directory,
        )

    def read_optional_object(self, sequence: int) -> LogObject | None:
        key = format_key(sequence)
        data = self.store.read_object(key)
        try:
            return None if data is None else decode_object(data, key, self._data_key)
        except ValueError as error:
            raise DamagedRepositoryError(self.url, key, f"is damaged: {error}") from error

    def read_original_object(self, sequence: int) -> LogObject:
        if (log_object := self.read_optional_object(sequence)) is None:
            raise DamagedRepositoryError(self.url, format_key(sequence), "is missing")
        return log_object

    def read_object(self, sequence: int) -> LogObject:
        """A damaged object 0 is read from its copy."""
        try:
            return self.read_original_object(sequence)
        except DamagedRepositoryError:
            if sequence == 0:
                with contextlib.suppress(DamagedRepositoryError):
                    return msgspec.msgpack.decode(self.read_blob(_FIRST_FENCE_KEY), type=LogObject)
            raise

    def verify_copies(self) -> None:
        """Read the objects that repeat others, which a restore needs only after damage."""
        self.read_original_object(0)
        for key in filter(self.store.has_object, (_FIRST_FENCE_KEY, _PREDECESSOR_KEY, _SUCCESSOR_KEY)):
            self.read_blob(key)

    def compute_blob_name(self, data: bytes) -> str:
        return keys.hash_content(data, self._data_key)

    def create_blob(self, key: str, data: bytes) -> None:
        """Store an encrypted object outside the log, unless `key` exists."""
        self.check_descriptor()
        self.store.create_object(key, encrypt_object(data, key, self._data_key))

    def read_blob(self, key: str) -> bytes:
        if (data := self.store.read_object(key)) is None:
            self.check_descriptor()
            raise DamagedRepositoryError(self.url, key, "is missing")
        try:
            return decrypt_object(data, key, self._data_key)
        except ValueError as error:
            raise DamagedRepositoryError(self.url, key, f"is damaged: {error}") from error

    def write_predecessor(self, link: RepositoryLink) -> None:
        """Name the repository that has the log while this one has only a prefix."""
        self.create_blob(_PREDECESSOR_KEY, msgspec.msgpack.encode(link))

    def read_predecessor(self) -> RepositoryLink | None:
        """Return None for a cluster's first repository, and for one that release 0.8.0 created."""
        return self._read_link(_PREDECESSOR_KEY)

    def write_successor(self, link: RepositoryLink) -> None:
        """Repeat the link of the entry that closed this repository, in case its object gets damaged."""
        self.create_blob(_SUCCESSOR_KEY, msgspec.msgpack.encode(link))

    def has_successor(self) -> bool:
        return self.store.has_object(_SUCCESSOR_KEY)

    def create_closure_error(self, head: LogObject) -> DamagedRepositoryError:
        """Return the error for a log that ends at `head` without a move, despite `has_successor`."""
        problem = "is missing, and with it the move of the log"
        return DamagedRepositoryError(self.url, format_key(head.sequence + 1), problem)

    def read_successor(self) -> RepositoryLink | None:
        return self._read_link(_SUCCESSOR_KEY)

    def _read_link(self, key: str) -> RepositoryLink | None:
        if not self.store.has_object(key):
            return None
        return msgspec.msgpack.decode(self.read_blob(key), type=RepositoryLink)

    def _find_head_sequence(self) -> int:
        self.check_descriptor()
        return max(0, *(_find_last_sequence(self.store, prefix) for prefix in (WITNESS_PREFIX, LOG_PREFIX)))

    def read_head(self) -> LogObject:
        """Return the last object."""
        return self.read_object(self._find_head_sequence())

    def find_intact_head(self) -> LogObject:
        """Return the last object that is neither damaged nor missing. Confirmed changes may follow it."""
        self.check_descriptor()
        for sequence in _iterate_sequences_descending(self.store, LOG_PREFIX):
            with contextlib.suppress(DamagedRepositoryError):
                return self.read_object(sequence)
        return self.read_head()

    def find_object(
        self, *, index: int = 0, version: int = 0, epoch: int = 0, head: LogObject | None = None
    ) -> LogObject:
        """Return the first object up to `head` that reaches `index`, `version` and `epoch`."""
        head = head or self.read_head()

        def is_reached(candidate: LogObject) -> bool:
            return candidate.head_index >= index and candidate.version >= version and candidate.epoch >= epoch

        if not is_reached(head):
            raise InputError(f"repository={self.url} ends before {index=}, {version=} or {epoch=}")
        sequences = range(head.sequence)

        def is_reached_at(sequence: int) -> bool:
            """The next intact object stands for a damaged one, so only the reads that need that fail."""
            for next_sequence in sequences[sequence : sequence + _MAX_DAMAGED_COUNT]:
                with contextlib.suppress(DamagedRepositoryError):
                    return is_reached(self.read_object(next_sequence))
            return True

        sequence = bisect.bisect_left(sequences, 1, key=is_reached_at)
        try:
            return self.read_object(sequence)
        except DamagedRepositoryError:  # it is not the result if a later object has the entry at `index`
            for next_sequence in range(sequence + 1, head.sequence + 1)[:_MAX_DAMAGED_COUNT]:
                with contextlib.suppress(DamagedRepositoryError):
                    candidate = self.read_object(next_sequence)
                    if candidate.entries and candidate.first_index <= index and is_reached(candidate):
                        return candidate
                    break
            raise

    def read_entries(self, first_index: int, last_index: int, last_hash: bytes) -> list[bytes] | None:
        """Return the entries of the chain that ends with `last_hash`, or None if the log skips any."""
        head = self.read_head()
        first, last = (self.find_object(index=index, head=head) for index in (first_index, last_index))
        entries = list[bytes]()
        for log_object in chain([first], self.iterate_objects(first, last.sequence)):
            if log_object.is_skip:
                return None
            entries += log_object.entries
        entries = entries[first_index - first.first_index : last_index + 1 - first.first_index]
        self.check_entries(last.key, entries, last_hash)
        return entries

    def check_entries(self, key: str, entries: list[bytes], last_hash: bytes) -> None:
        expected_hash = last_hash
        for data in reversed(entries):
            if hash_entry(data) != expected_hash:
                raise DamagedRepositoryError(self.url, key, "has an entry of another log")
            expected_hash = decode_entry(data).parent_hash

    def _prefetch_objects(self, sequences: range) -> Iterator[LogObject]:
        futures, max_count = deque[Future[LogObject]](), _MIN_PREFETCH_COUNT
        with ThreadPoolExecutor(_MAX_PREFETCH_COUNT) as executor:
            for sequence in sequences:
                futures.append(executor.submit(self.read_object, sequence))
                while len(futures) >= max_count:
                    yield (log_object := futures.popleft().result())
                    fitting_count = _PREFETCH_BYTES // (sum(map(len, log_object.entries)) + 1)
                    max_count = max(
                        min(fitting_count, max_count + 1, _MAX_PREFETCH_COUNT), _MIN_PREFETCH_COUNT
                    )
            yield from (future.result() for future in futures)

    def _check_successor(self, parent: LogObject, child: LogObject) -> None:
        try:
            if child.is_skip:
                expected = create_skip(
                    parent, child.deployment, child.head_index, child.head_hash, child.version
                )
            else:
                expected = create_successor(parent, child.deployment, child.entries, child.sealed_secrets)
            if child != expected:
                raise ChainError("the hash chain is broken")
        except ChainError as error:
            raise DamagedRepositoryError(
                self.url, child.key, f"does not follow {parent.key}: {error}"
            ) from error

    def iterate_objects(
        self, after: LogObject | None = None, last_sequence: int | None = None
    ) -> Iterator[LogObject]:
        """Yield the chain that follows `after`. The defaults are the start, and the current head."""
        last_sequence = self._find_head_sequence() if last_sequence is None else last_sequence
        for log_object in self._prefetch_objects(
            range(after.sequence + 1 if after else 0, last_sequence + 1)
        ):
            if after:
                self._check_successor(after, log_object)
            yield log_object
            after = log_object

    def read_secrets(
        self, recovery_key: bytes, epoch: int | None = None, head: LogObject | None = None
    ) -> Secrets:
        """By default, return those of the epoch of `head`, which defaults to the last object."""
        head = head or self.read_head()
        sealed_secrets = self.find_object(
            epoch=head.epoch if epoch is None else epoch, head=head
        ).sealed_secrets
        return msgspec.msgpack.decode(
            keys.unseal_secret(sealed_secrets, recovery_key, self.url), type=Secrets
        )

    def seal_secrets(self, secrets: Secrets) -> bytes:
        return keys.seal_secret(msgspec.msgpack.encode(secrets), self._recovery_public_key)

    def append_object(self, log_object: LogObject) -> LogObject:
        """Return the object that has the sequence number afterwards: `log_object`, or an earlier writer's."""
        if self.store.create_object(log_object.key, encode_object(log_object, self._data_key)):
            return log_object
        return self.read_object(log_object.sequence)

    def create_witness(self, log_object: LogObject) -> None:
        """Make the loss of `log_object` detectable even while it has no successor."""
        self.store.sync_object(log_object.key)
        self.store.create_object(format_key(log_object.sequence, WITNESS_PREFIX), b"")

    def is_witnessed(self, sequence: int) -> bool:
        return self.store.has_object(format_key(sequence, WITNESS_PREFIX))

    def create_fence(self, secrets: Secrets, deployment: Deployment) -> LogObject:
        """Start a new epoch, which only the caller has. No earlier epoch can add an object afterwards."""
        self.check_conditional_writes()
        head, sealed_secrets = self.read_head(), self.seal_secrets(secrets)  # randomized, so unique
        while True:
            fence = create_successor(head, deployment, sealed_secrets=sealed_secrets)
            if (head := self.append_object(fence)) == fence:
                self.create_witness(fence)
                return fence
            while successor := self.read_optional_object(head.sequence + 1):
                head = successor


def create_repository(
    store: Store,
    recovery_public_key: bytes,
    secrets: Secrets,
    deployment: Deployment,
    epoch: int = 0,
    seed: bytes | None = None,
) -> Repository:
    """Create a repository without entries in an empty store. With a `seed`, the call can be repeated."""
    data_key = keys.derive_data_key(
        secrets.server_private_key, recovery_public_key + (seed or os.urandom(32))
    )
    repository = Repository(store, data_key, recovery_public_key)
    names = store.list_names("")
    try:
        store.has_object(_ABSENT_KEY)
    except UnreachableRepositoryError as error:
        message = f"the read of a missing object must give status 404, which ends the log: {error}"
        raise UnreachableRepositoryError(message) from error
    if not names:
        sealed_data_key = keys.seal_secret(data_key, recovery_public_key)
        descriptor = Descriptor(FORMAT_VERSION, repository.repository_id, sealed_data_key)
        descriptor = msgspec.structs.replace(descriptor, checksum=descriptor.compute_checksum())
        try:
            store.create_object(DESCRIPTOR_KEY, msgspec.json.encode(descriptor))
        except UnreachableRepositoryError as error:
            raise UnreachableRepositoryError(f"a conditional write failed: {error}") from error
    elif DESCRIPTOR_KEY not in names or _read_descriptor(store).repository_id != repository.repository_id:
        raise UsedStoreError(
            f"repository={store.url} is not empty, and is never overwritten; choose another URL, or continue "
            "its log with `fleetgrad backup restore`"
        )
    repository.check_conditional_writes()
    fence = repository.append_object(create_first_fence(epoch, repository.seal_secrets(secrets), deployment))
    repository.create_blob(_FIRST_FENCE_KEY, msgspec.msgpack.encode(fence))
    return repository


def open_repository(store: Store, recovery_key: bytes) -> Repository:
    data_key = keys.unseal_secret(_read_descriptor(store).sealed_data_key, recovery_key, store.url)
    return Repository(store, data_key, derive_public_key(recovery_key))


def open_linked_repository(store: Store, link: RepositoryLink, *server_private_keys: bytes) -> Repository:
    """Open a repository as its cluster does, without the recovery key and without I/O."""
    data_key = keys.unwrap_data_key(link.wrapped_data_key, server_private_keys, store.url)
    return Repository(store, data_key, link.recovery_public_key)
