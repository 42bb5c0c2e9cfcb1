"""Recognizing the test cluster of a restore. It continues production's log, so no hash reveals it."""

from fleetgrad.coordinator.entries import Restore, RestoreKind
from fleetgrad.coordinator.restore import VERSION_GAP
from fleetgrad.server.admin.api import MAX_PAGE_SIZE
from fleetgrad.server.admin_client import AdminClient


def find_rehearsal_index(client: AdminClient, after_index: int = 0, after_version: int = 0) -> int | None:
    """Return the index of the last test restore that follows the given point of the cluster's log."""
    if client.list_versions(1)[0].version < after_version + VERSION_GAP:
        return None  # every restore skips that many versions
    max_index = None
    while entries := client.list_admin_entries(MAX_PAGE_SIZE, max_index):
        for entry in entries:
            if entry.index <= after_index:
                return None
            body = client.read_entry(entry.index).body if entry.action == "restore" else None
            if isinstance(body, Restore) and body.kind is RestoreKind.TEST:
                return entry.index
        max_index = entries[-1].index - 1
    return None
