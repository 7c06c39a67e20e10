package streams

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestHistoryKeepsTheRetentionUpToTheSizeOfASnapshot(t *testing.T) {
	const versionCount, deltaBytes = 500_000, 1_000_000
	var totals snapshot.ChunkTotals
	for version := range uint64(versionCount) {
		totals.AddChunk(&pb.RoutingChunk{Version: version + 1}, +1)
	}
	outline, err := snapshot.EmptyOutline().Advance(&pb.SnapshotDelta{Number: 1, Full: true}, totals)
	require.NoError(t, err)
	var history DeltaHistory
	addDeltas := func(count int, expiredNumber uint64) {
		for range count {
			base := outline
			delta := &pb.SnapshotDelta{Base: base.Number(), Number: base.Number() + 1, RevokedNodes: []string{strings.Repeat("x", deltaBytes)}}
			outline, err = base.Advance(delta, snapshot.ChunkTotals{})
			require.NoError(t, err)
			require.NotNil(t, history.AddDelta(base, outline, delta, expiredNumber))
		}
	}
	hasDeltas := func(number uint64) bool {
		_, _, found := history.FindDeltas(outline, number)
		return found
	}

	addDeltas(30, 0)
	assert.True(t, hasDeltas(1))
	addDeltas(1, 15)
	assert.True(t, hasDeltas(15))
	assert.False(t, hasDeltas(14))
	addDeltas(1, 32)
	assert.Len(t, history.updates, versionCount*historyBytesPerVersion/deltaBytes-1)
	addDeltas(60, 32)
	assert.Len(t, history.updates, versionCount*snapshotBytesPerVersion/deltaBytes-1)
}
