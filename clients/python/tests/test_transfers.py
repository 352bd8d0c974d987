"""Tests of transfers, holds and snapshots."""

import pickle
import unittest

from local_cluster import ENDPOINTS, OPTIONS, start_cluster
from twinlog_client import AsyncClient, Client, Credit, NewRecord, Transfer, TwinlogError


def setUpModule() -> None:
    start_cluster()


class TransferTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(Client.connect(ENDPOINTS, **OPTIONS))

    async def test_history_has_the_changes_of_a_key_and_reads_start_at_a_time(self) -> None:
        group = self.client.append([NewRecord.put("s/alice", "10")]).group
        payment = Transfer.from_account("s/alice", [Credit.to_account("s/shop", 3)])
        self.client.transfer(payment, idempotency_key="statement", credit_wait=50)
        pages = pickle.loads(pickle.dumps(list(self.client.get_history("s/alice", max_changes=1))))
        debit, put = (change for page in pages for change in page.changes)
        self.assertEqual((debit.record.balance, put.record.balance, pages[-1].trimmed), (7, 10, False))
        self.assertEqual((debit.idempotency_key, debit.credits[0].key), (b"statement", b"s/shop"))
        from_time = debit.record.timestamp
        self.assertEqual(self.client.read(group, 0, from_time=from_time).records[0].timestamp, from_time)
        self.assertEqual(next(self.client.subscribe(group, 0, from_time=from_time)).records[0].timestamp, from_time)
        async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
            pages = [page async for page in client.get_history("s/alice", from_time=from_time + 1)]
            self.assertEqual([page.changes for page in pages], [[]])

    def test_hold_is_captured_once_and_the_trial_balance_is_zero(self) -> None:
        group = self.client.find_group("a/alice")
        deposit = Transfer.from_account("a/bank", [Credit.to_account("a/alice", 100)], minimum=None)
        reply = self.client.transfer(pickle.loads(pickle.dumps(deposit)), idempotency_key="deposit", credit_wait=50)
        self.assertEqual((reply.payer_balance, reply.credit_states), (-100, ["APPLIED"]))
        self.client.transfer(Transfer.from_account("a/alice").with_hold("h1", 60, 3600), idempotency_key="hold")
        capture = Transfer.from_hold("h1", [Credit.to_account("a/shop", 25)]).with_hold("h2", 5, 90 * 86400)
        for _ in range(2):
            self.client.transfer(capture, group=group, idempotency_key="capture", credit_wait=50)
        with self.assertRaisesRegex(TwinlogError, "HOLD_NOT_OPEN"):
            self.client.transfer(Transfer.from_hold("h1"), group=group, idempotency_key="void")
        self.assertIsNone(self.client.get_hold(group, "h1"))
        snapshot = pickle.loads(pickle.dumps(self.client.read_snapshot(prefix="a/")))
        balances = {record.key: record.balance for part in snapshot.groups for record in part.records}
        self.assertEqual(balances, {b"a/bank": -100, b"a/alice": 70, b"a/shop": 25})
        self.assertEqual(snapshot.groups[group].holds, [self.client.get_hold(group, "h2")])
        self.assertEqual((snapshot.trial_balance.held_sum, snapshot.trial_balance.total), (5, 0))
        holds = [(record.system_kind, record.hold.id) for record in self.client.read(group, 0).records if record.hold]
        self.assertIn(("closed_hold", b"h1"), holds)

    async def test_rejected_credit_is_refunded(self) -> None:
        client = await self.enterAsyncContext(await AsyncClient.connect(ENDPOINTS, **OPTIONS))
        credit = Credit.to_account("b/closed", 7, group=1, require_existing=True, headers=[("payer", "b/bank")])
        transfer = Transfer.from_account("b/bank", [credit], minimum=-7)
        reply = await client.transfer(transfer, group=2, idempotency_key="payment", credit_wait=50)
        self.assertEqual(reply.credit_states, ["REJECTED"])
        self.assertEqual(await client.list_pending_credits(2), [])
        [hold] = await client.list_holds(1, id_prefix="rejected/")
        self.assertEqual((await client.read_snapshot(prefix="b/")).trial_balance.rejected_sum, 7)
        refund = Transfer.from_hold(hold.id, [Credit.to_account(dict(hold.headers)["payer"], hold.amount, group=2)])
        await client.transfer(refund, group=1, idempotency_key=hold.id, credit_wait=50)
        [record] = (await client.get(["b/bank"], group=2)).records
        assert record is not None
        self.assertEqual((record.balance, record.source_group), (0, 1))

    def test_invalid_amount_is_named(self) -> None:
        for amount in 0, -1, 2**63:
            with self.assertRaisesRegex(ValueError, f"amount is {amount}"):
                Credit.to_account("alice", amount)
