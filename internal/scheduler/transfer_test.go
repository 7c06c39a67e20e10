package scheduler

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOverlappingTransfersShareTheirPages(t *testing.T) {
	s := newUnstartedServer(t)
	delta := &pb.SnapshotDelta{Number: 1, Datasets: []*pb.Dataset{{Name: "events"}}}
	for key := range int64(80_000) {
		delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{Version: uint64(key + 1), Dataset: "events", Start: key, End: key + 1})
	}
	full, err := snapshot.Empty().Advance(delta)
	require.NoError(t, err)

	for _, isBinary := range []bool{false, true} {
		key := transferKey{full, isBinary}
		var outer, inner []*pb.GatewayUpdate
		require.NoError(t, s.sendPages(t.Context(), key, func(page *pb.GatewayUpdate) error {
			if outer = append(outer, page); len(outer) > 1 {
				return nil
			}
			return s.sendPages(t.Context(), key, func(page *pb.GatewayUpdate) error {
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
		assert.Equal(t, full.Checksum(), rebuilt.Checksum())
		assert.Empty(t, s.transfers.transfers, "the pages must not outlive their streams")
	}
}
