package placement

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CommandVersion returns the committed version of the rules; see catalog.MaxCommandVersion.
func (s *State) CommandVersion() uint32 { return s.catalog.CommandVersion() }

func (s *State) applyInitialize(initialize *pb.Initialize, commandVersion uint32) error {
	effect := catalog.NewInitializeEffect(initialize.GetClusterId(), initialize.GetSettings())
	if effect.GetInitialize().CommandVersion = 0; commandVersion > catalog.BaseCommandVersion {
		effect.GetInitialize().CommandVersion = commandVersion
	}
	return s.applyVersionEffect(effect)
}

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
	if err := catalog.CheckCommandVersion(command.GetCommandVersion()); err != nil {
		return nil, err
	}
	return command, nil
}

// CheckKnownFields refuses a message with a field or an enum value of a newer release.
// Ignoring one could turn a client's request into something that it did not ask for.
func CheckKnownFields(message proto.Message) error {
	if path, found := findUnknownField(message.ProtoReflect()); found {
		return catalog.Errorf(catalog.Invalid, "the request has a field or value of a newer release, at %s: upgrade the schedulers first", path)
	}
	return nil
}

// findUnknownField visits only messages and enums, unlike protorange.Range (journal/import.md).
// The values of the schema's maps are neither.
func findUnknownField(message protoreflect.Message) (path string, found bool) {
	if len(message.GetUnknown()) > 0 {
		return ".?", true
	}
	fields := message.Descriptor().Fields()
	for fieldIndex := range fields.Len() {
		field := fields.Get(fieldIndex)
		if kind := field.Kind(); kind != protoreflect.MessageKind && kind != protoreflect.EnumKind || field.IsMap() || !message.Has(field) {
			continue
		}
		value := message.Get(field)
		if !field.IsList() {
			if path, found := findUnknownValue(field, value); found {
				return "." + field.TextName() + path, true
			}
			continue
		}
		for index := range value.List().Len() {
			if path, found := findUnknownValue(field, value.List().Get(index)); found {
				return fmt.Sprintf(".%s[%d]%s", field.TextName(), index, path), true
			}
		}
	}
	return "", false
}

func findUnknownValue(field protoreflect.FieldDescriptor, value protoreflect.Value) (path string, found bool) {
	if field.Enum() != nil {
		return "", field.Enum().Values().ByNumber(value.Enum()) == nil
	}
	return findUnknownField(value.Message())
}
