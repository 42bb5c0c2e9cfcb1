"""Running one task for each peer, while the membership changes."""

import asyncio
from collections.abc import Callable, Collection, Coroutine, Hashable
from typing import Any, NoReturn, TypeVar

from fleetgrad.server.pacing import wait_for_next_poll

Peer = TypeVar("Peer", bound=Hashable)

_POLL_SECONDS = 0.25


async def run_peer_tasks(
    list_peers: Callable[[], Collection[Peer]], run_task: Callable[[Peer], Coroutine[Any, Any, object]]
) -> NoReturn:
    """Run `run_task` for each peer for as long as `list_peers` returns it. An error ends all tasks."""
    tasks: dict[Peer, asyncio.Task[object]] = {}
    async with asyncio.TaskGroup() as task_group:
        while True:
            peers = list_peers()
            for peer in tasks.keys() - peers:
                tasks.pop(peer).cancel()
            tasks |= {peer: task_group.create_task(run_task(peer)) for peer in peers if peer not in tasks}
            await wait_for_next_poll(_POLL_SECONDS)
