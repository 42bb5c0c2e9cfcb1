"""Slots: the one round per window in which an agent's submission can count.

A keyed hash draws the slot anew for every window, so an attacker can neither flood a round nor move to one.
Window lengths are committed in advance, so an announced slot moves only if rounds would otherwise pause.
"""

import hashlib
import math
import struct
from collections.abc import Sequence

import msgspec

from fleetgrad.config.coordinator import CoordinatorConfig

MAX_OVERDUE_ROUNDS = 10
"""After an outage of up to this many rounds, later rounds still close at the times that agents were told."""
_MAX_PLANNED_ROUNDS = 60
"""More than the round trip of the slowest link, at the default `round_seconds`."""
_FIRST_WINDOW_DIVISOR = 8
_WINDOWS_PER_DIGEST = 32
_DIGEST_WORDS = struct.Struct(f"<{_WINDOWS_PER_DIGEST}H")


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
    def slot_probability(self) -> float:
        """The probability that a given agent has a slot in the span."""
        miss_probability = 1.0
        for window in self.windows:
            overlap = min(self.last_round, window.last_round) - max(self.first_round, window.first_round) + 1
            miss_probability *= 1 - max(overlap, 0) / window.round_count
        return 1 - miss_probability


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


class SlotAssigner:
    def __init__(self, server_private_key: bytes) -> None:
        self._hasher = hashlib.blake2b(key=server_private_key, person=b"fleetgrad-slots")

    def _draw_words(self, agent_index: int, first_window_index: int, count: int) -> tuple[int, ...]:
        """Return one pseudorandom 16-bit word for each of `count` consecutive windows."""
        digest_index, offset = divmod(first_window_index, _WINDOWS_PER_DIGEST)
        words: tuple[int, ...] = ()
        while len(words) < offset + count:
            hasher = self._hasher.copy()
            hasher.update(struct.pack("<IQ", agent_index, digest_index))
            words += _DIGEST_WORDS.unpack(hasher.digest())
            digest_index += 1
        return words[offset : offset + count]

    def list_slot_rounds(self, agent_index: int, windows: Sequence[Window], round_index: int) -> list[int]:
        """Return the agent's next `len(windows) - 1` slots from `round_index` in `windows[0]` on."""
        words = self._draw_words(agent_index, windows[0].index, len(windows))
        slot_rounds = [w.first_round + word % w.round_count for w, word in zip(windows, words, strict=True)]
        return slot_rounds[1:] if slot_rounds[0] < round_index else slot_rounds[:-1]

    def draw_slot_round(self, agent_index: int, window: Window) -> int:
        return window.first_round + self._draw_words(agent_index, window.index, 1)[0] % window.round_count

    def has_slot(self, agent_index: int, span: SlotSpan) -> bool:
        words = self._draw_words(agent_index, span.windows[0].index, len(span.windows))
        for window, word in zip(span.windows, words, strict=True):
            if span.first_round <= window.first_round + word % window.round_count <= span.last_round:
                return True
        return False
