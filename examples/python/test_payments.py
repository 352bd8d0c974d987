"""Tests payments.py on the cluster at TWINLOG_ENDPOINTS, which needs a short shard.producer_idle_timeout.

It must be a local cluster of four nodes in TWINLOG_LOCAL_DIRECTORY, in which the binary TWINLOG injects faults.
"""

import json
import os
import subprocess
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import cast
from unittest import mock

import grpc

from payments import (
    MAX_AMOUNT,
    Applied,
    CallError,
    Declined,
    GroupClient,
    deposit_money,
    get_balances,
    receive_records,
    transfer_money,
)
from twinlog.v1 import log_pb2

CONDITION_TIMEOUT_S = 120.0


def create_client(timeout_s: float = CONDITION_TIMEOUT_S) -> GroupClient:
    return GroupClient(os.environ["TWINLOG_ENDPOINTS"].split(","), group=2, timeout_s=timeout_s)


def create_unique_name() -> bytes:
    return str(uuid.uuid4()).encode()


def run_twinlog(*arguments: str) -> None:
    command = [os.environ["TWINLOG"], *arguments, "--dir", os.environ["TWINLOG_LOCAL_DIRECTORY"]]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class ConnectionReset(grpc.RpcError):
    def trailing_metadata(self) -> tuple[()]:
        return ()

    def details(self) -> str:
        return "connection reset"


class RetryTest(unittest.TestCase):
    def test_cycle_of_hints_does_not_hide_the_next_endpoint(self) -> None:
        hints = {"a": "b", "b": "c", "c": "b"}
        addresses = []

        def send_attempt(address: object, _timeout_s: float) -> None:
            addresses.append(address)
            if address in hints:
                raise grpc.RpcError(hints[str(address)])

        def decode_hint(failure: grpc.RpcError) -> log_pb2.Error:
            return log_pb2.Error(code=log_pb2.ERROR_CODE_UNAVAILABLE, leader_address=failure.args[0])

        client = GroupClient(["a", "d"], group=0, timeout_s=10)
        client.endpoint_index = 0
        with mock.patch.object(client, "get_stub", str), mock.patch("payments.decode_error", decode_hint):
            client.call_with_retries(send_attempt)
        self.assertEqual(addresses, ["a", "b", "d"])


class PaymentTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = create_client()
        self.alice, self.bob, self.carol, self.transfer_id = (create_unique_name() for _ in range(4))
        deposit_money(self.client, create_unique_name(), self.alice, 100)

    def pay_bob(self, amount: int, client: GroupClient | None = None) -> Applied | Declined:
        return transfer_money(client or self.client, self.transfer_id, self.alice, self.bob, amount)

    def assert_balances(self, *expected_balances: int) -> None:
        self.assertEqual(tuple(get_balances(self.client, self.alice, self.bob, self.carol)), expected_balances)

    def test_declined_transfer_stays_declined(self) -> None:
        self.assertEqual(self.pay_bob(500), Declined("OVERDRAFT"))
        deposit_money(self.client, create_unique_name(), self.alice, 1000)
        self.assertEqual(self.pay_bob(500, create_client()), Declined("OVERDRAFT"))
        self.assert_balances(1100, 0, 0)

    def test_used_id_with_other_contents_is_refused(self) -> None:
        self.pay_bob(30)
        for source, destination, amount in [
            (self.alice, self.carol, 30),
            (self.alice, self.bob, 31),
            (self.bob, self.alice, 30),
        ]:
            with self.assertRaisesRegex(ValueError, "was used for another payment"):
                transfer_money(self.client, self.transfer_id, source, destination, amount)
        self.assert_balances(70, 30, 0)

    def test_amount_that_is_not_a_positive_integer_is_refused(self) -> None:
        for amount in [-300, 0, MAX_AMOUNT + 1, cast(int, 0.5), True]:
            with self.assertRaisesRegex(ValueError, "amount is"):
                self.pay_bob(amount)
            with self.assertRaisesRegex(ValueError, "amount is"):
                deposit_money(self.client, create_unique_name(), self.alice, amount)
        self.assert_balances(100, 0, 0)

    def test_empty_id_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "payment_id is empty"):
            transfer_money(self.client, b"", self.alice, self.bob, 30)

    def test_id_that_equals_an_account_changes_no_other_balance(self) -> None:
        transfer_money(self.client, self.bob, self.alice, self.bob, 30)
        self.assert_balances(70, 30, 0)

    def test_credit_that_would_overflow_declines_the_debit(self) -> None:
        deposit_money(self.client, create_unique_name(), self.bob, MAX_AMOUNT)
        self.assertEqual(self.pay_bob(1), Declined("BALANCE_OVERFLOW"))
        self.assert_balances(100, MAX_AMOUNT, 0)

    def test_concurrent_repeats_get_one_result(self) -> None:
        with ThreadPoolExecutor(8) as executor:
            results = set(executor.map(lambda _: self.pay_bob(30), range(32)))
        self.assertEqual(len(results), 1)
        self.assert_balances(70, 30, 0)

    def test_payment_whose_replies_are_lost_applies_once(self) -> None:
        def lose_reply(request: log_pb2.AppendRequest, timeout: float) -> None:
            self.client.call_with_retries(lambda stub, _: stub.Append(request))
            raise ConnectionReset

        failing_client = create_client(timeout_s=0.3)
        failing_client.stubs = dict.fromkeys(failing_client.endpoints, mock.Mock(Append=lose_reply))
        deposit_id = create_unique_name()
        with self.assertRaises(CallError):
            self.pay_bob(30, failing_client)
        with self.assertRaises(CallError):
            deposit_money(failing_client, deposit_id, self.carol, 5)
        self.assert_balances(70, 30, 5)
        self.assertIsInstance(self.pay_bob(30), Applied)
        deposit_money(self.client, deposit_id, self.carol, 5)
        self.assert_balances(70, 30, 5)

    def test_client_of_any_one_node_pays_and_subscribes_in_a_rack_cut(self) -> None:
        endpoints = json.loads(Path(os.environ["TWINLOG_LOCAL_DIRECTORY"], "cluster.json").read_text())["endpoints"]
        clients = [GroupClient([address], self.client.group, CONDITION_TIMEOUT_S) for address in endpoints]
        run_twinlog("local", "fault", "cut", "--from", "rack-a", "--to", "rack-b")
        self.addCleanup(run_twinlog, "cluster", "status", "--wait-paired", "2m")
        self.addCleanup(run_twinlog, "local", "heal")
        for client in clients:
            result = transfer_money(client, create_unique_name(), self.alice, self.bob, 10)
            assert isinstance(result, Applied)
            self.assertEqual([record.delta for record in receive_records(client, result.first_offset, 2)], [-10, 10])
        self.assert_balances(60, 40, 0)
        # The two clients on the wrong side have learned the leader's address from an error.
        self.assertGreaterEqual(sum(len(client.stubs) > 1 for client in clients), 2)

    def test_client_works_after_the_idle_time_that_expires_producers(self) -> None:
        first_result = self.pay_bob(30)
        self.wait_for_producer_expiry()
        self.assertEqual(self.pay_bob(30), first_result)
        transfer_money(self.client, create_unique_name(), self.alice, self.carol, 10)
        self.assert_balances(60, 30, 10)

    def wait_for_producer_expiry(self) -> None:
        request = log_pb2.AppendRequest(
            group=self.client.group, records=[log_pb2.NewRecord()], producer_id=str(uuid.uuid4()), sequence=1
        )
        deadline = time.monotonic() + CONDITION_TIMEOUT_S
        with self.assertRaises(CallError) as context:
            while time.monotonic() < deadline:
                self.client.call_with_retries(lambda stub, _: stub.Append(request))
                time.sleep(0.1)
        self.assertEqual(context.exception.error.code, log_pb2.ERROR_CODE_PRODUCER_EXPIRED)


if __name__ == "__main__":
    unittest.main()
