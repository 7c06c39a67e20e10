package consensus

import (
	"io"

	"github.com/hashicorp/raft"
)

// preloadHistoryID is shared by the members of a preloaded cluster, which accept no other history.
const preloadHistoryID = "preload"

// PreloadDirectory makes a node that opens the empty directory start from content, which
// is in the format of Snapshot.Persist. Every member needs the same content. A benchmark
// uses it for a state that is too large to send through the log.
func PreloadDirectory(directory string, members []string, content []byte) error {
	return writeSnapshot(directory, members, getPosition(buildMembershipEntry(members)), framedSnapshot{Snapshot: encodedSnapshot(content), historyID: preloadHistoryID})
}

// writeSnapshot stores a checkpoint of the log up to last, in a directory that no Raft instance uses.
func writeSnapshot(directory string, members []string, last position, snapshot framedSnapshot) error {
	snapshots, err := raft.NewFileSnapshotStore(directory, 1, io.Discard)
	if err != nil {
		return err
	}
	first := buildMembershipEntry(members)
	_, addressEncoder := raft.NewInmemTransport("")
	sink, err := snapshots.Create(raft.SnapshotVersionMax, last.Index, last.Term, raft.DecodeConfiguration(first.Data), first.Index, addressEncoder)
	if err != nil {
		return err
	}
	return snapshot.Persist(sink)
}

// encodedSnapshot is a Snapshot that is already in its stored format.
type encodedSnapshot []byte

func (s encodedSnapshot) Persist(writer io.Writer) error {
	_, err := writer.Write(s)
	return err
}

func (encodedSnapshot) Release() {}
