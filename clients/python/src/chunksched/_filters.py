"""Conversion of Python values to the JSON body of a request."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import date, time
from decimal import Decimal
from numbers import Integral
from typing import Any
from uuid import UUID

import pyarrow as pa

Value = str | bytes | int | float | bool | Decimal | date | time | UUID | None


@dataclass(frozen=True)
class Range:
    """The values from `gte` on, and below `lt`. None omits a bound."""

    gte: Value = None
    lt: Value = None


Alternative = Mapping[str, Value | Iterable[Value] | Range]
Where = Alternative | Sequence[Alternative]


def encode_value(value: object) -> str | None:
    """Return the text that a gateway converts to the type of the field."""
    if isinstance(value, pa.Scalar):
        value = value.as_py()
    if value is None or isinstance(value, str):
        return value
    if isinstance(value, bool):
        return "true" if value else "false"
    if isinstance(value, bytes | bytearray):
        return "0x" + value.hex()
    if isinstance(value, float) and math.isinf(value):
        return "Infinity" if value > 0 else "-Infinity"
    if isinstance(value, Integral | float | Decimal | UUID):
        return str(value)
    if isinstance(value, date | time):
        return value.isoformat().replace("+00:00", "Z")
    raise TypeError(f"where has {value!r} of the unsupported type {type(value)}")


def encode_condition(condition: object) -> list[str | None] | dict[str, str | None]:
    if isinstance(condition, Range):
        bounds = {"gte": condition.gte, "lt": condition.lt}
        return {name: encode_value(v) for name, v in bounds.items() if v is not None}
    if isinstance(condition, Mapping):
        raise TypeError(f"where has {condition!r}: expected values or a Range")
    if isinstance(condition, str | bytes | bytearray | pa.Scalar):
        return [encode_value(condition)]
    values = condition if isinstance(condition, Iterable) else [condition]
    return [encode_value(value) for value in values]


def encode_filter(
    table: str | None, where: Where | None, fields: Sequence[str] | None
) -> dict[str, Any]:
    """Return these members of a request body. A gateway ignores a null."""
    if isinstance(fields, str):
        raise TypeError(f"fields is the string {fields!r}: expected a list of names")
    body: dict[str, Any] = {"table": table}
    if fields is not None:
        body["fields"] = list(fields)
    if where is not None:
        body["where"] = [
            {field: encode_condition(values) for field, values in alternative.items()}
            for alternative in ([where] if isinstance(where, Mapping) else where)
        ]
    return body
