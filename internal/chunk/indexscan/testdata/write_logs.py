"""Write logs with several writers, and random filters with the rows of DuckDB.

Usage: write_logs.py OUTPUT_DIRECTORY SEED
"""

import json
import random
import sys
from pathlib import Path
from typing import Any

import duckdb
import polars
import pyarrow
import pyarrow.parquet

ROW_COUNT = 6000
CASE_COUNT = 120
# The SQL of each operand, by its path and its element.
OPERANDS: dict[tuple[tuple[str, ...], int | None], str] = {
    (("address",), None): "address",
    (("topics",), 0): "topics[1]",
    (("topics",), 2): "topics[3]",
    (("amount",), None): "amount",
    (("price",), None): "price",
    (("call", "depth"), None): "call.depth",
}


def draw_rank(generator: random.Random) -> int:
    """Return 1 most often."""
    return int(generator.paretovariate(0.4)) % 500


def build_row(generator: random.Random, row_id: int) -> dict[str, Any]:
    topics = [
        None if generator.random() < 0.05 else f"t{draw_rank(generator)}"
        for _ in range(generator.randrange(5))
    ]
    return {
        "key": row_id // 7 - 100,
        "id": row_id,
        "address": None
        if generator.random() < 0.02
        else f"0x{draw_rank(generator):04x}é",
        "topics": None if generator.random() < 0.05 else topics,
        "amount": draw_rank(generator) * 1000 - 3000,
        "price": generator.randrange(-40, 40) / 8,
        "call": None
        if generator.random() < 0.1
        else {"depth": generator.randrange(30)},
        "data": "d" * generator.randrange(200),
    }


def write_tables(directory: Path, rows: list[dict[str, Any]]) -> None:
    table = pyarrow.Table.from_pylist(rows)
    pyarrow.parquet.write_table(table, directory / "pyarrow.table")
    pyarrow.parquet.write_table(
        table,
        directory / "pyarrow-pages.table",
        row_group_size=1000,
        data_page_size=512,
        write_batch_size=16,
        write_page_index=True,
        dictionary_pagesize_limit=256,
        data_page_version="2.0",
    )
    unsorted = table.sort_by([("amount", "ascending")])
    pyarrow.parquet.write_table(
        unsorted, directory / "unsorted.table", row_group_size=900
    )
    polars.DataFrame(table).write_parquet(
        directory / "polars.table", row_group_size=1500, data_page_size=1024
    )
    polars.DataFrame(table).write_ndjson(directory / "json.table")
    duckdb.from_arrow(table).write_parquet(
        str(directory / "duckdb.table"), row_group_size=2048
    )


def draw_condition(
    generator: random.Random, rows: list[dict[str, Any]], alternative: int
) -> tuple[dict[str, Any], str]:
    (path, element), operand = generator.choice(list(OPERANDS.items()))

    def draw_value() -> str | float:
        while True:
            value: Any = generator.choice(rows)
            for name in path:
                value = value and value[name]
            if element is not None:
                value = value[element] if value and len(value) > element else None
            if isinstance(value, str | int | float):
                return value

    condition: dict[str, Any] = {
        "Path": path,
        "Element": element,
        "Alternative": alternative,
    }
    if generator.random() < 0.2:
        lower, upper = sorted([draw_value(), draw_value()])
        bounds = generator.sample(
            [("LowerBound", ">=", lower), ("UpperBound", "<", upper)],
            generator.randint(1, 2),
        )
        condition |= {name: str(value) for name, _, value in bounds}
        return condition, " AND ".join(
            f"{operand} {operator} {value!r}" for _, operator, value in bounds
        )
    values = [draw_value() for _ in range(generator.choice([0, 1, 1, 1, 2, 3, 40]))]
    condition |= {
        "Values": [str(value) for value in values],
        "MatchesNull": generator.random() < 0.1,
    }
    tests = [f"{operand} = {value!r}" for value in values] + [
        f"{operand} IS NULL"
    ] * condition["MatchesNull"]
    return condition, f"({' OR '.join(tests) or 'false'})"


def draw_case(
    generator: random.Random, rows: list[dict[str, Any]], directory: Path
) -> dict[str, Any]:
    conditions, alternatives = [], []
    for alternative in range(generator.choice([1, 1, 2, 3])):
        drawn = [
            draw_condition(generator, rows, alternative)
            for _ in range(generator.choice([1, 1, 2]))
        ]
        conditions += [condition for condition, _ in drawn]
        alternatives.append(" AND ".join(sql for _, sql in drawn))
    start, end = (
        sorted(generator.sample(range(-120, 800), 2))
        if generator.random() < 0.5
        else (-1000, 1000)
    )
    ids = {}
    for name in ("pyarrow", "unsorted"):
        selected = duckdb.execute(
            "SELECT id FROM read_parquet(?, file_row_number = true)"
            f" WHERE key >= {start} AND key < {end} AND ({' OR '.join(alternatives)})"
            " ORDER BY key, file_row_number",
            [str(directory / f"{name}.table")],
        )
        ids[name] = [row_id for (row_id,) in selected.fetchall()]
    fields = generator.choice([[], [], ["id"], ["topics", "id", "call"]])
    return {
        "Conditions": conditions,
        "Fields": fields,
        "From": start,
        "To": end,
        "IDs": ids,
    }


def main() -> None:
    directory, generator = Path(sys.argv[1]), random.Random(int(sys.argv[2]))
    duckdb.execute("SET threads = 1")
    rows = [build_row(generator, row_id) for row_id in range(ROW_COUNT)]
    write_tables(directory, rows)
    (directory / "cases.json").write_text(
        json.dumps([draw_case(generator, rows, directory) for _ in range(CASE_COUNT)])
    )


if __name__ == "__main__":
    main()
