"""Slots: the one round per window in which an agent's submission can count.

A keyed hash draws the slot anew for every window, so attackers can neither flood a round nor synchronize.
"""

import hashlib
import struct

import msgspec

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

    def list_slot_rounds(self, agent_index: int, window: Window, round_index: int, count: int) -> list[int]:
        """Return the agent's next `count` slots from `round_index` on, if windows keep their length."""
        length = window.round_count
        words = self._draw_words(agent_index, window.index, count + 1)
        first_rounds = range(window.first_round, window.first_round + (count + 1) * length, length)
        slot_rounds = [first + word % length for first, word in zip(first_rounds, words, strict=True)]
        return slot_rounds[1:] if slot_rounds[0] < round_index else slot_rounds[:-1]

    def has_slot(self, agent_index: int, span: SlotSpan) -> bool:
        words = self._draw_words(agent_index, span.windows[0].index, len(span.windows))
        for window, word in zip(span.windows, words, strict=True):
            if span.first_round <= window.first_round + word % window.round_count <= span.last_round:
                return True
        return False
