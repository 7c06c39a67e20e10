"""The entry point of the package."""

import ssl
from collections.abc import Generator, Mapping, Sequence
from typing import Any

from ._answers import Answer
from ._filters import Where, encode_filter
from ._follow import Update, follow_dataset
from ._transport import Gateway, Transport


class Client:
    """Reads datasets through gateways. Threads may share it, but not an answer.

    It never reads an earlier snapshot than it has seen, unless a query names one.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        timeout: float = 30.0,
        retry_timeout: float = 60.0,
        ssl_context: ssl.SSLContext | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        """Take one URL, or several in the order of failover.

        A gateway has failed after `timeout` seconds of silence. A request raises
        `UnavailableError` after `retry_timeout` seconds of failures without progress.
        A healthy gateway whose scan has yet to answer gets a longer timeout each time.
        `headers` are added to each request, for example for a proxy's authentication.
        """
        urls = [gateways] if isinstance(gateways, str) else gateways
        if not urls or timeout <= 0:
            raise ValueError(
                f"gateways={gateways!r}, timeout={timeout}: "
                "expected at least one URL, and a positive timeout"
            )
        endpoints = [Gateway(url, ssl_context) for url in urls]
        self._transport = Transport(endpoints, timeout, retry_timeout, headers or {})

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        for gateway in self._transport.gateways:
            gateway.close_idle_connections()

    def query(
        self,
        dataset: str,
        *,
        table: str | None = None,
        start: int | None = None,
        end: int | None = None,
        where: Where | None = None,
        fields: Sequence[str] | None = None,
        limit: int | None = None,
        snapshot: int | None = None,
        min_snapshot: int | None = None,
        allow_gaps: bool = False,
        allow_stale: bool = False,
        allow_unknown_fields: bool = False,
    ) -> Answer:
        """Select the rows with keys in `[start, end)`, by default all.

        `where` maps each field to a value, a list of values or a `Range`, and all
        must hold. A list of such mappings selects the rows that meet any of them.
        `limit` ends the answer after that many rows and the rest of the last key.
        """
        body: dict[str, Any] = {
            **encode_filter(table, where, fields),
            "from": start,
            "to": end,
            "limit": limit,
            "snapshot": snapshot,
            "min_snapshot": min_snapshot,
            "allow_gaps": allow_gaps,
            "allow_stale": allow_stale,
            "allow_unknown_fields": allow_unknown_fields,
        }
        return Answer(self._transport, dataset, body)

    def follow(
        self,
        dataset: str,
        *,
        table: str | None = None,
        start: int | None = None,
        cursor: str | None = None,
        where: Where | None = None,
        fields: Sequence[str] | None = None,
        min_snapshot: int | None = None,
        allow_gaps: bool = False,
    ) -> Generator[Update, None, None]:
        """Yield the rows from `start` on, and then each change, without end.

        `cursor`, of an `Update` for the same filter, takes precedence over `start`.
        If it is too old, `GatewayError` has the code `history_expired`.
        """
        parameters = {
            **encode_filter(table, where, fields),
            "from": start if cursor is None else None,
            "cursor": cursor,
            "min_snapshot": min_snapshot,
            "allow_gaps": allow_gaps,
        }
        return follow_dataset(self._transport, dataset, parameters)
