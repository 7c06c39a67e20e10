"""Queries against a real cluster."""

import json
import os
import random
import signal
import socket
import threading
import time
import unittest
from contextlib import suppress
from datetime import date, datetime, timezone
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from uuid import UUID

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from chunksched import Client, Error, GatewayError, Range, UnavailableError
from cluster import (
    GATEWAY_URLS,
    GATEWAYS,
    CuttingProxy,
    put_chunk,
    put_table,
    run_command,
)
from write_cases import build_table

STABLE_URL = GATEWAY_URLS[-1]


def build_logs(start: int, end: int, seed: int = 0) -> pa.Table:
    """Return 40 rows for each key, with 500 incompressible bytes each."""
    rng = random.Random(start + seed)
    numbers = range(40 * start, 40 * end)
    return pa.table(
        {
            "key": [number // 40 for number in numbers],
            "address": [f"a{number % 997}" for number in numbers],
            "data": [rng.randbytes(500) for _ in numbers],
        }
    )


class LargeAnswerTest(unittest.TestCase):
    expected = pa.concat_tables([build_logs(0, 1000), build_logs(1000, 2000)])
    snapshot = 0

    @classmethod
    def setUpClass(cls) -> None:
        run_command("dataset create large --index logs:address")
        put_table("large", build_logs(0, 1000), 0, 1000)
        cls.snapshot = put_table("large", build_logs(1000, 2000), 1000, 2000)

    def test_answer_resumes_on_its_snapshot_after_a_killed_gateway(self) -> None:
        with Client(GATEWAY_URLS) as client:
            answer = client.query("large", table="logs", min_snapshot=self.snapshot)
            first_batch = next(answer)
            put_table("large", build_logs(1000, 2000, seed=1), 1000, 2000)
            os.kill(GATEWAYS[0]["pid"], signal.SIGKILL)
            with self.assertLogs("chunksched", "INFO"):
                actual = pa.Table.from_batches([first_batch, *answer])
        self.assertTrue(actual.equals(self.expected))
        self.assertEqual(answer.next_key, 2000)

    def test_answer_and_its_limit_survive_repeated_cuts(self) -> None:
        # A gateway compresses for a proxy that names itself.
        for headers in [{}, {"Via": "1.1 test"}]:
            with (
                CuttingProxy(5_000_001) as proxy,
                Client(proxy.url, headers=headers) as client,
            ):
                answer = client.query(
                    "large", table="logs", limit=59_990, snapshot=self.snapshot
                )
                self.assertTrue(answer.read_all().equals(self.expected[:60_000]))
                self.assertEqual(answer.next_key, 1500)
                self.assertGreater(proxy.cut_count, 4)

    def test_export_survives_repeated_cuts(self) -> None:
        with CuttingProxy(5_000_001) as proxy:
            result = run_command(
                f"query large --table logs --output large.parquet --limit 59990 "
                f"--snapshot {self.snapshot} --gateway {proxy.url}"
            )
            self.assertGreater(proxy.cut_count, 4)
        self.assertTrue(pq.read_table("large.parquet").equals(self.expected[:60_000]))
        self.assertEqual((result["row_count"], result["next_key"]), (60_000, 1500))

    def test_export_resumes_in_a_chunk_with_reordered_fields(self) -> None:
        first, second = build_logs(0, 10), build_logs(10, 400)
        run_command("dataset create reordered")
        put_table("reordered", first, 0, 10)
        reordered = second.select(second.column_names[::-1])
        snapshot = put_table("reordered", reordered, 10, 400)
        with CuttingProxy(5_000_001) as proxy:
            run_command(
                f"query reordered --table logs --output reordered.parquet "
                f"--snapshot {snapshot} --gateway {proxy.url}"
            )
            self.assertGreater(proxy.cut_count, 0)
        expected = pa.concat_tables([first, second])
        self.assertTrue(pq.read_table("reordered.parquet").equals(expected))

    def test_answer_without_progress_fails_and_stays_failed(self) -> None:
        with CuttingProxy(1000) as proxy, Client(proxy.url, retry_timeout=0) as client:
            query = client.query("large", table="logs", snapshot=self.snapshot)
            for answer in [query.as_rows(), query]:
                self.assertRaises(UnavailableError, list, answer)
                self.assertRaises(Error, list, answer)
            with self.assertRaisesRegex(RuntimeError, "incomplete answer"):
                run_command(
                    f"query large --table logs --output cut.parquet "
                    f"--snapshot {self.snapshot} --gateway {proxy.url}"
                )
        self.assertEqual(list(Path().glob("*cut.parquet*")), [])

    def test_silent_gateway_is_passed_over(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            urls = [f"http://127.0.0.1:{listener.getsockname()[1]}", STABLE_URL]
            with Client(urls, timeout=2) as client:
                actual = client.query(
                    "large",
                    table="logs",
                    where={"address": "a5"},
                    snapshot=self.snapshot,
                ).read_all()
        self.assertTrue(
            actual.equals(self.expected.filter(pc.field("address") == "a5"))
        )


class SlowScanHandler(BaseHTTPRequestHandler):
    """A healthy gateway whose answer starts after one second."""

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(1)
        with suppress(OSError):
            self.send_response(200)
            self.send_header("Chunksched-Snapshot", "1")
            self.end_headers()
            self.wfile.write(b'{"key":1}\n\x1e{"status":200,"next_key":2}')

    def log_message(self, *_: object) -> None:
        pass


class SlowScanTest(unittest.TestCase):
    def test_healthy_gateway_gets_time_for_its_first_row(self) -> None:
        with ThreadingHTTPServer(("127.0.0.1", 0), SlowScanHandler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            with Client(
                f"http://127.0.0.1:{server.server_port}", timeout=0.5
            ) as client:
                self.assertEqual(list(client.query("slow").as_rows()), [{"key": 1}])
            server.shutdown()


class TypeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(STABLE_URL)
        self.addCleanup(self.client.close)

    def assert_same_values(self, actual: pa.Table, expected: pa.Table) -> None:
        actual.validate(full=True)
        self.assertEqual(actual.column_names, expected.column_names)
        for field in expected.schema:
            with self.subTest(field=field.name):
                column, expected_column = actual[field.name], expected[field.name]
                if pa.types.is_map(field.type):
                    expected_column = expected_column.cast(column.type)
                self.assertEqual(column.type, expected_column.type)
                if pa.types.is_floating(field.type):  # NaN differs from itself.
                    texts = [repr(c.to_pylist()) for c in (column, expected_column)]
                    self.assertEqual(*texts)
                else:
                    self.assertTrue(column.equals(expected_column))

    def test_every_type_equals_what_pyarrow_reads(self) -> None:
        source = build_table(random.Random(1))
        identifiers = [UUID(int=number << 100).bytes for number in range(len(source))]
        plain = source.append_column("uuid", pa.array(identifiers, pa.uuid()))
        plain = plain.append_column("nulls", pa.nulls(len(source)))
        plain = plain.append_column(
            "wide", source["decimal38"].cast(pa.decimal256(70, 10))
        ).append_column("time32", source["time"].cast(pa.time32("ms"), safe=False))
        writers = {
            "pyarrow": lambda path: pq.write_table(plain, path, row_group_size=500),
            "int96": lambda path: pq.write_table(
                source.select(["key", "category", "nanos"]),
                path,
                use_deprecated_int96_timestamps=True,
            ),
            "duckdb": lambda path: duckdb.from_arrow(source).write_parquet(path),
            "polars": lambda path: pl.DataFrame(source).write_parquet(path),
        }
        for name, write_file in writers.items():
            Path(name).mkdir()
            write_file(f"{name}/logs.parquet")  # type: ignore[no-untyped-call]
            with pq.ParquetFile(f"{name}/logs.parquet") as file:
                expected = file.read()
            if name == "polars":  # Its Arrow schema has large strings and lists.
                pq.write_table(expected, "plain.parquet", store_schema=False)
                expected = pq.read_table("plain.parquet")
            run_command(f"dataset create {name} --index logs:category")
            snapshot = put_chunk(name, name, -1000, 1000)
            query = f"query {name} --table logs --gateway {STABLE_URL} "
            query += f"--snapshot {snapshot}"
            with self.subTest(writer=name):
                answer = self.client.query(name, table="logs", snapshot=snapshot)
                self.assert_same_values(answer.read_all(), expected)
                run_command(f"{query} --output {name}.parquet")
                self.assert_same_values(pq.read_table(f"{name}.parquet"), expected)
                answer = self.client.query(name, table="logs", where={"category": "m"})
                selected = expected.filter(pc.field("category") == "m")
                self.assert_same_values(answer.read_all(), selected)
                explanation = run_command(f"{query} --where category:m --explain")
                self.assertEqual(explanation["index"]["chunk_count"], 1)

    def test_python_values_select_rows(self) -> None:
        values = {
            "flag": True,
            "amount": Decimal("1.50"),
            "hash": b"\x00\xff",
            "day": date(2024, 2, 29),
            "moment": datetime(2024, 2, 29, 1, 2, 3, 4, timezone.utc),
            "ratio": float("-inf"),
            "text": "null",
        }
        table = pa.Table.from_pylist([{"key": 0, **values}, {"key": 1}, {"key": 2}])
        run_command("dataset create values")
        snapshot = put_table("values", table, 0, 3)

        def select_keys(where: object) -> list[int]:
            answer = self.client.query(
                "values",
                table="logs",
                where=where,  # type: ignore[arg-type]
                snapshot=snapshot,
            )
            return list(answer.read_all()["key"].to_pylist())

        self.assertEqual(select_keys(values), [0])
        self.assertEqual(select_keys({"text": None, "key": Range(lt=2)}), [1])
        self.assertEqual(select_keys([{"key": table["key"][:1]}, {"key": {2}}]), [0, 2])
        self.assertEqual(select_keys({"key": []}), [])
        with self.assertRaises(GatewayError) as caught:
            select_keys({"missing": 1})
        self.assertEqual(caught.exception.code, "unknown_field")
        with self.assertRaises(GatewayError) as caught:
            select_keys({"text": "x" * (9 << 20)})
        self.assertEqual(caught.exception.code, "body_too_large")

    def test_answer_continues_across_schemas_and_formats(self) -> None:
        run_command("dataset create mixed")
        put_table("mixed", pa.table({"key": [0], "old": ["x"]}), 0, 1)
        pq.write_table(pa.table({"key": [1], "new": [1.5]}), "mixed/logs.parquet")
        put_chunk("mixed", "mixed --allow-schema-change", 1, 2)
        Path("mixed/logs.parquet").unlink()
        Path("mixed/logs.jsonl").write_text('{"key": 2, "old": "2024-02-29"}\n')
        snapshot = put_chunk("mixed", "mixed --allow-schema-change", 2, 3)
        answer = self.client.query("mixed", table="logs", snapshot=snapshot)
        self.assertEqual(
            answer.read_all().to_pydict(),
            {
                "key": [0, 1, 2],
                "old": ["x", None, "2024-02-29"],
                "new": [None, 1.5, None],
            },
        )
        with self.assertRaisesRegex(RuntimeError, "the schema changes at key 1"):
            run_command(
                f"query mixed --table logs --output out.parquet --gateway {STABLE_URL}"
            )

    def test_json_integer_is_never_rounded(self) -> None:
        rows = [{"key": key, "amount": 2**64 + key, "é": "}"} for key in range(5000)]
        Path("wide.jsonl").write_text("\n".join(map(json.dumps, rows)))
        run_command("dataset create wide")
        snapshot = put_chunk("wide", "wide.jsonl", 0, 5000)
        with Client(STABLE_URL, headers={"Via": "1.1 test"}) as client:
            answer = client.query("wide", snapshot=snapshot)
            self.assertEqual(list(answer.as_rows()), rows)
            self.assertRaisesRegex(Error, "no Arrow schema fits", answer.read_all)
