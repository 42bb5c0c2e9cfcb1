"""Verifying a copy of the log from its first entry, without holding it in memory."""

import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, repeat, takewhile
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import ChainError, Genesis, decode_entry, hash_entry
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.deployment.rehearsals import find_rehearsal_index
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.server.admin.api import GetFirstIndex, ReadReplicaEntries
from fleetgrad.server.admin.documents import STORAGE_ONLY_STATE
from fleetgrad.server.admin_client import AdminClient, UnavailableError

_REPLICA_TIMEOUT_SECONDS = 5.0


class LogSummary(msgspec.Struct, frozen=True):
    head_index: int
    head_hash: str
    version: int
    version_count: int
    first_index: int = 1
    """A rehearsal lacks the rounds that were pruned before this entry."""


class ReplicaVerification(msgspec.Struct, frozen=True):
    name: str
    result: str
    """`ok` if the replica's archive holds the verified log, otherwise the problem."""


class VerificationReport(msgspec.Struct, frozen=True):
    is_valid: bool
    log: LogSummary | None
    replicas: list[ReplicaVerification]


def _rebuild_coefficients(
    read_pages: Callable[[], Iterable[list[bytes]]], known_versions: dict[int, Coefficients], version: int
) -> Coefficients:
    """Replay the verified start of the log, whose rollbacks have their sources in `known_versions`."""
    entries = (decode_entry(data) for page in read_pages() for data in page)
    genesis = next(entries).body
    assert isinstance(genesis, Genesis)
    coefficients = genesis.decode_coefficients()
    for entry in takewhile(lambda entry: not entry.step or entry.step.version <= version, entries):
        coefficients = entry.apply_step(coefficients, genesis.spec, known_versions.__getitem__)
    known_versions[version] = coefficients
    return coefficients


def verify_log(read_pages: Callable[[], Iterable[list[bytes]]], checks_policies: bool = True) -> LogSummary:
    """Replay the hash chain and the state machine, and rebuild each version's weights against its digest.

    `read_pages` starts at the first entry. It is called again for each rollback that omits its update.

    Raises:
        ChainError: It names the first invalid entry.
    """
    state: State | None = None
    coefficients: Coefficients | None = None
    version_count = 0
    get_coefficients = partial(_rebuild_coefficients, read_pages, {})
    for page in read_pages():
        for data in page:
            index = state.head_index + 1 if state else 1
            try:
                entry = decode_entry(data)
                state = apply_entry(state, entry, hash_entry(data))
                version_count += entry.step is not None
                if isinstance(entry.body, Genesis) and checks_policies:
                    coefficients = entry.body.decode_coefficients()
                if entry.step and coefficients:
                    coefficients = entry.apply_step(coefficients, state.spec, get_coefficients)
                    if coefficients.digest != entry.step.policy_digest:
                        raise ChainError(f"the weights of version={state.version} do not match policy_digest")
            except (ChainError, KeyError, ValueError) as error:
                raise ChainError(f"verification failed at index={index}: {error}") from error
    if state is None:
        raise ChainError("the log has no entries")
    return LogSummary(state.head_index, state.head_hash.hex(), state.version, version_count)


def verify_retained_log(client: AdminClient, pages: Iterable[list[bytes]], first_index: int) -> LogSummary:
    """Verify the hash chain and the weights from `first_index` on. `client` supplies the first version's."""
    spec, coefficients = client.get_job().spec, None
    index, head_hash, version, version_count = first_index - 1, b"", 0, 0
    for data in chain.from_iterable(pages):
        entry, index = decode_entry(data), index + 1
        if entry.index != index or head_hash not in (b"", entry.parent_hash):
            raise ChainError(f"verification failed at {index=}: the hash chain is broken")
        head_hash = hash_entry(data)
        if step := entry.step:
            version, version_count = step.version, version_count + 1
            stored = partial(_fetch_coefficients, client, version)
            coefficients = entry.apply_step(coefficients, spec, stored) if coefficients else stored()
            if coefficients.digest != step.policy_digest:
                raise ChainError(f"verification failed at {index=}: {version=} does not match policy_digest")
    return LogSummary(index, head_hash.hex(), version, version_count, first_index)


def _fetch_coefficients(client: AdminClient, version: int, _source_version: int = 0) -> Coefficients:
    """The source of a rollback that omits its update may be pruned, but `version` has the same weights."""
    return client.get_coefficients(version).coefficients


def _iterate_archiver_pages(
    client: AdminClient, replica_name: str, first_index: int, last_index: int
) -> Iterator[list[bytes]]:
    entry_count = first_index - 1
    while entry_count < last_index:
        page = client.send_request(ReadReplicaEntries(replica_name, entry_count + 1), list[bytes])
        yield page[: last_index - entry_count]
        entry_count += len(page)


def verify_replicas(directory: Path) -> VerificationReport:
    """Verify every replica's archive up to the current head, all at once.

    Equal head hashes imply equal entries, so the weights are rebuilt only until one archive passes.
    """
    cluster_client = AdminClient(directory)
    head_index = cluster_client.get_head_index()
    is_rehearsal = find_rehearsal_index(cluster_client) is not None
    first_index = cluster_client.send_request(GetFirstIndex(), int) if is_rehearsal else 1
    states = {replica.name: replica.state for replica in cluster_client.get_status().replicas}
    known_names = {replica.name for replica in cluster_client.replicas}
    is_cancelled = threading.Event()

    def read_pages(name: str) -> Iterator[list[bytes]]:
        if states[name] == STORAGE_ONLY_STATE or name not in known_names:
            pages = _iterate_archiver_pages(cluster_client, name, first_index, head_index)
        else:
            client = AdminClient(directory, _REPLICA_TIMEOUT_SECONDS, name)
            pages = client.iterate_entry_pages(first_index, head_index)
        return takewhile(lambda _: not is_cancelled.is_set(), pages)

    def verify_replica(name: str, checks_policies: bool) -> LogSummary | str:
        try:
            if first_index > 1:
                return verify_retained_log(cluster_client, read_pages(name), first_index)
            return verify_log(partial(read_pages, name), checks_policies)
        except (ChainError, InputError, UnavailableError) as error:
            return str(error)

    with ThreadPoolExecutor(len(states)) as executor:
        try:
            logs = list(executor.map(verify_replica, states, chain([True], repeat(False))))
        except BaseException:
            is_cancelled.set()
            raise
    verified_log: LogSummary | None = None
    results = []
    for offset, (name, log) in enumerate(zip(states, logs, strict=True)):
        if offset and verified_log is None and isinstance(log, LogSummary):
            log = verify_replica(name, checks_policies=True)
        if isinstance(log, str):
            results.append(ReplicaVerification(name, log))
            continue
        verified_log = verified_log or log
        problem = f"head_hash={log.head_hash} differs from {verified_log.head_hash}"
        results.append(ReplicaVerification(name, "ok" if log == verified_log else problem))
    return VerificationReport(all(replica.result == "ok" for replica in results), verified_log, results)
