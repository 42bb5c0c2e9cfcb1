"""Log entries with the size and key pattern of real rounds, without the cost of learning."""

import time
from collections.abc import Iterator

import numpy as np

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.diagnosis import encode_diagnosis
from fleetgrad.coordinator.entries import Device, Enrolment, EntryBody, Round, Step, decode_entry, hash_entry
from fleetgrad.coordinator.manifest import ManifestRecord, encode_manifest
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.state import apply_entry, create_entry
from fleetgrad.learning.interface import StepResult
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.envelope import KEY_SIZE
from fleetgrad.protocol.messages import SUBMISSION_DIGEST_SIZE, OutcomeCode

ENROLLED_COUNT = 20_000
ONLINE_COUNT = 3000

_DEVICES_PER_ENTRY = 5000
_DELTA_STD = 8.0
_DIAGNOSTIC_COUNT = 16
_FILTERED_FRACTION = 0.2
_ROW_SIZE = 16


class RoundGenerator:
    """Extends a log that holds no round yet. `state` and `coefficients` follow each entry."""

    def __init__(self, committed: CommittedState, seed: int, enrolled_count: int = ENROLLED_COUNT) -> None:
        self.state = committed.state
        self._enrolled_count = enrolled_count
        self._online_count = max(
            enrolled_count * ONLINE_COUNT // ENROLLED_COUNT, self.state.config.target_round_size
        )
        self.coefficients = committed.get_coefficients(self.state.version)
        self._generator = np.random.default_rng(seed)
        self._sequences = np.zeros(self._enrolled_count + 1, np.int64)
        self._agent_indexes = (
            self._generator.permutation(self._enrolled_count) + 1
        )  # The first ones are online.

    def _create_entry(self, body: EntryBody) -> bytes:
        entry = create_entry(self.state, body, time.time())
        self.state = apply_entry(self.state, decode_entry(entry), hash_entry(entry))
        return entry

    def iterate_enrolments(self) -> Iterator[bytes]:
        for start in range(0, self._enrolled_count, _DEVICES_PER_ENTRY):
            indexes = range(start, min(start + _DEVICES_PER_ENTRY, self._enrolled_count))
            keys = np.frombuffer(self._generator.bytes(KEY_SIZE * len(indexes)), f"V{KEY_SIZE}").tolist()
            devices = [Device(f"building-{index}", key) for index, key in zip(indexes, keys, strict=True)]
            yield self._create_entry(Enrolment(devices))

    def create_enrolments(self) -> list[bytes]:
        return list(self.iterate_enrolments())

    def _create_records(self, record_count: int) -> list[ManifestRecord]:
        """Decide submissions of online agents. The online set turns over about once an hour."""
        generator, agents = self._generator, self._agent_indexes
        leaving_count = min(self._online_count // 120, self._enrolled_count - self._online_count)
        leaving = generator.choice(self._online_count, leaving_count, replace=False)
        joining = self._online_count + generator.choice(
            self._enrolled_count - self._online_count, len(leaving), replace=False
        )
        agents[leaving], agents[joining] = agents[joining], agents[leaving]
        senders = generator.choice(agents[: self._online_count], record_count, replace=False)
        self._sequences[senders] += 1
        base_versions = np.maximum(self.state.version - generator.integers(0, 40, record_count), 0)
        digests = np.frombuffer(
            generator.bytes(record_count * SUBMISSION_DIGEST_SIZE), f"V{SUBMISSION_DIGEST_SIZE}"
        )
        codes = np.where(
            generator.random(record_count) < _FILTERED_FRACTION, OutcomeCode.FILTERED, OutcomeCode.APPLIED
        )
        columns = (senders, self._sequences[senders], base_versions, digests, codes)
        return list(map(ManifestRecord._make, zip(*(c.tolist() for c in columns), strict=True)))

    def _create_diagnosis(self, records: list[ManifestRecord]) -> bytes:
        candidates = [Candidate(r.agent_index, r.sequence, r.base_version, r.digest, b"") for r in records]
        codes = [OutcomeCode(record.code) for record in records]
        rows = self._generator.standard_normal((len(records), _ROW_SIZE), np.float32)
        result = StepResult(np.equal(codes, OutcomeCode.APPLIED), np.empty(0, np.int32), rows=rows)
        return encode_diagnosis(self.state, candidates, codes, candidates, result)

    def _create_step(self) -> Step:
        delta = self._generator.normal(0, _DELTA_STD, self.state.spec.block_size).round().astype(np.int32)
        deltas = {self.state.active_block: delta}
        self.coefficients = self.coefficients.add_deltas(deltas)
        return Step(self.state.version + 1, encode_update(deltas), self.coefficients.digest)

    def create_round(self, is_paused: bool) -> bytes:
        state = self.state
        row_count = 0 if is_paused else state.config.target_round_size
        records = self._create_records(row_count)
        diagnostics = self._generator.random(0 if is_paused else _DIAGNOSTIC_COUNT).tolist()
        is_window_end = state.round_index == state.window.last_round
        return self._create_entry(
            Round(
                round_index=state.round_index,
                manifest=encode_manifest(records),
                diagnosis=self._create_diagnosis(records),
                step=None if is_paused else self._create_step(),
                pause_reason="too few agents passed the filter" if is_paused else "",
                consumes_slots=not is_paused,
                row_count=row_count,
                adversary_bound=row_count // 4,
                active_count=self._online_count,
                next_window_rounds=state.config.min_window_rounds if is_window_end else 0,
                next_close_seconds=state.config.round_seconds,
                diagnostics={f"diagnostic_value_{index}": value for index, value in enumerate(diagnostics)},
            )
        )
