package frames

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// A receiver allocates no more than the size that an accepted header states.
func FuzzFramesStayWithinTheirLimits(f *testing.F) {
	f.Add(
		AppendRequest(
			nil,
			3,
			workerapi.Request{Kind: workerapi.RowsProof, Version: 1, From: math.MinInt64, To: math.MaxInt64},
		),
	)
	for _, header := range []AnswerHeader{{SlotCount - 1, 200, MaxBodySize}, {SlotCount, 200, 0}, {0, 200, MaxBodySize + 1}} {
		f.Add(header.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		data := make([]byte, RequestSize)
		copy(data, input)
		if slot, request, isValid := decodeRequest(data); isValid {
			require.Less(t, int(slot), SlotCount)
			require.Equal(t, data, AppendRequest(nil, slot, request))
		}
		if header, err := DecodeAnswerHeader((*[AnswerHeaderSize]byte)(data)); err == nil {
			require.Less(t, int(header.Slot), SlotCount)
			require.LessOrEqual(t, header.Size, MaxBodySize)
			require.Equal(t, data[:AnswerHeaderSize], header.appendTo(nil))
		}
	})
}
