"""The copy of the lease that a later process of the same boot may resume.

It exists only in the boot store, so no image of the state directory contains a permission. A stop deletes it
before the agent sends another request, because every request can acknowledge the stop.
"""

import math
import secrets

from fleetgrad.agent.acting_policy import StableState
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.store import Document, StateStore

_LEASE_ID_SIZE = 8

logger = get_logger(__name__)


class SavedLease:
    def __init__(self, boot_store: StateStore) -> None:
        self.lease_id = secrets.token_hex(_LEASE_ID_SIZE)
        """Also saved in the session. A process that does not share the boot store, such as one of another
        user or release, cannot delete the lease at a stop, but it replaces this ID."""
        self.is_deletion_pending = False
        """True while the store holds a lease that a stop has ended."""
        self._store = boot_store
        self._document: Document = {}
        self._has_write_error = False

    @property
    def continued_version(self) -> int | None:
        """The replaced stable version for which the lease holds, if any."""
        return self._document.get("continued_version")

    def resume_lease(self, lease_id: str | None, min_valid_version: int, stable_version: int | None) -> float:
        """Return the expiry time for a state with `lease_id`, unless it lacks a rollback or a promotion."""
        document = self._store.read("lease")
        if not document or document["lease_id"] != lease_id:
            return -math.inf
        if (
            document["min_valid_version"] > min_valid_version
            or document.get("stable_version") != stable_version
        ):
            return -math.inf
        self.lease_id, self._document = document["lease_id"], document
        return float(document["expiry_time"])

    def delete_lease(self) -> None:
        """Delete the device's lease, even if a process with another state directory saved it."""
        self._document, self.lease_id = {}, secrets.token_hex(_LEASE_ID_SIZE)
        self.is_deletion_pending = not self._write_document({}) and bool(self._store.read("lease"))

    def save_lease(self, expiry_time: float, min_valid_version: int, stable: StableState) -> None:
        """Repeat a failed deletion, and save a renewal. If that fails, an earlier expiry time remains."""
        if self.is_deletion_pending:
            self.delete_lease()
        document = {
            "lease_id": self.lease_id,
            "expiry_time": expiry_time,
            "min_valid_version": min_valid_version,
            "stable_version": stable.stable_version,
            "continued_version": stable.held_version if stable.continues_on_held else None,
        }
        if expiry_time > -math.inf and document != self._document and self._write_document(document):
            self._document, self.is_deletion_pending = document, False

    def _write_document(self, document: Document) -> bool:
        try:
            self._store.write("lease", document)
        except OSError as error:
            if not self._has_write_error:
                logger.error("cannot update the lease in the runtime directory: %s", error)
            self._has_write_error = True
            return False
        self._has_write_error = False
        return True
