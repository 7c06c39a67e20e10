"""Answers to queries, which resume at `next_key` after a failure."""

from collections.abc import Iterator, Mapping
from http.client import HTTPResponse
from typing import Any, Generic, TypeVar

import pyarrow as pa

from ._errors import BrokenAnswerError, Error, GatewayError
from ._json_lines import JSON_HEADERS, Row, convert_rows, read_markers, take_rows
from ._transport import Attempt, Transport, get_snapshot

T = TypeVar("T")

# A gateway on loopback answers this without compression, because it lists gzip.
ARROW_HEADERS = {"Accept-Encoding": "zstd, gzip;q=0.5"}


class ResumableAnswer(Generic[T]):
    """An iterator that sends its first request when it is first advanced."""

    snapshot: int | None
    """The snapshot of all rows, once the first ones have arrived."""
    next_key: int | None
    """After the last item: the `start` from which later rows follow, if any."""
    is_stale: bool
    """Whether a gateway without a lease has answered, which needs `allow_stale`."""

    def __init__(
        self, transport: Transport, dataset: str, body: Mapping[str, Any]
    ) -> None:
        self.snapshot, self.next_key, self.is_stale = None, None, False
        self._transport, self._dataset, self._body = transport, dataset, dict(body)
        self._is_complete = False
        self._failure: BaseException | None = None
        self._pieces = transport.run_with_failover(self._read_pieces)
        self._piece: Iterator[T] = iter(())

    def __iter__(self) -> Iterator[T]:
        return self

    def __next__(self) -> T:
        # A generator that has raised would look complete.
        if self._failure is not None:
            raise Error("the answer is incomplete") from self._failure
        while (item := next(self._piece, None)) is None:
            try:
                self._piece = iter(next(self._pieces))
            except StopIteration:
                raise
            except BaseException as failure:
                self._failure = failure
                raise
        return item

    def close(self) -> None:
        """Abandon the rest of the answer."""
        self._failure = Error("the answer was closed")
        self._pieces.close()

    def _read_pieces(self, attempt: Attempt) -> Iterator[list[T]]:
        """Yield only rows that `_advance` has recorded."""
        raise NotImplementedError

    def _advance(
        self, response: HTTPResponse, marker: Mapping[str, Any], row_count: int
    ) -> None:
        """Make the next request start after the rows that precede `marker`."""
        body = self._body
        self.snapshot = body["snapshot"] = get_snapshot(response)
        self.is_stale |= response.getheader("Chunksched-Stale") == "true"
        self._transport.record_snapshot(self.snapshot)
        self._is_complete = int(marker.get("status", 0)) == 200
        body.update(min_snapshot=None, allow_unknown_fields=True)
        if "next_key" in marker:
            self.next_key = body["from"] = int(marker["next_key"])
        if body["limit"] is not None:
            body["limit"] -= row_count
            self._is_complete |= body["limit"] <= 0

    def _read_json(self, attempt: Attempt) -> Iterator[list[Row]]:
        headers = {**JSON_HEADERS, "Chunksched-Progress": "true"}
        transport = self._transport
        with transport.post_rows(
            attempt, self._dataset, self._body, headers
        ) as response:
            for marker, buffer in read_markers(response):
                if "next_key" in marker or marker["status"] == 200:
                    rows = take_rows(buffer)
                    self._advance(response, marker, len(rows))
                    yield rows
                if self._is_complete:
                    return


class RowAnswer(ResumableAnswer[Row]):
    """The rows of a query as dictionaries, in key order."""

    def _read_pieces(self, attempt: Attempt) -> Iterator[list[Row]]:
        return self._read_json(attempt)


class Answer(ResumableAnswer[pa.RecordBatch]):
    """The rows of a query as record batches, in key order.

    Batches differ in their schemas if the chunks do, or if those are JSON Lines.
    """

    _has_schema = True
    _schema = pa.schema([])

    def as_rows(self) -> RowAnswer:
        """Return the same query with rows as dictionaries of JSON values."""
        if self.snapshot is not None:
            raise Error("as_rows must precede the first batch")
        return RowAnswer(self._transport, self._dataset, self._body)

    def read_all(self) -> pa.Table:
        """Return the remaining rows. Fields that some batches lack are null there."""
        tables = [pa.Table.from_batches([batch]) for batch in self]
        if not tables:
            return self._schema.empty_table()
        try:
            return pa.concat_tables(tables, promote_options="default")
        except pa.ArrowException as error:
            raise Error(
                f"the batches have incompatible schemas ({error}): iterate over them"
            ) from error

    def _read_pieces(self, attempt: Attempt) -> Iterator[list[pa.RecordBatch]]:
        while self._has_schema and not self._is_complete:
            try:
                yield from self._read_arrow(attempt)
            except GatewayError as error:
                if error.code not in ("no_schema", "schema_changed"):
                    raise
                self._has_schema = error.code == "schema_changed"
        if not self._is_complete:
            for rows in self._read_json(attempt):
                yield [convert_rows(rows)] if rows else []

    def _read_arrow(self, attempt: Attempt) -> Iterator[list[pa.RecordBatch]]:
        body, transport = {**self._body, "format": "arrow"}, self._transport
        with transport.post_rows(
            attempt, self._dataset, body, ARROW_HEADERS
        ) as response:
            # A resumed answer would repeat the batches that no next_key has followed.
            pending: list[pa.RecordBatch] = []
            for batch, marker in read_arrow_batches(response):
                if batch.num_columns > 0:
                    self._schema = batch.schema
                if batch.num_rows > 0:
                    pending.append(batch)
                if "next_key" in marker or marker.get("status") == "200":
                    self._advance(response, marker, sum(map(len, pending)))
                    yield pending
                    pending = []
                if self._is_complete:
                    return
                if "status" in marker:
                    raise GatewayError(marker)


class ArrivedBytes:
    """A file whose reads do not wait for bytes that the gateway has yet to send."""

    closed = False

    def __init__(self, response: HTTPResponse) -> None:
        self.read = response.read1

    def close(self) -> None:
        """Leave the response to its owner."""


def read_arrow_batches(
    response: HTTPResponse,
) -> Iterator[tuple[pa.RecordBatch, dict[str, str]]]:
    """Yield each batch with its metadata. The caller stops at the last one."""
    coding = response.getheader("Content-Encoding")
    try:
        source = response
        if coding in ("zstd", "gzip"):
            file = pa.PythonFile(ArrivedBytes(response), mode="r")
            source = pa.CompressedInputStream(file, coding)
        reader = pa.ipc.open_stream(source)
        for batch, metadata in reader.iter_batches_with_custom_metadata():
            items = metadata.items() if metadata else ()
            yield batch, {name.decode(): value.decode() for name, value in items}
    except pa.ArrowInvalid as error:
        raise BrokenAnswerError(f"the Arrow stream is cut short: {error}") from error
    raise BrokenAnswerError("the Arrow stream has ended before its last batch")
