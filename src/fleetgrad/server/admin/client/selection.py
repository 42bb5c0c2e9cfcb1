"""Selecting and revoking devices by label, in pages of which the first takes effect early."""

from collections.abc import Callable, Iterator
from itertools import chain, islice
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fleetgrad.config.labels import find_spelling, fold_labels, has_exact_labels
from fleetgrad.coordinator.rollout import format_labels
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.pipeline import prefetch_items
from fleetgrad.server.admin.documents import DevicePage, DeviceRecord, IndexPage

Page = TypeVar("Page", DevicePage, IndexPage)
Request = TypeVar("Request", bound=api.SelectDevices)


def iterate_complete_pages(
    fetch_page: Callable[[Request], Page], request: Request, page_size: int
) -> Iterator[Page]:
    """Yield the pages without waiting for their verification, and then the unverified ranges again.

    A device can thus be in two pages. `request` gives the size of the pages through the first match.
    """
    unverified_ranges = list[tuple[int, int | None]]()
    request = replace(request, defers_verification=True)
    while True:
        yield (page := fetch_page(request))
        if not page.is_verified:
            unverified_ranges.append((request.after_agent_index, page.next_agent_index))
        if page.next_agent_index is None:
            break
        has_match = (
            page.devices if isinstance(page, DevicePage) else page.agent_indexes or page.revoked_indexes
        )
        max_count = page_size if has_match else request.max_count
        request = replace(request, after_agent_index=page.next_agent_index, max_count=max_count)
    request, verified_index = replace(request, max_count=page_size, defers_verification=False), 0
    for after_index, last_index in unverified_ranges:
        verified_index = max(verified_index, after_index)
        while last_index is None or verified_index < last_index:
            yield (page := fetch_page(replace(request, after_agent_index=verified_index)))
            if page.next_agent_index is None:
                return
            verified_index = page.next_agent_index


def create_index_page(devices: list[DeviceRecord], labels: dict[str, str]) -> IndexPage:
    """Select from a page of all devices, which release 0.8.0 reads from its archive. The last is empty."""
    page = IndexPage([], [], [], devices[-1].agent_index if devices else None, True)
    folded_labels = fold_labels(labels)
    for device in devices:
        if has_exact_labels(device.labels, labels):
            (page.revoked_indexes if device.is_revoked else page.agent_indexes).append(device.agent_index)
        elif not device.is_revoked and (spelling := find_spelling(device.labels, folded_labels)):
            page.other_spellings.append(spelling)
    return page


class LabelRevocation(NamedTuple):
    revoked_count: int
    already_revoked_count: int
    other_spellings: set[str]
    """Of the matching devices with another letter case, which stay unrevoked."""


def revoke_pages(pages: Iterator[IndexPage], revoke_indexes: Callable[[list[int]], None]) -> LabelRevocation:
    """After the first page, each is selected while its predecessor is revoked."""
    selected_indexes, revoked_count, other_spellings = set[int](), 0, set[str]()
    for page in chain(islice(pages, 1), prefetch_items(pages)):
        if agent_indexes := [index for index in page.agent_indexes if index not in selected_indexes]:
            revoke_indexes(agent_indexes)
        revoked_count += len(agent_indexes)
        selected_indexes.update(agent_indexes, page.revoked_indexes)
        other_spellings.update(map(format_labels, page.other_spellings))
    return LabelRevocation(revoked_count, len(selected_indexes) - revoked_count, other_spellings)
