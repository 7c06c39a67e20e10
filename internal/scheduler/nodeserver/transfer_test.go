package nodeserver

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func buildSnapshot(t *testing.T, chunkCount int64) *schedulercore.FullSnapshot {
	return schedulercore.NewMachine(placementtest.NewVisibleState(t, chunkCount)).NewFullSnapshot()
}

func TestResumedTransferGetsThePagesThatAnotherHasDiscarded(t *testing.T) {
	s, key := newIdleService(t), transferKey{full: buildSnapshot(t, 150_000)}
	var first, resumed []uint32
	require.NoError(t, s.sendPages(t.Context(), key, 0, func(page *pb.GatewayUpdate) error {
		if first = append(first, page.GetDelta().PageIndex); page.GetDelta().MorePages {
			return nil
		}
		require.Nil(t, s.transfers.transfers[key].pages[2])
		return s.sendPages(t.Context(), key, 2, func(page *pb.GatewayUpdate) error {
			resumed = append(resumed, page.GetDelta().PageIndex)
			return nil
		})
	}))
	assert.Equal(t, first[2:], resumed)
	assert.Empty(t, s.transfers.transfers)
}

func TestOverlappingTransfersShareTheirPages(t *testing.T) {
	s, full := newIdleService(t), buildSnapshot(t, 80_000)
	for _, isBinary := range []bool{false, true} {
		key := transferKey{full, isBinary}
		var outer, inner []*pb.GatewayUpdate
		require.NoError(t, s.sendPages(t.Context(), key, 0, func(page *pb.GatewayUpdate) error {
			if outer = append(outer, page); len(outer) > 1 {
				return nil
			}
			return s.sendPages(t.Context(), key, 0, func(page *pb.GatewayUpdate) error {
				inner = append(inner, page)
				return nil
			})
		}))
		require.Greater(t, len(outer), 1)
		require.Len(t, inner, len(outer))
		rebuilt := snapshot.Empty()
		for index, page := range outer {
			assert.Same(t, page, inner[index])
			data, err := proto.Marshal(page)
			require.NoError(t, err)
			received := &pb.GatewayUpdate{}
			require.NoError(t, proto.Unmarshal(data, received))
			rebuilt, err = rebuilt.Apply(received.GetDelta())
			require.NoError(t, err)
		}
		assert.False(t, rebuilt.IsPartial())
		assert.Equal(t, 80_000, rebuilt.VersionCount())
		assert.Empty(t, s.transfers.transfers, "the pages must not outlive their streams")
	}
}

func TestLargeDeltaIsSentInFragments(t *testing.T) {
	large := bytes.Repeat([]byte("0123456"), schedulercore.MaxUpdateBytes/6)
	var joined []byte
	require.NoError(t, sendDeltas([][]byte{large}, true, func(update *pb.GatewayUpdate) error {
		assert.Less(t, proto.Size(update), schedulercore.MaxUpdateBytes)
		joined = append(joined, update.GetFragment().GetData()...)
		assert.Equal(t, len(joined) == len(large), update.GetFragment().GetIsLast())
		return nil
	}))
	assert.True(t, bytes.Equal(large, joined))
}
