"""The Python client of twinlog. It routes each call to its group's leader, and retries through failovers."""

from ._async_client import AsyncClient
from ._client import Client
from ._consumer import AsyncConsumer, Consumer
from ._error import TwinlogError
from ._native import (
    AppendReply,
    Condition,
    ConsumedPage,
    Cursor,
    GetReply,
    HistoryReply,
    NewRecord,
    ReadReply,
    Record,
    ScanReply,
    TrimReply,
)

__all__ = [
    "AppendReply",
    "AsyncClient",
    "AsyncConsumer",
    "Client",
    "Condition",
    "ConsumedPage",
    "Consumer",
    "Cursor",
    "GetReply",
    "HistoryReply",
    "NewRecord",
    "ReadReply",
    "Record",
    "ScanReply",
    "TrimReply",
    "TwinlogError",
]
