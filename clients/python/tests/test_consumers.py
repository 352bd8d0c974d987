"""Tests of consumers and cursors."""

import json
import re
import subprocess
import sys
import time
import unittest
from pathlib import Path

from local_cluster import ENDPOINTS, OPTIONS, start_cluster
from twinlog_client import AsyncClient, Client, NewRecord, TwinlogError

# The first commit of the documented consumer fails, as while one of its groups is unavailable.
DOCUMENTED_CONSUMER_PROLOGUE = """
import json, sys, time
from twinlog_client import Client

class FailingClient(Client):
    has_failed = False

    def consume(self, cursor):
        return super().consume(groups=[10], cursor=cursor)

    def commit_positions(self, name, positions):
        positions = list(positions)
        if positions and not self.has_failed:
            self.has_failed, positions = True, [(99, 0, 1)]
        super().commit_positions(name, positions)

endpoints, options = json.loads(sys.argv[1])
client, process_records = FailingClient.connect(endpoints, **options), len
"""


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
            await client.commit_cursor("billing", (9, 1, 1))
            self.assertEqual((await anext(pages)).next_position, (9, 1, 1))

    def test_documented_consumer_commits_its_last_record_after_a_failed_commit(self) -> None:
        client = self.enterContext(Client.connect(ENDPOINTS, **OPTIONS))
        client.append([NewRecord.put("key", "value")], group=10)
        document = (Path(__file__).parents[3] / "docs/reference/consumers.md").read_text()
        program = DOCUMENTED_CONSUMER_PROLOGUE + re.findall(r"```python\n(.*?)```", document, re.DOTALL)[0]
        command = [sys.executable, "-c", program, json.dumps([ENDPOINTS, OPTIONS])]
        consumer = self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.addCleanup(consumer.kill)
        deadline = time.monotonic() + 60
        while [cursor.offset for cursor in client.list_cursors(10).cursors] != [1]:
            self.assertIsNone(consumer.poll())
            self.assertLess(time.monotonic(), deadline, "the cursor has not reached offset 1")
            time.sleep(0.1)
