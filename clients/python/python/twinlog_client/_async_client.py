import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator, Sequence
from typing import Self, TypeVar, Unpack

from ._client import BaseClient, BaseScan
from ._error import TwinlogError
from ._native import (
    AppendReply,
    CompletionQueue,
    Connection,
    GetReply,
    NewRecord,
    ReadReply,
    Request,
    ScanReply,
    Subscription,
    TrimReply,
)
from ._options import AppendOptions, ConnectOptions, GetOptions, ReadOptions, ScanOptions, TrimOptions

Reply = TypeVar("Reply")

_OTHER_LOOP_POLL_INTERVAL_S = 0.01

_completion_queues: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref[CompletionQueue]]
_completion_queues = weakref.WeakKeyDictionary()


def _get_completion_queue(loop: asyncio.AbstractEventLoop) -> CompletionQueue:
    """Returns the queue that all clients share on `loop`. Only the loop's reader keeps it alive."""
    reference = _completion_queues.get(loop)
    queue = reference() if reference is not None else None
    if queue is None:
        queue = CompletionQueue()
        loop.add_reader(queue.fileno(), queue.complete_futures)
        _completion_queues[loop] = weakref.ref(queue)
    return queue


class AsyncClient(BaseClient):
    """`Client` for asyncio. Concurrent calls share messages. A cancelled append may still be applied."""

    @classmethod
    async def connect(cls, endpoints: Sequence[str], **options: Unpack[ConnectOptions]) -> Self:
        """See `Client.connect`."""
        return cls(await asyncio.to_thread(lambda: Connection(endpoints, **options)))

    async def append(self, records: Sequence[NewRecord], **options: Unpack[AppendOptions]) -> AppendReply:
        """See `Client.append`."""
        return await self._execute_request(Request.create_append(records, **options))

    async def get(self, keys: Sequence[str | bytes], **options: Unpack[GetOptions]) -> GetReply:
        """See `Client.get`."""
        return await self._execute_request(Request.create_get(keys, **options))

    async def read(self, group: int, from_offset: int, **options: Unpack[ReadOptions]) -> ReadReply:
        """See `Client.read`."""
        return await self._execute_request(Request.create_read(group, from_offset, **options))

    async def trim(self, group: int, before_offset: int, **options: Unpack[TrimOptions]) -> TrimReply:
        """See `Client.trim`."""
        return await self._execute_request(Request.create_trim(group, before_offset, **options))

    def scan(self, group: int, **options: Unpack[ScanOptions]) -> AsyncIterator[ScanReply]:
        """See `Client.scan`."""
        return _AsyncScan(self, group, options)

    def subscribe(self, group: int, from_offset: int, *, generation: int = 0) -> AsyncIterator[ReadReply]:
        """See `Client.subscribe`. After a cancelled wait, the iterator continues without a gap."""
        return _AsyncSubscription(self._get_connection().create_subscription(group, from_offset, generation))

    async def _execute_request(self, request: "Request[Reply]") -> Reply:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Reply] = loop.create_future()
        # This reference keeps the connection open until the result, also after `close`.
        connection = self._get_connection()
        connection.submit_request(request, _get_completion_queue(loop), future)
        return await future

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()


class _AsyncScan(BaseScan, AsyncIterator[ScanReply]):
    def __init__(self, client: AsyncClient, group: int, options: ScanOptions) -> None:
        super().__init__(group, options)
        self._client = client
        self._lock = asyncio.Lock()

    async def __anext__(self) -> ScanReply:
        async with self._lock:
            if self._next_request is None:
                raise StopAsyncIteration
            page = await self._client._execute_request(self._next_request)
            self._next_request = self._create_next_request(page)
        return page


class _AsyncSubscription(AsyncIterator[ReadReply]):
    def __init__(self, subscription: Subscription) -> None:
        self._subscription = subscription
        self._next_reply: asyncio.Future[ReadReply] | None = None
        self._lock = asyncio.Lock()

    async def __anext__(self) -> ReadReply:
        async with self._lock:
            loop = asyncio.get_running_loop()
            if self._next_reply is None:
                self._queue = _get_completion_queue(loop)
                self._next_reply = loop.create_future()
                self._subscription.request_reply(self._queue, self._next_reply)
            try:
                # After a cancelled wait in another event loop, that loop may never complete the future.
                while self._next_reply.get_loop() is not loop and not self._next_reply.done():
                    with contextlib.suppress(RuntimeError):  # A closed loop refuses the future's callbacks.
                        self._queue.complete_futures()
                    if not self._next_reply.done():
                        await asyncio.sleep(_OTHER_LOOP_POLL_INTERVAL_S)
                reply = await asyncio.shield(self._next_reply)
            except TwinlogError:
                self._next_reply = None
                raise
            self._next_reply = None
        return reply
