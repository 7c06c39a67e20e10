"""Runs read_range.sql over fsspec, for a DuckDB without its httpfs extension."""

import argparse
import io
import json
import re
from datetime import UTC, datetime
from functools import cache
from pathlib import Path
from urllib.request import urlopen

import duckdb
import pyarrow.parquet as pq
from fsspec import AbstractFileSystem
from fsspec.implementations.http import HTTPFileSystem

TIMEOUT_SECONDS = 60
# Python's types would cut nanoseconds, and turn months into days.
TEMPORAL_TYPE = re.compile(r"\b(DATE|TIME|INTERVAL)")


@cache
def fetch_listing(url: str) -> bytes:
    with urlopen(url, timeout=TIMEOUT_SECONDS) as body:
        if body.headers["Chunksched-Stale"]:
            raise RuntimeError("the gateway is stale, and may lack corrections")
        return bytes(body.read())


class GatewayFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Gives DuckDB chunks by ranged requests, and listings whole."""

    protocol = ("http", "https")

    def __init__(self) -> None:
        super().__init__()
        self.chunks = HTTPFileSystem()

    def glob(self, path: str) -> list[str]:
        """Takes a question mark as the start of a query, not as a wildcard."""
        return [path]

    def modified(self, path: str) -> datetime:
        return datetime.now(UTC)

    def size(self, path: str) -> int:
        return len(fetch_listing(path)) if "?" in path else int(self.chunks.size(path))

    def open(self, path: str, mode: str) -> io.IOBase:
        if "?" in path:
            return io.BytesIO(fetch_listing(path))
        file: io.IOBase = self.chunks.open(path, mode, cache_type="none")
        return file


def refuse_durations(chunk_urls: list[str]) -> None:
    """Only Arrow's metadata, which DuckDB ignores, has the unit of a duration."""
    for url in chunk_urls:
        with GatewayFileSystem().open(url, "rb") as file:
            for field in pq.ParquetFile(file, pre_buffer=False).schema_arrow:
                if "duration[" in str(field.type):
                    raise ValueError(
                        f"DuckDB drops the unit of column {field.name}: {field.type}"
                    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset_url")
    parser.add_argument("--from", dest="from_key", type=int, required=True)
    parser.add_argument("--to", dest="to_key", type=int, required=True)
    connection = duckdb.connect(config={"autoload_known_extensions": False})
    connection.register_filesystem(GatewayFileSystem())
    for name, value in vars(parser.parse_args()).items():
        connection.execute(f"SET VARIABLE {name} = ?", [value])
    result = connection.sql(Path(__file__).with_suffix(".sql").read_text())
    refuse_durations(
        connection.sql("SELECT getvariable('chunk_urls')").fetchall()[0][0]
    )
    expressions = [
        f"#{number}::VARCHAR"
        if TEMPORAL_TYPE.search(str(column_type))
        else f"#{number}"
        for number, column_type in enumerate(result.types, 1)
    ]
    for values in iter(result.project(", ".join(expressions)).fetchone, None):
        row = dict(zip(result.columns, values, strict=True))
        print(json.dumps(row, separators=(",", ":"), default=str))


if __name__ == "__main__":
    main()
