import asyncio
from collections.abc import Callable, Sequence
from datetime import datetime
from typing import Final, Generic, Literal, TypeAlias, TypeVar, Unpack, final

from ._error import TwinlogError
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
)

_Reply = TypeVar("_Reply")
_Future: TypeAlias = asyncio.Future[_Reply] | ResultSlot[_Reply]
_Headers = Sequence[tuple[str, str | bytes]]
_AccountState = Literal["OPEN", "NO_DEBITS", "FROZEN", "CLOSED"]

@final
class NewRecord:
    """A record to append. A `str` is stored as UTF-8."""

    @staticmethod
    def put(key: str | bytes, value: str | bytes, *, expires: bool = False, headers: _Headers = ()) -> NewRecord:
        """Sets `key`, which may be empty. With `expires`, the key becomes absent when the record is trimmed."""
    @staticmethod
    def delete(key: str | bytes, *, headers: _Headers = ()) -> NewRecord: ...
    @staticmethod
    def add_to_balance(
        key: str | bytes, delta: int, *, minimum: int | None = None, headers: _Headers = ()
    ) -> NewRecord:
        """Adds `delta` to the balance of `key`. A result below `minimum` refuses the whole append."""
    @staticmethod
    def open_account(key: str | bytes, *, minimum: int | None = 0, headers: _Headers = ()) -> NewRecord:
        """Creates an account in a ledger. No debit may leave less than `minimum`, and `None` allows any balance."""
    @staticmethod
    def set_account_state(key: str | bytes, state: _AccountState, *, headers: _Headers = ()) -> NewRecord: ...
    @staticmethod
    def set_account_minimum(key: str | bytes, minimum: int | None, *, headers: _Headers = ()) -> NewRecord: ...

@final
class Condition:
    """A precondition of an append."""

    @staticmethod
    def require_version(key: str | bytes, version: int) -> Condition:
        """The latest record of `key` has the offset `version`."""
    @staticmethod
    def require_absent(key: str | bytes) -> Condition: ...
    @staticmethod
    def require_next_offset(next_offset: int) -> Condition: ...

@final
class Credit:
    """An amount that a transfer pays to one account."""

    @staticmethod
    def to_account(
        key: str | bytes,
        amount: int,
        *,
        group: int | None = None,
        require_existing: bool = False,
        headers: _Headers = (),
    ) -> Credit:
        """With `require_existing`, an absent `key` rejects the credit, which then becomes a hold in its group."""

    group: Final[int | None]
    key: Final[bytes]
    amount: Final[int]
    headers: Final[list[tuple[str, bytes]]]

@final
class Transfer:
    """Moves money out of one account or hold."""

    @staticmethod
    def from_account(key: str | bytes, credits: Sequence[Credit] = (), *, minimum: int | None = 0) -> Transfer:
        """Debits `key`, down to `minimum`. If the account has its own, 0 selects that, and no value lowers it."""
    @staticmethod
    def from_hold(hold_id: str | bytes, credits: Sequence[Credit] = (), *, top_up: bool = False) -> Transfer:
        """Closes a hold, pays `credits` from it, and returns the rest to its payer. The call needs `group`.

        With `top_up`, what exceeds the hold comes from its payer.
        """
    def with_hold(self, hold_id: str | bytes, amount: int, timeout: float) -> Transfer:
        """Returns a copy that also reserves `amount` in the payer's group, for `timeout` seconds."""

@final
class Hold:
    """A reserved amount, or a rejected credit."""

    id: Final[bytes]
    key: Final[bytes]
    amount: Final[int]
    deadline_ms: Final[int]
    """Unix time, or 0 for a rejected credit."""
    headers: Final[list[tuple[str, bytes]]]
    debit: Final[Debit | None]
    """The payment of a rejected credit."""

@final
class Ledger:
    """A declared prefix, and the groups that do not enforce it because its declaration or removal is unfinished."""

    prefix: Final[bytes]
    missing_groups: Final[list[int]]

@final
class Account:
    """The rules of an account, and the sum of its holds."""

    state: Final[_AccountState]
    minimum: Final[int | None]
    """None if the account is from before its ledger and has none of its own yet."""
    held: Final[int]

@final
class Debit:
    """The payment that a credit comes from."""

    payer: Final[bytes | None]
    """None if the caller may not read it."""
    reference: Final[bytes]
    """The idempotency key of the transfer."""
    timestamp: Final[int]

@final
class Payment:
    """The event of one transfer."""

    reference: Final[bytes]
    payer: Final[bytes | None]
    amount: Final[int]
    """The sum of all credits."""
    credits: Final[list[Credit]]
    """Those that the caller may read."""
    hold_id: Final[bytes | None]
    new_hold_id: Final[bytes | None]
    new_hold_amount: Final[int]
    decline: Final[str | None]
    """The error code, unless the transfer was applied."""

@final
class RequestOutcome:
    """The result of an idempotency key. Exactly one field is set."""

    first_offset: Final[int | None]
    decline: Final[str | None]

@final
class Record:
    """A committed record."""

    offset: Final[int]
    key: Final[bytes]
    value: Final[bytes]
    balance: Final[int | None]
    """The value as a balance, if it is one."""
    delta: Final[int | None]
    previous_offset: Final[int | None]
    timestamp: Final[int]
    """Unix time in milliseconds."""
    headers: Final[list[tuple[str, bytes]]]
    writer: Final[str]
    tombstone: Final[bool]
    expires: Final[bool]
    last_in_append: Final[bool]
    logical_time: Final[int]
    source_group: Final[int | None]
    """For a credit, the group of its debit."""
    sequence: Final[int]
    account: Final[Account]
    debit: Final[Debit | None]
    """Set for a credit, except in `get`."""
    payment: Final[Payment | None]
    """Set for one record of each transfer, in `read`, `subscribe` and `consume`."""
    system_kind: Final[Literal["hold", "closed_hold", "expired_hold", "outbox", "internal"] | None]
    """Set for a record that transfers log for themselves, which has no key."""
    hold: Final[Hold | None]
    credit: Final[Credit | None]
    """Set for an outbox record."""
    redacted: Final[bool]
    """True if the caller may not read the record, which then has only its offset and its times."""

@final
class AppendReply:
    """The acknowledgement of an append."""

    group: Final[int]
    generation: Final[int]
    first_offset: Final[int]
    copies: Final[int]
    balances: Final[list[int]]
    """The result of each `add_to_balance`, in request order."""
    deduplicated: Final[bool]
    payer_balance: Final[int | None]
    credit_states: Final[list[Literal["PENDING", "APPLIED", "REJECTED"]]]
    credit_sequences: Final[list[int]]
    tail_protected: Final[bool]
    """True if `copies` is 1, and a tail on a third node has what the other replica lacks."""
    slow_stages: Final[SlowStages | None]
    """Set if the leader took over 10 ms."""

@final
class SlowStages:
    """Where the leader has spent the time of a slow append."""

    lookup_us: Final[int]
    commit_us: Final[int]
    release_us: Final[int]
    last_stage: Final[Literal["UNSPECIFIED", "FLUSH", "PEER", "HOLDER", "WITNESS"]]
    """The stage that decided `commit_us`."""
    node_id: Final[int]
    """The node that ran `last_stage`."""

@final
class GetReply:
    """The latest record of each requested key, or None if it is absent."""

    group: Final[int]
    generation: Final[int]
    records: Final[list[Record | None]]
    end_offset: Final[int]

@final
class ReadReply:
    """Consecutive records of a group."""

    group: Final[int]
    generation: Final[int]
    records: Final[list[Record]]
    start_offset: Final[int]
    end_offset: Final[int]
    two_copy_offset: Final[int]
    incomplete: Final[bool]
    starts_inside_append: Final[bool]
    next_position: Final[Position]
    """Where the group continues. Without records, its offset needs format version 5."""

    def _get_unread_marker(self) -> object: ...
    def _discard(self) -> None: ...

@final
class Cursor:
    """The stored position of a named consumer in one group."""

    name: Final[str]
    offset: Final[int]
    generation: Final[int]
    holding: Final[bool]
    lag_ms: Final[int]

@final
class CommitCursorReply:
    """The offset of a cursor after a commit."""

    group: Final[int]
    generation: Final[int]
    offset: Final[int]
    start_offset: Final[int]

@final
class ListCursorsReply:
    """The cursors of a group, in ascending order of name."""

    group: Final[int]
    generation: Final[int]
    cursors: Final[list[Cursor]]
    start_offset: Final[int]
    end_offset: Final[int]

@final
class ScanCursor: ...

@final
class ScanReply:
    """One page of a scan."""

    group: Final[int]
    generation: Final[int]
    records: Final[list[Record]]
    next_cursor: Final[ScanCursor | None]
    start_offset: Final[int]
    end_offset: Final[int]
    two_copy_offset: Final[int]

    def _get_unread_marker(self) -> object: ...
    def _discard(self) -> None: ...

@final
class Change:
    """A record of a key, with the transfer that has caused it."""

    record: Final[Record]
    idempotency_key: Final[bytes]
    credits: Final[list[Credit]]
    new_hold: Final[Hold | None]
    closed_hold: Final[Hold | None]
    expired_hold: Final[Hold | None]

@final
class HistoryReply:
    """One page of the changes of a key, newest first."""

    group: Final[int]
    generation: Final[int]
    changes: Final[list[Change]]
    trimmed: Final[bool]
    """On the last page, true if earlier changes may be missing because the log is trimmed."""

    def _get_unread_marker(self) -> object: ...
    def _discard(self) -> None: ...

@final
class TrimReply:
    """The lowest offset that a trim has left."""

    group: Final[int]
    generation: Final[int]
    start_offset: Final[int]

@final
class TrialBalance:
    """The sums of a snapshot. `total` is 0 if only transfers have changed the balances."""

    account_count: Final[int]
    balance_sum: Final[int]
    held_sum: Final[int]
    rejected_sum: Final[int]
    in_transit_sum: Final[int]
    total: Final[int]

@final
class AccountBalance:
    """The money of one key in one group at a past time. No field includes another."""

    group: Final[int]
    key: Final[bytes]
    balance: Final[int | None]
    """None if the key was absent, or had another kind of value."""
    held: Final[int]
    rejected: Final[int]
    in_transit: Final[int]

@final
class Balances:
    """The accounts at a past time in the order of groups and keys, and the trial balance of each prefix."""

    accounts: Final[list[AccountBalance]]
    totals: Final[dict[bytes, TrialBalance]]

@final
class StatementLine:
    """One change. Its `balance` is that of the previous line, plus `amount`, minus `held_change`."""

    offset: Final[int]
    time: Final[int]
    kind: Final[Literal["CREDIT", "DEBIT", "HOLD", "CAPTURE", "VOID", "EXPIRY", "REVERSAL", "OTHER"]]
    amount: Final[int]
    held_change: Final[int]
    balance: Final[int]
    reference: Final[bytes | None]
    counterparties: Final[list[bytes]]
    hold_id: Final[bytes | None]
    headers: Final[list[tuple[str, bytes]]]

@final
class Statement:
    """The changes of an account between two balances, oldest first."""

    group: Final[int]
    opening_balance: Final[int]
    lines: Final[list[StatementLine]]
    closing_balance: Final[int]

@final
class GroupSnapshot:
    """One group's part of a snapshot. A subscription from `end_offset` continues it."""

    generation: Final[int]
    end_offset: Final[int]
    records: Final[list[Record]]
    holds: Final[list[Hold]]
    credits_in_transit: Final[list[Credit]]

@final
class Snapshot:
    """The state of all groups at one logical time."""

    logical_time: Final[int]
    groups: Final[list[GroupSnapshot]]
    trial_balance: Final[TrialBalance]

@final
class Request(Generic[_Reply]):
    @staticmethod
    def create_append(records: Sequence[NewRecord], **options: Unpack[AppendOptions]) -> Request[AppendReply]: ...
    @staticmethod
    def create_get(keys: Sequence[str | bytes], **options: Unpack[GetOptions]) -> Request[GetReply]: ...
    @staticmethod
    def create_read(group: int, from_offset: int, **options: Unpack[ReadOptions]) -> Request[ReadReply]: ...
    @staticmethod
    def create_scan(group: int, **options: Unpack[ScanOptions]) -> Request[ScanReply]: ...
    @staticmethod
    def create_cursor_commit(
        name: str, position: Position, **options: Unpack[CommitOptions]
    ) -> Request[CommitCursorReply]: ...
    @staticmethod
    def create_cursor_list(group: int, **options: Unpack[CallOptions]) -> Request[ListCursorsReply]: ...
    @staticmethod
    def create_cursor_deletion(name: str, group: int, **options: Unpack[CursorOptions]) -> Request[bool]: ...
    @staticmethod
    def create_history(key: str | bytes, **options: Unpack[HistoryOptions]) -> Request[HistoryReply]: ...
    @staticmethod
    def create_trim(group: int, before_offset: int, **options: Unpack[TrimOptions]) -> Request[TrimReply]: ...

@final
class CompletionQueue:
    def fileno(self) -> int: ...
    def complete_futures(self) -> None: ...

@final
class ResultSlot(Generic[_Reply]):
    def __init__(self, on_result: Callable[[], None]) -> None: ...
    def has_result(self) -> bool: ...
    def take_result(self) -> _Reply: ...

@final
class Operation(Generic[_Reply]):
    def wait_for_result(self) -> _Reply: ...
    def start_task(self, queue: CompletionQueue, future: _Future[_Reply]) -> None: ...

@final
class ReplyStream(Generic[_Reply]):
    def fill_buffer(self) -> Operation[None]: ...
    def take_reply(self, task_reference: object = None) -> _Reply | None: ...

@final
class Connection:
    @staticmethod
    def open_connection(endpoints: Sequence[str], **options: Unpack[ConnectOptions]) -> Operation[Connection]: ...
    def get_group_count(self) -> int: ...
    def find_group(self, key: str | bytes) -> int: ...
    def execute_request(self, request: Request[_Reply]) -> _Reply: ...
    def submit_request(
        self,
        request: Request[_Reply],
        queue: CompletionQueue,
        recipient: _Future[_Reply] | Callable[[_Reply | TwinlogError], object],
    ) -> None: ...
    def create_subscription(
        self, group: int, from_offset: int, generation: int, from_time: int
    ) -> ReplyStream[ReadReply]: ...
    def create_page_stream(self, request: Request[_Reply]) -> ReplyStream[_Reply]: ...
    def create_consumer(self, **options: Unpack[ConsumeOptions]) -> ReplyStream[ReadReply]: ...
    def commit_positions(self, name: str, positions: Sequence[Position]) -> Operation[None]: ...
    def declare_ledger(self, prefix: str | bytes) -> Operation[None]: ...
    def remove_ledger(self, prefix: str | bytes) -> Operation[None]: ...
    def list_ledgers(self) -> Operation[list[Ledger]]: ...
    def get_outcome(self, group: int, idempotency_key: str | bytes) -> Operation[RequestOutcome | None]: ...
    def get_hold(self, group: int, hold_id: str | bytes) -> Operation[Hold | None]: ...
    def list_holds(self, group: int, id_prefix: str | bytes) -> Operation[list[Hold]]: ...
    def list_pending_credits(self, group: int) -> Operation[list[Record]]: ...
    def read_snapshot(self, prefix: str | bytes) -> Operation[Snapshot]: ...
    def read_balances(
        self, time: datetime | int, prefixes: Sequence[str | bytes], totals_depth: int, only_totals: bool
    ) -> Operation[Balances]: ...
    def read_statement(
        self, key: str | bytes, group: int | None, from_time: datetime | int, to_time: datetime | int
    ) -> Operation[Statement]: ...
