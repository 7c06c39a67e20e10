package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzCursor checks that a cursor round-trips, and that no other text decodes to it.
func FuzzCursor(f *testing.F) {
	f.Add(uint64(7), int64(-5), int64(9), "events", "AQ")
	f.Fuzz(func(t *testing.T, number uint64, from, to int64, dataset, otherText string) {
		expected := cursor{ClusterID: "cluster", Snapshot: number, Dataset: dataset, From: from, To: to}
		decoded, err := decodeCursor(expected.encode(), dataset, "", expected.ClusterID)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		if other, err := decodeCursor(otherText, dataset, "", expected.ClusterID); err == nil && otherText != expected.encode() {
			require.NotEqual(t, expected, other)
		}
	})
}
