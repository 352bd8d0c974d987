"""The Python client of twinlog. It routes each call to its group's leader, and retries through failovers."""

from ._async_client import AsyncClient
from ._client import Client
from ._error import TwinlogError
from ._native import AppendReply, Condition, GetReply, NewRecord, ReadReply, Record, ScanReply, TrimReply

__all__ = [
    "AppendReply",
    "AsyncClient",
    "Client",
    "Condition",
    "GetReply",
    "NewRecord",
    "ReadReply",
    "Record",
    "ScanReply",
    "TrimReply",
    "TwinlogError",
]
