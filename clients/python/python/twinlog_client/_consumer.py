import asyncio
from collections.abc import AsyncIterator, Callable, Iterator

from ._event_loop import get_completion_queue
from ._native import CompletionQueue, ConsumedPage, ConsumerState, Operation


class Consumer(Iterator[list[ConsumedPage]]):
    """An endless iterator of lists of pages. The records of one group come in order, without a gap or a repeat."""

    def __init__(self, state: ConsumerState) -> None:
        self._state = state

    def __next__(self) -> list[ConsumedPage]:
        return self._state.receive_records()

    def commit_cursor(self) -> None:
        """Moves the cursor past every page that the iterator has returned. It waits for a `next` in progress."""
        self._state.commit_cursor()


class AsyncConsumer(AsyncIterator[list[ConsumedPage]]):
    """`Consumer` for asyncio. After a cancelled wait, the iterator continues without a gap."""

    def __init__(self, state: ConsumerState) -> None:
        self._state = state

    async def __anext__(self) -> list[ConsumedPage]:
        while True:
            await _run_operation(self._state.start_wait)
            if pages := self._state.take_records():
                return pages

    async def commit_cursor(self) -> None:
        """See `Consumer.commit_cursor`."""
        await _run_operation(self._state.start_commit)


async def _run_operation(start_operation: Callable[[CompletionQueue, asyncio.Future[None]], Operation]) -> None:
    loop = asyncio.get_running_loop()
    future = loop.create_future()
    operation = start_operation(get_completion_queue(loop), future)
    try:
        await future
    finally:
        operation.cancel()
