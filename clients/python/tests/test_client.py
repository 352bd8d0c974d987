"""Tests of the installed package on a local cluster with TLS. $TWINLOG names the server binary."""

import asyncio
import contextlib
import ctypes
import gc
import json
import operator
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from local_cluster import ENDPOINTS, OPTIONS, run_local_command, start_cluster
from twinlog_client import (
    AppendReply,
    AsyncClient,
    Client,
    Condition,
    NewRecord,
    ReadReply,
    TwinlogError,
    _async_client,
)
from twinlog_client._native import CompletionQueue, Request

GREENLET_PROGRAM = """
import json, sys, threading
from twinlog_client import Client, NewRecord

endpoints, options, group = json.loads(sys.argv[1])
client, replies = Client.connect(endpoints, **options), []

def send_payment():
    replies.append(client.append([NewRecord.add_to_balance("erin", 1)], group=group))

threads = [threading.Timer(0.5, send_payment) for _ in range(2000)]
for thread in threads:
    thread.start()
records = (record for reply in client.subscribe(group, 0) for record in reply.records)
balance = next(record.balance for record in records if record.offset == 1999)
for thread in threads:
    thread.join()
print(balance, len(replies))
"""
THREAD_POOL_PROGRAM = """
import gevent.monkey; gevent.monkey.patch_all()
import json, pathlib, sys
from gevent.threadpool import ThreadPool
from twinlog_client import Client

def count_sockets_after_call():
    pool = ThreadPool(1)
    pool.apply(lambda: client.get(["erin"], group=0))
    pool.kill()
    return sum(path.is_socket() for path in pathlib.Path("/proc/self/fd").iterdir())

endpoints, options = json.loads(sys.argv[1])
client = Client.connect(endpoints, **options)
socket_counts = [count_sockets_after_call() for _ in range(20)]
print(socket_counts[-1] - socket_counts[0])
"""
# Raises at each instruction of the package's waits in turn, as a signal handler can, while another greenlet waits too.
INTERRUPT_PROGRAM = """
import itertools, json, sys, threading
from twinlog_client import Client

class Interrupt(BaseException):
    pass

def count_instruction(frame, event, argument):
    global remaining_count
    if "_greenlets" not in frame.f_code.co_filename:
        return None
    frame.f_trace_opcodes = True
    remaining_count -= 1
    if remaining_count == 0:
        raise Interrupt
    return count_instruction

def read_key():
    try:
        client.get(["erin"], group=0)
    except Interrupt:
        pass

endpoints, options = json.loads(sys.argv[1])
client = Client.connect(endpoints, **options)
for instruction_count in itertools.count(1, 7):
    remaining_count, threads = instruction_count, [threading.Thread(target=read_key, daemon=True) for _ in range(2)]
    sys.settrace(count_instruction)
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(30)
    sys.settrace(None)
    assert not any(thread.is_alive() for thread in threads), f"a call hangs after instruction {instruction_count}"
    if remaining_count > 0:
        break
print(instruction_count)
"""
# Raises at each instruction of a wait and of its timer in turn. The second pass waits behind another greenlet.
STRAY_TIMER_PROGRAM = """
import json, sys, threading, time
from twinlog_client import Client, _greenlets

class Interrupt(BaseException):
    pass

def count_instruction(frame, event, argument):
    global remaining_count
    if not frame.f_code.co_filename.endswith(("_greenlets.py", "gevent/timeout.py")):
        return None
    frame.f_trace_opcodes = True
    remaining_count -= threading.get_ident() == main_id
    if remaining_count == 0:
        raise Interrupt
    return count_instruction

def interrupt_each_instruction():
    global remaining_count
    for remaining_count in range(1, 700):
        try:
            sys.settrace(count_instruction)
            next(pages)
        except Interrupt:
            time.sleep(2 * _greenlets._MAX_WAIT_S)
        else:
            raise AssertionError("the idle group has delivered a page")

endpoints, options = json.loads(sys.argv[1])
client, main_id = Client.connect(endpoints, **options), threading.get_ident()
pages, other_pages = (client.consume(groups=[12], last_records=0) for _ in range(2))
next(pages)
_greenlets._MAX_WAIT_S = 0.001
interrupt_each_instruction()
threading.Thread(target=list, args=[other_pages], daemon=True).start()
interrupt_each_instruction()
"""
LONG_WAIT_PROGRAM = """
import gc, json, sys, threading
from twinlog_client import Client, NewRecord, _greenlets

def append_record():
    return client.append([NewRecord.put("", "")], group=11).first_offset

endpoints, options = json.loads(sys.argv[1])
client, _greenlets._MAX_WAIT_S = Client.connect(endpoints, **options), 0.01
start_offset = append_record() + 1
pages = client.subscribe(11, start_offset)
gc.disable()
threading.Timer(0.5, append_record).start()
try:
    next(pages), 1 / 0
except ZeroDivisionError:
    pass
append_record()
print(next(pages).records[0].offset - start_offset)
"""
TIMEOUT_PROGRAM = """
import gevent.monkey; gevent.monkey.patch_all()
import gc, json, sys
from twinlog_client import Client

def count_objects_after_timeouts():
    for _ in range(500):
        with gevent.Timeout(0.0002, False):
            next(pages)
    gc.collect()
    return len(gc.get_objects())

endpoints, options = json.loads(sys.argv[1])
pages = Client.connect(endpoints, **options).consume(groups=[12], last_records=0)
next(pages)
object_counts = [count_objects_after_timeouts() for _ in range(2)]
print(object_counts[1] - object_counts[0])
"""


def setUpModule() -> None:
    start_cluster()


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(Client.connect(ENDPOINTS, **OPTIONS))

    def test_payment_that_many_threads_repeat_applies_once(self) -> None:
        records = [NewRecord.add_to_balance("alice", 100, headers=[("note", "café")])]
        with ThreadPoolExecutor(8) as pool:
            replies = list(pool.map(lambda _: self.client.append(records, group=0, idempotency_key="p1"), range(8)))
        self.assertEqual([reply.balances for reply in replies], [[100]] * 8)
        record, absent_record = self.client.get(["alice", b"nobody"], group=0).records
        assert record is not None
        self.assertEqual((record.balance, record.delta, record.headers), (100, 100, [("note", "café".encode())]))
        self.assertIsNone(absent_record)

    def test_refusal_names_its_cause_and_outcome(self) -> None:
        records = [NewRecord.put("receipt", ""), NewRecord.add_to_balance("bob", -1, minimum=0)]
        with self.assertRaises(TwinlogError) as raised:
            self.client.append(records, group=0, idempotency_key="p2")
        error = pickle.loads(pickle.dumps(raised.exception))
        self.assertEqual(
            (error.code, error.not_applied, error.logged, error.failed_index), ("OVERDRAFT", True, True, 1)
        )
        with self.assertRaisesRegex(TwinlogError, "CONDITION_FAILED"):
            self.client.append([NewRecord.delete("bob")], group=0, conditions=[Condition.require_version("bob", 7)])

    def test_invalid_arguments_are_named(self) -> None:
        records = [NewRecord.put("key", "value")]
        with self.assertRaisesRegex(ValueError, "idempotency_key is empty"):
            self.client.append(records, idempotency_key="")
        with self.assertRaisesRegex(ValueError, "timeout is NaN"):
            self.client.append(records, timeout=float("nan"))
        with self.assertRaisesRegex(TypeError, "expected str or bytes, got int"):
            NewRecord.put("key", 5)  # type: ignore[arg-type]
        with self.assertRaises(TypeError):
            NewRecord.add_to_balance("key", 1.5)  # type: ignore[arg-type]
        with self.assertRaises(TypeError):
            self.client.get("key")
        with self.assertRaisesRegex(ValueError, "missing.pem"):
            Client.connect(ENDPOINTS, tls_ca="missing.pem", tls_cert="missing.pem", tls_key="missing.pem")

    def test_scan_finds_the_keys_whose_records_a_trim_has_dropped(self) -> None:
        expected_keys = [f"key-{index}".encode() for index in range(5)]
        for key in expected_keys:
            self.client.append([NewRecord.put(key, "value")], group=1)
        self.assertEqual(self.client.trim(1, 4).start_offset, 4)
        self.assertEqual([record.key for record in self.client.read(1, 4).records], expected_keys[4:])
        pages = list(self.client.scan(1, max_records=2))
        self.assertGreater(len(pages), 2)
        self.assertEqual([record.key for page in pages for record in page.records], expected_keys)

    def test_signal_interrupts_a_subscription_without_a_gap(self) -> None:
        subscription = self.client.subscribe(2, 0)
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, signal.default_int_handler))
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        with self.assertRaises(KeyboardInterrupt):
            list(subscription)
        self.client.append([NewRecord.put("", "first")], group=2)
        self.assertEqual(next(record.value for reply in subscription for record in reply.records), b"first")

    def test_reply_that_arrives_while_a_signal_is_pending_is_delivered(self) -> None:
        def interrupt_and_append() -> None:
            time.sleep(0.01)
            signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
            self.client.append([NewRecord.put("", "value")], group=6)

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, signal.default_int_handler))
        subscription = self.client.subscribe(6, 0)
        for expected_offset in range(0, 20, 2):
            writer = threading.Thread(target=interrupt_and_append)
            with self.assertRaises(KeyboardInterrupt):
                writer.start()
                next(subscription)
            writer.join()
            self.client.append([NewRecord.put("", "value")], group=6)
            offsets: list[int] = []
            while expected_offset + 1 not in offsets:
                offsets += [record.offset for record in next(subscription).records]
            self.assertEqual(offsets, [expected_offset, expected_offset + 1])

    def test_signal_between_the_return_and_the_assignment_of_a_reply_loses_nothing(self) -> None:
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, signal.default_int_handler))
        self.client.append([NewRecord.put("first", "")], group=10)
        # Unlike os.kill, this leaves the handler pending until the enclosing call has returned.
        raise_signal = ctypes.CDLL(None)["raise"]
        for iterator in self.client.subscribe(10, 0), self.client.scan(10):
            with self.assertRaises(KeyboardInterrupt):
                next(map(operator.itemgetter(0), zip(iterator, map(raise_signal, [signal.SIGUSR1]), strict=False)))
            self.client.append([NewRecord.put("second", "")], group=10)
            self.assertEqual(iterator.__next__().records[0].key, b"first")

    def test_reply_that_a_task_drops_is_repeated_unless_the_program_has_seen_it(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                start_offset = (await client.append([NewRecord.put("", "")], group=11)).first_offset
                subscription = client.subscribe(11, start_offset)
                await asyncio.ensure_future(anext(subscription))
                await asyncio.sleep(0)  # The event loop releases the task.
                await client.append([NewRecord.put("", "")], group=11)
                self.assertEqual((await asyncio.ensure_future(anext(subscription))).end_offset, start_offset + 1)
                await asyncio.sleep(0)
                await anext(subscription)
                await client.append([NewRecord.put("", "")], group=11)
                self.assertEqual((await anext(subscription)).records[0].offset, start_offset + 2)

        asyncio.run(check_subscription())

    def test_formatted_reply_of_a_task_is_not_repeated(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                start_offset = (await client.append([NewRecord.put("", "")], group=11)).first_offset
                subscription = client.subscribe(11, start_offset)
                repr(await asyncio.ensure_future(anext(subscription)))
                await asyncio.sleep(0)  # The event loop releases the task.
                await client.append([NewRecord.put("", "")], group=11)
                self.assertEqual((await anext(subscription)).records[0].offset, start_offset + 1)

        asyncio.run(check_subscription())

    def test_reply_that_ctrl_c_keeps_from_the_caller_of_run_is_repeated(self) -> None:
        async def receive_reply(is_interrupted: bool) -> ReadReply:
            reply = await anext(subscription)
            if is_interrupted:
                asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGINT)
            return reply

        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        client = asyncio.run(AsyncClient.connect(ENDPOINTS, **OPTIONS))
        self.addCleanup(client.close)
        start_offset = self.client.append([NewRecord.put("", "")], group=11).first_offset
        subscription = client.subscribe(11, start_offset)
        errors, replies = [], []
        for is_interrupted in (True, False, False):
            try:
                replies.append(asyncio.run(receive_reply(is_interrupted)))
            except KeyboardInterrupt as error:
                errors.append(error)  # Its traceback keeps the task.
            self.client.append([NewRecord.put("", "")], group=11)
        self.assertEqual((len(errors), [reply.records[0].offset - start_offset for reply in replies]), (1, [0, 1]))

    def test_reply_that_a_timeout_of_another_iterator_discards_is_repeated(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                start_offset = (await client.append([NewRecord.put("", "")], group=11)).first_offset
                subscription = client.subscribe(11, start_offset)
                # `assertRaises` would clear the frames of the traceback, and so break the reference cycle.
                try:
                    await asyncio.wait_for(asyncio.gather(anext(subscription), asyncio.sleep(60)), 1)
                    self.fail("the wait has not timed out")
                except TimeoutError:
                    pass
                await asyncio.sleep(0.05)
                await client.append([NewRecord.put("", "")], group=11)
                self.assertEqual((await anext(subscription)).records[0].offset, start_offset)

        self.addCleanup(gc.enable)
        gc.disable()
        asyncio.run(check_subscription())

    def test_discarded_reply_is_repeated_from_inside_another_object_or_an_enclosing_task(self) -> None:
        async def wrap_reply(subscription: AsyncIterator[ReadReply]) -> object:
            return "payments", {"page": await anext(subscription)}, [str(number) for number in range(1000)]

        async def pass_reply_on(subscription: AsyncIterator[ReadReply]) -> object:
            return await asyncio.ensure_future(anext(subscription))

        def gather_reply(subscription: AsyncIterator[ReadReply]) -> Awaitable[object]:
            return asyncio.gather(anext(subscription), asyncio.sleep(0))

        def shield_reply(subscription: AsyncIterator[ReadReply]) -> Awaitable[object]:
            return asyncio.shield(anext(subscription))

        def gather_wrapped_reply(subscription: AsyncIterator[ReadReply]) -> Awaitable[object]:
            return asyncio.gather(asyncio.wait_for(wrap_reply(subscription), 60), asyncio.sleep(0))

        async def check_subscription(receive_reply: Callable[[AsyncIterator[ReadReply]], Awaitable[object]]) -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                queued_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                subscription = client.subscribe(15, queued_offset)
                queued_reply = await asyncio.ensure_future(anext(subscription))
                start_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                try:
                    await asyncio.wait_for(asyncio.gather(receive_reply(subscription), asyncio.sleep(60)), 1)
                    self.fail("the wait has not timed out")
                except TimeoutError:
                    pass
                await client.append([NewRecord.put("", "")], group=15)
                self.assertEqual((await anext(subscription)).records[0].offset, start_offset)
                self.assertEqual(queued_reply.records[0].offset, queued_offset)

        self.addCleanup(gc.enable)
        gc.disable()
        for receive_reply in wrap_reply, pass_reply_on, gather_reply, shield_reply, gather_wrapped_reply:
            with self.subTest(receive_reply.__name__):
                asyncio.run(check_subscription(receive_reply))

    def test_queued_replies_search_no_old_task_and_ignore_the_task_of_another_iterator(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                start_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                other_task = asyncio.ensure_future(anext(client.subscribe(15, start_offset)))
                await asyncio.wait([other_task])
                subscription, queued_replies = client.subscribe(15, start_offset), []

                async def pass_reply_on() -> ReadReply:
                    return await asyncio.ensure_future(anext(subscription))

                search = _async_client._list_unclaimed_replies
                with mock.patch.object(_async_client, search.__name__, wraps=search) as search_mock:
                    for _ in range(5):
                        queued_replies.append(await asyncio.ensure_future(pass_reply_on()))
                        lost_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                        search_count = search_mock.mock_calls.count(mock.call(other_task))
                        self.assertLessEqual(search_count, 1 if len(queued_replies) <= 2 else 0)
                        search_mock.reset_mock()
                try:
                    future = asyncio.gather(pass_reply_on(), asyncio.sleep(60))
                    asyncio.get_running_loop().call_later(0.5, gc.collect)
                    await asyncio.wait_for(future, 1)
                except TimeoutError:
                    del future
                await client.append([NewRecord.put("", "")], group=15)
                self.assertEqual((await anext(subscription)).records[0].offset, lost_offset)

        self.addCleanup(gc.enable)
        gc.disable()
        asyncio.run(check_subscription())

    def test_discarded_reply_is_repeated_after_a_step_whose_task_the_program_has_stored(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                stored_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                subscription = client.subscribe(15, stored_offset)
                stored_task = asyncio.ensure_future(anext(subscription))
                await asyncio.wait([stored_task])
                lost_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                cycle: list[object] = [asyncio.ensure_future(anext(subscription))]
                cycle.append(cycle)
                while len(asyncio.all_tasks()) > 1:
                    await asyncio.sleep(0.01)
                gc.collect()
                del cycle
                await client.append([NewRecord.put("", "")], group=15)
                self.assertEqual((await anext(subscription)).records[0].offset, lost_offset)
                self.assertEqual(stored_task.result().records[0].offset, stored_offset)

        self.addCleanup(gc.enable)
        gc.disable()
        asyncio.run(check_subscription())

    @unittest.expectedFailure  # The program can reach the task, and might read its result later.
    def test_reply_whose_task_a_stored_exception_keeps_is_repeated(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                start_offset = (await client.append([NewRecord.put("", "")], group=15)).first_offset
                subscription, errors = client.subscribe(15, start_offset), []
                task = asyncio.ensure_future(anext(subscription))
                await asyncio.wait([task])
                try:
                    await asyncio.wait_for(asyncio.gather(task, asyncio.sleep(60)), 0.1)
                except TimeoutError as error:
                    errors.append(error)
                del task
                await client.append([NewRecord.put("", "")], group=15)
                self.assertEqual((await anext(subscription)).records[0].offset, start_offset)

        asyncio.run(check_subscription())

    def test_step_directly_after_a_timeout_around_gather_repeats_the_discarded_reply(self) -> None:
        async def check_subscription() -> None:
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                start_offset = (await client.append([NewRecord.put("", "")], group=11)).first_offset
                subscription, offsets = client.subscribe(11, start_offset), list[int]()
                for _ in range(20):
                    await client.append([NewRecord.put("", "")], group=11)
                    await asyncio.sleep(0.05)
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(0.1):
                            await asyncio.gather(anext(subscription), asyncio.sleep(60))
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(0.001):
                            offsets += [record.offset for record in (await anext(subscription)).records]
                last_offset = (await client.append([NewRecord.put("", "")], group=11)).first_offset
                while last_offset not in offsets:
                    offsets += [record.offset for record in (await anext(subscription)).records]
                self.assertEqual(offsets, list(range(start_offset, last_offset + 1)))

        asyncio.run(check_subscription())

    def test_stored_reply_of_a_task_is_not_repeated(self) -> None:
        self.assertEqual(self.store_unread_replies(), [0, 1])

    def test_stored_reply_of_a_task_causes_no_garbage_collection(self) -> None:
        self.addCleanup(gc.enable)
        gc.disable()
        expected_statistics = gc.get_stats()
        self.store_unread_replies()
        self.assertEqual(gc.get_stats(), expected_statistics)

    def store_unread_replies(self) -> list[int]:
        """Stores 2 replies and their tasks, with one event loop for each. Returns the replies' relative offsets."""

        async def store_reply() -> None:
            tasks.append(asyncio.ensure_future(anext(subscription)))
            replies.append(await tasks[-1])

        client = asyncio.run(AsyncClient.connect(ENDPOINTS, **OPTIONS))
        self.addCleanup(client.close)
        start_offset = self.client.append([NewRecord.put("", "")], group=11).first_offset
        subscription = client.subscribe(11, start_offset)
        tasks: list[asyncio.Future[ReadReply]] = []
        replies: list[ReadReply] = []
        for _ in range(2):
            asyncio.run(store_reply())
            self.client.append([NewRecord.put("", "")], group=11)
        return [reply.records[0].offset - start_offset for reply in replies]

    def test_skipped_reply_is_not_repeated(self) -> None:
        self.client.append([NewRecord.put("key", "")], group=11)
        scan = self.client.scan(11)
        next(scan)
        self.assertEqual([record for page in scan for record in page.records], [])

    def test_arguments_and_replies_survive_pickling(self) -> None:
        records = [NewRecord.put("a", "", headers=[("note", "x")]), NewRecord.add_to_balance("b", 5)]
        records, conditions = pickle.loads(pickle.dumps((records, [Condition.require_absent("a")])))
        replies = [
            self.client.append(records, group=12, conditions=conditions),
            self.client.get(["a", "absent"], group=12),
            next(self.client.subscribe(12, 0)),
            next(self.client.scan(12, max_records=1)),
            self.client.trim(12, 1),
        ]
        self.assertEqual(repr(pickle.loads(pickle.dumps(replies))), repr(replies))
        self.assertRegex(repr(replies), r"balances=\[5\].*note.*next_cursor=ScanCursor")
        with self.assertRaisesRegex(TwinlogError, "CONDITION_FAILED"):
            self.client.append(records, group=12, conditions=conditions)

    def test_waiting_greenlet_blocks_no_other(self) -> None:
        for group, patch in (13, "gevent.monkey.patch_all"), (14, "eventlet.monkey_patch"):
            program = f"import {patch.rpartition('.')[0]}; {patch}()\n{GREENLET_PROGRAM}"
            command = [sys.executable, "-c", program, json.dumps([ENDPOINTS, OPTIONS, group])]
            self.assertEqual(subprocess.check_output(command, text=True, timeout=120), "2000 2000\n")

    def test_calls_wait_in_greenlets_only_if_locks_are_patched(self) -> None:
        for is_patched in True, False:
            program = (
                f"import gevent.monkey; gevent.monkey.patch_all(thread={is_patched})\n"
                "from twinlog_client._greenlets import is_monkey_patched; print(is_monkey_patched())"
            )
            output = subprocess.check_output([sys.executable, "-c", program], text=True, timeout=120)
            self.assertEqual(output, f"{is_patched}\n")

    def test_native_threads_of_gevent_leak_no_socket(self) -> None:
        command = [sys.executable, "-c", THREAD_POOL_PROGRAM, json.dumps([ENDPOINTS, OPTIONS])]
        self.assertLess(int(subprocess.check_output(command, timeout=120)), 10)

    def test_exception_at_any_instruction_of_a_greenlet_leaves_no_call_waiting(self) -> None:
        for patch in "gevent.monkey.patch_all", "eventlet.monkey_patch":
            program = f"import {patch.rpartition('.')[0]}; {patch}()\n{INTERRUPT_PROGRAM}"
            command = [sys.executable, "-c", program, json.dumps([ENDPOINTS, OPTIONS])]
            self.assertGreater(int(subprocess.check_output(command, timeout=300)), 100)

    def test_exception_at_any_instruction_of_a_greenlet_leaves_no_timer(self) -> None:
        for patch in "gevent.monkey.patch_all", "eventlet.monkey_patch":
            program = f"import {patch.rpartition('.')[0]}; {patch}()\n{STRAY_TIMER_PROGRAM}"
            command = [sys.executable, "-c", program, json.dumps([ENDPOINTS, OPTIONS])]
            result = subprocess.run(command, capture_output=True, text=True, timeout=300)
            self.assertEqual(result.returncode, 0, result.stderr)

    def test_reply_that_an_exception_discards_after_a_long_wait_of_a_greenlet_is_repeated(self) -> None:
        for patch in "gevent.monkey.patch_all", "eventlet.monkey_patch":
            program = f"import {patch.rpartition('.')[0]}; {patch}()\n{LONG_WAIT_PROGRAM}"
            command = [sys.executable, "-c", program, json.dumps([ENDPOINTS, OPTIONS])]
            self.assertEqual(int(subprocess.check_output(command, timeout=120)), 0)

    def test_timeouts_of_gevent_leak_no_object(self) -> None:
        command = [sys.executable, "-c", TIMEOUT_PROGRAM, json.dumps([ENDPOINTS, OPTIONS])]
        self.assertLess(int(subprocess.check_output(command, timeout=120)), 250)

    def test_failed_iterator_never_ends_as_if_it_were_complete(self) -> None:
        for iterator in self.client.subscribe(0, 0, generation=7), self.client.scan(99):
            for _ in range(2):
                with self.assertRaises(TwinlogError):
                    next(iterator)

    def test_subscription_repeats_its_failed_read(self) -> None:
        end_offset = self.client.append([NewRecord.put("", "first")], group=8).first_offset + 1
        subscription = self.client.subscribe(8, end_offset + 1)
        with self.assertRaisesRegex(TwinlogError, "OFFSET_OUT_OF_RANGE"):
            next(subscription)
        self.client.append([NewRecord.put("", "second"), NewRecord.put("", "third")], group=8)
        self.assertEqual([record.value for record in next(subscription).records], [b"third"])

    def test_equal_appends_of_forked_workers_all_apply(self) -> None:
        for _ in range(3):
            process_id = os.fork()
            if process_id == 0:
                try:
                    Client.connect(ENDPOINTS, **OPTIONS).append([NewRecord.add_to_balance("dave", 1)], group=7)
                finally:
                    os._exit(0)
            os.waitpid(process_id, 0)
        self.assertEqual([record.balance for record in self.client.read(7, 0).records], [1, 2, 3])

    def test_forked_process_needs_and_gets_its_own_client(self) -> None:
        process_id = os.fork()
        if process_id == 0:
            exit_code = 1
            try:
                with self.assertRaisesRegex(RuntimeError, "before a fork"):
                    self.client.get(["key"])
                self.client.close()
                Client.connect(ENDPOINTS, **OPTIONS).append([NewRecord.put("child", "1")], group=3)
                exit_code = 0
            finally:
                os._exit(exit_code)
        self.assertEqual(os.waitpid(process_id, 0)[1], 0)
        self.assertEqual(self.client.read(3, 0).records[0].key, b"child")


class AsyncClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.client = await self.enterAsyncContext(await AsyncClient.connect(ENDPOINTS, **OPTIONS))

    async def test_cancelled_calls_lose_no_other_result_and_no_record(self) -> None:
        subscription = self.client.subscribe(4, 0)
        with self.assertRaises(TimeoutError):
            async with asyncio.timeout(0.2):
                async for reply in subscription:
                    self.assertEqual(reply.records, [])
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(self.client.read(4, 0, wait=20), 0.1)
        await self.client.append([NewRecord.put("key", "first")], group=4)
        self.assertEqual([record.key async for page in self.client.scan(4) for record in page.records], [b"key"])
        self.assertEqual(
            await anext(record.value async for reply in subscription for record in reply.records), b"first"
        )

    async def test_scan_continues_after_a_cancelled_wait(self) -> None:
        await self.client.append([NewRecord.put("key", "value")], group=8)
        scan = self.client.scan(8)
        wait = asyncio.ensure_future(anext(scan))
        await asyncio.sleep(0)
        wait.cancel()
        with self.assertRaises(asyncio.CancelledError):
            await wait
        self.assertEqual([record.key async for page in scan for record in page.records], [b"key"])

    async def test_callbacks_get_ordered_results_after_close_and_after_an_exception(self) -> None:
        results: asyncio.Queue[AppendReply | TwinlogError] = asyncio.Queue()
        with mock.patch("sys.unraisablehook") as hook:
            self.client.submit_append([], mock.Mock(side_effect=ValueError))
            for delta in [100] + [-1] * 101:
                record = NewRecord.add_to_balance("frank", delta, minimum=0)
                self.client.submit_append([record], results.put_nowait, group=15)
            self.client.close()
            replies = [await results.get() for _ in range(102)]
        hook.assert_called_once()
        balances = [reply.balances[0] for reply in replies if isinstance(reply, AppendReply)]
        self.assertEqual(sorted(balances), list(range(101)))
        self.assertEqual([reply.code for reply in replies if isinstance(reply, TwinlogError)], ["OVERDRAFT"])

    async def test_exception_at_one_future_loses_no_other_result(self) -> None:
        queue, futures = CompletionQueue(), [mock.NonCallableMock(cancelled=lambda: False) for _ in range(3)]
        futures[0].set_exception.side_effect = InterruptedError
        for future in futures:
            # The client refuses a get without keys before this call returns.
            self.client._get_connection().submit_request(Request.create_get([]), queue, future)
        # The results of the invalid requests precede this one.
        await self.client.get(["key"])
        with self.assertRaises(InterruptedError):
            queue.complete_futures()
        self.assertEqual([future.set_exception.call_count for future in futures], [1, 1, 1])

    async def test_dropped_subscription_releases_the_connections_of_its_closed_client(self) -> None:
        await self.client.get(["key"])
        initial_count = len(os.listdir("/proc/self/fd"))
        for _ in range(20):
            async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
                await client.get(["key"], group=9)
                with self.assertRaises(TimeoutError):
                    await asyncio.wait_for(anext(client.subscribe(9, 0)), 0.01)
        async with asyncio.timeout(60):
            while len(os.listdir("/proc/self/fd")) > initial_count:
                gc.collect()
                await asyncio.sleep(0.1)

    async def test_payments_and_a_subscription_continue_through_a_rack_cut(self) -> None:
        self.addCleanup(run_local_command, "heal")
        subscription = self.client.subscribe(5, 0)
        records = [NewRecord.add_to_balance("carol", 1)]
        balances = (await self.client.append(records, group=5)).balances
        delivered_balances = [record.balance for record in (await anext(subscription)).records]
        cut = asyncio.create_task(asyncio.to_thread(run_local_command, "fault", "cut", "--from=rack-a", "--to=rack-b"))
        copies = 2
        async with asyncio.timeout(120):
            while copies == 2:
                keys = [f"payment-{len(balances) + index}" for index in range(50)]
                replies = await asyncio.gather(
                    *(self.client.append(records, group=5, idempotency_key=key) for key in keys)
                )
                balances += [reply.balances[0] for reply in replies]
                copies = replies[-1].copies
            await cut
            while len(delivered_balances) < len(balances):
                delivered_balances += [record.balance for record in (await anext(subscription)).records]
        expected_balances = list(range(1, len(balances) + 1))
        self.assertEqual(sorted(balances), expected_balances)
        self.assertEqual(delivered_balances, expected_balances)
