"""Reads a key range of Parquet chunks through a gateway, from one snapshot."""

import argparse
import json
import sys
from dataclasses import dataclass
from typing import Any, BinaryIO
from urllib.error import HTTPError
from urllib.parse import quote, urlencode
from urllib.request import urlopen

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from fsspec.implementations.http import HTTPFileSystem

TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Chunk:
    """One immutable version. A correction gets another url."""

    url: str
    size: int


def fetch_json(url: str) -> dict[str, Any]:
    with urlopen(url, timeout=TIMEOUT_SECONDS) as body:
        if body.headers["Chunksched-Stale"]:
            raise RuntimeError("the gateway is stale, and may lack corrections")
        return dict(json.load(body))


def fetch_key_field(gateway_url: str, dataset: str) -> str:
    entries = fetch_json(f"{gateway_url}/v1/datasets")["datasets"]
    return str({entry["name"]: entry["key_field"] for entry in entries}[dataset])


def list_chunks(
    gateway_url: str, dataset: str, start: int, end: int, page_size: int = 1000
) -> list[Chunk]:
    """Lists the chunks that overlap [start, end). All pages have one snapshot."""
    url = f"{gateway_url}/v1/datasets/{quote(dataset, safe='')}/chunks"
    parameters = {"from": start, "to": end, "limit": page_size}
    chunks: list[Chunk] = []
    while True:
        page = fetch_json(f"{url}?{urlencode(parameters)}")
        chunks += [Chunk(chunk["url"], chunk["size"]) for chunk in page["chunks"]]
        if "next_cursor" not in page:
            return chunks
        parameters = {"cursor": page["next_cursor"], "limit": page_size}


def format_int96_timestamps(table: pa.Table, coarse: pa.Table) -> pa.Table:
    """Converts to text the INT96 columns, which no type of Arrow holds exactly.

    table has them in nanoseconds, which overflow outside the years 1677 to 2262,
    and coarse in microseconds.
    """
    for index, field in enumerate(table.schema):
        if field.type == coarse[index].type:
            continue
        if pa.types.is_nested(field.type):
            raise ValueError(f"column {field.name} has nested INT96 timestamps")
        exact = table[index]
        wrapped = coarse[index].cast(field.type, safe=False)
        if not wrapped.cast(coarse[index].type, safe=False).equals(coarse[index]):
            if not wrapped.equals(exact):
                raise ValueError(f"Arrow rounds the timestamps of column {field.name}")
            exact = coarse[index]
        table = table.set_column(index, field.name, exact.cast(pa.string()))
    return table


def find_key_column(names: list[str], key_field: str) -> str:
    """Like the cluster, this ignores letter case if no name is equal."""
    if key_field in names:
        return key_field
    matches = [name for name in names if name.lower() == key_field.lower()]
    if len(matches) != 1:
        raise ValueError(f"expected one key column {key_field} among {names}")
    return matches[0]


def may_have_keys(
    statistics: pq.Statistics | None, key_type: pa.DataType, start: int, end: int
) -> bool:
    # polars can order the bounds of these types wrongly.
    is_doubtful = pa.types.is_uint32(key_type) or pa.types.is_decimal(key_type)
    if is_doubtful or statistics is None or not statistics.has_min_max:
        return True
    if pa.types.is_temporal(key_type):
        return bool(statistics.min_raw < end and statistics.max_raw >= start)
    return bool(statistics.min < end and statistics.max >= start)


def read_file(file: BinaryIO, key_field: str, start: int, end: int) -> pa.Table:
    """Reads only the row groups whose statistics overlap [start, end)."""
    # pq.read_table would release the file on one of Arrow's threads, which aborts the
    # process if Python is exiting: https://github.com/apache/arrow/issues/34314.
    reader = pq.ParquetFile(file, pre_buffer=False, page_checksum_verification=True)
    names = reader.schema_arrow.names
    if len(set(names)) < len(names):
        raise ValueError(f"two of the columns {names} have the same name")
    # The field b of a column a has the same path as a column named "a.b".
    paths = [(column.path, column.name) for column in reader.schema]
    key_field = find_key_column(names, key_field)
    key_index = paths.index((key_field, key_field))
    key_type = reader.schema_arrow.field(key_field).type
    row_groups = []
    for index in range(reader.num_row_groups):
        statistics = reader.metadata.row_group(index).column(key_index).statistics
        if may_have_keys(statistics, key_type, start, end):
            row_groups.append(index)
    table = reader.read_row_groups(row_groups, use_threads=False)
    if any(column.physical_type == "INT96" for column in reader.schema):
        reader = pq.ParquetFile(
            file, pre_buffer=False, coerce_int96_timestamp_unit="us"
        )
        coarse = reader.read_row_groups(row_groups, use_threads=False)
        table = format_int96_timestamps(table, coarse)
    if not pa.types.is_integer(key_type):
        keys = table[key_field]
        if pa.types.is_temporal(key_type):  # The key is the stored number.
            keys = keys.cast(pa.int32() if key_type.bit_width == 32 else pa.int64())
        # Arrow refuses a bound that the key's type cannot hold.
        mask = [start <= key < end for key in keys.to_pylist()]
        return table.filter(pa.array(mask, pa.bool_()))
    return table.filter((pc.field(key_field) >= start) & (pc.field(key_field) < end))


def read_chunks(chunks: list[Chunk], key_field: str, start: int, end: int) -> pa.Table:
    """Reads the rows with keys in [start, end), by ranged requests.

    Raises an error if a version has expired. Then list again and discard any rows.
    """
    filesystem = HTTPFileSystem()
    tables = []
    for chunk in chunks:
        with filesystem.open(chunk.url, size=chunk.size, cache_type="none") as file:
            tables.append(read_file(file, key_field, start, end))
    return pa.concat_tables(tables)


def format_nanoseconds(table: pa.Table) -> pa.Table:
    """Converts to text the columns that Python's types would cut to microseconds."""
    for index, field in enumerate(table.schema):
        if "[ns" not in str(field.type):
            continue
        if pa.types.is_nested(field.type):
            raise ValueError(f"Python rounds the nanoseconds of column {field.name}")
        table = table.set_column(index, field.name, table[index].cast(pa.string()))
    return table


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateway_url")
    parser.add_argument("dataset")
    parser.add_argument("--from", dest="start", type=int, required=True)
    parser.add_argument("--to", dest="end", type=int, required=True)
    parser.add_argument("--key-field", help="default: that of the dataset")
    options = parser.parse_args()
    start, end = options.start, options.end
    if start >= end:
        parser.error(f"--from {start} must be below --to {end}")
    try:
        chunks = list_chunks(options.gateway_url, options.dataset, start, end)
        key_field = options.key_field or fetch_key_field(
            options.gateway_url, options.dataset
        )
    except HTTPError as error:
        sys.exit(f"{error}: {error.read().decode()}")
    for row in format_nanoseconds(
        read_chunks(chunks, key_field, start, end)
    ).to_pylist():
        print(json.dumps(row, separators=(",", ":"), default=str))


if __name__ == "__main__":
    main()
