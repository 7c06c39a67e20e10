package controlstream

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyTheUpdateAfterAPageIsPrefetched(t *testing.T) {
	stream := queuedStream{updates: make(chan *pb.GatewayUpdate)}
	prefetcher := &pagePrefetcher{rpcStream: stream}
	newPage := func(index uint32) *pb.GatewayUpdate {
		return &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: &pb.SnapshotDelta{Full: true, PageIndex: index, MorePages: index < 2}}}
	}
	go func() { stream.updates <- newPage(0) }()
	for index := range uint32(3) {
		if index > 0 {
			// The channel has no buffer, so this needs a Receive in progress.
			stream.updates <- newPage(index)
		}
		update, err := prefetcher.Receive()
		require.NoError(t, err)
		require.Equal(t, index, update.GetDelta().GetPageIndex())
	}
	require.Nil(t, prefetcher.next)
}
