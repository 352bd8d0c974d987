"""Waits that let the other greenlets of gevent or eventlet run. They use the patched `socket` and `threading`.

One of a thread's waiting greenlets reads the results of all. It holds that role as a lease, and no wait is unbounded,
because a signal handler can raise between any two instructions.
"""

import os
import socket
import sys
import threading
import time
import weakref
from collections.abc import Callable
from typing import TypeVar

from ._native import CompletionQueue, ResultSlot

Result = TypeVar("Result")

# The longest delay of a greenlet whose wake-up an exception has interrupted.
_MAX_WAIT_S = 0.5
_LEASE_DURATION_S = 3 * _MAX_WAIT_S


def _wait_with_timeout(wait: Callable[[], object]) -> None:
    """Calls `wait`, and ends it after `_MAX_WAIT_S`.

    The timers of the patched `socket` and `threading` keep running after an exception at their start or end, and then
    raise in the program's code.
    """
    # The constructor of eventlet starts the timer, unless its argument is None.
    timeout = sys.modules[socket.socket.__module__.partition(".")[0]].Timeout(None)
    try:
        timeout.__init__(_MAX_WAIT_S)
        with timeout:
            wait()
    except BaseException as error:
        timeout.cancel()
        if error is not timeout:
            raise
        # Its reference cycle would keep the callers' frames, and so a reply that an exception discards later.
        error.__traceback__ = None


class _Waiter:
    """Wakes one greenlet."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._lock.acquire()

    def wake_greenlet(self) -> None:
        if self._lock.locked():
            self._lock.release()

    def wait_for_wakeup(self) -> None:
        _wait_with_timeout(self._lock.acquire)


class _ThreadCalls:
    """The pending calls of one native thread."""

    def __init__(self) -> None:
        self.queue = CompletionQueue()
        self._process_id = os.getpid()
        self._reader: _Waiter | None = None
        self._lease_end_time = 0.0
        self._other_waiters: set[_Waiter] = set()

    def wait_for_result(self, waiter: _Waiter, slot: "ResultSlot[Result]") -> Result:
        try:
            while not slot.has_result():
                # A greenlet survives `fork`, and must not consume the parent's results in the child.
                if os.getpid() == self._process_id and time.monotonic() >= self._lease_end_time:
                    self._other_waiters.discard(waiter)
                    self._read_results(waiter, slot)
                else:
                    self._other_waiters.add(waiter)
                    waiter.wait_for_wakeup()
            return slot.take_result()
        finally:
            self._other_waiters.discard(waiter)
            if self._reader is waiter:
                self._reader, self._lease_end_time = None, 0.0
            if self._reader is None and self._other_waiters:
                self._other_waiters.pop().wake_greenlet()

    def _read_results(self, waiter: _Waiter, slot: "ResultSlot[Result]") -> None:
        """Delivers results until `slot` has one, or another greenlet has taken the expired lease."""
        self._reader = waiter
        with socket.fromfd(self.queue.fileno(), socket.AF_UNIX, socket.SOCK_STREAM) as queue_socket:
            queue_socket.settimeout(None)
            while self._reader is waiter and os.getpid() == self._process_id:
                self._lease_end_time = time.monotonic() + _LEASE_DURATION_S
                self.queue.complete_futures()
                if slot.has_result():
                    return
                _wait_with_timeout(lambda: queue_socket.recv(1, socket.MSG_PEEK))


# By process ID and native thread ID. Only waiting greenlets keep an entry, because nothing reports the end of a thread.
_thread_calls: weakref.WeakValueDictionary[tuple[int, int], _ThreadCalls] = weakref.WeakValueDictionary()


def is_monkey_patched() -> bool:
    """Returns whether greenlets can wait for a socket and a lock without blocking their thread."""
    return all(value.__module__.startswith(("gevent.", "eventlet.")) for value in (socket.socket, threading.Lock))


def wait_in_greenlet(start_call: Callable[[CompletionQueue, "ResultSlot[Result]"], None]) -> Result:
    """Calls `start_call`, and returns the result that it passes to the slot."""
    thread_key = os.getpid(), threading.get_native_id()
    if (calls := _thread_calls.get(thread_key)) is None:
        calls = _thread_calls[thread_key] = _ThreadCalls()
    waiter = _Waiter()
    slot: ResultSlot[Result] = ResultSlot(waiter.wake_greenlet)
    start_call(calls.queue, slot)
    return calls.wait_for_result(waiter, slot)
