package checker

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzCheck(f *testing.F) {
	var history bytes.Buffer
	writer, err := NewWriter(&history, testHeader)
	require.NoError(f, err)
	for _, event := range slices.SortedFunc(maps.Values(newValidHistory()), func(a, b *Event) int { return cmp.Compare(a.Time, b.Time) }) {
		require.NoError(f, writer.Write(*event))
	}
	require.NoError(f, writer.Flush())
	f.Add(history.Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		if result, err := Check(bytes.NewReader(text)); err == nil {
			require.NotNil(t, result)
		}
	})
}
