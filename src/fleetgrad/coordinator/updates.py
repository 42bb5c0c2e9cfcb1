"""Cutting policy updates into parts."""

from functools import lru_cache

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import LATEST_VERSION, PART_SIZE, Fetch, UpdatePart

_CACHED_UPDATE_COUNT = 256


class UpdateSource:
    """Serves parts of updates. An update's bytes are the same on every replica, so a download can move."""

    def __init__(self, committed: CommittedState) -> None:
        self._committed = committed
        self._get_parts = lru_cache(_CACHED_UPDATE_COUNT)(self._create_parts)

    def _create_parts(self, base_version: int, target_version: int) -> list[UpdatePart]:
        if base_version > target_version or not self._committed.has_version(base_version):
            base_version = 0
        target = self._committed.get_coefficients(target_version)
        data = encode_update(target.compute_deltas_from(self._committed.get_coefficients(base_version)))
        chunks = [data[offset : offset + PART_SIZE] for offset in range(0, len(data), PART_SIZE)] or [b""]
        return [
            UpdatePart(base_version, target_version, target.digest, len(chunks), part_index, chunk)
            for part_index, chunk in enumerate(chunks)
        ]

    def list_parts(self, fetch: Fetch) -> list[UpdatePart]:
        """Return the requested parts. If there are none, return the first parts of the update to the head."""
        head_version = self._committed.state.version
        if LATEST_VERSION < fetch.target_version <= head_version and self._committed.has_version(
            fetch.target_version
        ):
            parts = self._get_parts(fetch.base_version, fetch.target_version)
            if fetch.first_part < len(parts):
                return parts[fetch.first_part : fetch.first_part + fetch.part_count]
        return self._get_parts(fetch.base_version, head_version)[: fetch.part_count]
