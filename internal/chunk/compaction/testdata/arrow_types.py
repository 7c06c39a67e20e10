"""Write or check Parquet files whose types only their Arrow schema states.

arrow_types.py write DIRECTORY: write NAME.0 and NAME.1 for each case.
arrow_types.py check DIRECTORY: fail unless each NAME.merged has the rows of both.
"""

from __future__ import annotations

import sys
from pathlib import Path

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq


def write_sources(directory: Path, index: int) -> None:
    """Write the file NAME.INDEX of each case."""
    # An int8 can index the values of one file, but not those of both.
    values = [f"{index}-{number}" for number in range(100)]
    narrow_type = pa.dictionary(pa.int8(), pa.string())
    columns = {
        "narrow-dictionary": pa.array(values, narrow_type),
        "nested-dictionary": pa.array(
            [[value] for value in values], pa.list_(narrow_type)
        ),
        "ordered-dictionary": pa.DictionaryArray.from_arrays(
            pa.array([1, 0], pa.int32()), ["low", "high"], ordered=True
        ),
        "wide-dictionary": pa.array(values).dictionary_encode(),
        "time-zone": pa.array([0], pa.timestamp("ms", ["UTC", "Asia/Tokyo"][index])),
        "list-size": pa.array([[0] * (index + 1)], pa.list_(pa.int8(), index + 1)),
    }
    for name, column in columns.items():
        table = pa.table(
            {"key": [index] * len(column), "value": column},
            metadata={"index": str(index)},
        )
        pq.write_table(table, directory / f"{name}.{index}")
    for name, categories in {
        "equal-enums": ["a", "b"],
        "different-enums": values,
    }.items():
        frame = pl.DataFrame(
            {"key": index, "value": pl.Series(categories, dtype=pl.Enum(categories))}
        )
        frame.write_parquet(directory / f"{name}.{index}")


def check_merged_file(merged: Path) -> None:
    """Exit with a message if pyarrow or polars finds a difference."""
    sources = [merged.with_suffix(f".{index}") for index in range(2)]
    expected = pa.concat_tables([pq.read_table(source) for source in sources])
    actual = pq.read_table(merged)
    if actual.to_pylist() != expected.to_pylist() or actual.schema != expected.schema:
        sys.exit(f"pyarrow reads other rows from {merged.name}")
    if merged.stem == "ordered-dictionary":
        categories = actual["value"].chunk(0).dictionary.to_pylist()
        if categories != ["low", "high"]:
            sys.exit(f"pyarrow reads the categories {categories} from {merged.name}")
    rows = [row for source in sources for row in pl.read_parquet(source).rows()]
    if pl.read_parquet(merged).rows() != rows:
        sys.exit(f"polars reads other rows from {merged.name}")


if __name__ == "__main__":
    if sys.argv[1] == "write":
        for source_index in range(2):
            write_sources(Path(sys.argv[2]), source_index)
    else:
        for path in sorted(Path(sys.argv[2]).glob("*.merged")):
            check_merged_file(path)
