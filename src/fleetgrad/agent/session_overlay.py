"""The byte meter and the counter of a session that a full disk has refused, in preallocated space.

Invariant: the overlay names the saved session that it supersedes, so any later session makes it obsolete.
"""

import contextlib
import secrets

from fleetgrad.agent.store import Document, PreallocatingStore

_NAME = "session-overlay"
_FIELD_NAMES = ("channel", "head", "last_reply", "unix_time")


class SessionOverlay:
    def __init__(self, store: PreallocatingStore) -> None:
        self._store = store
        self._is_allocated = False

    def apply_to_session(self, session: Document) -> Document:
        """Return the saved `session` with the fields that were saved after it."""
        overlay = self._store.read_overwritten(_NAME)
        if not overlay or overlay["save_id"] != session.get("save_id"):
            return session
        return {**session, **overlay["fields"]}

    @staticmethod
    def create_save_id() -> str:
        return secrets.token_hex(8)

    def reserve_space(self) -> None:
        if not self._is_allocated:
            with contextlib.suppress(OSError):  # the next save repeats it
                self._store.preallocate(_NAME)
                self._is_allocated = True

    def save_refused_session(self, session: Document) -> bool:
        """Return True if the next start will have the meter of `session`."""
        saved = self._store.read("session")  # a failed write may have replaced it
        if not saved or "save_id" not in saved or saved["owner"] != session["owner"]:
            return False
        fields = {name: session[name] for name in _FIELD_NAMES}
        try:
            self._store.overwrite(_NAME, {"save_id": saved["save_id"], "fields": fields})
        except OSError:
            return False
        return True
