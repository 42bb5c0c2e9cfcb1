"""Slots: the one round per window in which an agent's submission can count.

A keyed hash draws the slot anew for every window, so an attacker can neither flood a round nor move to one.
Window lengths are committed in advance, so an announced slot moves only if rounds would otherwise pause.
"""

import hashlib
import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.config.coordinator import CoordinatorConfig

MAX_OVERDUE_ROUNDS = 10
"""After an outage of up to this many rounds, later rounds still close at the times that agents were told."""
SAMPLE_KEY_COUNT = 1 << 32
_MAX_PLANNED_ROUNDS = 60
"""More than the round trip of the slowest link, at the default `round_seconds`."""
_FIRST_WINDOW_DIVISOR = 8
_WINDOWS_PER_DIGEST = 32
_DIGEST_INPUT = struct.Struct("<IQ")


class Window(msgspec.Struct, frozen=True, array_like=True):
    index: int
    first_round: int
    round_count: int

    @property
    def last_round(self) -> int:
        return self.first_round + self.round_count - 1


class SlotSpan(msgspec.Struct, frozen=True):
    """The rounds whose slots are open: the current round, and the paused rounds just before it."""

    first_round: int
    last_round: int
    windows: tuple[Window, ...]
    """The current window, preceded by the previous one if there is one."""

    @property
    def round_count(self) -> int:
        return self.last_round - self.first_round + 1

    @property
    def slot_probability(self) -> float:
        """The probability that a given agent has a slot in the span, sampled or not."""
        miss_probability = 1.0
        for window in self.windows:
            overlap = min(self.last_round, window.last_round) - max(self.first_round, window.first_round) + 1
            miss_probability *= 1 - max(overlap, 0) / window.round_count
        return 1 - miss_probability

    def advance_round(self, consumes_slots: bool, next_window_rounds: int) -> "SlotSpan":
        """Return the span after its last round has closed. The arguments are those of `entries.Round`."""
        next_round, windows = self.last_round + 1, self.windows
        if next_window_rounds:
            windows = (windows[-1], Window(windows[-1].index + 1, next_round, next_window_rounds))
        return SlotSpan(next_round if consumes_slots else self.first_round, next_round, windows)


def choose_window_rounds(config: CoordinatorConfig, agent_count: int) -> int:
    """Return the window length at which `agent_count` agents fill rounds of `target_round_size` rows."""
    ideal_rounds = agent_count // config.target_round_size
    return min(max(ideal_rounds, config.min_window_rounds), config.max_window_rounds)


def choose_first_window_rounds(config: CoordinatorConfig) -> int:
    """Return a short length. Only fast links reach round 0, and a large round needs a smaller share."""
    short_rounds = math.ceil(config.min_active_agents / config.target_round_size / _FIRST_WINDOW_DIVISOR)
    return min(short_rounds, choose_window_rounds(config, config.min_active_agents))


def plan_window_rounds(
    config: CoordinatorConfig, current_rounds: int, planned_rounds: Sequence[int], target_rounds: int
) -> tuple[int, ...]:
    """Extend `planned_rounds`, the lengths after the current window's, to cover a gradient's lifetime.

    Added windows approach `target_rounds` by at most doubling.
    """
    lengths = [current_rounds, *planned_rounds]
    while len(lengths) == 1 or sum(lengths[1:]) < min(config.max_version_lag, _MAX_PLANNED_ROUNDS):
        lengths.append(min(target_rounds, 2 * lengths[-1]))
    return tuple(lengths[1:])


def list_windows(current: Window, planned_rounds: Sequence[int], count: int) -> list[Window]:
    """Return `count` windows from `current` on. Those beyond `planned_rounds` repeat its last length."""
    windows = [current]
    for offset in range(count - 1):
        round_count = planned_rounds[min(offset, len(planned_rounds) - 1)]
        windows.append(Window(windows[-1].index + 1, windows[-1].last_round + 1, round_count))
    return windows


class WindowTable(NamedTuple):
    """Consecutive windows as columns."""

    first_index: int
    first_rounds: IntArray
    round_counts: IntArray


def create_window_table(windows: Sequence[Window]) -> WindowTable:
    first_rounds, round_counts = np.array([(w.first_round, w.round_count) for w in windows], np.int64).T
    return WindowTable(windows[0].index, first_rounds.copy(), round_counts.copy())


class SlotAssigner:
    """The secret draws. Each method takes an array of agents, and returns one row for each."""

    def __init__(self, secret: bytes) -> None:
        self._hasher = hashlib.blake2b(key=secret, person=b"fleetgrad-slots")
        sample_key = hashlib.blake2b(key=secret, person=b"fleetgrad-sample", digest_size=32)
        # Each block is a distinct (agent, window), so the block cipher is a pseudorandom function of it.
        self._cipher = Cipher(algorithms.AES(sample_key.digest()), modes.ECB()).encryptor()

    def draw_slot_rounds(self, agent_indexes: IntArray, windows: WindowTable) -> IntArray:
        """Return each agent's slot in each window."""
        first_digest, offset = divmod(windows.first_index, _WINDOWS_PER_DIGEST)
        end_offset = offset + len(windows.first_rounds)
        digest_indexes = range(first_digest, first_digest + math.ceil(end_offset / _WINDOWS_PER_DIGEST))
        digests = []
        for agent_index in agent_indexes.tolist():
            for digest_index in digest_indexes:
                hasher = self._hasher.copy()
                hasher.update(_DIGEST_INPUT.pack(agent_index, digest_index))
                digests.append(hasher.digest())
        shape = len(agent_indexes), len(digest_indexes) * _WINDOWS_PER_DIGEST
        words: IntArray = np.ndarray(shape, "<u2", b"".join(digests))
        return windows.first_rounds + words[:, offset:end_offset] % windows.round_counts

    def draw_sample_keys(self, agent_indexes: IntArray, windows: WindowTable) -> IntArray:
        """Return a uniform integer below `SAMPLE_KEY_COUNT` for each agent and window."""
        window_count = len(windows.first_rounds)
        blocks = np.empty((len(agent_indexes), window_count, 2), "<u8")
        blocks[..., 0] = agent_indexes[:, None]
        blocks[..., 1] = range(windows.first_index, windows.first_index + window_count)
        words: IntArray = np.ndarray((*blocks.shape[:2], 4), "<u4", self._cipher.update(blocks.tobytes()))
        return words[..., 0]

    def has_slots(self, agent_indexes: IntArray, span: SlotSpan) -> BoolArray:
        """Return whether each agent has a slot in `span`, sampled or not."""
        slot_rounds = self.draw_slot_rounds(agent_indexes, create_window_table(span.windows))
        return np.asarray(((span.first_round <= slot_rounds) & (slot_rounds <= span.last_round)).any(axis=1))


class SwitchingSlotAssigner(SlotAssigner):
    """Draws by `secret` from `first_window_index` on, and as `earlier` does before that window."""

    def __init__(self, secret: bytes, first_window_index: int, earlier: SlotAssigner) -> None:
        super().__init__(secret)
        self._first_window_index = first_window_index
        self._earlier = earlier

    def draw_slot_rounds(self, agent_indexes: IntArray, windows: WindowTable) -> IntArray:
        draws = super().draw_slot_rounds(agent_indexes, windows)
        if (count := self._first_window_index - windows.first_index) > 0:
            draws[:, :count] = self._earlier.draw_slot_rounds(agent_indexes, windows)[:, :count]
        return draws

    def draw_sample_keys(self, agent_indexes: IntArray, windows: WindowTable) -> IntArray:
        draws = super().draw_sample_keys(agent_indexes, windows)
        if (count := self._first_window_index - windows.first_index) > 0:
            earlier_draws = self._earlier.draw_sample_keys(agent_indexes, windows)
            return np.hstack([earlier_draws[:, :count], draws[:, count:]])
        return draws
