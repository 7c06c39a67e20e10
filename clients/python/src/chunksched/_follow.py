"""A followed stream, which resumes at its cursor after a failure."""

from collections.abc import Generator, Iterator, Mapping
from contextlib import closing
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from ._json_lines import JSON_HEADERS, Row, convert_rows, read_markers, take_rows
from ._transport import Attempt, Transport

ROLLBACK_STATUS, BATCH_END_STATUS = 205, 206


@dataclass(frozen=True)
class Update:
    """One step of a followed dataset. Apply it, and store `cursor`, atomically."""

    rollbacks: list[tuple[int, int]]
    """Key ranges `[start, end)` whose earlier rows are void. Apply them first."""
    rows: list[Row]
    """The added rows, in key order."""
    cursor: str
    """The position after this update, for `Client.follow`."""
    snapshot: int
    next_key: int
    """The key below which the stream has delivered the selected rows."""
    finalized_key: int | None
    """The first key that the dataset has not declared final."""
    gap_end: int | None
    """The end of the gap at `next_key`, while the stream waits for its chunks."""

    def to_table(self) -> pa.Table:
        """Return `rows` with types that are inferred from their JSON."""
        return pa.Table.from_batches([convert_rows(self.rows)])


def follow_dataset(
    transport: Transport, dataset: str, parameters: Mapping[str, Any]
) -> Generator[Update, None, None]:
    body = {**parameters, "follow": True}
    last_marker: Row | None = None

    def read_updates(attempt: Attempt) -> Iterator[Update | None]:
        """Yield None for a keep-alive marker, which shows that the gateway works."""
        nonlocal last_marker
        with transport.post_rows(attempt, dataset, body, JSON_HEADERS) as response:
            rollbacks: list[tuple[int, int]] = []
            for marker, buffer in read_markers(response):
                if marker["status"] == ROLLBACK_STATUS:
                    rollbacks.append((marker["from"], marker["to"]))
                elif marker["status"] != BATCH_END_STATUS:
                    yield None
                # Each response starts by repeating the position, which is no progress.
                elif marker != last_marker or rollbacks or buffer.strip():
                    last_marker = marker
                    body.update({"from": None, "cursor": marker["cursor"]})
                    transport.record_snapshot(marker["snapshot"])
                    yield Update(
                        rollbacks,
                        take_rows(buffer),
                        marker["cursor"],
                        marker["snapshot"],
                        marker["next_key"],
                        marker.get("finalized_key"),
                        marker.get("gap_end"),
                    )
                    rollbacks = []

    with closing(transport.run_with_failover(read_updates)) as updates:
        yield from filter(None, updates)
