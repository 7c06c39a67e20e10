package controlstream

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type queuedStream struct {
	rpcStream[*pb.GatewayMessage, *pb.GatewayUpdate]
	updates chan *pb.GatewayUpdate
}

func (s queuedStream) Receive() (*pb.GatewayUpdate, error) { return <-s.updates, nil }

func TestFragmentsAreJoined(t *testing.T) {
	stream := queuedStream{updates: make(chan *pb.GatewayUpdate, 1)}
	joiner := &fragmentJoiner{rpcStream: stream}
	for number := uint64(1); number <= 2; number++ {
		expected := &pb.SnapshotDelta{Number: number, ExpiredVersions: []uint64{7}}
		data, err := proto.Marshal(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: expected}})
		require.NoError(t, err)
		for index := range data {
			isLast := index == len(data)-1
			stream.updates <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Fragment{Fragment: &pb.UpdateFragment{Data: data[index : index+1], IsLast: isLast}}}
			update, err := joiner.Receive()
			require.NoError(t, err)
			require.Equal(t, isLast, proto.Equal(expected, update.GetDelta()))
		}
	}
}
