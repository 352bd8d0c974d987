"""The Python client of twinlog. It routes each call to its group's leader, and retries through failovers."""

from ._async_client import AsyncClient
from ._client import Client
from ._error import TwinlogError
from ._native import (
    AppendReply,
    Change,
    CommitCursorReply,
    Condition,
    Credit,
    Cursor,
    GetReply,
    GroupSnapshot,
    HistoryReply,
    Hold,
    ListCursorsReply,
    NewRecord,
    ReadReply,
    Record,
    ScanReply,
    Snapshot,
    Transfer,
    TrialBalance,
    TrimReply,
)

__all__ = [
    "AppendReply",
    "AsyncClient",
    "Change",
    "Client",
    "CommitCursorReply",
    "Condition",
    "Credit",
    "Cursor",
    "GetReply",
    "GroupSnapshot",
    "HistoryReply",
    "Hold",
    "ListCursorsReply",
    "NewRecord",
    "ReadReply",
    "Record",
    "ScanReply",
    "Snapshot",
    "Transfer",
    "TrialBalance",
    "TrimReply",
    "TwinlogError",
]
