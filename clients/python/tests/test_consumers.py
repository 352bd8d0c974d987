"""Tests of consumers and cursors."""

import unittest

from local_cluster import ENDPOINTS, OPTIONS, start_cluster
from twinlog_client import AsyncClient, Client, NewRecord, TwinlogError


def setUpModule() -> None:
    start_cluster()


class ConsumerTest(unittest.IsolatedAsyncioTestCase):
    def test_consumer_continues_at_its_committed_positions(self) -> None:
        client = self.enterContext(Client.connect(ENDPOINTS, **OPTIONS))
        for value in (b"first", b"second"):
            for group in range(8):
                client.append([NewRecord.put("key", value)], group=group)
            pages = (page for page in client.consume(groups=range(8), cursor="billing") if page.records)
            processed = sorted((next(pages) for _ in range(8)), key=lambda page: page.group)
            values = [(page.group, [record.value for record in page.records]) for page in processed]
            self.assertEqual(values, [(group, [value]) for group in range(8)])
            client.commit_positions("billing", (page.next_position for page in processed))
        self.assertEqual([(cursor.name, cursor.offset) for cursor in client.list_cursors(0).cursors], [("billing", 2)])
        self.assertEqual(client.commit_cursor("billing", (0, 1, 1), rewind=True).offset, 1)
        self.assertEqual([client.delete_cursor("billing", 0) for _ in range(2)], [True, False])
        with self.assertRaisesRegex(ValueError, "is empty"):
            client.consume(groups=[])

    async def test_holding_cursor_stops_a_trim_and_a_trim_ends_a_consumer(self) -> None:
        async with await AsyncClient.connect(ENDPOINTS, **OPTIONS) as client:
            start_position = (await anext(client.consume(groups=[9], two_copies=True))).next_position
            await client.append([NewRecord.put("key", "value")], group=9)
            await client.commit_positions("billing", [start_position])
            await client.commit_cursor("backup", start_position, holding=True)
            with self.assertRaisesRegex(TwinlogError, "HELD_BY_CURSOR"):
                await client.trim(9, 1)
            self.assertTrue(await client.delete_cursor("backup", 9, holding=True))
            await client.trim(9, 1)
            self.assertEqual((await client.list_cursors(9)).start_offset, 1)
            pages = client.consume(groups=[9], cursor="billing")
            for _ in range(2):
                with self.assertRaisesRegex(TwinlogError, "OFFSET_OUT_OF_RANGE"):
                    await anext(pages)
