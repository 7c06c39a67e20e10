package nodeprotocol

import "fmt"

// EncodeMissedChange returns the statement that a scheduler signs in ProveMissedChange: the schedulers
// of clusterID were running after nonce was drawn, and have published a change that can have removed a version of snapshot.
func EncodeMissedChange(clusterID string, snapshot, nonce uint64) []byte {
	return fmt.Appendf(nil, "missed change: cluster=%q snapshot=%d nonce=%d", clusterID, snapshot, nonce)
}
