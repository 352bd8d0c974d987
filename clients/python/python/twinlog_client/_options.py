"""The keyword arguments that the blocking and the asyncio client share. Durations are in seconds."""

from collections.abc import Sequence
from os import PathLike
from typing import TypedDict

from ._native import Condition, HistoryCursor


class CallOptions(TypedDict, total=False):
    timeout: float | None


class ConnectOptions(CallOptions, total=False):
    log: str | None
    tls_ca: str | PathLike[str] | None
    tls_cert: str | PathLike[str] | None
    tls_key: str | PathLike[str] | None


class GetOptions(CallOptions, total=False):
    group: int | None


class AppendOptions(GetOptions, total=False):
    idempotency_key: str | bytes | None
    conditions: Sequence[Condition]
    min_copies: int
    generation: int


class PageOptions(CallOptions, total=False):
    max_records: int
    max_bytes: int


class ReadOptions(PageOptions, total=False):
    generation: int
    wait: float
    from_time: int


class ScanOptions(PageOptions, total=False):
    prefix: str | bytes
    allow_lost_keys: bool


class HistoryOptions(GetOptions, total=False):
    cursor: HistoryCursor | None
    max_records: int


class TrimOptions(CallOptions, total=False):
    generation: int
    force: bool


class ListCursorsOptions(CallOptions, total=False):
    name: str


class DeleteCursorOptions(CallOptions, total=False):
    holding: bool


class CommitCursorOptions(DeleteCursorOptions, total=False):
    generation: int
    rewind: bool


class ConsumeOptions(TypedDict, total=False):
    groups: Sequence[int]
    # Each is a group, an offset and its generation.
    positions: Sequence[tuple[int, int, int]]
    cursor: str
    from_time: int
    last_records: int | None
    two_copies: bool
