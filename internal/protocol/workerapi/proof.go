package workerapi

import "strconv"

// Paths and query parameters of proven reads.
const (
	ProofSuffix     = "/proof"
	RowsProofSuffix = "/rows-proof"

	StartParameter = "start"
	EndParameter   = "end"
)

// GetProofPath returns the path and query of the proof of a version's bytes [start, end).
func GetProofPath(version uint64, start, end int64) string {
	return GetVersionPath(version) + ProofSuffix + "?" + StartParameter + "=" + strconv.FormatInt(start, 10) + "&" + EndParameter + "=" + strconv.FormatInt(end, 10)
}

// GetRowsProofPath returns the path and query of the proof of a version's rows with keys in [from, to).
func GetRowsProofPath(version uint64, from, to int64) string {
	return GetKeyRangePath(version, RowsProofSuffix, from, to)
}
