"""Writes files of one row into the directory argv[1]. One has columns of type null."""

import sys

import pyarrow as pa
import pyarrow.parquet as pq

ROWS: dict[str, tuple[int, str | int | None, list[str]]] = {
    "first": (0, "text", ["tag"]),
    "nulls": (1, None, []),
    "number": (2, 5, ["tag"]),
    "text": (2, "text", ["tag"]),
}
for name, (key, memo, tags) in ROWS.items():
    pq.write_table(
        pa.table({"key": [key], "memo": [memo], "tags": [tags]}),
        f"{sys.argv[1]}/{name}.parquet",
    )
