"""Keeping several requests in flight, so that a bulk command does not wait for each round trip."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_concurrently(
    function: Callable[[Item], Result], items: Iterable[Item], depth: int
) -> Iterator[Result]:
    """As `map`, with up to `depth` calls at once. Item n is taken only after result n - `depth` is used.

    After an error, no call starts, and it is raised once the running ones have ended.
    """
    if depth == 1:
        yield from map(function, items)
        return
    calls = deque[Future[Result]]()
    with ThreadPoolExecutor(depth) as executor:
        for item in items:
            calls.append(executor.submit(function, item))
            if len(calls) == depth:
                yield calls.popleft().result()
        while calls:
            yield calls.popleft().result()


def prefetch_items(items: Iterator[Item]) -> Iterator[Item]:
    """Yield `items`, none of which is None, while a thread takes the next one."""
    with ThreadPoolExecutor(1) as executor:
        item = next(items, None)
        while item is not None:
            next_item = executor.submit(next, items, None)
            yield item
            item = next_item.result()
