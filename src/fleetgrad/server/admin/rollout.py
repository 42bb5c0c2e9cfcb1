"""Each device's arm of the rollout over time, replayed from the administrators' entries."""

from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

from fleetgrad.coordinator.entries import (
    Enrolment,
    Genesis,
    Promotion,
    Revocation,
    Rollout,
    RolloutEntry,
    StablePolicy,
)
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.coordinator.ramps import apply_rollout_entry
from fleetgrad.coordinator.rollout import find_current_share, format_labels, may_device_act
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


def _record_arm(name: str, device: DeviceArms, rollout: Rollout | None, unix_time: float) -> DeviceArms:
    share = find_current_share(rollout, device.labels)
    if device.initial_labels is None and 0 < share.fraction < 1:
        device = device._replace(initial_labels=device.labels)
    initial_labels = device.labels if device.initial_labels is None else device.initial_labels
    is_relabelled = initial_labels != device.labels and find_current_share(rollout, initial_labels) != share
    may_act = may_device_act(rollout, compute_agent_id(name), device.labels)
    change = ArmChange(unix_time, may_act, share.fraction, format_labels(share.labels), is_relabelled)
    if device.revocation_unix_time is None and not (device.changes and device.changes[-1][1:] == change[1:]):
        device.changes.append(change)
    return device


def read_device_arms(client: AdminClient) -> dict[str, DeviceArms]:
    """Return every device's history by name."""
    rollout, devices = None, dict[str, DeviceArms]()
    for entry in client.read_rollout_entries():
        match entry.body:
            case Genesis():
                rollout = entry.body.rollout
            case body if isinstance(body, RolloutEntry):
                rollout = apply_rollout_entry(rollout, body)
                for name, arms in devices.items():
                    devices[name] = _record_arm(name, arms, rollout, entry.unix_time)
            case Enrolment(devices=enrolled_devices):
                for device in enrolled_devices:
                    arms = devices.get(device.name, DeviceArms({}, []))
                    label_changes = (*arms.label_changes, (entry.unix_time, device.labels))
                    arms = arms._replace(labels=device.labels, label_changes=label_changes)
                    devices[device.name] = _record_arm(device.name, arms, rollout, entry.unix_time)
            case Revocation(agent_indexes=agent_indexes):
                names = list(devices)  # agent indexes count from 1, in order of enrolment
                for name in (names[agent_index - 1] for agent_index in agent_indexes):
                    devices[name] = devices[name]._replace(revocation_unix_time=entry.unix_time)
    return devices


def read_promotions(client: AdminClient) -> list[tuple[float, StablePolicy]]:
    """Return the Unix time and the policy of each promotion, oldest first."""
    entries = client.read_rollout_entries()
    return [(entry.unix_time, entry.body.policy) for entry in entries if isinstance(entry.body, Promotion)]


def list_canary_arms(
    name: str, history: Sequence[ArmChange], promotions: Sequence[tuple[float, StablePolicy]]
) -> list[ArmChange]:
    """Return `history` with `may_act` for the canary group. A device that does not act has no random arm."""
    arms: list[ArmChange] = []
    change_times, promotion_times = [c.unix_time for c in history], [time for time, _ in promotions]
    for unix_time in sorted({*change_times, *(time for time in promotion_times if time > change_times[0])}):
        change = history[max(bisect_right(change_times, unix_time) - 1, 0)]
        arm = change._replace(unix_time=unix_time, may_act=False, fraction=0.0)
        if change.may_act and (count := bisect_right(promotion_times, unix_time)):
            policy = promotions[count - 1][1]
            arm = arm._replace(
                may_act=is_canary(policy, compute_agent_id(name)), fraction=policy.canary_fraction
            )
        if not arms or arms[-1][1:] != arm[1:]:
            arms.append(arm)
    return arms
