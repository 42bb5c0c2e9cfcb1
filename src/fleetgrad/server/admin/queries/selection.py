"""Selecting devices by any spelling of their labels, in pages of bounded cost.

Invariant: a page has every device from its request's `after_agent_index` to its `next_agent_index` that
matches throughout the request. Only a `next_agent_index` of None ends a selection; an empty page does not.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.config.labels import find_spelling, fold_labels, has_exact_labels
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import DevicePage, IndexPage, SpellingPage
from fleetgrad.server.admin.queries.device_queries import find_devices_by_index
from fleetgrad.server.devices.columns import Column, iterate_chunks
from fleetgrad.server.devices.labels import SPELLING_BITS, hash_label
from fleetgrad.server.devices.permissions import Permissions
from fleetgrad.storage.archive import Archive

MAX_TABLE_ROW_COUNT, MAX_SCANNED_ROW_COUNT, MAX_VERIFIED_ROW_COUNT = 4_000_000, 500_000, 100_000
"""The devices that one page examines: in the device table, in the archive, and with their checksums."""
MAX_REVOKED_BLOCK_COUNT, _BLOCK_ROW_COUNT = 10_000, 32
"""A block of rows is about one page of the archive's file. This bounds the pages that a revocation rewrites,
and thus how long it delays the next entry."""


class Candidates(NamedTuple):
    """The devices up to `last_index` that may match, out of `device_count`."""

    agent_indexes: list[int]
    last_index: int
    device_count: int

    @property
    def next_index(self) -> int | None:
        return self.last_index if self.last_index < self.device_count else None


def _limit_candidates(candidates: Candidates, max_count: int) -> Candidates:
    if len(indexes := candidates.agent_indexes[:max_count]) < max_count:
        return candidates
    return Candidates(indexes, indexes[-1], candidates.device_count)


def _match_labels(permissions: Permissions, rows: slice, labels: dict[str, str]) -> tuple[BoolArray, Column]:
    """Return whether each device has a spelling of `labels`, and a hash of that spelling."""
    columns, shift = permissions.list_label_hashes(rows), np.uint64(SPELLING_BITS)
    has_labels, spellings = np.ones(rows.stop - rows.start, bool), np.zeros(rows.stop - rows.start, np.uint64)
    for label_hash in map(hash_label, labels.items()):
        has_label = np.zeros_like(has_labels)
        for hashes in columns:
            if (is_match := hashes >> shift == label_hash >> SPELLING_BITS).any():
                has_label |= is_match
                spellings += hashes * is_match
        has_labels &= has_label
    return has_labels, spellings


def search_table(request: api.SelectDevices, permissions: Permissions) -> Candidates:
    """`request.quarantined_only` is ignored."""
    device_count, agent_indexes = permissions.log.device_count, list[int]()
    last_index = min(request.after_agent_index + MAX_TABLE_ROW_COUNT, device_count)
    for rows in iterate_chunks(request.after_agent_index + 1, last_index + 1):
        is_match, _ = _match_labels(permissions, rows, request.labels)
        if request.revoked_only:
            is_match &= permissions.columns["revocation_index"][rows] > 0
        agent_indexes += (rows.start + np.flatnonzero(is_match)[: request.max_count]).tolist()
        if len(agent_indexes) >= request.max_count:
            break
    return _limit_candidates(Candidates(agent_indexes, last_index, device_count), request.max_count)


def _search_archive(archive: Archive, request: api.SelectDevices) -> Candidates:
    after_index, device_count = request.after_agent_index, archive.agents.find_last_index()
    if request.quarantined_only:
        agent_indexes = sorted(index for index in archive.list_quarantined() if index > after_index)
        return _limit_candidates(Candidates(agent_indexes, device_count, device_count), request.max_count)
    row_count = MAX_SCANNED_ROW_COUNT if request.defers_verification else MAX_VERIFIED_ROW_COUNT
    last_index = min(after_index + row_count, device_count)
    agent_indexes = archive.agents.scan_agents(
        request.labels, request.revoked_only, after_index, last_index, request.max_count
    )
    candidates = _limit_candidates(Candidates(agent_indexes, last_index, device_count), request.max_count)
    if not request.defers_verification:
        archive.agents.verify_agents(after_index, candidates.last_index)
    return candidates


def select_devices(
    archive: Archive, request: api.SelectDevices, candidates: Candidates | None = None
) -> DevicePage:
    """`candidates` is the result of `search_table`, if the table was up to date."""
    is_verified = bool(candidates) or request.quarantined_only or not request.defers_verification
    candidates, labels = candidates or _search_archive(archive, request), fold_labels(request.labels)
    devices = [
        device
        for device in find_devices_by_index(archive, candidates.agent_indexes)
        if (device.is_revoked or not request.revoked_only)
        and (request.labels.items() <= device.labels.items() or find_spelling(device.labels, labels))
    ]
    return DevicePage(devices, candidates.next_index, is_verified)


def select_indexes(
    archive: Archive, request: api.SelectIndexes, candidates: Candidates | None = None
) -> IndexPage:
    """As `select_devices`. Each distinct set of labels is compared once."""
    is_verified = bool(candidates) or not request.defers_verification
    candidates = candidates or _search_archive(archive, request)
    _, block_starts = np.unique(np.array(candidates.agent_indexes) // _BLOCK_ROW_COUNT, return_index=True)
    if len(block_starts) > MAX_REVOKED_BLOCK_COUNT:
        candidates = _limit_candidates(candidates, int(block_starts[MAX_REVOKED_BLOCK_COUNT]))
    rows = archive.agents.read_labels(candidates.agent_indexes)
    folded_labels = fold_labels(request.labels)
    exact_texts, other_spellings = set[str](), dict[str, dict[str, str]]()
    for text in {text for _, text, _ in rows}:
        labels = msgspec.json.decode(text)
        if has_exact_labels(labels, request.labels):
            exact_texts.add(text)
        elif spelling := find_spelling(labels, folded_labels):
            other_spellings[text] = spelling
    spellings = (other_spellings[t] for _, t, is_revoked in rows if t in other_spellings and not is_revoked)
    return IndexPage(
        [index for index, text, is_revoked in rows if text in exact_texts and not is_revoked],
        [index for index, text, is_revoked in rows if is_revoked and text in exact_texts],
        list({frozenset(spelling.items()): spelling for spelling in spellings}.values()),
        candidates.next_index,
        is_verified,
    )


class SpellingExamples(NamedTuple):
    """One device for each spelling."""

    candidates: Candidates
    spelling_hashes: list[int]


def find_spelling_examples(request: api.ListLabelSpellings, permissions: Permissions) -> SpellingExamples:
    device_count, indexes_by_hash = permissions.log.device_count, dict[int, int]()
    last_index = min(request.after_agent_index + MAX_TABLE_ROW_COUNT, device_count)
    for rows in iterate_chunks(request.after_agent_index + 1, last_index + 1):
        is_match, spellings = _match_labels(permissions, rows, request.labels)
        while is_match.any():
            offset = int(is_match.argmax())
            indexes_by_hash.setdefault(int(spellings[offset]), rows.start + offset)
            is_match &= spellings != spellings[offset]
    candidates = Candidates(list(indexes_by_hash.values()), last_index, device_count)
    return SpellingExamples(candidates, list(indexes_by_hash))


def _read_examples(
    archive: Archive, labels: dict[str, str], examples: SpellingExamples
) -> list[dict[str, str]] | None:
    """Return None if an example was relabelled after the table's search."""
    devices = find_devices_by_index(archive, examples.candidates.agent_indexes)
    spellings = [find_spelling(device.labels, fold_labels(labels)) or {} for device in devices]
    hashes = {sum(map(hash_label, spelling.items())) % 2**64 for spelling in spellings}
    return spellings if hashes == set(examples.spelling_hashes) else None


def list_spellings(
    archive: Archive, request: api.ListLabelSpellings, examples: SpellingExamples | None = None
) -> SpellingPage:
    if examples and (spellings := _read_examples(archive, request.labels, examples)) is not None:
        return SpellingPage(spellings, examples.candidates.next_index)
    device_count, labels = archive.count_enrolled_agents(), fold_labels(request.labels)
    last_index = min(request.after_agent_index + MAX_SCANNED_ROW_COUNT, device_count)
    similar_labels = archive.agents.scan_labels(request.labels, request.after_agent_index, last_index)
    spellings = [spelling for other in similar_labels if (spelling := find_spelling(other, labels))]
    return SpellingPage(spellings, Candidates([], last_index, device_count).next_index)
