"""Noticing that copies of a Raft message fill a slow link.

The leader queues a copy of its first message for each heartbeat response, until the member acknowledges it.
A reset of the stream discards that queue, but makes the leader repeat its next message in the same way.
journal/bugs/replicas/backlog-3-slow-rejoin-over-a-narrow-link.md has the measurements.
"""

import time
from collections.abc import Mapping

from fleetgrad.server.supervisor.watchdog import MIN_TRANSFER_BYTES_PER_SECOND
from fleetgrad.storage.commit_log import MAX_ENTRY_BYTES

_MAX_MESSAGE_BYTES = MAX_ENTRY_BYTES * 3 // 2
"""etcd's limit for one request. A message has either one entry or at most 1 MiB."""
_MEASUREMENT_SECONDS = 2.0
_MAX_BYTES_PER_SECOND = 600_000
"""A faster link can carry the copies in less time than a reset after each message takes."""
_RESET_SECONDS = 2.0
"""The delay that a reset adds to each message."""
_MIN_BUSY_BYTES = 50_000


class DuplicateDetector:
    def __init__(self) -> None:
        self._last_index = 0
        self._initial_byte_counts: Mapping[int, int] = {}
        """At the last change of `_last_index`, or the last reset."""
        self._advance_time, self._message_entry_count = 0.0, 0
        """Of the last change of `_last_index`."""
        self._measurement_start: tuple[float, int] | None = None
        self._final_index = 0
        """Every message that starts at or below this index follows a reset, and so has copies."""

    def select_connections(
        self, byte_counts: Mapping[int, int], stream_inodes: set[int], last_index: int, leader_index: int
    ) -> set[int]:
        """Return the inodes of the connections to reset.

        Args:
            byte_counts: The bytes that each peer connection has received, by inode.
            stream_inodes: The connections that this member opened. They never carry a snapshot.
            last_index: The end of this member's log.
            leader_index: An index that the leader's log has reached.
        """
        new_counts = {key: n - self._initial_byte_counts.get(key, 0) for key, n in byte_counts.items()}
        stream_bytes = max((new_counts.get(inode, 0) for inode in stream_inodes), default=0)
        if last_index != self._last_index:
            has_copies = self._last_index < self._final_index and stream_bytes >= _MIN_BUSY_BYTES
            self._advance_time, self._message_entry_count = time.monotonic(), last_index - self._last_index
        elif (
            last_index < leader_index
            and stream_bytes > _MAX_MESSAGE_BYTES
            and self._is_reset_faster(sum(new_counts.values()), leader_index - last_index)
        ):
            has_copies, self._final_index = True, leader_index
        else:
            return set()
        self._last_index, self._initial_byte_counts, self._measurement_start = last_index, byte_counts, None
        return {inode for inode, count in new_counts.items() if has_copies and count >= _MIN_BUSY_BYTES}

    def _is_reset_faster(self, total_bytes: int, missing_entry_count: int) -> bool:
        """A fast link is reset once its copies have taken as long as the remaining messages' resets will."""
        now = time.monotonic()
        start_time, start_bytes = self._measurement_start = self._measurement_start or (now, total_bytes)
        if now - start_time < _MEASUREMENT_SECONDS:
            return False
        self._measurement_start = now, total_bytes
        bytes_per_second = (total_bytes - start_bytes) / (now - start_time)
        if bytes_per_second < _MAX_BYTES_PER_SECOND:
            return bytes_per_second > MIN_TRANSFER_BYTES_PER_SECOND
        reset_count = (now - self._advance_time) / _RESET_SECONDS
        return reset_count * self._message_entry_count > missing_entry_count
