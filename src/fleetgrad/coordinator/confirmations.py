"""Which batches a confirmation of the head covers, if confirmations overlap or come from another process.

Invariant: a reply uses only a confirmation that began after its request arrived. A worker fixes a batch, and
then issues its **ticket**. A confirmation names only tickets that its proposer held before it began. One
process issues its tickets in order, so a ticket also covers the earlier ones of that process. No step reads a
clock, so no pause, loss, repetition or reordering breaks this (journal/decisions/shared-confirmations.md).
"""

from collections import deque
from typing import Generic, NamedTuple, TypeVar

Waiter = TypeVar("Waiter")


class Ticket(NamedTuple):
    issuer_id: bytes
    number: int


class TicketIssuer(Generic[Waiter]):
    def __init__(self, issuer_id: bytes) -> None:
        """`issuer_id` must be unique, since a worker can receive the confirmations for its predecessor."""
        self.last_ticket = Ticket(issuer_id, 0)
        self._waiters = deque[tuple[int, Waiter]]()

    def issue_ticket(self, waiter: Waiter) -> Ticket:
        self.last_ticket = Ticket(self.last_ticket.issuer_id, self.last_ticket.number + 1)
        self._waiters.append((self.last_ticket.number, waiter))
        return self.last_ticket

    def take_covered(self, ticket: Ticket) -> list[Waiter]:
        """Return the remaining waiters that `ticket` covers, in the order of their tickets."""
        waiters, is_own_ticket = [], ticket.issuer_id == self.last_ticket.issuer_id
        while is_own_ticket and self._waiters and self._waiters[0][0] <= ticket.number:
            waiters.append(self._waiters.popleft()[1])
        return waiters


class TicketCollector:
    """The tickets for a proposer's next confirmation."""

    def __init__(self) -> None:
        self._tickets: dict[int, Ticket] = {}

    def __len__(self) -> int:
        return len(self._tickets)

    def add_ticket(self, worker_index: int, ticket: Ticket) -> None:
        self._tickets[worker_index] = ticket

    def take_tickets(self) -> dict[int, Ticket]:
        """Return the last ticket of each worker. Call it before the confirmation begins."""
        tickets, self._tickets = self._tickets, {}
        return tickets
