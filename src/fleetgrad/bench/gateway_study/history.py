"""A generated log with a sampled fleet's forecast, and the answers that follow from it."""

import contextlib
import time
from pathlib import Path

from msgspec.structs import replace

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import EntryBody, Forecast, Rollout, Round, SamplingPlan
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.manifest import ManifestRecord
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS
from fleetgrad.coordinator.slots import SAMPLE_KEY_COUNT
from fleetgrad.storage.archive import Archive

VERSIONS_PER_HOUR = 120
_VERSION_COUNT = 19 * VERSIONS_PER_HOUR
_WINDOW_ROUNDS = 48
_POPULATION = 1_500_000
_SAMPLE_THRESHOLD = SAMPLE_KEY_COUNT * 3000 * _WINDOW_ROUNDS // _POPULATION
_CONFIG = CoordinatorConfig(
    round_seconds=86_400,  # the real learner follows the log, but its round never closes
    target_round_size=20,
    min_window_rounds=_WINDOW_ROUNDS,
    max_window_rounds=_WINDOW_ROUNDS,
)
_ROLLOUT = Rollout(key=bytes(16), fraction=0.9)


class GeneratedHistory(RoundGenerator):
    def __init__(self, committed: CommittedState, seed: int, enrolled_count: int) -> None:
        super().__init__(committed, seed, enrolled_count)
        self.versions = [self.coefficients]
        self._records: list[ManifestRecord] | None = None

    def _create_entry(self, body: EntryBody) -> bytes:
        if isinstance(body, Round):
            plan = SamplingPlan(body.round_index + 1, (_SAMPLE_THRESHOLD,) * (HORIZON_ROUNDS + 1))
            forecast = Forecast((_WINDOW_ROUNDS,) * 2, _POPULATION, _CONFIG.min_active_agents, sampling=plan)
            body = replace(body, forecast=forecast)
            self.versions.append(self.coefficients)
        return super()._create_entry(body)

    def _create_records(self, record_count: int) -> list[ManifestRecord]:
        return super()._create_records(record_count) if self._records is None else self._records

    def decide_submissions(self, records: list[ManifestRecord]) -> bytes:
        """Return the entry of the next round, whose manifest is `records`."""
        self._records = records
        return self.create_round(is_paused=False)


def write_history(path: Path, enrolled_count: int, seed: int) -> GeneratedHistory:
    """Create an archive at `path` with 19 hours of versions, in which 90% of the devices may act."""
    with contextlib.closing(Archive(path)) as archive:
        archive.append_entries([create_genesis_entry(JobConfig(coordinator=_CONFIG), time.time(), _ROLLOUT)])
        history = GeneratedHistory(archive, seed, enrolled_count)
        archive.append_entries(history.create_enrolments())
        archive.append_entries([history.create_round(is_paused=False) for _ in range(_VERSION_COUNT)])
    return history
