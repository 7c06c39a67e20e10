package state

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// RecordsDeletionsVersion is the first command version with Command.RecordsDeletions.
	RecordsDeletionsVersion = 1
	// CommandVersion is the newest format of commands that this release applies.
	CommandVersion = RecordsDeletionsVersion
)

// DecodeCommand decodes a log entry. It refuses one of a newer release, which this
// replica would apply differently from the others.
func DecodeCommand(data []byte) (*pb.Command, error) {
	command := &pb.Command{}
	if err := proto.Unmarshal(data, command); err != nil {
		return nil, err
	}
	if unknown := command.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return nil, fmt.Errorf("its field %d comes from a newer release: upgrade this scheduler", number)
	}
	return command, nil
}
