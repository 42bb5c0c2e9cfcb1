"""Keeping several appends in flight, since one takes up to two round trips between sites.

Invariant: an append whose parent is still in flight compares the parent's hash in its transaction, so the log
stays a hash chain whichever appends fail, are repeated, or arrive in another order.
"""

import asyncio

from fleetgrad.coordinator.state import State
from fleetgrad.server.admin.changes.enrolment_chain import ChainedEntry
from fleetgrad.storage.commit_log import ChainLink, CommitLog


class ChainAppender:
    def __init__(self, log: CommitLog) -> None:
        self._log = log
        self._appends: dict[asyncio.Task[bool], State] = {}
        """Those in flight, oldest first, with the state after each."""
        self._committed_state: State | None = None
        self.has_failed = False
        """The appends in flight may follow an entry that is not committed. Call `wait_for_appends`."""

    def get_head_state(self, archived_state: State) -> State:
        """Return the state after the appends in flight, or else the latest committed one."""
        states = [archived_state, self._committed_state or archived_state, *self._appends.values()]
        return max(states, key=lambda state: state.head_index)

    def _record_outcome(self, append: asyncio.Task[bool]) -> None:
        state = self._appends.pop(append)
        if append.cancelled() or append.exception() or not append.result():
            self.has_failed = True
        elif not self._committed_state or state.head_index > self._committed_state.head_index:
            self._committed_state = state

    def start_append(self, parent: State, entry: ChainedEntry) -> asyncio.Future[bool]:
        """`parent` is the result of `get_head_state`. Cancelling the result does not end the append."""
        is_pending = any(parent is state for state in self._appends.values())
        link = ChainLink(entry.state.head_hash, parent.head_hash if is_pending else None)
        append = asyncio.create_task(self._log.append(entry.state.head_index, entry.data, link=link))
        self._appends[append] = entry.state
        append.add_done_callback(self._record_outcome)
        return asyncio.shield(append)

    async def wait_for_appends(self) -> bool:
        """Return whether every append since the last call is committed."""
        while self._appends:
            await asyncio.wait(self._appends)
        has_failed, self.has_failed = self.has_failed, False
        return not has_failed
