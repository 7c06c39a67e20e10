package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeCoversExactlyItsObject(t *testing.T) {
	buffer := []byte("abcdef")
	require.Equal(t, "bc", LocateValue((*[2]byte)(buffer[1:])).bytes)
	require.Equal(t, "bcd", LocateSlice(buffer[1:2:4]).bytes)
	require.Len(t, LocateSlice(make([]uint64, 3)).bytes, 24)
	require.Zero(t, LoadRanges(LocateValue[int](nil), LocateSlice[int](nil), LocateString("")))
}
