"""HTTP requests to gateways, with failover and connection reuse."""

import http.client
import json
import logging
import random
import ssl
import threading
import time
import zlib
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import quote, urlsplit

from ._errors import BrokenAnswerError, GatewayError, UnavailableError

T = TypeVar("T")

MAX_PROBLEM_SIZE = 64 << 10
MAX_IDLE_CONNECTION_COUNT = 16
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.05, 2.0
# The maximum is the default of max_query_duration.
HEADER_TIMEOUT_GROWTH, MAX_HEADER_TIMEOUT_SECONDS = 4, 1800.0
TRANSPORT_ERRORS = (OSError, http.client.HTTPException, zlib.error, BrokenAnswerError)

logger = logging.getLogger("chunksched")


class Gateway:
    """One gateway URL and its idle connections."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        self.url, self._parts, self._ssl_context = url, urlsplit(url), ssl_context
        if self._parts.scheme not in ("http", "https") or not self._parts.hostname:
            raise ValueError(f"gateway is {url!r}: expected an http or https URL")
        self.base_path = self._parts.path.rstrip("/")
        self.idle_connections: list[http.client.HTTPConnection] = []

    def take_connection(self, timeout: float) -> http.client.HTTPConnection:
        try:
            return self.idle_connections.pop()
        except IndexError:
            address = self._parts.netloc
        if self._parts.scheme == "http":
            return http.client.HTTPConnection(address, timeout=timeout)
        context = self._ssl_context
        return http.client.HTTPSConnection(address, timeout=timeout, context=context)

    def check_health(self, timeout: float, headers: Mapping[str, str]) -> bool:
        with closing(self.take_connection(timeout)) as connection:
            try:
                connection.request("GET", f"{self.base_path}/healthz", None, headers)
                with connection.getresponse() as response:
                    return response.status == 200
            except TRANSPORT_ERRORS:
                return False

    def close_idle_connections(self) -> None:
        connections, self.idle_connections = self.idle_connections, []
        for connection in connections:
            connection.close()


@dataclass
class Attempt:
    """One request. A scan sends no header while it finds no row in its first chunk."""

    gateway: Gateway
    header_timeout: float
    has_header_timed_out: bool = False


class Transport:
    """The gateways of a client. It is safe for concurrent use."""

    def __init__(
        self,
        gateways: Sequence[Gateway],
        timeout: float,
        retry_timeout: float,
        headers: Mapping[str, str],
    ) -> None:
        self.gateways, self._headers = gateways, headers
        self._timeout, self._retry_timeout = timeout, retry_timeout
        self._gateway_index = self._min_snapshot = 0
        self._lock = threading.Lock()

    def run_with_failover(
        self, read_items: Callable[[Attempt], Iterator[T]]
    ) -> Generator[T, None, None]:
        """Call `read_items` on the next gateway after each transient failure.

        Each item counts as progress, and restarts `retry_timeout`.
        """
        failures: dict[str, Exception] = {}
        backoff_seconds, failure_count, deadline = MIN_BACKOFF_SECONDS, 0, 0.0
        header_timeout = self._timeout
        while True:
            index = self._gateway_index
            gateway = self.gateways[index]
            attempt = Attempt(gateway, header_timeout)
            try:
                for item in read_items(attempt):
                    backoff_seconds, failure_count = MIN_BACKOFF_SECONDS, 0
                    yield item
                return
            except GatewayError as error:
                if not error.is_transient:
                    raise
                failures[gateway.url] = error
            except TRANSPORT_ERRORS as error:
                gateway.close_idle_connections()
                failures[gateway.url] = error
            logger.info("%s has failed: %r", gateway.url, failures[gateway.url])
            self._gateway_index = (index + 1) % len(self.gateways)
            if (
                attempt.has_header_timed_out
                and header_timeout < MAX_HEADER_TIMEOUT_SECONDS
                and gateway.check_health(self._timeout, self._headers)
            ):
                header_timeout *= HEADER_TIMEOUT_GROWTH
                continue
            if failure_count == 0:
                deadline = time.monotonic() + self._retry_timeout
            failure_count += 1
            if failure_count % len(self.gateways) > 0:
                continue
            if time.monotonic() >= deadline:
                causes = "; ".join(f"{url}: {cause}" for url, cause in failures.items())
                raise UnavailableError(
                    f"no progress within retry_timeout={self._retry_timeout}: {causes}"
                ) from failures[gateway.url]
            time.sleep(random.uniform(0.5, 1) * backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def record_snapshot(self, number: int) -> None:
        """Keep later requests from reading an earlier snapshot."""
        with self._lock:
            self._min_snapshot = max(self._min_snapshot, number)

    @contextmanager
    def post_rows(
        self,
        attempt: Attempt,
        dataset: str,
        body: Mapping[str, Any],
        headers: Mapping[str, str],
    ) -> Iterator[http.client.HTTPResponse]:
        """Yield a response with the status 200, or raise `GatewayError`."""
        if body.get("snapshot") is None:
            min_snapshot = max(body.get("min_snapshot") or 0, self._min_snapshot)
            body = {**body, "min_snapshot": min_snapshot or None}
        keep_alive_milliseconds = int(1000 * min(self._timeout / 4, 1))
        gateway = attempt.gateway
        connection, is_reusable = gateway.take_connection(self._timeout), False
        try:
            connection.request(
                "POST",
                f"{gateway.base_path}/v1/datasets/{quote(dataset, safe='')}/rows",
                json.dumps(body, separators=(",", ":")).encode(),
                {
                    "Content-Type": "application/json",
                    "Chunksched-Keep-Alive": str(keep_alive_milliseconds),
                    **headers,
                    **self._headers,
                },
            )
            with self._await_response(connection, attempt) as response:
                if response.status != 200:
                    raise read_problem(response)
                yield response
                is_reusable = drain_response(response)
        finally:
            idle_connections = gateway.idle_connections
            if is_reusable and len(idle_connections) < MAX_IDLE_CONNECTION_COUNT:
                idle_connections.append(connection)
            else:
                connection.close()

    def _await_response(
        self, connection: http.client.HTTPConnection, attempt: Attempt
    ) -> http.client.HTTPResponse:
        connected_socket = connection.sock
        connected_socket.settimeout(attempt.header_timeout)
        try:
            response = connection.getresponse()
        except TimeoutError:
            attempt.has_header_timed_out = True
            raise
        connected_socket.settimeout(self._timeout)
        return response


def drain_response(response: http.client.HTTPResponse) -> bool:
    """Read the bytes after a complete answer, and report whether the body has ended."""
    try:
        response.read(MAX_PROBLEM_SIZE)
    except TRANSPORT_ERRORS:
        return False
    return response.isclosed()


def read_problem(response: http.client.HTTPResponse) -> GatewayError:
    """Accept the error page of a proxy too."""
    problem = {"detail": f"the gateway answered {response.status} {response.reason}"}
    try:
        problem.update(json.loads(response.read(MAX_PROBLEM_SIZE)))
    except (TypeError, ValueError):
        pass
    return GatewayError({**problem, "status": response.status})


def get_snapshot(response: http.client.HTTPResponse) -> int:
    header = response.getheader("Chunksched-Snapshot", "")
    if not header.isdigit():
        raise BrokenAnswerError(f"the header Chunksched-Snapshot is {header!r}")
    return int(header)
