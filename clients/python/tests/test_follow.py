"""Following a real cluster, also with the manual's example."""

import json
import os
import signal
import sqlite3
import subprocess
import sys
import time
import unittest
from contextlib import closing
from itertools import islice
from typing import Any

import pyarrow as pa
from chunksched import Client, GatewayError, UnavailableError
from cluster import GATEWAY_URLS, GATEWAYS, CuttingProxy, put_table, run_command

TIMEOUT_SECONDS = 120
CHUNK_KEY_COUNT = 100


class Chain:
    """A dataset of logs, and the rows that its chunks have now."""

    def __init__(self, dataset: str) -> None:
        self.dataset = dataset
        self.chunks: dict[int, list[dict[str, Any]]] = {}
        run_command(
            f"dataset create {dataset} --key-field block_number --index logs:address"
        )

    def put_chunk(self, start: int, revision: int) -> int:
        """Each revision gives a contract other blocks."""
        self.chunks[start] = [
            {
                "block_number": start + number // 10,
                "address": f"0x{(number + revision) % 37:x}",
                "revision": revision,
            }
            for number in range(10 * CHUNK_KEY_COUNT)
        ]
        table = pa.Table.from_pylist(self.chunks[start])
        return put_table(self.dataset, table, start, start + CHUNK_KEY_COUNT)

    def select_logs(self, address: str) -> list[dict[str, Any]]:
        rows = [row for _, chunk in sorted(self.chunks.items()) for row in chunk]
        return [row for row in rows if row["address"] == address]


class FollowTest(unittest.TestCase):
    def start_example(self) -> "subprocess.Popen[bytes]":
        arguments = ["chain", "0x7", "logs.db", *GATEWAY_URLS]
        process = subprocess.Popen([sys.executable, "-m", "index_contract", *arguments])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def wait_until_indexed(self, chain: Chain) -> None:
        expected, deadline = chain.select_logs("0x7"), time.time() + TIMEOUT_SECONDS
        actual = None
        while actual != expected and time.time() < deadline:
            time.sleep(0.05)
            with closing(sqlite3.connect("logs.db", TIMEOUT_SECONDS)) as database:
                if database.execute("PRAGMA table_info(logs)").fetchall():
                    query = "SELECT log FROM logs ORDER BY block_number, rowid"
                    actual = [json.loads(log) for (log,) in database.execute(query)]
        self.assertEqual(actual, expected)

    def test_example_survives_a_correction_a_killed_gateway_and_a_crash(self) -> None:
        chain = Chain("chain")
        chain.put_chunk(0, 0)
        chain.put_chunk(100, 0)
        process = self.start_example()
        self.wait_until_indexed(chain)
        chain.put_chunk(0, 1)
        self.wait_until_indexed(chain)

        # The example is connected to this gateway, and misses these changes there.
        os.kill(GATEWAYS[0]["pid"], signal.SIGSTOP)
        chain.put_chunk(100, 2)
        chain.put_chunk(200, 2)
        os.kill(GATEWAYS[0]["pid"], signal.SIGKILL)
        self.wait_until_indexed(chain)

        process.kill()
        process.wait()
        chain.put_chunk(200, 3)
        self.start_example()
        self.wait_until_indexed(chain)

    def test_cut_update_is_delivered_whole_and_once(self) -> None:
        chain = Chain("cut")
        snapshot = chain.put_chunk(0, 0)
        # An update has about 1.5 kB, so every second or third one is cut.
        with CuttingProxy(4500) as proxy, Client(proxy.url) as client:
            updates = client.follow(
                "cut", table="logs", where={"address": "0x7"}, min_snapshot=snapshot
            )
            for revision in range(6):
                if revision > 0:
                    chain.put_chunk(0, revision)
                update = next(u for u in updates if u.rows or u.rollbacks)
                self.assertEqual(update.rollbacks, [(0, 100)] if revision else [])
                self.assertEqual(
                    update.to_table().to_pylist(), chain.select_logs("0x7")
                )
                self.assertEqual(update.next_key, 100)
            updates.close()
            self.assertGreater(proxy.cut_count, 0)

    def test_update_that_never_arrives_whole_ends_the_stream(self) -> None:
        snapshot = Chain("stuck").put_chunk(0, 0)
        with CuttingProxy(2000) as proxy, Client(proxy.url, retry_timeout=0) as client:
            updates = client.follow("stuck", table="logs", min_snapshot=snapshot)
            with self.assertRaises(UnavailableError):
                for update in islice(updates, 100):
                    self.assertEqual(update.rows, [])

    def test_refusal_ends_the_stream(self) -> None:
        snapshot = Chain("refused").put_chunk(0, 0)
        with Client(GATEWAY_URLS) as client, self.assertRaises(GatewayError) as caught:
            where = {"missing": 1}
            list(
                client.follow(
                    "refused", table="logs", where=where, min_snapshot=snapshot
                )
            )
        self.assertEqual(caught.exception.code, "unknown_field")
