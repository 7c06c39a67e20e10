"""Exceptions of the package."""

from collections.abc import Mapping
from typing import Any


class Error(Exception):
    """Base class of the exceptions that a request raises."""


class GatewayError(Error):
    """A problem document of a gateway. `code` is stable, and meant for programs."""

    def __init__(self, problem: Mapping[str, Any]) -> None:
        super().__init__(problem)
        self.status = int(problem["status"])
        self.code = str(problem.get("code", ""))
        self.detail = str(problem.get("detail", ""))

    def __str__(self) -> str:
        return f"{self.code or self.status}: {self.detail}"

    @property
    def is_transient(self) -> bool:
        """Whether another attempt or another gateway may succeed."""
        return self.status in (408, 429) or self.status >= 500 and self.status != 501


class UnavailableError(Error):
    """No gateway has advanced the answer within `retry_timeout`."""


class BrokenAnswerError(Error):
    """A response has ended early or is malformed, so the request is repeated."""
