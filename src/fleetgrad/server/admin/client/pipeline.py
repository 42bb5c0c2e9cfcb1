"""Keeping several requests in flight, so that a bulk command does not wait for each round trip."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_CALL_SECONDS = 2.5
"""Slower calls lower the concurrency, so that no request waits in a slow replica until its timeout of 8 s."""
_MIN_WINDOW_SIZE = 2


def map_concurrently(
    function: Callable[[Item], Result], items: Iterable[Item], depth: int
) -> Iterator[Result]:
    """As `map`, with up to `depth` calls at once. Item n is taken only after result n - `depth` is used.

    The first call runs alone, so its error prevents all others.
    A later error is raised in its turn, once the running calls have ended.
    """
    if depth == 1:
        yield from map(function, items)
        return

    def time_call(item: Item) -> tuple[Result, float]:
        start_time = time.monotonic()
        return function(item), time.monotonic() - start_time

    calls, window_size = deque[Future[tuple[Result, float]]](), 1
    with ThreadPoolExecutor(depth) as executor:
        for item in items:
            calls.append(executor.submit(time_call, item))
            while len(calls) >= window_size:
                result, seconds = calls.popleft().result()
                window_size += 1 if seconds < MAX_CALL_SECONDS else -1
                window_size = min(max(window_size, _MIN_WINDOW_SIZE), depth)
                yield result
        while calls:
            yield calls.popleft().result()[0]


def prefetch_items(items: Iterator[Item]) -> Iterator[Item]:
    """Yield `items`, none of which is None, while a thread takes the next one."""
    with ThreadPoolExecutor(1) as executor:
        item = next(items, None)
        while item is not None:
            next_item = executor.submit(next, items, None)
            yield item
            item = next_item.result()
