"""Writes one table with pyarrow, in two encodings, and with DuckDB."""

import datetime
import decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq


def build_table(key: int) -> pa.Table:
    time = datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)
    return pa.table(
        {
            "key": [key],
            "gas": pa.array([1], pa.uint64()),
            "index": pa.array([1], pa.int32()),
            "address": ["0xab"],
            "data": [b"\x00"],
            "price": pa.array([decimal.Decimal("1.50")], pa.decimal128(12, 2)),
            "time": pa.array([time], pa.timestamp("us", "UTC")),
            "day": [time.date()],
            "topics": [["a", "b"]],
            "calls": [[{"depth": 1, "to": "0xcd"}]],
            "labels": pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int64())),
        }
    )


pq.write_table(build_table(0), "0.parquet")
pq.write_table(
    build_table(1),
    "1.parquet",
    use_compliant_nested_type=False,
    store_decimal_as_integer=True,
)
duckdb.from_arrow(build_table(2)).write_parquet("2.parquet")
