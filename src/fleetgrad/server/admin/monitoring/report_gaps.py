"""The parts of the log in which a gateway worker may have served fetches whose reports were not collected."""

import sys
from collections.abc import Collection
from typing import NamedTuple

import msgspec

from fleetgrad.server.gateway.peer_api import ReportBatch

OPEN_INDEX = sys.maxsize - 1
_MAX_GAP_COUNT = 64


class ReportGap(NamedTuple):
    """A range of the log's head, with both ends. `last_index` is `OPEN_INDEX` while the worker is silent."""

    first_index: int
    last_index: int


class _Collection(NamedTuple):
    instance_id: str = ""
    head_index: int = 0


class ReportCoverage(msgspec.Struct):
    collections: dict[str, _Collection] = {}
    """By the worker's URL: the last collection that left no report behind."""
    closed_gaps: list[ReportGap] = []

    def get_instance_id(self, url: str) -> str:
        return self.collections.get(url, _Collection()).instance_id

    def record_batch(self, url: str, batch: ReportBatch, worker_urls: Collection[str]) -> None:
        """`batch` is from `url`, and has instances. Workers other than `worker_urls` no longer exist."""
        known = self.collections.get(url)
        if known is None:
            self._add_gap(ReportGap(0, batch.instances[0].first_index))
        elif all(instance.instance_id != known.instance_id for instance in batch.instances):
            self._add_gap(ReportGap(known.head_index, batch.instances[-1].first_index))
        for removed_url in self.collections.keys() - worker_urls:
            self._add_gap(ReportGap(self.collections.pop(removed_url).head_index, batch.head_index))
        self.collections[url] = _Collection(batch.instances[-1].instance_id, batch.head_index)

    def _add_gap(self, gap: ReportGap) -> None:
        gaps = sorted({*self.closed_gaps, gap})
        if len(gaps) > _MAX_GAP_COUNT:
            gaps[:2] = [ReportGap(gaps[0].first_index, max(gaps[0].last_index, gaps[1].last_index))]
        self.closed_gaps = gaps

    def list_gaps(self, silent_urls: Collection[str]) -> list[ReportGap]:
        first_indexes = [self.collections.get(url, _Collection()).head_index for url in silent_urls]
        return self.closed_gaps + ([ReportGap(min(first_indexes), OPEN_INDEX)] if first_indexes else [])
