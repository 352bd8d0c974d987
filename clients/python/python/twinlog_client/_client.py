from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from typing import Self, TypeVar, Unpack

from ._greenlets import is_monkey_patched, wait_in_greenlet
from ._native import (
    AppendReply,
    Balances,
    CommitCursorReply,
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


class BaseClient:
    """The part of a client that makes no call."""

    def __init__(self, connection: Connection) -> None:
        self._connection: Connection | None = connection

    def get_group_count(self) -> int:
        """Returns the number of groups. Their IDs start at 0."""
        return self._get_connection().get_group_count()

    def find_group(self, key: str | bytes) -> int:
        """Returns the group of a call that names `key` and no group."""
        return self._get_connection().find_group(key)

    def close(self) -> None:
        """Closes the connections once the calls and subscriptions in progress have ended."""
        self._connection = None

    def _get_connection(self) -> Connection:
        if self._connection is None:
            raise RuntimeError("the client is closed")
        return self._connection


class Client(BaseClient):
    """A blocking client. Any number of threads can share it. A failed call raises `TwinlogError`."""

    @classmethod
    def connect(cls, endpoints: Sequence[str], **options: Unpack[ConnectOptions]) -> Self:
        """Fetches the cluster metadata from the first of `endpoints` (HOST:PORT) that answers."""
        return cls(_run_operation(Connection.open_connection(endpoints, **options)))

    def append(self, records: Sequence[NewRecord], **options: Unpack[AppendOptions]) -> AppendReply:
        """Atomically appends `records` to one group, and waits until they are durable."""
        return self._execute_request(Request.create_append(records, **options))

    def transfer(
        self, transfer: Transfer, *, idempotency_key: str | bytes, **options: Unpack[WriteOptions]
    ) -> AppendReply:
        """Waits until the debit of `transfer` is durable. Its credits then follow exactly once."""
        return self.append([], transfer=transfer, idempotency_key=idempotency_key, **options)

    def get(self, keys: Sequence[str | bytes], **options: Unpack[GetOptions]) -> GetReply:
        """Returns the latest record of each of `keys`, which are in one group, at one point in time."""
        return self._execute_request(Request.create_get(keys, **options))

    def read(self, group: int, from_offset: int, **options: Unpack[ReadOptions]) -> ReadReply:
        """Returns records of `group` from `from_offset`."""
        return self._execute_request(Request.create_read(group, from_offset, **options))

    def trim(self, group: int, before_offset: int, **options: Unpack[TrimOptions]) -> TrimReply:
        """Drops the history of `group` before `before_offset`. With TLS, this needs the role `operator`."""
        return self._execute_request(Request.create_trim(group, before_offset, **options))

    def scan(self, group: int, **options: Unpack[ScanOptions]) -> Iterator[ScanReply]:
        """Yields pages whose records, applied in order, give the latest record of every key of `group`."""
        return _ReplyIterator(self._get_connection().create_page_stream(Request.create_scan(group, **options)))

    def get_history(self, key: str | bytes, **options: Unpack[HistoryOptions]) -> Iterator[HistoryReply]:
        """Yields pages with the changes of `key`, newest first. The last one reports a trimmed part."""
        return _ReplyIterator(self._get_connection().create_page_stream(Request.create_history(key, **options)))

    def subscribe(
        self, group: int, from_offset: int, *, generation: int = 0, from_time: int = 0
    ) -> Iterator[ReadReply]:
        """Follows the committed records of `group` from `from_offset`, across failovers, without a gap or a repeat."""
        return _ReplyIterator(self._get_connection().create_subscription(group, from_offset, generation, from_time))

    def consume(self, **options: Unpack[ConsumeOptions]) -> Iterator[ReadReply]:
        """Follows `groups`, or all. The pages of each come in order, without a gap or a repeat."""
        return _ReplyIterator(self._get_connection().create_consumer(**options))

    def commit_positions(self, name: str, positions: Iterable[Position]) -> None:
        """Moves the plain cursor `name` forward to `positions`, each the `next_position` of a processed page."""
        _run_operation(self._get_connection().commit_positions(name, list(positions)))

    def commit_cursor(self, name: str, position: Position, **options: Unpack[CommitOptions]) -> CommitCursorReply:
        """Creates or moves the cursor `name` in one group. With TLS, `holding` needs the role `operator`."""
        return self._execute_request(Request.create_cursor_commit(name, position, **options))

    def list_cursors(self, group: int, **options: Unpack[CallOptions]) -> ListCursorsReply:
        """Returns the cursors of `group`, and its offsets."""
        return self._execute_request(Request.create_cursor_list(group, **options))

    def delete_cursor(self, name: str, group: int, **options: Unpack[CursorOptions]) -> bool:
        """Deletes the cursor `name` of `group`, and returns whether it existed."""
        return self._execute_request(Request.create_cursor_deletion(name, group, **options))

    def declare_ledger(self, prefix: str | bytes) -> None:
        """Lets only transfers within `prefix` change its keys. With TLS, this needs the role `operator`."""
        _run_operation(self._get_connection().declare_ledger(prefix))

    def remove_ledger(self, prefix: str | bytes) -> None:
        """Makes the accounts with `prefix` ordinary keys again. With TLS, this needs the role `operator`."""
        _run_operation(self._get_connection().remove_ledger(prefix))

    def list_ledgers(self) -> list[Ledger]:
        """Returns the ledgers that any group has declared."""
        return _run_operation(self._get_connection().list_ledgers())

    def get_outcome(self, group: int, idempotency_key: str | bytes) -> RequestOutcome | None:
        """Returns the result of `idempotency_key`, or None if it is unused so far or has expired."""
        return _run_operation(self._get_connection().get_outcome(group, idempotency_key))

    def get_hold(self, group: int, hold_id: str | bytes) -> Hold | None:
        """Returns the hold `hold_id` of `group` if it is open."""
        return _run_operation(self._get_connection().get_hold(group, hold_id))

    def list_holds(self, group: int, *, id_prefix: str | bytes = "") -> list[Hold]:
        """Scans `group` for its open holds. The `id_prefix` "rejected/" selects the rejected credits."""
        return _run_operation(self._get_connection().list_holds(group, id_prefix))

    def list_pending_credits(self, group: int) -> list[Record]:
        """Returns the outbox records of the credits that `group` has debited, and whose outcome it does not know."""
        return _run_operation(self._get_connection().list_pending_credits(group))

    def read_snapshot(self, *, prefix: str | bytes = "") -> Snapshot:
        """Returns all keys with `prefix` at one logical time. With TLS, this needs the role `operator`."""
        return _run_operation(self._get_connection().read_snapshot(prefix))

    def read_balances(
        self, time: datetime | int, *prefixes: str | bytes, totals_depth: int = 0, only_totals: bool = False
    ) -> Balances:
        """Returns the accounts and their trial balances just before `time`. No `prefixes` selects every ledger."""
        return _run_operation(self._get_connection().read_balances(time, prefixes, totals_depth, only_totals))

    def read_statement(
        self, key: str | bytes, *, group: int | None = None, from_time: datetime | int = 0, to_time: datetime | int = 0
    ) -> Statement:
        """Returns the changes of an account from `from_time` to before `to_time`, for which 0 is the present."""
        return _run_operation(self._get_connection().read_statement(key, group, from_time, to_time))

    def _execute_request(self, request: "Request[Reply]") -> Reply:
        connection = self._get_connection()
        if is_monkey_patched():
            return wait_in_greenlet(lambda queue, slot: connection.submit_request(request, queue, slot))
        return connection.execute_request(request)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def _run_operation(operation: "Operation[Reply]") -> Reply:
    return wait_in_greenlet(operation.start_task) if is_monkey_patched() else operation.wait_for_result()


class _ReplyIterator(Iterator[Reply]):
    """It is no generator, because an exception would end that as if the stream were complete."""

    def __init__(self, stream: "ReplyStream[Reply]") -> None:
        self._stream = stream

    def __next__(self) -> Reply:
        try:
            while (reply := self._stream.take_reply()) is None:
                _run_operation(self._stream.fill_buffer())
            return reply
        except EOFError:
            raise StopIteration from None
