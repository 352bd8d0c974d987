"""Runs the code of docs/payment-service.md."""

import pickle
import re
import unittest
from datetime import datetime
from pathlib import Path
from typing import Any

import twinlog_client
from local_cluster import ENDPOINTS, OPTIONS, mark_time, start_cluster
from twinlog_client import Client, Credit, NewRecord, Transfer, TwinlogError

PAGE_PATH = Path(__file__).parents[3] / "docs/payment-service.md"
MANUAL: dict[str, Any] = dict(vars(twinlog_client), datetime=datetime)


def setUpModule() -> None:
    for code_block in re.findall(r"```python\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL):
        exec(code_block, MANUAL)
    start_cluster()
    with Client.connect(ENDPOINTS, **OPTIONS) as client:
        MANUAL["create_ledger"](client)
        for name in "alice", "bob", "carol", "dave", "erin", "merchant/shop", "merchant/declining":
            MANUAL["open_account"](client, f"eur/{name}")
        for name in "negative", "refunding":
            MANUAL["open_account"](client, f"eur/merchant/{name}", overdraft=50)
        for group in range(client.get_group_count()):
            client.append([NewRecord.open_account("eur/merchant/busy", minimum=-50)], group=group)


class PaymentServiceTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(Client.connect(ENDPOINTS, **OPTIONS))

    def change_balance(self, account: str, delta: int, group: int | None = None) -> None:
        group = self.client.find_group(account) if group is None else group
        payer, payee = ("eur/bank", account) if delta > 0 else (account, "eur/bank")
        transfer = Transfer.from_account(payer, [Credit.to_account(payee, abs(delta), group=group)])
        self.client.transfer(transfer, group=group, idempotency_key=f"{account}/{delta}")

    def read_balances(self, merchant: str) -> dict[int, int]:
        return dict(MANUAL["read_merchant_balances"](self.client, mark_time()).get(merchant.encode(), {}))

    def settle_merchant(self, day: str, merchant: str, balance_by_group: dict[int, int]) -> int:
        return int(MANUAL["settle_merchant"](self.client, day, merchant.encode(), balance_by_group))

    def test_each_step_of_a_payment_applies_once(self) -> None:
        payer, merchant = "eur/alice", "eur/merchant/shop"
        self.change_balance(payer, 100)
        for _ in range(2):
            MANUAL["deposit_money"](self.client, "deposit", "eur/bob", 7)
            MANUAL["pay_merchant"](self.client, "paid", payer, merchant, 10, b"receipt")
            MANUAL["authorize_payment"](self.client, "captured", payer, 20)
            MANUAL["raise_authorization"](self.client, "captured", payer, 50)
            MANUAL["capture_payment"](self.client, "captured", payer, merchant, 30, 2)
            MANUAL["authorize_payment"](self.client, "voided", payer, 60)
            MANUAL["void_payment"](self.client, "voided", payer)
        parts = self.client.read_snapshot(prefix="eur/").groups
        amounts = [(record.key, record.balance or 0) for part in parts for record in part.records]
        amounts += [(credit.key, credit.amount) for part in parts for credit in part.credits_in_transit]
        for account, expected_balance in (payer, 60), (merchant, 38), ("eur/fees", 2), ("eur/bob", 7):
            self.assertEqual(sum(amount for key, amount in amounts if key == account.encode()), expected_balance)

    def test_frozen_account_pays_nothing(self) -> None:
        MANUAL["deposit_money"](self.client, "salary", "eur/erin", 7)
        MANUAL["freeze_account"](self.client, "eur/erin")
        with self.assertRaisesRegex(TwinlogError, "ACCOUNT_BLOCKED"):
            MANUAL["pay_merchant"](self.client, "frozen", "eur/erin", "eur/merchant/shop", 1, b"receipt")

    def test_declined_refund_names_its_cause(self) -> None:
        merchant = "eur/merchant/declining"
        self.change_balance(merchant, 100)
        for order, amount, captured, expected_cause in [("small", 60, 50, "RECORD"), ("large", 200, 500, "PAYER")] * 2:
            with self.assertRaises(TwinlogError) as raised:
                MANUAL["refund_payment"](self.client, order, order, "eur/dave", merchant, amount, captured)
            error = pickle.loads(pickle.dumps(raised.exception))
            self.assertEqual((error.code, error.failed_balance), ("OVERDRAFT", expected_cause))

    def test_settlement_pays_the_sum_of_all_groups_once(self) -> None:
        merchant = "eur/merchant/busy"
        for group, delta in enumerate([100, 200, 150, -50]):
            self.change_balance(merchant, delta, group)
        balances = self.read_balances(merchant)
        for _ in range(2):
            self.assertEqual(self.settle_merchant("day-1", merchant, balances), 400)
            self.assertEqual(self.read_balances(merchant), {})

    def test_debt_carries_over_to_the_next_day(self) -> None:
        merchant = "eur/merchant/negative"
        self.change_balance(merchant, -50)
        self.assertEqual(self.settle_merchant("day-1", merchant, self.read_balances(merchant)), 0)
        self.change_balance(merchant, 80)
        self.assertEqual(self.settle_merchant("day-2", merchant, self.read_balances(merchant)), 30)

    def test_refund_after_the_snapshot_counts_on_the_next_day(self) -> None:
        merchant = "eur/merchant/refunding"
        self.change_balance(merchant, 1000)
        balances = self.read_balances(merchant)
        MANUAL["refund_payment"](self.client, "refund", "order", "eur/carol", merchant, 1, 1000)
        self.assertEqual(self.settle_merchant("day-1", merchant, balances), 1000)
        self.assertEqual(list(self.read_balances(merchant).values()), [-1])
