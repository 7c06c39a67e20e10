package workerapi

import "fmt"

// The path and a query parameter of a range's CRC-32.
const (
	ChecksumSuffix = "/checksum"
	SeedParameter  = "seed"
)

// GetChecksumPath returns the path and query of the CRC-32 of a version's bytes [start, end), after bytes whose CRC-32 is seed.
func GetChecksumPath(version uint64, start, end int64, seed uint32) string {
	return fmt.Sprintf("%s%s?%s=%d&%s=%d&%s=%d", GetVersionPath(version), ChecksumSuffix, StartParameter, start, EndParameter, end, SeedParameter, seed)
}
