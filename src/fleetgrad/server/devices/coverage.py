"""The parts of the log for which a table provably has every lease that a gateway worker granted.

Invariant: coverage only states what is known. Replicas merge it by union, so losing any of it widens a gap.
"""

from collections.abc import Iterable
from typing import NamedTuple

_MAX_SPAN_COUNT = 32
_MAX_CRASH_ENTRY_COUNT = 20
"""The entries that may be committed between a crash of every worker and the start of the first one."""


class Span(NamedTuple):
    """Every grant of one run of a worker from a head in [`first_index`, `end_index`) is recorded."""

    first_index: int
    end_index: int
    run_id: int
    """Its upper half counts the worker's runs. 0 if the worker was observed not to run."""
    predecessor_id: int = 0
    """Set if the previous run ended cleanly, and all of its grants are recorded."""


class Gap(NamedTuple):
    """A lease may have been granted without a record from a head in [`first_index`, `end_index`)."""

    first_index: int
    end_index: int


Coverage = dict[str, list[Span]]
"""Sorted spans by `format_worker_name`."""


def format_worker_name(replica_name: str, worker_index: int) -> str:
    return f"{replica_name}/{worker_index}"


def get_replica_name(worker_name: str) -> str:
    return worker_name.partition("/")[0]


def merge_coverage(coverage: Coverage, other: Coverage) -> Coverage:
    merged = dict(coverage)
    for worker_name, spans in other.items():
        longest = {
            (span.first_index, span.run_id): span for span in sorted(merged.get(worker_name, []) + spans)
        }
        merged[worker_name] = sorted(longest.values())[-_MAX_SPAN_COUNT:]
    return merged


def list_worker_gaps(spans: list[Span], end_index: int) -> list[Gap]:
    """Return the gaps below `end_index`. A crashed run may have shared its successor's first head."""
    gaps, covered_index, previous_id = [], 0, 0
    for span in spans:
        if not span.run_id:
            gaps.append(Gap(covered_index, span.first_index))
        elif not span.predecessor_id or span.predecessor_id != previous_id:
            gaps.append(Gap(covered_index, span.first_index + 1))
        covered_index, previous_id = max(covered_index, span.end_index), span.run_id
    gaps.append(Gap(covered_index, end_index))
    return [Gap(first, min(end, end_index)) for first, end in gaps if first < min(end, end_index)]


def find_lost_history(coverage: Coverage) -> Gap:
    """Return the last range of heads for which the reports of every worker may be lost.

    A new table lacks those before its first span, and an old copy of a table those after its last span.
    """
    lost_history, covered_index = Gap(0, 2**32 - 1), None
    for span in sorted(span for spans in coverage.values() for span in spans if span.run_id):
        if covered_index is None or (
            not span.predecessor_id and span.first_index > covered_index + _MAX_CRASH_ENTRY_COUNT
        ):
            lost_history = Gap(covered_index or 0, span.first_index + 1)
        covered_index = max(covered_index or 0, span.end_index)
    return lost_history


def merge_gaps(gaps: Iterable[Gap]) -> list[Gap]:
    """Return disjoint gaps in ascending order."""
    merged: list[Gap] = []
    for gap in sorted(gaps):
        if merged and gap.first_index <= merged[-1].end_index:
            merged[-1] = Gap(merged[-1].first_index, max(merged[-1].end_index, gap.end_index))
        else:
            merged.append(gap)
    return merged
