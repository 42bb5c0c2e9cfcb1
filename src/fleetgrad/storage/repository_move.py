"""Moving a log from one repository to the next.

A repository is **closed** once it holds the `RepositoryChange` that replaces it. A restore then continues in
the successor. Invariant: the successor gets that entry only after the previous repository is closed, unless
the operator abandoned that one. So no change is confirmed while an open repository lacks it, and a successor
that holds the entry proves the closure. Release 0.8.0 uploads in any order, so an entry makes that promise
(`closes_previous`) only from log format 3 on. Every other replaced repository counts as abandoned.
"""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

from fleetgrad.coordinator.entries import (
    EntryBody,
    Genesis,
    RepositoryChange,
    RepositoryLink,
    Restore,
    RestoreKind,
)
from fleetgrad.repository.errors import FencedError, RepositoryError
from fleetgrad.repository.uploader import Uploader
from fleetgrad.storage.archive import Archive


class Closure(NamedTuple):
    link: RepositoryLink
    change_index: int
    successor: RepositoryLink
    is_inherited: bool = False
    """A restore follows the entry. The operator chose that restore, so a fence in `link` does not end it."""


def find_required_closure(archive: Archive, stored_index: int) -> Closure | None:
    """Return what must precede the upload to the current repository, which reaches `stored_index`."""
    if stored_index < (change_index := archive.state.repository_change_index):
        body = archive.entries.read_entry(change_index).body
        if isinstance(body, RepositoryChange) and body.closes_previous and body.previous_repository:
            return Closure(body.previous_repository, change_index, body.repository)
    return None


def _find_replaced_link(change: RepositoryChange, earlier_body: EntryBody) -> RepositoryLink | None:
    """`change` does not name a repository that it replaces at the same URL. That may be an absent mount."""
    assert isinstance(earlier_body, Genesis | RepositoryChange | Restore)
    link, new_link = earlier_body.repository, change.repository
    if link and link.url == new_link.url and link.repository_id != new_link.repository_id:
        return link
    return change.previous_repository


def list_abandoned_repositories(archive: Archive) -> list[Closure]:
    """Return the repositories that may be open although later changes are confirmed. They may return."""
    closures, is_inherited, is_abandoned = [], False, False
    for entry, earlier_entry in pairwise(archive.iterate_admin_entries(Genesis, RepositoryChange, Restore)):
        if isinstance(body := entry.body, RepositoryChange):
            # An abandonment also covers the earlier moves, which may have been waiting for their closures.
            is_abandoned |= not body.closes_previous
            if is_abandoned and (link := _find_replaced_link(body, earlier_entry.body)):
                closures.append(Closure(link, entry.index, body.repository, is_inherited))
        elif isinstance(body, Restore) and body.kind is RestoreKind.TEST:
            break
        else:
            is_inherited = True
    return closures


def upload_next_segment(archive: Archive, get_uploader: Callable[[RepositoryLink], Uploader]) -> Uploader:
    """Write at most one object to the current repository, and return its uploader.

    During a move, the previous repository is closed last. Until then, it can be restored by itself.
    """
    assert archive.state.repository is not None
    uploader = get_uploader(archive.state.repository)
    closure = find_required_closure(archive, uploader.stored_index)
    if closure and not uploader.has_stored_entry(archive, closure.change_index):
        previous, last_index = get_uploader(closure.link), closure.change_index - 1
        is_filled = uploader.upload_segment(archive, last_index)
        try:
            if not is_filled:
                previous.upload_segment(archive, last_index)  # finds a fence
                return uploader
            previous.close_repository(archive, closure.change_index, closure.successor)
        except FencedError:
            raise
        except RepositoryError as error:
            raise RepositoryError(
                f"the move waits for the previous repository: {error}; repair it, or repeat `fleetgrad "
                "repository init` with --abandon-current"
            ) from error
    uploader.upload_segment(archive)
    return uploader
