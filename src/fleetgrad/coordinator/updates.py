"""Cutting policy updates into parts.

An update is the encoded delta of each changed block, and a delta depends only on the block's two digests.
So a catch-up compares two versions' digests and joins cached deltas. Only a new delta needs coefficients.
"""

from collections import OrderedDict, deque
from functools import lru_cache
from itertools import repeat
from typing import NamedTuple

import numpy as np

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.native.datagrams import Run
from fleetgrad.policy.coefficients import DIGEST_SIZE, ZERO_BLOCK_DIGEST, Coefficients
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.codec import encode_part_header
from fleetgrad.protocol.messages import (
    LATEST_VERSION,
    MAX_PART_COUNT_WITH_PARITY,
    PARITY_PART_INDEXES,
    PART_SIZE,
    Fetch,
)
from fleetgrad.protocol.parity import compute_parity_part

RECENT_VERSION_COUNT = 256
"""Updates from this many latest versions are frequent, so those versions stay in memory."""
_CACHED_PART_COUNT = 32_768
"""Of updates from or to older versions. The limit counts parts, since updates grow with the policy."""
_CACHED_BLOCK_COUNT = 16_384
_CACHED_DIGEST_VERSION_COUNT = 3072
"""Over a day of rounds of 30 s. A version takes `DIGEST_SIZE` bytes for each block, or 8 KB by default."""
_DIGEST_TYPE = np.dtype((np.void, DIGEST_SIZE))


class _VersionDigests(NamedTuple):
    policy_digest: bytes
    block_digests: bytes


class Update(NamedTuple):
    base_version: int
    target_version: int
    policy_digest: bytes
    part_count: int
    data: bytes

    def select_parts(self, first_part: int, max_count: int) -> Run:
        start = first_part * PART_SIZE
        end = min(start + max_count * PART_SIZE, len(self.data))
        return Run(encode_part_header(*self[:4], first_part), self.data, start, end, PART_SIZE)

    def compute_parity_parts(self, first_part: int, max_count: int) -> Run:
        chunks = [self.data[i * PART_SIZE : (i + 1) * PART_SIZE] for i in range(self.part_count)]
        indexes = range(first_part, PARITY_PART_INDEXES.stop)[:max_count]
        data = b"".join(compute_parity_part(chunks, index) for index in indexes)
        return Run(encode_part_header(*self[:4], first_part), data, 0, len(data), len(chunks[0]))


class UpdateSource:
    """Serves parts of updates. An update's bytes are the same on every replica, so a download can move."""

    def __init__(self, committed: CommittedState) -> None:
        self._committed = committed
        self._get_recent_coefficients = lru_cache(RECENT_VERSION_COUNT + 1)(committed.get_coefficients)
        self._recent_target_version = 0
        self._recent_updates: dict[int, Update] = {}
        self._other_updates: OrderedDict[tuple[int, int], Update] = OrderedDict()
        self._other_part_count = 0
        self._encoded_blocks: OrderedDict[tuple[int, bytes, bytes], bytes] = OrderedDict()
        self._block_count = committed.state.spec.block_count
        self._empty_block_digests = ZERO_BLOCK_DIGEST * self._block_count
        self._digests: OrderedDict[int, _VersionDigests] = OrderedDict()

    def _get_digests(self, version: int) -> _VersionDigests:
        if (digests := self._digests.pop(version, None)) is None:
            coefficients = self._get_coefficients(version)
            digests = _VersionDigests(coefficients.digest, coefficients.join_block_digests(self._block_count))
        self._digests[version] = digests
        if len(self._digests) > _CACHED_DIGEST_VERSION_COUNT:
            self._digests.popitem(last=False)
        return digests

    def _encode_block_delta(self, block_index: int, base_version: int, target_version: int) -> bytes:
        target = self._get_coefficients(target_version)
        base = self._get_coefficients(base_version) if base_version else Coefficients(target.block_size)
        return encode_update({block_index: target.get_block(block_index) - base.get_block(block_index)})

    def _encode_update(self, base_version: int, target_version: int) -> bytes | None:
        """Return None if the archive lacks the base. As a base, 0 stands for a device without a policy."""
        if base_version not in self._digests and not self._committed.has_version(base_version):
            return None
        base = self._get_digests(base_version).block_digests if base_version else self._empty_block_digests
        target = self._get_digests(target_version).block_digests
        is_changed = np.frombuffer(base, np.uint64) != np.frombuffer(target, np.uint64)
        indexes = np.flatnonzero(is_changed[::2] | is_changed[1::2])
        digests = (np.frombuffer(data, _DIGEST_TYPE)[indexes].tolist() for data in (base, target))
        keys, cache = list(zip(indexes.tolist(), *digests, strict=True)), self._encoded_blocks
        deltas = list(map(cache.get, keys, repeat(b"")))
        for index in [index for index, delta in enumerate(deltas) if not delta]:
            if not self._committed.has_version(base_version):  # it was pruned after its digests were read
                return None
            deltas[index] = cache[keys[index]] = self._encode_block_delta(
                keys[index][0], base_version, target_version
            )
        deque(map(cache.move_to_end, keys), maxlen=0)
        while len(cache) > _CACHED_BLOCK_COUNT:
            cache.popitem(last=False)
        return b"".join(deltas)

    def _create_update(self, base_version: int, target_version: int) -> Update:
        stable_policy = self._committed.state.stable_policy
        may_go_back = stable_policy is not None and stable_policy.version == target_version
        if base_version > target_version and not may_go_back:
            base_version = 0
        if (data := self._encode_update(base_version, target_version)) is None:
            return self._create_update(0, target_version)
        policy_digest = self._get_digests(target_version).policy_digest
        return Update(base_version, target_version, policy_digest, max(-(-len(data) // PART_SIZE), 1), data)

    def _get_recent_update(self, base_version: int, head_version: int) -> Update:
        if head_version != self._recent_target_version:
            self._recent_target_version, self._recent_updates = head_version, {}
        if base_version not in self._recent_updates:
            self._recent_updates[base_version] = self._create_update(base_version, head_version)
        return self._recent_updates[base_version]

    def _get_update(self, base_version: int, target_version: int) -> Update:
        key = (base_version, target_version)
        if (update := self._other_updates.pop(key, None)) is None:
            update = self._create_update(base_version, target_version)
            self._other_part_count += update.part_count
            while self._other_part_count > _CACHED_PART_COUNT and self._other_updates:
                self._other_part_count -= self._other_updates.popitem(last=False)[1].part_count
        self._other_updates[key] = update
        return update

    def _is_recent_version(self, version: int) -> bool:
        return version == 0 or version > self._committed.state.version - RECENT_VERSION_COUNT

    def _get_coefficients(self, version: int) -> Coefficients:
        if self._is_recent_version(version):
            return self._get_recent_coefficients(version)
        return self._committed.get_coefficients(version)

    def _get_head_update(self, base_version: int) -> Update:
        head_version = self._committed.state.version
        if self._is_recent_version(base_version):
            return self._get_recent_update(base_version if base_version <= head_version else 0, head_version)
        return self._get_update(base_version, head_version)

    def is_cached_fetch(self, fetch: Fetch) -> bool:
        """Return whether `fetch` continues a cached update, or asks for one that online agents need.

        The latter have caches of their own, so no choice of versions by other devices makes them expensive.
        """
        if update := self._other_updates.get((fetch.base_version, fetch.target_version)):
            return fetch.first_part < update.part_count
        has_old_target = LATEST_VERSION < fetch.target_version < self._committed.state.version
        needs_parity = fetch.first_part in PARITY_PART_INDEXES
        return not (has_old_target or needs_parity) and self._is_recent_version(fetch.base_version)

    def _find_update(self, base_version: int, target_version: int) -> Update | None:
        if target_version == (head_version := self._committed.state.version):
            return self._get_head_update(base_version)
        if LATEST_VERSION < target_version < head_version and (
            (base_version, target_version) in self._other_updates
            or self._committed.has_version(target_version)
        ):
            return self._get_update(base_version, target_version)
        return None

    def find_parts(self, fetch: Fetch, max_count: int) -> Run:
        """Return the requested parts, or else the first ones of the update to the head.

        The result's prefix is the header of its first part.
        """
        if update := self._find_update(fetch.base_version, fetch.target_version):
            if fetch.first_part < update.part_count:
                return update.select_parts(fetch.first_part, max_count)
            if fetch.first_part in PARITY_PART_INDEXES and update.part_count <= MAX_PART_COUNT_WITH_PARITY:
                return update.compute_parity_parts(fetch.first_part, max_count)
        return self._get_head_update(fetch.base_version).select_parts(0, max_count)
