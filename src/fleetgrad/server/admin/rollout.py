"""Each device's arm of the rollout over time, replayed from the administrators' entries.

Invariant: a command is one change of a device's arm, also if it has a ramp. A step does no work per device.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

from fleetgrad.coordinator.entries import (
    Enrolment,
    Genesis,
    Promotion,
    Revocation,
    Rollback,
    Rollout,
    RolloutEntry,
    StablePolicy,
)
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.coordinator.ramps import apply_rollout_entry, get_ramp_id
from fleetgrad.coordinator.rollout import (
    compute_threshold,
    compute_threshold_limit,
    find_current_share,
    find_device_ramp,
    format_labels,
    interpolate_linearly,
    may_device_act,
)
from fleetgrad.coordinator.state import roll_back_stable_policy
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin_client import AdminClient


class ArmChange(NamedTuple):
    unix_time: float
    """Of the commit. The device learns of it with its next reply."""
    may_act: bool
    fraction: float
    """The probability with which the device was assigned to act."""
    rule: str = ""
    """The labels of the share that applies, as `KEY=VALUE,...`. Empty for the fleet's share."""
    is_relabelled: bool = False
    """Whether another share would apply with the labels that the device had at its first random arm."""
    is_revoked: bool = False
    ramp_steps: tuple[tuple[float, float], ...] = ()
    """The (Unix time, fraction) from `unix_time` on. `fraction` and `may_act` are those of the last.
    While the ramp runs, that is repeated with an infinite time."""
    switch_time: float = -math.inf
    """Of the step from which `may_act` holds, if the opposite held before it."""
    is_stopped: bool = False
    """In a comparison of two policies: whether the device runs neither."""

    def has_same_arm(self, other: "ArmChange") -> bool:
        return (self.may_act, self.fraction, self.rule, self.is_relabelled) == (
            other.may_act,
            other.fraction,
            other.rule,
            other.is_relabelled,
        )


class DeviceArms(NamedTuple):
    labels: dict[str, str]
    changes: list[ArmChange]
    """Oldest first. The first is at the device's enrolment."""
    revocation_unix_time: float | None = None
    """A revoked device gets no reply, so later changes do not apply to it."""
    initial_labels: dict[str, str] | None = None
    """The labels at the time of the first random arm, which no arm can have influenced."""
    label_changes: tuple[tuple[float, dict[str, str]], ...] = ()
    """The (Unix time, labels) of each enrolment, oldest first."""

    def list_history(self) -> list[ArmChange]:
        """Return `changes`, followed by any revocation as a change to fraction 0."""
        if self.revocation_unix_time is None:
            return self.changes
        return [*self.changes, ArmChange(self.revocation_unix_time, False, 0.0, is_revoked=True)]


class _RampSpan(NamedTuple):
    """The part of a ramp that applies to a device."""

    ramp_id: bytes
    start_fraction: float
    target_fraction: float
    first_step: int
    unix_time: float


class _ArmReplay:
    def __init__(self) -> None:
        self.rollout: Rollout | None = None
        self.devices: dict[str, DeviceArms] = {}
        self._steps: dict[bytes, list[tuple[float, float]]] = {}
        """The (Unix time, progress) of each ramp's command and steps so far."""
        self._step_counts: dict[bytes, int] = {}
        self._open_spans: dict[str, _RampSpan] = {}
        """Of the devices whose last change has a ramp that is not yet filled in."""
        self._list_steps = cache(self._compute_steps)

    def _compute_steps(self, span: _RampSpan, end_step: int) -> tuple[tuple[float, float], ...]:
        return tuple(
            (max(time, span.unix_time), interpolate_linearly(span.start_fraction, span.target_fraction, p))
            for time, p in self._steps[span.ramp_id][span.first_step : end_step]
        )

    def _close_span(self, name: str) -> None:
        if (span := self._open_spans.pop(name, None)) is None or self.rollout is None:
            return
        steps, changes = self._list_steps(span, len(self._steps[span.ramp_id])), self.devices[name].changes
        if len(steps) == 1:  # no step has changed the share
            if len(changes) > 1 and changes[-2].has_same_arm(changes[-1]):
                changes.pop()
            return
        threshold, first_may_act = (
            compute_threshold(self.rollout.key, compute_agent_id(name)),
            changes[-1].may_act,
        )
        index = bisect_left(
            steps, 1, key=lambda s: (threshold < compute_threshold_limit(s[1])) != first_may_act
        )
        change = changes[-1]._replace(fraction=steps[-1][1], ramp_steps=steps)
        if index < len(steps):
            change = change._replace(may_act=not first_may_act, switch_time=steps[index][0])
        changes[-1] = change

    def close_spans(self) -> None:
        for ramp in self.rollout.ramps if self.rollout else ():
            if 0 < ramp.progress < 1:
                self._steps[ramp.ramp_id].append((math.inf, ramp.progress))
        for name in list(self._open_spans):
            self._close_span(name)

    def record_arm(self, name: str, unix_time: float) -> None:
        device, rollout = self.devices[name], self.rollout
        share, ramp = find_current_share(rollout, device.labels), find_device_ramp(rollout, device.labels)
        if device.initial_labels is None and (0 < share.fraction < 1 or ramp):
            device = self.devices[name] = device._replace(initial_labels=device.labels)
        if device.revocation_unix_time is not None:
            return
        labels = device.labels if device.initial_labels is None else device.initial_labels
        is_relabelled = labels != device.labels and (
            find_current_share(rollout, labels) != share or find_device_ramp(rollout, labels) != ramp
        )
        span, rule = None, format_labels(share.labels)
        if ramp:
            span = _RampSpan(ramp[0].ramp_id, ramp[1], ramp[0].fraction, ramp[0].step_index, unix_time)
            if (open_span := self._open_spans.get(name)) and open_span.ramp_id == span.ramp_id:
                last_change = device.changes[-1]
                if (open_span.start_fraction, last_change.rule) == (span.start_fraction, rule):
                    return
        self._close_span(name)
        may_act = may_device_act(rollout, compute_agent_id(name), device.labels)
        change = ArmChange(unix_time, may_act, share.fraction, rule, is_relabelled)
        if span:
            self._open_spans[name] = span
        if span or not (device.changes and device.changes[-1].has_same_arm(change)):
            device.changes.append(change)

    def revoke_device(self, name: str, unix_time: float) -> None:
        self._close_span(name)
        self.devices[name] = self.devices[name]._replace(revocation_unix_time=unix_time)

    def change_rollout(self, body: RolloutEntry, unix_time: float) -> None:
        ramp_id = get_ramp_id(self.rollout, body)
        self.rollout = apply_rollout_entry(self.rollout, body)
        if ramp_id is not None:
            if not body.is_ramp_step:
                self._steps[ramp_id], self._step_counts[ramp_id] = [], self.rollout.ramps[-1].step_count
            steps = self._steps[ramp_id]
            steps.append((unix_time, len(steps) / self._step_counts[ramp_id]))
        if not body.is_ramp_step:
            for name in self.devices:
                self.record_arm(name, unix_time)


def read_device_arms(client: AdminClient) -> dict[str, DeviceArms]:
    """Return every device's history by name."""
    replay = _ArmReplay()
    for entry in client.read_rollout_entries():
        match entry.body:
            case Genesis():
                replay.rollout = entry.body.rollout
            case body if isinstance(body, RolloutEntry):
                replay.change_rollout(body, entry.unix_time)
            case Enrolment(devices=enrolled_devices):
                for device in enrolled_devices:
                    arms = replay.devices.get(device.name, DeviceArms({}, []))
                    label_changes = (*arms.label_changes, (entry.unix_time, device.labels))
                    replay.devices[device.name] = arms._replace(
                        labels=device.labels, label_changes=label_changes
                    )
                    replay.record_arm(device.name, entry.unix_time)
            case Revocation(agent_indexes=agent_indexes):
                names = list(replay.devices)  # agent indexes count from 1, in order of enrolment
                for agent_index in agent_indexes:
                    replay.revoke_device(names[agent_index - 1], entry.unix_time)
    replay.close_spans()
    return replay.devices


def read_promotions(client: AdminClient) -> list[tuple[float, StablePolicy]]:
    """Return the Unix time and the result of each promotion, or rollback that replaced one, oldest first."""
    promotions: list[tuple[float, StablePolicy]] = []
    for entry in client.read_rollout_entries():
        if isinstance(entry.body, Promotion):
            promotions.append((entry.unix_time, entry.body.policy))
        elif isinstance(entry.body, Rollback) and promotions:
            policy = roll_back_stable_policy(promotions[-1][1], entry.body)
            if policy and policy != promotions[-1][1]:
                promotions.append((entry.unix_time, policy))
    return promotions


def list_canary_arms(
    name: str, history: Sequence[ArmChange], promotions: Sequence[tuple[float, StablePolicy]]
) -> list[ArmChange]:
    """Return `history` with `may_act` for the canary group. A device that does not act is in neither group.

    A ramp adds a device at its own step, and removes it at the command.
    """
    arms: list[ArmChange] = []
    change_times = [max(c.unix_time, c.switch_time) if c.may_act else c.unix_time for c in history]
    promotion_times = [time for time, _ in promotions]
    for unix_time in sorted({*change_times, *(time for time in promotion_times if time > change_times[0])}):
        change = history[max(bisect_right(change_times, unix_time) - 1, 0)]
        arm = ArmChange(
            unix_time,
            False,
            0.0,
            change.rule,
            change.is_relabelled,
            change.is_revoked,
            is_stopped=not change.may_act,
        )
        if change.may_act and (count := bisect_right(promotion_times, unix_time)):
            policy = promotions[count - 1][1]
            arm = arm._replace(
                may_act=is_canary(policy, compute_agent_id(name)),
                fraction=policy.canary_fraction,
                switch_time=unix_time if unix_time == change.switch_time else -math.inf,
            )
        if not arms or arms[-1][1:] != arm[1:]:
            arms.append(arm)
    return arms
