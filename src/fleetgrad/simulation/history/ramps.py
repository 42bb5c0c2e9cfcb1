"""The check that the log spreads each ramp over its time."""

from fleetgrad.coordinator.entries import Entry, Genesis, Ramp, Rollout, RolloutEntry
from fleetgrad.coordinator.ramps import apply_rollout_entry
from fleetgrad.simulation.history.findings import Findings, Promise

_TOLERANCE_SECONDS = 2.0
"""For the clocks of the replicas that commit the command and the step."""


class RampCheck:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._time_scale = 1.0
        self._rollout: Rollout | None = None
        self._start_times: dict[bytes, float] = {}

    def add_entry(self, entry: Entry) -> None:
        if isinstance(entry.body, Genesis):
            self._time_scale, self._rollout = entry.body.config.time_scale, entry.body.rollout
        if not isinstance(entry.body, RolloutEntry):
            return
        earlier_ramps = self._rollout.ramps if self._rollout else ()
        self._rollout = body = apply_rollout_entry(self._rollout, entry.body)
        step_indexes = {ramp.ramp_id: ramp.step_index for ramp in body.ramps}
        for ramp in earlier_ramps:
            if body.is_ramp_step or ramp.ramp_id in step_indexes:  # an operator may end a ramp
                self._check_step(entry, ramp, step_indexes.get(ramp.ramp_id, ramp.step_count))
        for ramp in body.ramps:
            if ramp.ramp_id not in self._start_times:
                self._start_times[ramp.ramp_id] = entry.unix_time
                self._check_step(entry, ramp, ramp.step_index)

    def _check_step(self, entry: Entry, ramp: Ramp, step_index: int) -> None:
        self._findings.checked_counts[Promise.RAMP_GRADUAL] += 1
        seconds = (entry.unix_time - self._start_times[ramp.ramp_id] + _TOLERANCE_SECONDS) * self._time_scale
        if (
            step_index - ramp.step_index not in (0, 1)
            or step_index * ramp.seconds > ramp.step_count * seconds
        ):
            self._findings.add_violation(
                Promise.RAMP_GRADUAL,
                f"index={entry.index} takes a ramp of ramp_seconds={ramp.seconds:g} "
                f"from step {ramp.step_index} to {step_index} of {ramp.step_count} within {seconds:.0f} s",
            )
