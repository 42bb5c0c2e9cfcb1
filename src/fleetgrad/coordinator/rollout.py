"""Which devices act on the policy. The others are a randomized control group."""

import hashlib
import math
import os
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache, partial

from fleetgrad.coordinator.entries import LabelShare, Ramp, Rollout
from fleetgrad.errors import InputError

INITIAL_FRACTION = 0.05
"""Of a new real fleet."""
MAX_LABEL_SHARE_COUNT = 64
KEY_SIZE = 16


def create_rollout(fraction: float) -> Rollout:
    return Rollout(os.urandom(KEY_SIZE), fraction)


def change_rollout(
    current: Rollout | None, fraction: float, labels: dict[str, str], keeps_label_shares: bool, reason: str
) -> Rollout:
    """Set the share of the devices that have all of `labels`. The key stays, so a larger share only adds.

    A label share of 0 is an exclusion. A positive `fraction` applies to an excluded device only if `labels`
    has all of the exclusion's labels, or an earlier command had them. No other device's share changes.
    A `fraction` of 0 without `labels` also ends every exception to an exclusion.
    """
    current = current or create_rollout(1.0)
    share, shares = LabelShare(labels, fraction), current.label_shares
    if labels or not keeps_label_shares:
        shares = _remove_replaced_shares((_insert_share if fraction else _insert_exclusion)(shares, share))
    # Exclusions do not count, because a stop is never refused and no command removes them in bulk.
    if _count_positive_shares(shares) > max(
        MAX_LABEL_SHARE_COUNT, _count_positive_shares(current.label_shares)
    ):
        raise InputError(
            f"labels={labels} would exceed the limit of {MAX_LABEL_SHARE_COUNT} label shares above 0; "
            "`rollout set` without --label replaces them"
        )
    return Rollout(current.key, current.fraction if labels else fraction, shares, reason)


def _count_positive_shares(shares: Iterable[LabelShare]) -> int:
    return sum(share.fraction > 0 for share in shares)


def get_exclusion_labels(share: LabelShare) -> dict[str, str]:
    """Return the labels that a command must have to end `share`, whose fraction is 0."""
    return share.exclusion_labels or share.labels


def is_named_exclusion(share: LabelShare, labels: dict[str, str]) -> bool:
    return not share.fraction and get_exclusion_labels(share).items() <= labels.items()


def are_labels_compatible(first: dict[str, str], second: dict[str, str]) -> bool:
    """Return whether one device can have both sets of labels."""
    return first | second == second | first


def _intersect_shares(shares: Iterable[LabelShare], labels: dict[str, str]) -> list[LabelShare]:
    """Return `shares`, each limited to the devices that also have `labels`, if such devices can exist."""
    return [
        LabelShare(s.labels | labels, s.fraction, None if s.fraction else get_exclusion_labels(s))
        for s in shares
        if are_labels_compatible(s.labels, labels)
    ]


def _insert_exclusion(shares: Sequence[LabelShare], exclusion: LabelShare) -> list[LabelShare]:
    return [exclusion, *shares] if exclusion.labels else [share for share in shares if not share.fraction]


def _insert_share(shares: Sequence[LabelShare], new_share: LabelShare) -> list[LabelShare]:
    """Put a positive share after the exclusions that it does not name, and before every other share."""
    is_named = partial(is_named_exclusion, labels=new_share.labels)
    end_index = max((i + 1 for i, s in enumerate(shares) if not s.fraction and not is_named(s)), default=0)
    leading_shares, named_exclusions = list[LabelShare](), list[LabelShare]()
    for share in shares[:end_index]:
        if share.fraction:  # an exception to a later exclusion, which must stay before that exclusion
            leading_shares += _intersect_shares([new_share, *named_exclusions], share.labels)
        (named_exclusions if is_named(share) else leading_shares).append(share)
    return [*leading_shares, new_share, *named_exclusions, *shares[end_index:]]


def _is_replaced(share: LabelShare, earlier: LabelShare) -> bool:
    """Return whether `earlier` precedes `share` for all of its devices, whichever exclusions end."""
    if not earlier.labels.items() <= share.labels.items():
        return False
    if earlier.fraction:
        return bool(share.fraction or share.exclusion_labels) or earlier.labels == share.labels
    return get_exclusion_labels(earlier) == get_exclusion_labels(share)


def _is_shadowed(shares: Sequence[LabelShare], index: int) -> bool:
    return any(earlier.labels.items() <= shares[index].labels.items() for earlier in shares[:index])


def _iterate_unreplaced_shares(shares: Sequence[LabelShare]) -> Iterator[LabelShare]:
    """Each share is indexed by its rarest label, so the time is linear in the number of exclusions."""
    label_counts = Counter(label for share in shares for label in share.labels.items())
    earlier_shares = defaultdict[tuple[str, str] | None, list[LabelShare]](list)
    for share in shares:
        candidates = (e for label in (None, *share.labels.items()) for e in earlier_shares.get(label, ()))
        if share.labels and not any(_is_replaced(share, earlier) for earlier in candidates):
            yield share
        earlier_shares[min(share.labels.items(), key=label_counts.__getitem__, default=None)].append(share)


def _remove_replaced_shares(shares: Sequence[LabelShare]) -> tuple[LabelShare, ...]:
    """Remove the fleet's share, and those that can never apply again.

    An exception to one exclusion stays while another exclusion shadows it, and applies again after that.
    """
    kept = list(_iterate_unreplaced_shares(shares))
    return tuple(
        share
        for index, share in enumerate(kept)
        if not share.fraction
        or not _is_shadowed(kept, index)
        or any(is_named_exclusion(later, share.labels) for later in kept[index:])
    )


def list_current_shares(rollout: Rollout | None) -> list[LabelShare]:
    """Return the exclusions, and the other label shares that no earlier one shadows."""
    shares = rollout.label_shares if rollout else ()
    return [
        s
        for i, s in enumerate(shares)
        if not ((s.fraction or s.exclusion_labels) and _is_shadowed(shares, i))
    ]


def may_lack_exclusion_labels(rollout: Rollout) -> bool:
    """Return whether no share has `exclusion_labels`, although one could be a part of another exclusion."""
    shares = [share for share in rollout.label_shares if not share.fraction]
    return not any(share.exclusion_labels for share in shares) and any(
        other.labels.items() < s.labels.items() for s in shares if len(s.labels) > 1 for other in shares
    )


def format_labels(labels: Mapping[str, str]) -> str:
    return ",".join(f"{key}={value}" for key, value in sorted(labels.items()))


def find_share(rollout: Rollout | None, labels: Mapping[str, str]) -> LabelShare:
    """Return the share that applies to a device with `labels` once every ramp has ended."""
    for share in rollout.label_shares if rollout else ():
        if share.labels.items() <= labels.items():
            return share
    return LabelShare({}, rollout.fraction if rollout else 1.0)


def _is_selected(ramp: Ramp, share: LabelShare, labels: Mapping[str, str]) -> bool:
    """Return whether the command of `ramp` gives a device with `labels` its `share`."""
    is_kept = ramp.keeps_label_shares and not ramp.labels and bool(share.labels)
    return ramp.fraction == share.fraction and ramp.labels.items() <= labels.items() and not is_kept


def _find_ramp_start(
    share: LabelShare, ramps: Sequence[Ramp], progresses: Sequence[float], labels: Mapping[str, str]
) -> tuple[int, float] | None:
    """Return the index of the unfinished ramp that moves a device towards `share`, and its first fraction."""
    for index in reversed(range(len(progresses))):
        if _is_selected(ramp := ramps[index], share, labels):
            if progresses[index] == 1:
                break
            origin_share = find_share(ramp.origin, labels)
            return index, _interpolate_fraction(origin_share, ramps, ramp.origin_progresses, labels)
    return None


def interpolate_linearly(start_fraction: float, target_fraction: float, progress: float) -> float:
    return (
        target_fraction if progress == 1 else start_fraction + progress * (target_fraction - start_fraction)
    )


def _interpolate_fraction(
    share: LabelShare, ramps: Sequence[Ramp], progresses: Sequence[float], labels: Mapping[str, str]
) -> float:
    if start := _find_ramp_start(share, ramps, progresses, labels):
        return interpolate_linearly(start[1], share.fraction, progresses[start[0]])
    return share.fraction


def find_device_ramp(rollout: Rollout | None, labels: Mapping[str, str]) -> tuple[Ramp, float] | None:
    """Return the running ramp that changes the share of a device with `labels`, and its first fraction."""
    ramps = rollout.ramps if rollout else ()
    start = ramps and _find_ramp_start(
        find_share(rollout, labels), ramps, [r.progress for r in ramps], labels
    )
    return (ramps[start[0]], start[1]) if start and start[1] != ramps[start[0]].fraction else None


def find_current_share(rollout: Rollout | None, labels: Mapping[str, str]) -> LabelShare:
    """Return `find_share`, with the fraction that the ramps have reached."""
    share = find_share(rollout, labels)
    if not (rollout and rollout.ramps):
        return share
    progresses = [ramp.progress for ramp in rollout.ramps]
    return LabelShare(share.labels, _interpolate_fraction(share, rollout.ramps, progresses, labels))


def raises_share(
    rollout: Rollout | None, fraction: float, labels: dict[str, str], keeps_label_shares: bool
) -> bool:
    """Return whether a command gives any device more than its current share, or than its ramp's target."""
    if rollout is None:
        return False
    rising_ramps = [ramp for ramp in rollout.ramps if ramp.fraction and ramp.origin]
    label_sets = [
        {},
        *(s.labels for s in rollout.label_shares if s.fraction or is_named_exclusion(s, labels)),
        *(ramp.labels for ramp in rising_ramps),
        *(r.labels | s.labels for r in rising_ramps if r.origin for s in r.origin.label_shares),
    ]
    changed = change_rollout(rollout, fraction, labels, keeps_label_shares, "")
    return any(
        find_share(changed, device_labels).fraction == fraction
        and min(find(rollout, device_labels).fraction for find in (find_share, find_current_share)) < fraction
        for device_labels in (other_labels | labels for other_labels in label_sets)
    )


def list_label_conditions(rollout: Rollout | None) -> tuple[list[dict[str, str]], list[list[dict[str, str]]]]:
    """Return the labels of the ramps' commands, and those of each list of shares, the current list first.

    Two devices have the same share if they match the same commands, and the same first share of each list.
    """
    ramps = rollout.ramps if rollout else ()
    rollouts = (rollout, *(ramp.origin for ramp in ramps if ramp.origin))
    return [ramp.labels for ramp in ramps], [
        [s.labels for s in r.label_shares] if r else [] for r in rollouts
    ]


@lru_cache(4)
def _create_keyed_hash(key: bytes) -> hashlib.blake2b:
    return hashlib.blake2b(key=key, digest_size=8)


def hash_agent_ids(key: bytes, agent_ids: Iterable[bytes]) -> bytes:
    """Return the thresholds of `agent_ids`. Both are little-endian 64-bit numbers."""
    copy_hash, digests = _create_keyed_hash(key).copy, []
    for agent_id in agent_ids:
        (keyed_hash := copy_hash()).update(agent_id)
        digests.append(keyed_hash.digest())
    return b"".join(digests)


def compute_threshold(key: bytes, agent_id: int) -> int:
    """Return a uniform 64-bit number. The device acts if that is below `compute_threshold_limit`."""
    return int.from_bytes(hash_agent_ids(key, [agent_id.to_bytes(8, "little")]), "little")


def compute_threshold_limit(fraction: float) -> int:
    return math.ceil(fraction * 2**64)


def may_device_act(rollout: Rollout | None, agent_id: int, labels: Mapping[str, str]) -> bool:
    if rollout is None:
        return True
    return compute_threshold(rollout.key, agent_id) < compute_threshold_limit(
        find_current_share(rollout, labels).fraction
    )
