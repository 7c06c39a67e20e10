package consensus

import (
	"io"

	"github.com/hashicorp/raft"
)

// preloadHistoryID is shared by the members of a preloaded cluster, which accept no other history.
const preloadHistoryID = "preload"

// PreloadDirectory makes a node that opens the empty directory start from content, which
// is in the format of Checkpoint.Persist. Every member needs the same content. A benchmark
// uses it for a state that is too large to send through the log.
func PreloadDirectory(directory string, members []string, content []byte) error {
	return writeCheckpoint(directory, members, getPosition(buildMembershipEntry(members)), framedCheckpoint{Checkpoint: encodedCheckpoint(content), historyID: preloadHistoryID})
}

// writeCheckpoint stores a checkpoint of the log up to last, in a directory that no Raft instance uses.
func writeCheckpoint(directory string, members []string, last position, checkpoint framedCheckpoint) error {
	checkpoints, err := raft.NewFileSnapshotStore(directory, 1, io.Discard)
	if err != nil {
		return err
	}
	first := buildMembershipEntry(members)
	_, addressEncoder := raft.NewInmemTransport("")
	sink, err := checkpoints.Create(raft.SnapshotVersionMax, last.Index, last.Term, raft.DecodeConfiguration(first.Data), first.Index, addressEncoder)
	if err != nil {
		return err
	}
	return checkpoint.Persist(sink)
}

// encodedCheckpoint is a Checkpoint that is already in its stored format.
type encodedCheckpoint []byte

func (s encodedCheckpoint) Persist(writer io.Writer) error {
	_, err := writer.Write(s)
	return err
}

func (encodedCheckpoint) Release() {}
