import asyncio
import contextlib
import functools
import gc
import itertools
import signal
import sys
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from datetime import datetime
from typing import Self, TypeVar, Unpack

from ._client import BaseClient
from ._error import TwinlogError
from ._native import (
    AppendReply,
    Balances,
    CommitCursorReply,
    CompletionQueue,
    Connection,
    GetReply,
    HistoryReply,
    Hold,
    Ledger,
    ListCursorsReply,
    NewRecord,
    Operation,
    ReadReply,
    Record,
    ReplyStream,
    Request,
    RequestOutcome,
    ScanReply,
    Snapshot,
    Statement,
    Transfer,
    TrimReply,
)
from ._options import (
    AppendOptions,
    CallOptions,
    CommitOptions,
    ConnectOptions,
    ConsumeOptions,
    CursorOptions,
    GetOptions,
    HistoryOptions,
    Position,
    ReadOptions,
    ScanOptions,
    TrimOptions,
    WriteOptions,
)

Reply = TypeVar("Reply")
_Page = ReadReply | ScanReply | HistoryReply

# The least time between two full collections for a program that stores unread replies.
_FULL_COLLECTION_INTERVAL_S = 60

_completion_queues: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref[CompletionQueue]]
_completion_queues = weakref.WeakKeyDictionary()

# Orders the replies and the first time at which a search has found each task finished.
_sequence_numbers = itertools.count()
_finished_tasks: "weakref.WeakKeyDictionary[asyncio.Task[object], int]" = weakref.WeakKeyDictionary()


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
        return cls(await _run_operation(Connection.open_connection(endpoints, **options)))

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
        queue = _get_completion_queue(asyncio.get_running_loop())
        self._get_connection().submit_request(Request.create_append(records, **options), queue, callback)

    async def transfer(
        self, transfer: Transfer, *, idempotency_key: str | bytes, **options: Unpack[WriteOptions]
    ) -> AppendReply:
        """See `Client.transfer`."""
        return await self.append([], transfer=transfer, idempotency_key=idempotency_key, **options)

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
        return _AsyncReplyIterator(self._get_connection().create_page_stream(Request.create_scan(group, **options)))

    def get_history(self, key: str | bytes, **options: Unpack[HistoryOptions]) -> AsyncIterator[HistoryReply]:
        """See `Client.get_history`."""
        return _AsyncReplyIterator(self._get_connection().create_page_stream(Request.create_history(key, **options)))

    def subscribe(
        self, group: int, from_offset: int, *, generation: int = 0, from_time: int = 0
    ) -> AsyncIterator[ReadReply]:
        """See `Client.subscribe`. After a cancelled wait, the iterator continues without a gap."""
        return _AsyncReplyIterator(
            self._get_connection().create_subscription(group, from_offset, generation, from_time)
        )

    def consume(self, **options: Unpack[ConsumeOptions]) -> AsyncIterator[ReadReply]:
        """See `Client.consume`."""
        return _AsyncReplyIterator(self._get_connection().create_consumer(**options))

    async def commit_positions(self, name: str, positions: Iterable[Position]) -> None:
        """See `Client.commit_positions`."""
        await _run_operation(self._get_connection().commit_positions(name, list(positions)))

    async def commit_cursor(self, name: str, position: Position, **options: Unpack[CommitOptions]) -> CommitCursorReply:
        """See `Client.commit_cursor`."""
        return await self._execute_request(Request.create_cursor_commit(name, position, **options))

    async def list_cursors(self, group: int, **options: Unpack[CallOptions]) -> ListCursorsReply:
        """See `Client.list_cursors`."""
        return await self._execute_request(Request.create_cursor_list(group, **options))

    async def delete_cursor(self, name: str, group: int, **options: Unpack[CursorOptions]) -> bool:
        """See `Client.delete_cursor`."""
        return await self._execute_request(Request.create_cursor_deletion(name, group, **options))

    async def declare_ledger(self, prefix: str | bytes) -> None:
        """See `Client.declare_ledger`."""
        await _run_operation(self._get_connection().declare_ledger(prefix))

    async def remove_ledger(self, prefix: str | bytes) -> None:
        """See `Client.remove_ledger`."""
        await _run_operation(self._get_connection().remove_ledger(prefix))

    async def list_ledgers(self) -> list[Ledger]:
        """See `Client.list_ledgers`."""
        return await _run_operation(self._get_connection().list_ledgers())

    async def get_outcome(self, group: int, idempotency_key: str | bytes) -> RequestOutcome | None:
        """See `Client.get_outcome`."""
        return await _run_operation(self._get_connection().get_outcome(group, idempotency_key))

    async def get_hold(self, group: int, hold_id: str | bytes) -> Hold | None:
        """See `Client.get_hold`."""
        return await _run_operation(self._get_connection().get_hold(group, hold_id))

    async def list_holds(self, group: int, *, id_prefix: str | bytes = "") -> list[Hold]:
        """See `Client.list_holds`."""
        return await _run_operation(self._get_connection().list_holds(group, id_prefix))

    async def list_pending_credits(self, group: int) -> list[Record]:
        """See `Client.list_pending_credits`."""
        return await _run_operation(self._get_connection().list_pending_credits(group))

    async def read_snapshot(self, *, prefix: str | bytes = "") -> Snapshot:
        """See `Client.read_snapshot`."""
        return await _run_operation(self._get_connection().read_snapshot(prefix))

    async def read_balances(
        self, time: datetime | int, *prefixes: str | bytes, totals_depth: int = 0, only_totals: bool = False
    ) -> Balances:
        """See `Client.read_balances`."""
        return await _run_operation(self._get_connection().read_balances(time, prefixes, totals_depth, only_totals))

    async def read_statement(
        self, key: str | bytes, *, group: int | None = None, from_time: datetime | int = 0, to_time: datetime | int = 0
    ) -> Statement:
        """See `Client.read_statement`."""
        return await _run_operation(self._get_connection().read_statement(key, group, from_time, to_time))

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


async def _run_operation(operation: "Operation[Reply]") -> Reply:
    loop = asyncio.get_running_loop()
    future: asyncio.Future[Reply] = loop.create_future()
    operation.start_task(_get_completion_queue(loop), future)
    return await future


def _is_runner_task(task: object) -> bool:
    """Returns whether `asyncio.run` has created `task`, and handles Ctrl-C for it. The program does not store it."""
    return getattr(signal.getsignal(signal.SIGINT), "keywords", {}).get("main_task") is task


def _has_failed(future: "asyncio.Future[object]") -> bool:
    return future.cancelled() or getattr(future, "_exception", None) is not None


def _list_waiting_futures(task: "asyncio.Future[object] | None") -> "list[asyncio.Future[object]]":
    """Returns the futures through which the result of `task` may pass: those of `gather`, `shield` and other tasks."""
    futures = [] if task is None else [task]
    known_ids = {id(task)}
    for future in futures:
        for callback, _ in getattr(future, "_callbacks", None) or ():
            values = [getattr(callback, "__self__", None)]
            if isinstance(callback, functools.partial):
                values += callback.args
            for cell in getattr(callback, "__closure__", None) or ():
                with contextlib.suppress(ValueError):  # The cell is empty.
                    values.append(cell.cell_contents)
            for value in values:
                if isinstance(value, asyncio.Future) and not value.done() and id(value) not in known_ids:
                    known_ids.add(id(value))
                    futures.append(value)
    return futures[1:]


def _list_unclaimed_replies(task: "asyncio.Task[object]") -> list[_Page]:
    """Returns the unread replies that are the result of the finished `task` or in it, and that have no other owner."""
    if _has_failed(task):
        return []
    replies, values = [], [task.result()]
    while values:
        value = values.pop()
        # The other references are those of `value` and of the argument.
        if sys.getrefcount(value) > 3:
            continue
        if not isinstance(value, _Page):
            values += gc.get_referents(value)
        elif value._get_unread_marker() is not None:
            replies.append(value)
    return replies


def _has_recent_task(sequence_number: int, predicate: "Callable[[asyncio.Task[object]], bool]") -> bool:
    """Returns whether a task satisfies `predicate` that may have ended after the reply with `sequence_number`."""
    # `asyncio.all_tasks` omits the finished tasks, and Python 3.14 has no set of them.
    all_tasks = getattr(asyncio.tasks, "_all_tasks", None) or getattr(asyncio.tasks, "_scheduled_tasks", ())
    try:
        tasks = [task for task in list(all_tasks) if task.done()]
    except RuntimeError:  # The event loop of another thread has changed the set.
        return True
    tasks = [task for task in tasks if _finished_tasks.setdefault(task, next(_sequence_numbers)) > sequence_number]
    return any(map(predicate, tasks))


class _AsyncReplyIterator(AsyncIterator[Reply]):
    def __init__(self, stream: "ReplyStream[Reply]") -> None:
        self._stream = stream
        self._task_reference: Callable[[], asyncio.Task[object] | None] = lambda: None
        # Refers to an object that the last reply owns until the program reads one of its fields.
        self._unread_marker: Callable[[], object] = lambda: None
        self._sequence_number = 0
        self._waiter_references: list[weakref.ref[asyncio.Future[object]]] = []
        self._has_runner_task = False
        self._next_full_collection_time = 0.0

    def _may_have_unclaimed_reply(self) -> bool:
        """Returns whether the last reply is unread, and may belong only to tasks that have ended."""
        task = self._task_reference()
        if self._unread_marker() is None or task is None:
            return self._unread_marker() is not None
        return task.done() and (self._is_only_owner(task) or self._has_failed_waiter())

    def _has_failed_waiter(self) -> bool:
        """Returns whether a timeout or an error has ended a future through which the last reply had to pass."""
        return any((future := reference()) is not None and _has_failed(future) for reference in self._waiter_references)

    def _is_only_owner(self, task: "asyncio.Task[object]") -> bool:
        return any(reply._get_unread_marker() is self._unread_marker() for reply in _list_unclaimed_replies(task))

    def _recover_unclaimed_reply(self) -> None:
        """Repeats the last reply if Ctrl-C or a timeout has left it in a task that the program cannot reach."""
        if not self._may_have_unclaimed_reply():
            return
        if self._has_runner_task and (task := self._task_reference()) is not None:
            for reply in _list_unclaimed_replies(task):
                reply._discard()
            return
        # The traceback of the exception keeps the task in a reference cycle, which is usually young. If the task has
        # passed the reply on, its owner is an enclosing task, or else unknown and probably the program.
        is_owner_unknown = not (
            self._task_reference() is not None
            or self._has_failed_waiter()
            or _has_recent_task(self._sequence_number, self._is_only_owner)
        )
        is_full = not is_owner_unknown or time.monotonic() >= self._next_full_collection_time
        for generation in (1, 2) if is_full else (1,):
            gc.collect(generation)
            if self._unread_marker() is None:
                return
        if is_owner_unknown and is_full:
            self._next_full_collection_time = time.monotonic() + _FULL_COLLECTION_INTERVAL_S

    def _take_reply(self, is_new_task: bool) -> Reply | None:
        if is_new_task:
            self._waiter_references = list(map(weakref.ref, _list_waiting_futures(self._task_reference())))
        marker = functools.partial(self._task_reference)
        self._unread_marker = weakref.ref(marker)
        self._sequence_number = next(_sequence_numbers)
        return self._stream.take_reply(marker)

    async def __anext__(self) -> Reply:
        task_reference = weakref.ref(asyncio.current_task())
        if is_new_task := task_reference() is not self._task_reference():
            if self._may_have_unclaimed_reply():
                # A cancelled future that has woken the caller refers to its tasks until the caller yields.
                await asyncio.sleep(0)
            self._recover_unclaimed_reply()
            self._task_reference, self._has_runner_task = task_reference, _is_runner_task(task_reference())
        try:
            while (reply := self._take_reply(is_new_task)) is None:
                await _run_operation(self._stream.fill_buffer())
            return reply
        except EOFError:
            raise StopAsyncIteration from None
