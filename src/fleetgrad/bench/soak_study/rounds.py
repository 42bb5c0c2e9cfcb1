"""Log entries with the size and key pattern of real rounds, without the cost of learning."""

import time

import numpy as np

from fleetgrad.coordinator.entries import Device, Enrolment, EntryBody, Round, Step, decode_entry, hash_entry
from fleetgrad.coordinator.manifest import ManifestRecord, encode_manifest
from fleetgrad.coordinator.state import State, apply_entry, create_entry
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import SUBMISSION_DIGEST_SIZE, OutcomeCode

ENROLLED_COUNT = 20_000
ONLINE_COUNT = 3000

_DEVICES_PER_ENTRY = 5000
_DELTA_STD = 8.0
_DIAGNOSTIC_COUNT = 16
_FILTERED_FRACTION = 0.2


class RoundGenerator:
    """Extends a log that holds no round yet. `state` and `coefficients` follow each entry."""

    def __init__(self, state: State, seed: int) -> None:
        self.state = state
        self.coefficients = Coefficients(state.spec.block_size)
        self._generator = np.random.default_rng(seed)
        self._sequences = np.zeros(ENROLLED_COUNT + 1, np.int64)
        self._agent_indexes = self._generator.permutation(ENROLLED_COUNT) + 1  # The first ones are online.

    def _create_entry(self, body: EntryBody) -> bytes:
        entry = create_entry(self.state, body, time.time())
        self.state = apply_entry(self.state, decode_entry(entry), hash_entry(entry))
        return entry

    def create_enrolments(self) -> list[bytes]:
        devices = [Device(f"building-{index}", self._generator.bytes(32)) for index in range(ENROLLED_COUNT)]
        return [
            self._create_entry(Enrolment(devices[start : start + _DEVICES_PER_ENTRY]))
            for start in range(0, ENROLLED_COUNT, _DEVICES_PER_ENTRY)
        ]

    def _create_manifest(self, record_count: int) -> bytes:
        """Decide submissions of online agents. The online set turns over about once an hour."""
        generator, agents = self._generator, self._agent_indexes
        leaving = generator.choice(ONLINE_COUNT, ONLINE_COUNT // 120, replace=False)
        joining = ONLINE_COUNT + generator.choice(ENROLLED_COUNT - ONLINE_COUNT, len(leaving), replace=False)
        agents[leaving], agents[joining] = agents[joining], agents[leaving]
        senders = generator.choice(agents[:ONLINE_COUNT], record_count, replace=False)
        self._sequences[senders] += 1
        base_versions = np.maximum(self.state.version - generator.integers(0, 40, record_count), 0)
        digests = np.frombuffer(
            generator.bytes(record_count * SUBMISSION_DIGEST_SIZE), f"V{SUBMISSION_DIGEST_SIZE}"
        )
        codes = np.where(
            generator.random(record_count) < _FILTERED_FRACTION, OutcomeCode.FILTERED, OutcomeCode.APPLIED
        )
        columns = (senders, self._sequences[senders], base_versions, digests, codes)
        return encode_manifest(map(ManifestRecord._make, zip(*(c.tolist() for c in columns), strict=True)))

    def _create_step(self) -> Step:
        delta = self._generator.normal(0, _DELTA_STD, self.state.spec.block_size).round().astype(np.int32)
        deltas = {self.state.active_block: delta}
        self.coefficients = self.coefficients.add_deltas(deltas)
        return Step(self.state.version + 1, encode_update(deltas), self.coefficients.digest)

    def create_round(self, is_paused: bool) -> bytes:
        state = self.state
        row_count = 0 if is_paused else state.config.target_round_size
        diagnostics = self._generator.random(0 if is_paused else _DIAGNOSTIC_COUNT).tolist()
        is_window_end = state.round_index == state.window.last_round
        return self._create_entry(
            Round(
                round_index=state.round_index,
                manifest=self._create_manifest(row_count),
                step=None if is_paused else self._create_step(),
                pause_reason="too few agents passed the filter" if is_paused else "",
                consumes_slots=not is_paused,
                row_count=row_count,
                adversary_bound=row_count // 4,
                active_count=ONLINE_COUNT,
                next_window_rounds=state.config.min_window_rounds if is_window_end else 0,
                next_close_seconds=state.config.round_seconds,
                diagnostics={f"diagnostic_value_{index}": value for index, value in enumerate(diagnostics)},
            )
        )
