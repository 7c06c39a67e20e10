"""Decoding of a JSON Lines response with markers."""

import json
import zlib
from collections.abc import Iterator
from http.client import HTTPResponse
from typing import Any

import pyarrow as pa

from ._errors import BrokenAnswerError, Error, GatewayError

Row = dict[str, Any]

# A gateway on loopback answers this without compression.
JSON_HEADERS = {"Accept-Encoding": "gzip"}
MARKER_SEPARATOR = b"\x1e"
READ_SIZE = 1 << 20


def read_blocks(response: HTTPResponse) -> Iterator[bytes]:
    """Yield the bytes of the body as they arrive."""
    is_compressed = response.getheader("Content-Encoding") == "gzip"
    decompressor = zlib.decompressobj(16 + zlib.MAX_WBITS)
    while block := response.read1(READ_SIZE):
        yield decompressor.decompress(block) if is_compressed else block


def read_markers(response: HTTPResponse) -> Iterator[tuple[Row, bytearray]]:
    """Yield each marker, and a buffer with the rows that no `take_rows` has removed.

    A problem document raises `GatewayError`. The caller stops at its last marker.
    """
    rows, unparsed, decoder = bytearray(), b"", json.JSONDecoder()
    for block in read_blocks(response):
        unparsed += block
        while True:
            text, separator, rest = unparsed.partition(MARKER_SEPARATOR)
            rows += text
            unparsed = separator + rest
            try:
                # Latin-1 keeps the offsets of bytes.
                _, length = decoder.raw_decode(rest.decode("latin-1"))
            except ValueError:
                break
            marker, unparsed = json.loads(rest[:length]), rest[length:]
            if marker["status"] >= 400:
                raise GatewayError(marker)
            yield marker, rows
    raise BrokenAnswerError("the response has ended before its last marker")


def take_rows(buffer: bytearray) -> list[Row]:
    rows = [json.loads(line) for line in buffer.split(b"\n") if line.strip()]
    buffer.clear()
    return rows


def convert_rows(rows: list[Row]) -> pa.RecordBatch:
    """Infer the types. Unlike pyarrow.json, this never rounds an integer."""
    try:
        return pa.RecordBatch.from_struct_array(
            pa.array(rows, None if rows else pa.struct([]))
        )
    except (OverflowError, pa.ArrowException) as error:
        raise Error(
            f"no Arrow schema fits the rows ({error}): use as_rows or Update.rows"
        ) from error
