"""Cutting policy updates into parts."""

from collections import OrderedDict
from dataclasses import replace
from functools import lru_cache

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import (
    LATEST_VERSION,
    MAX_PART_COUNT_WITH_PARITY,
    PARITY_PART_INDEXES,
    PART_SIZE,
    Fetch,
    UpdatePart,
)
from fleetgrad.protocol.parity import compute_parity_part

RECENT_VERSION_COUNT = 256
"""Updates from this many latest versions are frequent, so those versions stay in memory."""
_CACHED_PART_COUNT = 32_768
"""Of updates from or to older versions. The limit counts parts, since updates grow with the policy."""
_CACHED_BLOCK_COUNT = 16_384


class UpdateSource:
    """Serves parts of updates. An update's bytes are the same on every replica, so a download can move."""

    def __init__(self, committed: CommittedState) -> None:
        self._committed = committed
        self._get_recent_coefficients = lru_cache(RECENT_VERSION_COUNT + 1)(committed.get_coefficients)
        self._recent_target_version = 0
        self._recent_updates: dict[int, list[UpdatePart]] = {}
        self._other_updates: OrderedDict[tuple[int, int], list[UpdatePart]] = OrderedDict()
        self._other_part_count = 0
        self._encoded_blocks: OrderedDict[tuple[int, bytes | None, bytes | None], bytes] = OrderedDict()

    def _encode_block_delta(self, block_index: int, base: Coefficients, target: Coefficients) -> bytes:
        """Devices can ask for any pair of versions, but most pairs share the deltas of all but two blocks."""
        key = (block_index, base.get_block_digest(block_index), target.get_block_digest(block_index))
        data = self._encoded_blocks.pop(key, None)
        if data is None:
            data = encode_update({block_index: target.get_block(block_index) - base.get_block(block_index)})
        self._encoded_blocks[key] = data
        if len(self._encoded_blocks) > _CACHED_BLOCK_COUNT:
            self._encoded_blocks.popitem(last=False)
        return data

    def _create_parts(self, base_version: int, target_version: int) -> list[UpdatePart]:
        if base_version > target_version or not self._committed.has_version(base_version):
            base_version = 0
        target = self._get_coefficients(target_version)
        # As a base, version 0 stands for a device that has no policy yet.
        base = self._get_coefficients(base_version) if base_version else Coefficients(target.block_size)
        data = b"".join(self._encode_block_delta(i, base, target) for i in target.list_changed_blocks(base))
        chunks = [data[offset : offset + PART_SIZE] for offset in range(0, len(data), PART_SIZE)] or [b""]
        return [
            UpdatePart(base_version, target_version, target.digest, len(chunks), part_index, chunk)
            for part_index, chunk in enumerate(chunks)
        ]

    def _get_recent_parts(self, base_version: int, head_version: int) -> list[UpdatePart]:
        if head_version != self._recent_target_version:
            self._recent_target_version, self._recent_updates = head_version, {}
        if base_version not in self._recent_updates:
            self._recent_updates[base_version] = self._create_parts(base_version, head_version)
        return self._recent_updates[base_version]

    def _get_parts(self, base_version: int, target_version: int) -> list[UpdatePart]:
        key = (base_version, target_version)
        parts = self._other_updates.pop(key, None)
        if parts is None:
            parts = self._create_parts(base_version, target_version)
            self._other_part_count += len(parts)
            while self._other_part_count > _CACHED_PART_COUNT and self._other_updates:
                self._other_part_count -= len(self._other_updates.popitem(last=False)[1])
        self._other_updates[key] = parts
        return parts

    def _is_recent_version(self, version: int) -> bool:
        return version == 0 or version > self._committed.state.version - RECENT_VERSION_COUNT

    def _get_coefficients(self, version: int) -> Coefficients:
        if self._is_recent_version(version):
            return self._get_recent_coefficients(version)
        return self._committed.get_coefficients(version)

    def _get_head_parts(self, base_version: int) -> list[UpdatePart]:
        head_version = self._committed.state.version
        if self._is_recent_version(base_version):
            return self._get_recent_parts(base_version if base_version <= head_version else 0, head_version)
        return self._get_parts(base_version, head_version)

    def is_cached_fetch(self, fetch: Fetch) -> bool:
        """Return whether `fetch` asks for one of the few updates to the head that online agents need.

        These have caches of their own, so no choice of versions by other devices makes them expensive.
        """
        has_old_target = LATEST_VERSION < fetch.target_version < self._committed.state.version
        needs_parity = fetch.first_part in PARITY_PART_INDEXES
        return not (has_old_target or needs_parity) and self._is_recent_version(fetch.base_version)

    def list_parts(self, fetch: Fetch) -> list[UpdatePart]:
        """Return the requested parts. If there are none, return the first parts of the update to the head."""
        head_version, target_version = self._committed.state.version, fetch.target_version
        parts = []
        if target_version == head_version:
            parts = self._get_head_parts(fetch.base_version)
        elif LATEST_VERSION < target_version < head_version and self._committed.has_version(target_version):
            parts = self._get_parts(fetch.base_version, target_version)
        if fetch.first_part < len(parts):
            return parts[fetch.first_part : fetch.first_part + fetch.part_count]
        if fetch.first_part in PARITY_PART_INDEXES and 0 < len(parts) <= MAX_PART_COUNT_WITH_PARITY:
            data_parts = [part.data for part in parts]
            return [
                replace(parts[0], part_index=index, data=compute_parity_part(data_parts, index))
                for index in range(fetch.first_part, PARITY_PART_INDEXES.stop)[: fetch.part_count]
            ]
        return self._get_head_parts(fetch.base_version)[: fetch.part_count]
