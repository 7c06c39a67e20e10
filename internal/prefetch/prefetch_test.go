package prefetch

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// buffer is global, because a variable on the stack can move.
var buffer [100 * lineSize]byte

func TestRangeCoversEveryCacheLine(t *testing.T) {
	aligned := buffer[lineSize-uintptr(unsafe.Pointer(&buffer))%lineSize:]
	firstLine := Range(unsafe.Pointer(&aligned[0]))
	for name, test := range map[string]struct{ actual, expected Range }{
		"one line":      {LocateValue((*[lineSize]byte)(aligned)), firstLine + 1},
		"unaligned":     {LocateValue((*[lineSize]byte)(aligned[1:])), firstLine + 2},
		"capacity":      {LocateSlice(aligned[: 0 : 3*lineSize]), firstLine + 3},
		"above maximum": {LocateSlice(aligned), firstLine + maxLineCount},
		"nil":           {LocateValue[int](nil), 0},
		"empty":         {LocateString(""), 0},
	} {
		require.Equal(t, test.expected, test.actual, name)
		LoadRanges(test.actual)
	}
}
