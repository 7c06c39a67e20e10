package scan

import (
	"errors"
	"fmt"
)

// The errors of a scan, for errors.Is. Each is returned with details.
var (
	// ErrSyntax means that the text of a filter is malformed.
	ErrSyntax = errors.New("invalid filter")
	// ErrUnknownField means that a Parquet file lacks a field, or that no row of JSON Lines has it.
	ErrUnknownField = errors.New("unknown field")
	// ErrWrongType means that a value of a condition cannot be compared with its field.
	ErrWrongType = errors.New("wrong type")
	// ErrUnsupported means that the data is damaged, or has a type or encoding that cannot be read exactly.
	ErrUnsupported = errors.New("unreadable data")
	// ErrLimit means that the scan exceeds a limit, whatever else is running.
	ErrLimit = errors.New("the scan exceeds a limit")
	// ErrNoMemory means that other scans have held the memory that this one needs.
	ErrNoMemory = errors.New("the gateway's memory for scans, or this client's share of it, is in use")
)

func newError(kind error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...))
}
