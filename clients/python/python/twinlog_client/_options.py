"""The keyword arguments that the blocking and the asyncio client share. Durations are in seconds."""

from collections.abc import Sequence
from os import PathLike
from typing import TypedDict

from ._native import Condition, Transfer

Position = tuple[int, int, int]
"""A group, its next offset to consume, and the generation."""


class CallOptions(TypedDict, total=False):
    timeout: float | None


class ConnectOptions(CallOptions, total=False):
    tls_ca: str | PathLike[str] | None
    tls_cert: str | PathLike[str] | None
    tls_key: str | PathLike[str] | None


class GetOptions(CallOptions, total=False):
    group: int | None


class WriteOptions(GetOptions, total=False):
    conditions: Sequence[Condition]
    min_copies: int
    generation: int
    credit_wait: float


class AppendOptions(WriteOptions, total=False):
    idempotency_key: str | bytes | None
    transfer: Transfer | None


class PageOptions(CallOptions, total=False):
    max_records: int
    max_bytes: int


class ReadOptions(PageOptions, total=False):
    generation: int
    from_time: int
    wait: float


class ScanOptions(PageOptions, total=False):
    prefix: str | bytes
    allow_lost_keys: bool


class HistoryOptions(GetOptions, total=False):
    from_time: int
    to_time: int
    max_changes: int


class TrimOptions(CallOptions, total=False):
    generation: int


class CursorOptions(CallOptions, total=False):
    holding: bool


class CommitOptions(CursorOptions, total=False):
    rewind: bool


class ConsumeOptions(TypedDict, total=False):
    groups: Sequence[int] | None
    positions: Sequence[Position]
    cursor: str | None
    last_records: int | None
    two_copies: bool
