import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Self, TypeVar, Unpack

from ._client import BaseClient
from ._consumer import AsyncConsumer
from ._error import TwinlogError
from ._event_loop import get_completion_queue
from ._native import (
    AppendReply,
    Connection,
    ConsumerState,
    Cursor,
    GetReply,
    HistoryReply,
    NewRecord,
    ReadReply,
    Request,
    ScanReply,
    Subscription,
    TrimReply,
)
from ._options import (
    AppendOptions,
    CommitCursorOptions,
    ConnectOptions,
    ConsumeOptions,
    DeleteCursorOptions,
    GetOptions,
    HistoryOptions,
    ListCursorsOptions,
    ReadOptions,
    ScanOptions,
    TrimOptions,
)

Reply = TypeVar("Reply")


class AsyncClient(BaseClient):
    """`Client` for asyncio. Concurrent calls share messages. A cancelled append may still be applied."""

    @classmethod
    async def connect(cls, endpoints: Sequence[str], **options: Unpack[ConnectOptions]) -> Self:
        """See `Client.connect`."""
        return cls(await asyncio.to_thread(lambda: Connection(endpoints, **options)))

    async def append(self, records: Sequence[NewRecord], **options: Unpack[AppendOptions]) -> AppendReply:
        """See `Client.append`."""
        return await self._execute_request(Request.create_append(records, **options))

    def submit_append(
        self,
        records: Sequence[NewRecord],
        callback: Callable[[AppendReply | TwinlogError], object],
        **options: Unpack[AppendOptions],
    ) -> None:
        """Like `append`, without the cost of a task. The running event loop calls `callback` once, with the result."""
        if not callable(callback):
            raise TypeError(f"callback is {callback!r}, expected a callable")
        self._submit_request(Request.create_append(records, **options), callback)

    async def get(self, keys: Sequence[str | bytes], **options: Unpack[GetOptions]) -> GetReply:
        """See `Client.get`."""
        return await self._execute_request(Request.create_get(keys, **options))

    async def read(self, group: int, from_offset: int = 0, **options: Unpack[ReadOptions]) -> ReadReply:
        """See `Client.read`."""
        return await self._execute_request(Request.create_read(group, from_offset, **options))

    async def history(self, key: str | bytes, **options: Unpack[HistoryOptions]) -> HistoryReply:
        """See `Client.history`."""
        return await self._execute_request(Request.create_history(key, **options))

    async def trim(self, group: int, before_offset: int, **options: Unpack[TrimOptions]) -> TrimReply:
        """See `Client.trim`."""
        return await self._execute_request(Request.create_trim(group, before_offset, **options))

    async def commit_cursor(self, group: int, name: str, offset: int, **options: Unpack[CommitCursorOptions]) -> int:
        """See `Client.commit_cursor`."""
        return await self._execute_request(Request.create_cursor_commit(group, name, offset, **options))

    async def list_cursors(self, group: int, **options: Unpack[ListCursorsOptions]) -> list[Cursor]:
        """See `Client.list_cursors`."""
        return await self._execute_request(Request.create_cursor_list(group, **options))

    async def delete_cursor(self, group: int, name: str, **options: Unpack[DeleteCursorOptions]) -> bool:
        """See `Client.delete_cursor`."""
        return await self._execute_request(Request.create_cursor_deletion(group, name, **options))

    async def scan(self, group: int, **options: Unpack[ScanOptions]) -> AsyncIterator[ScanReply]:
        """See `Client.scan`."""
        cursor = None
        while True:
            page = await self._execute_request(Request.create_scan(group, cursor, **options))
            yield page
            cursor = page.next_cursor
            if cursor is None:
                return

    def subscribe(
        self, group: int, from_offset: int = 0, *, from_time: int = 0, generation: int = 0
    ) -> AsyncIterator[ReadReply]:
        """See `Client.subscribe`. After a cancelled wait, the iterator continues without a gap."""
        return _AsyncSubscription(self._get_connection().create_subscription(group, from_offset, from_time, generation))

    def consume(self, **options: Unpack[ConsumeOptions]) -> AsyncConsumer:
        """See `Client.consume`."""
        return AsyncConsumer(ConsumerState(self._get_connection(), **options))

    def _execute_request(self, request: "Request[Reply]") -> asyncio.Future[Reply]:
        future: asyncio.Future[Reply] = asyncio.Future()
        self._submit_request(request, future)
        return future

    def _submit_request(
        self, request: "Request[Reply]", recipient: asyncio.Future[Reply] | Callable[[Reply | TwinlogError], object]
    ) -> None:
        loop = asyncio.get_running_loop()
        queue = get_completion_queue(loop)
        if self._get_connection().submit_request(request, queue, recipient):
            loop.call_soon(queue.send_requests)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()


class _AsyncSubscription(AsyncIterator[ReadReply]):
    def __init__(self, subscription: Subscription) -> None:
        self._subscription = subscription
        self._next_reply: asyncio.Future[ReadReply | None] | None = None
        self._lock = asyncio.Lock()

    async def __anext__(self) -> ReadReply:
        async with self._lock:
            if self._next_reply is None:
                loop = asyncio.get_running_loop()
                self._next_reply = loop.create_future()
                self._subscription.request_reply(get_completion_queue(loop), self._next_reply)
            reply = await asyncio.shield(self._next_reply)
            self._next_reply = None
        if reply is None:
            raise StopAsyncIteration
        return reply
