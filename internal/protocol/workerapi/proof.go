package workerapi

import (
	"encoding/binary"
	"fmt"
)

// Paths and query parameters of proven reads.
const (
	ProofSuffix     = "/proof"
	RowsProofSuffix = "/rows-proof"

	StartParameter = "start"
	EndParameter   = "end"
)

// GetProofPath returns the path and query of the proof of a version's bytes [start, end).
func GetProofPath(version uint64, start, end int64) string {
	return fmt.Sprintf("%s%s?%s=%d&%s=%d", GetVersionPath(version), ProofSuffix, StartParameter, start, EndParameter, end)
}

// SpanSize is the size of the byte range that starts the body of a rows proof.
const SpanSize = 16

// AppendSpan appends the byte range [start, end) as two big-endian integers.
func AppendSpan(body []byte, start, end int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(body, uint64(start)), uint64(end))
}

// ParseSpan is the inverse of AppendSpan. The caller must check the range.
func ParseSpan(span [SpanSize]byte) (start, end int64) {
	return int64(binary.BigEndian.Uint64(span[:])), int64(binary.BigEndian.Uint64(span[SpanSize/2:]))
}
