"""Tests of ledgers, accounts and the events of payments."""

import pickle
import unittest
from datetime import datetime

from local_cluster import ENDPOINTS, OPTIONS, mark_time, start_cluster
from twinlog_client import AsyncClient, Client, Credit, NewRecord, Transfer, TwinlogError


def setUpModule() -> None:
    start_cluster()


class LedgerTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(Client.connect(ENDPOINTS, **OPTIONS))

    async def test_ledger_is_declared_listed_and_removed(self) -> None:
        client = await self.enterAsyncContext(await AsyncClient.connect(ENDPOINTS, **OPTIONS))
        await client.declare_ledger("usd/")
        ledgers = pickle.loads(pickle.dumps(await client.list_ledgers()))
        self.assertIn((b"usd/", []), [(ledger.prefix, ledger.missing_groups) for ledger in ledgers])
        with self.assertRaisesRegex(TwinlogError, "only a transfer can change its balance"):
            await client.append([NewRecord.put("usd/alice", "100")])
        await client.remove_ledger("usd/")
        await client.append([NewRecord.put("usd/alice", "100")])
        self.assertIsNone(await client.get_outcome(0, "unused"))

    def test_payments_follow_the_rules_and_have_one_event_each(self) -> None:
        client, group = self.client, self.client.find_group("eur/alice")
        client.declare_ledger("eur/")
        client.append([NewRecord.open_account("eur/shop")])
        client.append([NewRecord.open_account("eur/alice"), NewRecord.set_account_minimum("eur/alice", -100)])
        client.transfer(Transfer.from_account("eur/alice").with_hold("h", 50, 3600), idempotency_key="authorize")
        [record] = client.get(["eur/alice"]).records
        assert record is not None
        self.assertEqual((record.account.state, record.account.minimum, record.account.held), ("OPEN", -100, 50))
        capture = Transfer.from_hold("h", [Credit.to_account("eur/shop", 57)], top_up=True)
        reply = client.transfer(capture, group=group, idempotency_key="capture", credit_wait=50)
        client.append([NewRecord.set_account_state("eur/alice", "FROZEN")])
        with self.assertRaisesRegex(TwinlogError, "ACCOUNT_BLOCKED"):
            client.transfer(Transfer.from_account("eur/alice", [Credit.to_account("eur/shop", 1)]), idempotency_key="x")

        payments = pickle.loads(pickle.dumps([record.payment for record in client.read(group, 0).records]))
        events = [(event.reference, event.amount, event.hold_id, event.decline) for event in payments if event]
        expected = [(b"authorize", 0, None, None), (b"capture", 57, b"h", None), (b"x", 1, None, "ACCOUNT_BLOCKED")]
        self.assertEqual(events, expected)
        debit = next(client.get_history("eur/shop")).changes[0].record.debit
        self.assertEqual(debit and (debit.payer, debit.reference), (b"eur/alice", b"capture"))
        outcomes = [client.get_outcome(group, key) for key in ("capture", "x")]
        results = [(outcome.first_offset, outcome.decline) for outcome in outcomes if outcome]
        self.assertEqual(results, [(reply.first_offset, None), (None, "ACCOUNT_BLOCKED")])

    async def test_close_and_statement_agree(self) -> None:
        client = await self.enterAsyncContext(await AsyncClient.connect(ENDPOINTS, **OPTIONS))
        await client.declare_ledger("chf/")
        for key in "chf/people/alice", "chf/shop":
            await client.append([NewRecord.open_account(key, minimum=-100)])
        await client.transfer(Transfer.from_account("chf/people/alice").with_hold("c", 50, 3600), idempotency_key="c")
        midnight = mark_time()
        capture = Transfer.from_hold("c", [Credit.to_account("chf/shop", 57, headers=[("item", "tea")])], top_up=True)
        await client.transfer(capture, group=client.find_group("chf/people/alice"), idempotency_key="tip")

        close = pickle.loads(pickle.dumps(await client.read_balances(midnight, "chf/", totals_depth=1)))
        accounts = {account.key: (account.balance, account.held, account.in_transit) for account in close.accounts}
        self.assertEqual(accounts, {b"chf/people/alice": (-50, 50, 0), b"chf/shop": (0, 0, 0)})
        totals = {prefix: (sums.account_count, sums.total) for prefix, sums in close.totals.items()}
        self.assertEqual(totals, {b"chf/": (2, 0), b"chf/people/": (1, 0)})
        self.assertEqual(self.client.read_balances(int(midnight.timestamp() * 1000), only_totals=True).accounts, [])
        statement = pickle.loads(pickle.dumps(await client.read_statement("chf/people/alice", from_time=midnight)))
        [line] = statement.lines
        self.assertEqual((statement.opening_balance, statement.closing_balance), (-50, -57))
        self.assertEqual((line.kind, line.amount, line.held_change, line.balance), ("CAPTURE", -57, -50, -57))
        details = (line.reference, line.counterparties, line.hold_id, line.headers)
        self.assertEqual(details, (b"tip", [b"chf/shop"], b"c", [("item", b"tea")]))
        self.assertEqual(self.client.read_statement("chf/people/alice", to_time=midnight).closing_balance, -50)

    def test_time_without_a_zone_or_in_seconds_is_rejected(self) -> None:
        time: datetime | int
        for time in datetime.fromisoformat("2020-01-01"), 1_700_000_000, -1:
            with self.assertRaisesRegex(ValueError, "expected a datetime with a time zone"):
                self.client.read_balances(time)
        with self.assertRaisesRegex(TwinlogError, "in the future"):
            self.client.read_balances(datetime.fromisoformat("9000-01-01T00:00Z"), "chf/")

    def test_unknown_state_is_named(self) -> None:
        with self.assertRaisesRegex(ValueError, 'state is "frozen"'):
            NewRecord.set_account_state("eur/alice", "frozen")  # type: ignore[arg-type]
