"""Prints each wrong outcome of the pyarrow and DuckDB examples.

Arguments: the chunksched binary, the gateway URL, the origin URL and its directory.
"""

import hashlib
import subprocess
import sys
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread
from urllib.request import urlopen

import pyarrow as pa
import pyarrow.parquet as pq

BINARY, GATEWAY_URL, ORIGIN_URL, ORIGIN_DIRECTORY = sys.argv[1:]
EXAMPLES = Path(__file__).parents[2] / "examples"
AMOUNT = "1234567890123456789012345"


class StaleProxy(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Chunksched-Stale", "true")
        self.end_headers()
        with urlopen(GATEWAY_URL + self.path) as body:
            self.wfile.write(body.read())


def publish_values(
    dataset: str,
    *chunk_values: pa.Array,
    first_column: str = "key",
    uses_int96: bool = False,
) -> None:
    """Gives each value a chunk, in which first_column is not the key field."""
    tables = [
        pa.table([[-1], [key], values], [first_column, "height", "value"])
        for key, values in enumerate(chunk_values)
    ]
    publish_tables(dataset, "height", tables, uses_int96)


def publish_tables(
    dataset: str, key_field: str, tables: list[pa.Table], uses_int96: bool = False
) -> None:
    """Gives each table a chunk whose only key is its index."""
    manifest = ""
    for key, table in enumerate(tables):
        path = Path(ORIGIN_DIRECTORY, f"{dataset}-{key}.parquet")
        pq.write_table(table, path, use_deprecated_int96_timestamps=uses_int96)
        content = path.read_bytes()
        digest = hashlib.sha256(content).hexdigest()
        url = f"{ORIGIN_URL}/{path.name}"
        manifest += f"{key},{key + 1},{url},{len(content)},{digest}\n"
    for command in (
        f"dataset create {dataset} --replicas 1 --key-field {key_field}",
        f"chunk import {dataset} - --wait --allow-schema-change",
    ):
        subprocess.run(
            [BINARY, *command.split()],
            input=manifest,
            text=True,
            check=True,
            stdout=sys.stderr,
        )


def check_examples(
    dataset: str,
    expected_value: str | None,
    expected_error: str | None,
    gateway_url: str = GATEWAY_URL,
) -> None:
    for script, *arguments in (
        ("parquet/read_parquet.py", gateway_url, dataset),
        ("duckdb/read_range.py", f"{gateway_url}/v1/datasets/{dataset}"),
    ):
        result = subprocess.run(
            [sys.executable, EXAMPLES / script, *arguments, "--from=0", "--to=2"],
            capture_output=True,
            text=True,
            check=False,
        )
        expected = expected_error if result.returncode else expected_value
        output = result.stderr if result.returncode else result.stdout
        if expected is None or expected not in output:
            print(f"{script}, {dataset}: exit status {result.returncode}: {output}")


def main() -> None:
    for dataset, values, expected_value, expected_error in (
        ("text", pa.array(["present"]), "present", None),
        ("decimal", pa.array([Decimal(AMOUNT)], pa.decimal256(76)), AMOUNT, "rounds"),
        ("timestamp", pa.array([123456789], pa.timestamp("ns")), ".123456789", None),
        (
            "utc",
            pa.array([123456789], pa.timestamp("ns", "UTC")),
            ".123456789",
            "rounds",
        ),
        ("time", pa.array([123456789], pa.time64("ns")), ".123456789", "rounds"),
        (
            "nested",
            pa.array([[123456789]], pa.list_(pa.time64("ns"))),
            ".123456789",
            "rounds",
        ),
    ):
        publish_values(dataset, values, values)
        check_examples(dataset, expected_value, expected_error)
    publish_values("mixed", pa.array([10]), pa.array([0.4]))
    check_examples("mixed", "0.4", "differ")
    for dataset, values, expected_value in (
        ("distant", pa.array([253402214400], pa.timestamp("s")), "9999-12-31"),
        ("precise", pa.array([123456789], pa.timestamp("ns")), ".123456789"),
    ):
        publish_values(dataset, values, values, uses_int96=True)
        check_examples(dataset, expected_value, "column value")
    texts = pa.array(["present"])
    publish_values("letter-case", texts, texts, first_column="Height")
    check_examples("letter-case", "present", "letter case")
    publish_values("duplicate-name", texts, texts, first_column="value")
    check_examples("duplicate-name", None, "the same name")
    for dataset, first_column, fields, expected_value, expected_error in (
        ("nested-case", "key", {"v": 7, "V": 8}, '"V":', "the same name"),
        ("masked-case", "Value", {"value_1": 7}, '"value":', "the same name"),
        ("distinct-parents", "v", {"a": {"v": 7}, "V": {"v": 8}}, '"V":', None),
    ):
        values = pa.array([fields])
        publish_values(dataset, values, values, first_column=first_column)
        check_examples(dataset, expected_value, expected_error)
    publish_values(
        "durations", pa.array([1], pa.duration("s")), pa.array([1], pa.duration("ms"))
    )
    check_examples("durations", None, "duration[")
    for dataset, key_type, nested_values in (
        ("dotted-key", pa.int64(), [100, 0]),
        ("decimal-key", pa.decimal128(4, 1), [0, 1]),
    ):
        tables = [
            pa.table(
                {"a": [{"b": nested}], "a.b": pa.array([key], key_type), "id": [key]}
            )
            for key, nested in enumerate(nested_values)
        ]
        publish_tables(dataset, "a.b", tables)
        check_examples(dataset, '"id":0', None)
    for dataset, key_column, key_type in (
        ("upper-case-key", "Height", pa.int32()),
        ("date-key", "height", pa.date32()),
        ("timestamp-key", "height", pa.timestamp("ms")),
        ("utc-key", "height", pa.timestamp("us", "UTC")),
        ("nanosecond-key", "height", pa.timestamp("ns")),
        ("time-key", "height", pa.time64("us")),
    ):
        tables = [
            pa.table({key_column: pa.array([key], key_type), "id": [key]})
            for key in range(2)
        ]
        publish_tables(dataset, "height", tables)
        check_examples(dataset, '"id":1', "is a date or time")
    proxy = HTTPServer(("127.0.0.1", 0), StaleProxy)
    Thread(target=proxy.serve_forever, daemon=True).start()
    check_examples("text", None, "stale", f"http://127.0.0.1:{proxy.server_port}")


if __name__ == "__main__":
    main()
