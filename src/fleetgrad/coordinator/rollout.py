"""Which devices act on the policy. The others are a randomized control group."""

import hashlib
import os
from collections.abc import Mapping

from fleetgrad.coordinator.entries import LabelShare, Rollout
from fleetgrad.errors import InputError

INITIAL_FRACTION = 0.05
"""Of a new real fleet."""
MAX_LABEL_SHARE_COUNT = 64
_KEY_SIZE = 16


def create_rollout(fraction: float) -> Rollout:
    return Rollout(os.urandom(_KEY_SIZE), fraction)


def change_rollout(
    current: Rollout | None, fraction: float, labels: dict[str, str], keeps_label_shares: bool, reason: str
) -> Rollout:
    """Set the share of the devices that have all of `labels`. The key stays, so a larger share only adds.

    A label share of 0 is an exclusion, which keeps its precedence unless `labels` has all of its labels.
    """
    current = current or create_rollout(1.0)
    exclusions = tuple(
        share
        for share in current.label_shares
        if share.fraction == 0 and not share.labels.items() <= labels.items()
    )
    if not labels:
        return Rollout(
            current.key, fraction, current.label_shares if keeps_label_shares else exclusions, reason
        )
    shares = [
        share
        for share in current.label_shares
        if share not in exclusions and not labels.items() <= share.labels.items()
    ]
    if len(exclusions) + len(shares) >= MAX_LABEL_SHARE_COUNT:
        raise InputError(f"labels={labels} would exceed the limit of {MAX_LABEL_SHARE_COUNT} label shares")
    return Rollout(
        current.key, current.fraction, (*exclusions, LabelShare(labels, fraction), *shares), reason
    )


def format_labels(labels: Mapping[str, str]) -> str:
    return ",".join(f"{key}={value}" for key, value in sorted(labels.items()))


def find_share(rollout: Rollout | None, labels: Mapping[str, str]) -> LabelShare:
    """Return the share that applies to a device with `labels`."""
    for share in rollout.label_shares if rollout else ():
        if share.labels.items() <= labels.items():
            return share
    return LabelShare({}, rollout.fraction if rollout else 1.0)


def may_device_act(rollout: Rollout | None, agent_id: int, labels: Mapping[str, str]) -> bool:
    if rollout is None:
        return True
    digest = hashlib.blake2b(agent_id.to_bytes(8, "little"), key=rollout.key, digest_size=8).digest()
    return int.from_bytes(digest, "little") < find_share(rollout, labels).fraction * 2**64
