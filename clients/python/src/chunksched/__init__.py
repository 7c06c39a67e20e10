"""Client for the gateways of a chunksched cluster.

An answer is complete and from one snapshot, or it raises an `Error`.
"""

from ._answers import Answer, RowAnswer
from ._client import Client
from ._errors import Error, GatewayError, UnavailableError
from ._filters import Range
from ._follow import Update

__all__ = [
    "Answer",
    "Client",
    "Error",
    "GatewayError",
    "Range",
    "RowAnswer",
    "UnavailableError",
    "Update",
]
