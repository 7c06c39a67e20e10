package controlstream

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// fragmentJoiner replaces the last fragment of an update by the update. The handler
// also gets the earlier fragments, which show that the stream is making progress.
type fragmentJoiner struct {
	rpcStream[*pb.GatewayMessage, *pb.GatewayUpdate]
	data []byte
}

func (j *fragmentJoiner) Receive() (*pb.GatewayUpdate, error) {
	update, err := j.rpcStream.Receive()
	if j.data = append(j.data, update.GetFragment().GetData()...); !update.GetFragment().GetIsLast() {
		return update, err
	}
	joined := &pb.GatewayUpdate{}
	err, j.data = proto.Unmarshal(j.data, joined), nil
	return joined, err
}
