package placement

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CommandVersion names the rules by which this release applies commands. A scheduler stops at
// an entry of a newer version.
const CommandVersion = 4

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
	if version := command.GetCommandVersion(); version > CommandVersion {
		return nil, fmt.Errorf("command version %d comes from a newer release: upgrade this scheduler", version)
	}
	return command, nil
}

// CheckKnownFields refuses a message with a field or an enum value of a newer release.
// Ignoring one could turn a client's request into something that it did not ask for.
func CheckKnownFields(message proto.Message) error {
	return protorange.Range(message.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		isUnknown := last.Step.Kind() == protopath.UnknownAccessStep
		if field := last.Step.FieldDescriptor(); field != nil && field.Enum() != nil && !field.IsList() {
			isUnknown = field.Enum().Values().ByNumber(last.Value.Enum()) == nil
		}
		if isUnknown {
			return catalog.Errorf(catalog.Invalid, "the request has a field or value of a newer release, at %s: upgrade the schedulers first", path.Path[1:])
		}
		return nil
	})
}
