"""Counting the devices of the table, in total, by share and by label."""

import threading
from collections import Counter
from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import StablePolicy
from fleetgrad.coordinator.ramps import list_effective_ramps
from fleetgrad.coordinator.rollout import find_share, format_labels, list_current_shares
from fleetgrad.coordinator.stops import PolicyGroup
from fleetgrad.protocol.messages import DeviceActivity
from fleetgrad.server.admin import documents
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.monitoring.round_statistics import MAX_REPORTED_LABEL_COUNT, LabelCensus
from fleetgrad.server.devices.columns import Column, map_chunks
from fleetgrad.server.devices.commands import StopSelection
from fleetgrad.server.devices.labels import HashIndex, Label, hash_label
from fleetgrad.server.devices.leases import MIN_ROLLOUT_RELEASE, DeviceStates, TableView, classify_devices
from fleetgrad.server.devices.shares import list_shares
from fleetgrad.server.devices.stop_progress import (
    count_devices,
    find_contact_time,
    is_awaiting_reports,
    may_omit_devices,
)
from fleetgrad.storage.archive import Archive

_MAX_RELEASE_COUNT = 20
"""A hostile device can state any release, and must not multiply the metrics' series."""
_SAMPLE_ROW_COUNT = 100_000
"""The most common labels of a larger fleet are chosen from a sample. Their counts are exact."""
_NO_RELEASE = 2**24
_KIND_SHAPE = (2, 2, 2, 2, 2, 8)
"""A kind of device is (is_permitted, is_starting, is_online, may_act, is_enrolled, activity)."""
_KIND_COUNT = int(np.prod(_KIND_SHAPE))
_OMITTED_KIND = _STABLE_ACTIVITY = 7
"""No device reports that activity. With `is_permitted`, it is `latest_version` on a promoted version."""


def format_release(release: int) -> str:
    if release < MIN_ROLLOUT_RELEASE:
        return documents.UNREPORTED_RELEASE
    return "unknown" if release == _NO_RELEASE else ".".join(map(str, release.to_bytes(3)))


def _iterate_common_labels(archive: Archive, view: TableView) -> Iterator[Label]:
    device_count = view.permissions.log.device_count
    if device_count > _SAMPLE_ROW_COUNT:
        rows = 1 + np.random.default_rng(0).integers(device_count, size=_SAMPLE_ROW_COUNT)
    else:
        rows = 1 + np.arange(device_count)
    is_enrolled = view.permissions.columns["revocation_index"][rows] == 0
    hashes = np.array(view.permissions.list_label_hashes(rows), np.uint64).ravel()
    hashes, indexes, inverse = np.unique(hashes, return_index=True, return_inverse=True)
    counts = np.bincount(inverse, np.resize(is_enrolled, len(inverse)))
    order = np.lexsort((indexes, -counts, hashes == 0))[:MAX_REPORTED_LABEL_COUNT]
    common_hashes = set(hashes[order].tolist())
    for agent in archive.agents.find_agents(
        "agent_index", rows[indexes[order] % max(len(rows), 1)].tolist()
    ).values():
        yield from (
            x for x in msgspec.json.decode(agent.labels_json).items() if hash_label(x) in common_hashes
        )


def _encode_kinds(states: DeviceStates, policy_groups: Column) -> Column:
    """A revoked device is omitted once it has stopped."""
    may_act = states.is_in_rollout | states.ignores_rollout
    is_withheld = policy_groups == PolicyGroup.UNSUPPORTED  # its last reply had no lease to start on
    flags = (
        states.is_in_rollout | states.is_permitted,
        states.is_permitted & ~is_withheld & (states.activities == DeviceActivity.OFF.value),
        states.is_online & ~states.precedes_rollback & ~states.is_revoked,
        may_act,
        ~states.is_revoked,
    )
    kinds = states.activities.copy()
    is_held = policy_groups == PolicyGroup.STABLE
    np.putmask(kinds, flags[0] & is_held & (kinds == DeviceActivity.LATEST_VERSION), _STABLE_ACTIVITY)
    for bit, flag in enumerate(reversed(flags), 3):
        kinds |= flag.view(np.uint8) * np.uint8(1 << bit)
    np.putmask(kinds, states.is_revoked & ~states.is_permitted, _OMITTED_KIND)
    return kinds


def _format_activities(counts: IntArray) -> dict[str, int]:
    totals = counts.reshape(-1, _KIND_SHAPE[-1]).sum(axis=0).tolist()
    return {activity.name.lower(): totals[activity] for activity in DeviceActivity if totals[activity]}


def _decode_counts(kind_counts: IntArray) -> dict[str, Any]:
    """Return the fields of `documents.DeviceCounts`."""
    counts = kind_counts.reshape(_KIND_SHAPE).copy()
    stable_counts = counts[1, ..., _STABLE_ACTIVITY]
    counts[1, ..., DeviceActivity.LATEST_VERSION] += stable_counts
    stable_count, stable_counts[:] = int(stable_counts.sum()), 0
    return {
        "device_count": int(counts[:, :, :, :, 1].sum()),
        "acting_count": int(counts[:, :, :, 1].sum()),
        "activity_counts": _format_activities(counts),
        "online_activity_counts": _format_activities(counts[:, :, 1]),
        "starting_count": int(counts[:, 1].sum()),
        "stable_count": stable_count,
        "permitted_count": int(counts[1].sum()),
    }


def _count_kinds(group_count: int, groups: Column, kinds: Column) -> IntArray:
    counts = np.bincount(groups * _KIND_COUNT + kinds, minlength=group_count * _KIND_COUNT)
    return counts.reshape(group_count, _KIND_COUNT)


def _count_releases(releases: list[Column], counts: list[Column]) -> dict[str, int]:
    distinct_releases, inverse = np.unique(
        np.concatenate([np.empty(0, np.uint32), *releases]), return_inverse=True
    )
    totals = np.bincount(inverse, np.concatenate([np.empty(0), *counts]))
    order = np.argsort(-totals, kind="stable")[:_MAX_RELEASE_COUNT]
    return {format_release(int(distinct_releases[index])): int(totals[index]) for index in order}


def _count_policy_groups(view: TableView, rows: slice, states: DeviceStates) -> IntArray:
    """A report from before the last promotion or rollback counts as `PolicyGroup.NONE`."""
    log, report_indexes = view.permissions.log, view.records["report_index"][rows]
    groups = view.records["policy_group"][rows] * (
        report_indexes >= max(log.promotion_index, log.rollback_index)
    )
    is_withheld = states.is_in_rollout & (groups == PolicyGroup.UNSUPPORTED)
    return np.bincount(groups[states.is_permitted | is_withheld], minlength=len(PolicyGroup))


def _describe_stable_policy(policy: StablePolicy, group_counts: IntArray) -> documents.StablePolicySummary:
    counts = {f"{group.name.lower()}_count": int(group_counts[group]) for group in PolicyGroup if group}
    unreported_count = int(group_counts[PolicyGroup.NONE])
    return documents.StablePolicySummary(
        policy.version,
        policy.source_version,
        policy.canary_fraction,
        unreported_count=unreported_count,
        **counts,
    )


def create_label_census(view: TableView, summary: documents.RolloutSummary) -> LabelCensus:
    """The result reads the label columns after `view` has closed, so it may see a later enrolment."""
    device_counts = {(label.key, label.value): label.device_count for label in summary.labels}
    label_index, permissions = HashIndex(list(map(hash_label, device_counts))), view.permissions

    def count_labels(rows: IntArray) -> dict[Label, int]:
        rows = rows[rows < permissions.columns.row_count]
        rows = rows[permissions.columns["revocation_index"][rows] == 0]
        hashes = np.array(permissions.list_label_hashes(rows), np.uint64).ravel()
        counts = np.bincount(label_index.find_numbers(hashes), minlength=len(device_counts) + 1)
        return {
            label: count for label, count in zip(device_counts, counts[1:].tolist(), strict=True) if count
        }

    return LabelCensus(device_counts, count_labels)


def _get_command_time(archive: Archive, view: TableView, selection: StopSelection) -> float:
    log, entry_index = view.permissions.log, max(selection.entry_index, selection.last_entry_index)
    if entry_index > min(log.head_index, archive.head_index):
        raise UnavailableError(f"the device table has yet to reach entry_index={entry_index}")
    return archive.entries.read_entry(selection.entry_index).unix_time


def summarize_rollout(
    archive: Archive, view: TableView, selection: StopSelection | None = None
) -> documents.RolloutSummary:
    """Its `stop` is that of `selection`, or else the last one."""
    log, labels = view.permissions.log, sorted(set(_iterate_common_labels(archive, view)))
    label_index, shares = HashIndex(list(map(hash_label, labels))), list_shares(log.rollout)
    share_counts, label_counts = (
        np.zeros((n, _KIND_COUNT), np.int64) for n in (len(shares), len(labels) + 1)
    )
    totals, releases, release_counts = Counter[str](), [], []
    stop_time = _get_command_time(archive, view, selection) if selection else log.stop_unix_time
    selection, stop_counts = selection or log.stop, Counter[str]()
    stable_policy, group_counts = archive.state.stable_policy, np.zeros(len(PolicyGroup), np.int64)
    lock, has_stop = threading.Lock(), selection.entry_index > 0
    contact_time = find_contact_time(archive, view, selection.entry_index, stop_time) if has_stop else 0.0

    def count_chunk(rows: slice) -> None:
        kinds = _encode_kinds(states := classify_devices(view, rows), view.records["policy_group"][rows])
        chunk_share_counts = _count_kinds(len(shares), view.permissions.columns["share_index"][rows], kinds)
        chunk_label_counts = sum(
            _count_kinds(len(label_counts), label_index.find_numbers(hashes), kinds)
            for hashes in view.permissions.list_label_hashes(rows)
        )
        chunk_group_counts = _count_policy_groups(view, rows, states) if stable_policy else 0
        lacks_report = view.records["report_index"][rows] == 0  # a merge writes it after the release
        values = np.maximum(view.records["release"][rows], MIN_ROLLOUT_RELEASE - 1)
        values = np.maximum(values, np.uint32(_NO_RELEASE) * lacks_report)
        values, counts = np.unique(values[kinds != _OMITTED_KIND], return_counts=True)
        chunk_stop_counts = count_devices(view, rows, states, selection, contact_time) if has_stop else {}
        with lock:
            share_counts[:] += chunk_share_counts
            label_counts[:] += chunk_label_counts
            group_counts[:] += chunk_group_counts
            stop_counts.update(chunk_stop_counts)
            totals["unstopped"] += int(np.count_nonzero(states.is_unstopped))
            totals["rolled_back"] += int(np.count_nonzero(states.is_rolled_back))
            totals["presumed_unstopped"] += int(np.count_nonzero(states.is_presumed & states.is_unstopped))
            totals["presumed_rolled_back"] += int(
                np.count_nonzero(states.is_presumed & states.is_rolled_back)
            )
            releases.append(values)
            release_counts.append(counts)

    list(map_chunks(count_chunk, 1, log.device_count + 1))
    counts_by_labels: dict[str, IntArray] = {}
    for share, counts in zip(shares, share_counts, strict=True):
        counts_by_labels.setdefault(format_labels(share.labels), counts)
    current_shares = {format_labels(s.labels): s for s in (*list_current_shares(log.rollout), shares[0])}
    return documents.RolloutSummary(
        find_share(log.rollout, {}).fraction,
        totals["unstopped"],
        _count_releases(releases, release_counts),
        [
            documents.ShareCounts(share.labels, share.fraction, **_decode_counts(counts_by_labels[text]))
            for text, share in current_shares.items()
        ],
        [
            documents.LabelCounts(*label, **fields)
            for label, fields in zip(labels, map(_decode_counts, label_counts[1:]), strict=True)
            if fields["activity_counts"]
        ],
        totals["rolled_back"],
        totals["presumed_unstopped"],
        totals["presumed_rolled_back"],
        view.incomplete_replicas,
        documents.StopProgress(
            selection.entry_index,
            stop_time,
            labels=selection.labels,
            last_entry_index=selection.last_entry_index,
            is_awaiting_reports=is_awaiting_reports(view, selection.entry_index, stop_time),
            may_omit_devices=may_omit_devices(view, selection),
            **stop_counts,
        )
        if has_stop
        else None,
        [
            documents.RampProgress(ramp.labels, ramp.fraction, ramp.seconds, ramp.progress)
            for ramp in list_effective_ramps(log.rollout)
        ],
        log.lease_seconds / 3600,
        _describe_stable_policy(stable_policy, group_counts) if stable_policy else None,
        **_decode_counts(share_counts.sum(axis=0)),
    )
