package frozen

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file keeps schedulers of different releases identical. Each field, operation
// kind and rule belongs to a command version, and has no effect until that version is
// committed. A scheduler stops at the entry that commits a version it does not know.

const (
	// firstCommandVersion is in force until another is committed.
	firstCommandVersion = 1
	// CommandVersion is the newest version that this release applies.
	CommandVersion = 3
)

// CommandVersion is the committed command version.
func (s *State) CommandVersion() uint32 { return s.commandVersion }

// HasVersion2 reports whether the rules of command version 2 are in force.
func (s *State) HasVersion2() bool { return s.commandVersion >= 2 }

// HasVersion3 reports whether the rules of command version 3 are in force.
func (s *State) HasVersion3() bool { return s.commandVersion >= 3 }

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

// RequireVersion refuses an action, such as "a revert", that has no meaning before
// the given command version is committed.
func (s *State) RequireVersion(version uint32, action string) error {
	if s.commandVersion < version {
		return Errorf(Conflict, "%s needs command version %d, and the cluster has version %d: upgrade all three schedulers first",
			action, version, s.commandVersion)
	}
	return nil
}

// UseSecondReleaseRules makes entries of command version 1 give the results that they had in
// 673dc45, the release of version 2, instead of those in b376605. See getChunkKey.
func (s *State) UseSecondReleaseRules() { s.usesSecondReleaseRules = true }

func (s *State) raiseCommandVersion(version uint32) {
	if version <= s.commandVersion {
		return
	}
	formerVersion := s.commandVersion
	s.commandVersion = version
	if s.clusterID == "" {
		return
	}
	// Parts that were staged at the old version have lost their newer fields.
	s.staged.Clear()
	s.takeNumber()
	s.migrateFromVersion(formerVersion)
}

// migrateFromVersion runs, inside a transaction, the migration of each command version
// above formerVersion up to the committed one.
func (s *State) migrateFromVersion(formerVersion uint32) {
	if formerVersion < 2 && s.HasVersion2() {
		for dataset := range s.Datasets() {
			s.adoptDeclaredFormat(dataset)
		}
	}
	if formerVersion < 3 && s.HasVersion3() {
		s.migrateChanges()
		s.migrateAdoptions()
	}
}

// restrictToVersion returns what a release of the given command version sees in message.
func restrictToVersion[Message proto.Message](message Message, version uint32) Message {
	if version >= CommandVersion {
		return message
	}
	message = proto.CloneOf(message)
	clearNewerFields(message.ProtoReflect(), version)
	return message
}

func clearNewerFields(message protoreflect.Message, version uint32) {
	for field, value := range message.Range {
		switch {
		case getFirstVersion(field, value) > version:
			message.Clear(field)
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				clearNewerFields(value.List().Get(index).Message(), version)
			}
		default:
			clearNewerFields(value.Message(), version)
		}
	}
}

// getFirstVersion returns the command version that the schema states for a field and
// its value, or zero.
func getFirstVersion(field protoreflect.FieldDescriptor, value protoreflect.Value) uint32 {
	version := proto.GetExtension(field.Options(), pb.E_SinceCommandVersion).(uint32)
	if field.Enum() == nil || field.IsList() {
		return version
	}
	if constant := field.Enum().Values().ByNumber(value.Enum()); constant != nil {
		version = max(version, proto.GetExtension(constant.Options(), pb.E_KindSinceCommandVersion).(uint32))
	}
	return version
}

// encodeSettings leaves out the keys of a newer command version, because they are
// part of the snapshot's checksum.
func (s *State) encodeSettings() *pb.Settings {
	encoded := s.settings.ToProto()
	if !s.HasVersion2() {
		delete(encoded.Values, "prefer_origin")
	}
	return encoded
}
