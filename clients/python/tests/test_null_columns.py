"""Publishing columns of the type NULL, and reading them with other libraries."""

import unittest
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from urllib.request import urlopen

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from chunksched import Client
from cluster import GATEWAY_URLS, put_chunk, run_command
from read_parquet import fetch_json

GATEWAY_URL = GATEWAY_URLS[-1]
TYPED_ROW = {
    "key": 10,
    "memo": "text",
    "flag": True,
    "amount": Decimal("1.5"),
    "moment": datetime(2024, 1, 1, tzinfo=timezone.utc),
    "delay": timedelta(seconds=1),
    "tags": ["tag"],
    "calls": [{"depth": 1, "inputs": [b"x"]}],
    "inner": {"present": 1, "absent": "x"},
    "always_null": None,
    "last": 1.5,
}


def build_null_rows(start: int) -> list[dict[str, object]]:
    rows = [{**dict.fromkeys(TYPED_ROW), "key": start + step} for step in range(5)]
    for row, tags in zip(rows, [[], None, [None, None], [], [None]], strict=True):
        row.update(tags=tags, last=2.5)
    rows[1]["inner"] = {"present": 2, "absent": None}
    return [dict(row) for row in rows]


def put_beside_reference(
    dataset: str, reference: pl.Series, column: pl.Series
) -> pl.DataFrame:
    """Publish `reference`, and then `column` with a column of nulls. Return that."""
    run_command(f"dataset create {dataset}")
    path = f"{dataset}.parquet"
    for key, (values, memo) in enumerate([(reference, "text"), (column, None)]):
        rows = pl.DataFrame({"key": [key], "value": values, "memo": [memo]})
        rows.write_parquet(path)
        snapshot = put_chunk(dataset, path, key, key + 1)
    listing = f"{GATEWAY_URL}/v1/datasets/{dataset}/chunks?min_snapshot={snapshot}"
    with urlopen(fetch_json(listing)["chunks"][1]["url"]) as response:
        Path(path).write_bytes(response.read())
    return pl.read_parquet(path)


class NullColumnTest(unittest.TestCase):
    def check_dataset(self, dataset: str, table: str | None) -> None:
        Path(dataset).mkdir()
        file_path = f"{dataset}/logs.parquet"
        path = dataset if table else file_path
        pq.write_table(pa.Table.from_pylist([TYPED_ROW]), file_path)
        put_chunk(dataset, path, 10, 20)
        # One chunk precedes the typed one, and one follows it after a gap.
        for start in (0, 100_000):
            rows = pa.Table.from_pylist(build_null_rows(start))
            self.assertEqual(rows["memo"].type, pa.null())
            pq.write_table(rows, file_path, row_group_size=3)
            snapshot = put_chunk(dataset, path, start, start + 10)
        # Without --force, other bytes would be refused.
        run_command(f"chunk put {dataset} {path} --range 100000:100010 --wait")

        expected = [*build_null_rows(0), TYPED_ROW, *build_null_rows(100_000)]
        # A gateway and DuckDB read a duration as a number.
        typed_row = {**TYPED_ROW, "delay": 1_000_000}
        with_numbers = [typed_row if row is TYPED_ROW else row for row in expected]
        with Client(GATEWAY_URL) as client:
            answer = client.query(
                dataset, table=table, allow_gaps=True, min_snapshot=snapshot
            )
            self.assertEqual(answer.read_all().to_pylist(), with_numbers)
            where = {"memo": "text", "always_null": None}
            answer = client.query(dataset, table=table, allow_gaps=True, where=where)
            self.assertEqual(answer.read_all().to_pylist(), [typed_row])
            where = {"always_null": "text"}
            answer = client.query(dataset, table=table, allow_gaps=True, where=where)
            self.assertEqual(list(answer), [])
        listing = f"{GATEWAY_URL}/v1/datasets/{dataset}/chunks?allow_gaps=true"
        paths = []
        for chunk in fetch_json(listing + ("&table=logs" if table else ""))["chunks"]:
            paths.append(f"{dataset}-{chunk['start']}.parquet")
            with urlopen(chunk["url"]) as response:
                Path(paths[-1]).write_bytes(response.read())
        self.assertEqual(pq.read_table(paths).to_pylist(), expected)
        self.assertEqual(pl.read_parquet(paths).to_dicts(), expected)
        duckdb_table = duckdb.read_parquet(paths).to_arrow_table()
        self.assertEqual(duckdb_table.to_pylist(), with_numbers)

    def test_parquet_file_gets_the_types_of_its_dataset(self) -> None:
        run_command("dataset create file")
        self.check_dataset("file", None)

    def test_indexed_table_gets_the_types_of_its_dataset(self) -> None:
        run_command("dataset create tables --index logs:memo")
        self.check_dataset("tables", "logs")
        query = "query tables --table logs --where memo:text --allow-gaps --explain"
        self.assertEqual(run_command(query)["index"]["chunk_count"], 3)

    def test_other_type_beside_typed_nulls_is_refused(self) -> None:
        run_command("dataset create guarded")
        for key, memo in enumerate(["text", None, 5]):
            pq.write_table(pa.table({"key": [key], "memo": [memo]}), "guarded.parquet")
            if key < 2:
                put_chunk("guarded", "guarded.parquet", key, key + 1)
        with self.assertRaisesRegex(RuntimeError, "type INT64, expected STRING"):
            put_chunk("guarded", "guarded.parquet", 2, 3)

    def test_other_duration_beside_nulls_is_refused(self) -> None:
        milliseconds = pl.Series([7], dtype=pl.Duration("ms"))
        microseconds = pl.Series([7], dtype=pl.Duration("us"))
        for dataset, reference, column in [
            ("other-unit", microseconds, milliseconds),
            ("integer-for-duration", microseconds, pl.Series([7])),
            ("duration-for-integer", pl.Series([7]), milliseconds),
        ]:
            with self.subTest(dataset):
                with self.assertRaisesRegex(RuntimeError, "the schema differs"):
                    put_beside_reference(dataset, reference, column)

    def test_column_beside_nulls_keeps_its_values(self) -> None:
        enum = pl.Series(["a"], dtype=pl.Enum(["a"]))
        pair = pl.Series([[1, 2]], dtype=pl.Array(pl.Int64, 2))
        triple = pl.Series([[1, 2, 3]], dtype=pl.Array(pl.Int64, 3))
        for dataset, reference, column in [
            ("string", enum, pl.Series(["z"])),
            ("other-enum", enum, pl.Series(["z"], dtype=pl.Enum(["z"]))),
            ("list", pair, pl.Series([[1, 2, 3]])),
            ("other-size", pair, triple),
            ("null-array", pair, pl.Series([None])),
        ]:
            with self.subTest(dataset):
                published = put_beside_reference(dataset, reference, column)
                self.assertEqual(published["value"].to_list(), column.to_list())
                self.assertEqual(published["memo"].dtype, pl.String)
                published_column = pq.read_table(f"{dataset}.parquet")["value"]
                self.assertEqual(published_column.to_pylist(), column.to_list())

    def test_equal_arrow_type_beside_nulls_is_kept(self) -> None:
        for dataset, column in [
            ("enum", pl.Series(["a"], dtype=pl.Enum(["a", "b"]))),
            ("int128", pl.Series([2**100], dtype=pl.Int128)),
            ("array", pl.Series([[1, 2]], dtype=pl.Array(pl.Int64, 2))),
            ("time-zone", pl.Series([7], dtype=pl.Datetime("ms", "Asia/Tokyo"))),
        ]:
            with self.subTest(dataset):
                published = put_beside_reference(dataset, column, column)["value"]
                self.assertEqual(published.dtype, column.dtype)
                self.assertEqual(published.to_list(), column.to_list())
