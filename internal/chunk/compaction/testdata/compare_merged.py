"""Fail unless each NAME.merged has the rows of the file NAME twice, in three readers.

compare_merged.py DIRECTORY
"""

from __future__ import annotations

import sys
from pathlib import Path

import duckdb
import polars as pl
import pyarrow.parquet as pq

# pyarrow or polars cannot decode these sources either.
DELTA_ENCODED_NAMES = ("duckdb-v2.parquet", "pyarrow-delta.parquet")


def read_with_duckdb(path: Path) -> list[object]:
    """Return the column types, and then each row as text."""
    relation = duckdb.read_parquet(str(path)).set_alias("t")
    return [relation.types, *relation.project("t::VARCHAR").fetchall()]


def compare_files(source: Path, merged: Path) -> None:
    """Exit with a message at the first difference."""
    expected, actual = read_with_duckdb(source), read_with_duckdb(merged)
    if actual != expected + expected[1:]:
        sys.exit(f"DuckDB reads other rows from {merged.name}")
    if not pq.read_schema(source).equals(pq.read_schema(merged)):
        sys.exit(f"pyarrow reads another schema from {merged.name}")
    if source.name in DELTA_ENCODED_NAMES:
        return
    if pq.read_table(merged).num_rows != 2 * len(expected[1:]):
        sys.exit(f"pyarrow reads another number of rows from {merged.name}")
    frame = pl.read_parquet(source)
    if not pl.read_parquet(merged).equals(pl.concat([frame, frame])):
        sys.exit(f"polars reads other rows from {merged.name}")


if __name__ == "__main__":
    for path in sorted(Path(sys.argv[1]).glob("*.merged")):
        compare_files(path.with_suffix(""), path)
