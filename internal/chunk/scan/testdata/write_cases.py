"""Write files with pyarrow, DuckDB and polars, and DuckDB's answers to random filters.

    write_cases.py DIRECTORY SEED

DIRECTORY may have files of other writers. NAME.cases has all rows of the file NAME
as DuckDB reads them, and the row numbers of each answer.
"""

from __future__ import annotations

import json
import math
import random
import struct
import sys
from collections.abc import Callable, Iterator
from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNT, KEY_COUNT, CASE_COUNT = 1200, 400, 80
EPOCH = datetime(1970, 1, 1)
TEXTS = [
    "",
    "null",
    "a,b",
    'q"\\',
    " x",
    "line\n\x01",
    "é",
    "\U0001f600",
    "zz",
    "p" * 300 + "a",
    "p" * 300 + "b",
    "5",
]


def build_table(rng: random.Random) -> pa.Table:
    """Return columns with few values, many values and runs, so that all can prune."""

    def choose(*values: object) -> Callable[[], object]:
        return lambda: rng.choice(values)

    def draw_integer(low: int, high: int) -> Callable[[], int]:
        return lambda: rng.choice(
            [low, high, 0, 1, high - 1, rng.randint(low, high), rng.randint(low, high)]
        )

    def draw_decimal(digits: int, scale: int) -> Callable[[], Decimal]:
        return lambda: Decimal(
            f"{draw_integer(1 - 10**digits, 10**digits - 1)()}e-{scale}"
        )

    def or_null(draw: Callable[[], object]) -> Any:  # noqa: ANN401
        return None if rng.random() < 0.15 else draw()

    def draw_list(draw: Callable[[], object]) -> Callable[[], list[object]]:
        return lambda: [or_null(draw) for _ in range(rng.choice([0, 1, 2, 5]))]

    text, small = choose(*TEXTS), draw_integer(-3, 3)
    inner = pa.struct([("n", pa.int64()), ("s", pa.string())])
    columns: dict[str, tuple[Any, Callable[[], object]]] = {
        "boolean": (pa.bool_(), choose(True, False)),
        "text": (pa.string(), text),
        "hash": (pa.string(), lambda: "0x" + rng.randbytes(12).hex()),
        "category": (pa.string(), choose("z", "b", "m", "a")),
        "binary": (pa.binary(), lambda: rng.randbytes(rng.choice([0, 1, 1, 9]))),
        "fixed": (
            pa.binary(2),
            lambda: bytes([rng.choice([0, 127, 128, 255]), rng.randrange(4)]),
        ),
        "float": (
            pa.float32(),
            choose(0.0, -0.0, 0.1, 3e38, 1e-9, 16777216.0, math.nan, math.inf),
        ),
        "double": (
            pa.float64(),
            lambda: rng.choice(
                [0.0, -0.0, 5e-324, 1e300, math.nan, -math.inf, rng.random()]
            ),
        ),
        "decimal9": (pa.decimal128(9, 2), draw_decimal(9, 2)),
        "decimal18": (pa.decimal128(18, 18), draw_decimal(18, 18)),
        "decimal38": (pa.decimal128(38, 10), draw_decimal(38, 10)),
        "date": (pa.date32(), draw_integer(-700_000, 2_900_000)),
        "time": (pa.time64("us"), draw_integer(0, 86_400 * 10**6 - 1)),
        "millis": (pa.timestamp("ms"), draw_integer(-(10**12), 10**12)),
        "micros": (pa.timestamp("us", "UTC"), draw_integer(-(10**16), 10**16)),
        "nanos": (pa.timestamp("ns"), draw_integer(-(10**18), 10**18)),
        "list": (pa.list_(pa.int64()), draw_list(small)),
        "lists": (pa.list_(pa.list_(pa.string())), draw_list(draw_list(text))),
        "structs": (
            pa.list_(inner),
            draw_list(lambda: {"n": or_null(small), "s": or_null(text)}),
        ),
        "map": (
            pa.map_(pa.string(), pa.list_(pa.int32())),
            lambda: [(k, or_null(draw_list(small))) for k in "ab"[: rng.randrange(3)]],
        ),
        "struct": (
            pa.struct([("inner", inner), ("items", pa.list_(pa.bool_()))]),
            lambda: {
                "inner": or_null(lambda: {"n": or_null(small), "s": or_null(text)}),
                "items": or_null(draw_list(choose(True, False))),
            },
        ),
    }
    for bits in (8, 16, 32, 64):
        columns[f"int{bits}"] = (
            getattr(pa, f"int{bits}")(),
            draw_integer(-(2 ** (bits - 1)), 2 ** (bits - 1) - 1),
        )
        columns[f"uint{bits}"] = (
            getattr(pa, f"uint{bits}")(),
            draw_integer(0, 2**bits - 1),
        )
    arrays = {
        "key": pa.array(
            sorted(
                rng.randrange(-KEY_COUNT // 2, KEY_COUNT // 2) for _ in range(ROW_COUNT)
            )
        )
    }
    for name, (arrow_type, draw) in columns.items():
        values: list[object] = []
        while len(values) < ROW_COUNT:
            values += (
                [or_null(draw)] * 90
                if rng.random() < 0.3
                else [or_null(draw) for _ in range(60)]
            )
        arrays[name] = pa.array(values[:ROW_COUNT], arrow_type)
    return pa.table(arrays)


def write_files(
    table: pa.Table, directory: Path, database: duckdb.DuckDBPyConnection
) -> None:
    def select(*prefixes: str) -> list[str]:
        return [name for name in table.column_names if name.startswith(prefixes)]

    unsorted = table.sort_by([("text", "ascending"), ("uint64", "descending")])
    paged = {"data_page_size": 64, "write_batch_size": 25, "row_group_size": 500}
    integers, arrays = (
        select("key", "int", "uint", "date", "micros"),
        select("text", "hash", "binary", "fixed", "decimal38"),
    )
    floats = select("float", "double")
    variants: dict[str, tuple[pa.Table, dict[str, Any]]] = {
        "default": (table, {}),
        "indexed": (
            table,
            {
                **paged,
                "write_page_index": True,
                "compression": "zstd",
                "dictionary_pagesize_limit": 200,
            },
        ),
        "unsorted": (
            unsorted,
            {
                **paged,
                "row_group_size": 100,
                "write_page_index": True,
                "compression": "lz4",
            },
        ),
        "plain": (
            table,
            {
                **paged,
                "use_dictionary": False,
                "write_statistics": False,
                "compression": "none",
            },
        ),
        "partial": (
            table,
            {
                **paged,
                "write_page_index": True,
                "write_page_checksum": True,
                "write_statistics": select("text", "int"),
            },
        ),
        "bloom": (
            table,
            {
                "row_group_size": 100,
                "bloom_filter_options": dict.fromkeys(integers + arrays, {"ndv": 100}),
            },
        ),
        "old": (
            table.drop_columns(["micros", "nanos"]),
            {
                "use_deprecated_int96_timestamps": True,
                "use_compliant_nested_type": False,
            },
        ),
        "delta": (
            table,
            {
                **paged,
                "data_page_version": "2.0",
                "compression": "gzip",
                "use_dictionary": False,
                "store_decimal_as_integer": True,
                "column_encoding": dict.fromkeys(integers, "DELTA_BINARY_PACKED")
                | dict.fromkeys(arrays, "DELTA_BYTE_ARRAY"),
            },
        ),
        "split": (
            table.set_column(0, "key", table["key"].cast(pa.float64())),
            {
                "compression": "brotli",
                "use_dictionary": False,
                "column_encoding": dict.fromkeys(floats, "BYTE_STREAM_SPLIT")
                | dict.fromkeys(["text", "binary"], "DELTA_LENGTH_BYTE_ARRAY"),
            },
        ),
    }
    for name, (source, options) in variants.items():
        pq.write_table(source, directory / f"pyarrow-{name}.parquet", **options)

    # DuckDB writes row groups of at least 2,048 rows.
    database.register("source", table)
    repeated = "SELECT source.*, md5(hash)::UUID AS uuid FROM source, range(2) ORDER BY"
    database.sql(
        f"COPY ({repeated} key) TO '{directory}/duckdb-default.parquet'"
        " (ROW_GROUP_SIZE 2048)"
    )
    database.sql(
        f"COPY ({repeated} int64) TO '{directory}/duckdb-v2.parquet'"
        " (PARQUET_VERSION v2, COMPRESSION zstd, ROW_GROUP_SIZE 2048,"
        " DICTIONARY_SIZE_LIMIT 20)"
    )
    database.sql(
        f"COPY ({repeated} key) TO '{directory}/duckdb-unfiltered.parquet'"
        " (WRITE_BLOOM_FILTER false, ROW_GROUP_SIZE 2048)"
    )

    categories = pl.col("category").cast(pl.Enum(["z", "m", "b", "a"]))
    pl.DataFrame(table).write_parquet(directory / "polars-default.parquet")
    for name, source in (("paged", table), ("unsorted", unsorted)):
        frame = pl.DataFrame(source).with_columns(categories)
        frame.write_parquet(
            directory / f"polars-{name}.parquet",
            row_group_size=150,
            data_page_size=100,
            compression="snappy",
        )
    statistics_by_name: dict[str, Any] = {
        "none": False,
        "full": "full",
        "counts": {"null_count": True},
    }
    for name, statistics in statistics_by_name.items():
        pl.DataFrame(table).write_parquet(
            directory / f"polars-statistics-{name}.parquet",
            statistics=statistics,
            row_group_size=400,
            data_page_size=100,
        )
    textual = table.select(
        select("key", "boolean", "text", "hash", "int", "list", "struct")
    )
    pl.DataFrame(textual).write_ndjson(directory / "polars.jsonl")
    database.register("textual", textual)
    database.sql(f"COPY textual TO '{directory}/duckdb.jsonl' (FORMAT json)")


class Number(str):
    """The text of a JSON number."""


def format_fraction(count: int, unit: str) -> tuple[int, str]:
    digits = {"s": 0, "ms": 3, "us": 6, "ns": 9}[unit]
    seconds, fraction = divmod(count, 10**digits)
    return seconds, f".{fraction:0{digits}}".rstrip("0").rstrip(".")


def convert_float(value: float, code: str) -> str:
    if not math.isfinite(value):
        return json.dumps(value)
    texts = (f"{value:.{digits}g}" for digits in range(1, 18))
    return Number(
        next(
            t
            for t in texts
            if abs(float(t)) <= 3.4e38 or code == "d"
            if struct.pack(code, float(t)) == struct.pack(code, value)
        )
    )


def convert_scalar(scalar: pa.Scalar) -> object:
    """Return the JSON value that docs/filters.md describes."""
    kind = scalar.type
    if not scalar.is_valid:
        return None
    if pa.types.is_struct(kind):
        return {field.name: convert_scalar(scalar[field.name]) for field in kind}
    if pa.types.is_list(kind) or pa.types.is_map(kind):
        return [convert_scalar(element) for element in scalar.values]
    if pa.types.is_timestamp(kind):
        seconds, fraction = format_fraction(scalar.value, kind.unit)
        return (
            (EPOCH + timedelta(seconds=seconds)).isoformat()
            + fraction
            + ("Z" if kind.tz else "")
        )
    if pa.types.is_time(kind):
        seconds, fraction = format_fraction(scalar.value, kind.unit)
        return (EPOCH + timedelta(seconds=seconds)).time().isoformat() + fraction
    value = scalar.as_py()
    if isinstance(value, float):
        return convert_float(value, "f" if kind == pa.float32() else "d")
    if isinstance(value, Decimal):
        return Number(f"{value:f}")
    if isinstance(value, bytes):
        return "0x" + value.hex()
    return value.isoformat() if isinstance(value, date) else value


def encode_json(value: object) -> str:
    if isinstance(value, dict):
        return (
            "{"
            + ",".join(
                f"{json.dumps(name)}:{encode_json(item)}"
                for name, item in value.items()
            )
            + "}"
        )
    if isinstance(value, list):
        return "[" + ",".join(map(encode_json, value)) + "]"
    return value if isinstance(value, Number) else json.dumps(value)


def list_cases(
    database: duckdb.DuckDBPyConnection,
    rows: list[Any],
    unfiltered: list[str],
    rng: random.Random,
) -> Iterator[object]:
    names = list(rows[0])
    paths = [
        name
        for name in names
        if not name.startswith(("list", "struct", "map", *unfiltered))
    ]
    paths += ["struct.inner.n", "struct.inner.s"]
    for index in range(CASE_COUNT):
        start, end = sorted(rng.sample(range(-KEY_COUNT // 2, KEY_COUNT // 2), 2))
        if index % 2 == 0:
            start, end = -KEY_COUNT, KEY_COUNT
        predicates, conditions, samples = (
            [f"key >= {start} AND key < {end}"],
            [],
            rng.sample(rows, rng.randint(1, 4)),
        )
        for path in (
            [
                paths[index // 2 % len(paths)],
                *rng.sample(paths, rng.choice([0, 0, 0, 1, 2])),
            ]
            if index
            else []
        ):
            column = ".".join(f'"{name}"' for name in path.split("."))
            column_type = database.sql(f"SELECT {column} FROM loaded").types[0]
            alternatives, texts = [], []
            for value in samples:
                for name in path.split("."):
                    value = value and value[name]
                if value is None or value == "NaN":
                    alternatives.append(f"{column} IS NULL")
                    texts.append("null")
                    continue
                texts.append(encode_json(value))
                text = value if isinstance(value, str) else texts[-1]
                literal = (
                    f"from_hex('{text[2:]}')"
                    if column_type == "BLOB"
                    else f"$${text}$$::{column_type}"
                )
                alternatives.append(f"{column} = {literal}")
            predicates.append("(" + " OR ".join(alternatives) + ")")
            conditions.append(f"{path}:{','.join(texts)}")
        answer = database.sql(
            f"SELECT rowid FROM loaded WHERE {' AND '.join(predicates)}"
            " ORDER BY key, rowid"
        ).fetchall()
        fields = rng.sample(names, rng.randint(1, 4)) if index % 10 else []
        yield {
            "from": start,
            "to": end,
            "where": conditions,
            "fields": fields,
            "rows": [number for (number,) in answer],
        }


def main() -> None:
    directory, rng = Path(sys.argv[1]), random.Random(int(sys.argv[2]))
    database = duckdb.connect(config={"threads": 1})
    write_files(build_table(rng), directory, database)
    for path in sorted(directory.iterdir()):
        # The answers come from a table, so they do not depend on the file's statistics.
        database.sql(f"CREATE OR REPLACE TABLE loaded AS FROM '{path}'")
        loaded = database.sql("FROM loaded").to_arrow_table()
        columns = {
            name: [convert_scalar(scalar) for scalar in loaded[name]]
            for name in loaded.column_names
        }
        rows = [
            dict(zip(columns, values, strict=True))
            for values in zip(*columns.values(), strict=True)
        ]
        # A condition cannot compare INT96.
        unfiltered = ["millis"] if "old" in path.name else []
        cases = json.dumps(list(list_cases(database, rows, unfiltered, rng)))
        path.with_name(path.name + ".cases").write_text(
            f'{{"rows":{encode_json(rows)},"cases":{cases}}}'
        )


if __name__ == "__main__":
    main()
