package frozen

import (
	"fmt"
	"hash/fnv"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file gives the evidence that a replica of the state differs from the others.

// ContradictsLeader reports whether the last cycle was planned on a number that this replica never reached.
func (s *State) ContradictsLeader() bool { return s.contradictsLeader }

// isRaiseToVersion2 reports whether a log with this command needs UseSecondReleaseRules.
// A cluster that has never run 673dc45 goes from version 1 straight to a later one.
func isRaiseToVersion2(command *pb.Command) bool { return command.GetCommandVersion() == 2 }

// NeedsReplay reports whether command shows that an earlier entry was applied by the wrong release's rule.
func (s *State) NeedsReplay(command *pb.Command) bool {
	return s.hasUsedFirstReleaseRule && !s.HasVersion2() && isRaiseToVersion2(command)
}

// ComputeDigest hashes, in constant time, counters that are equal on identical replicas.
func (s *State) ComputeDigest() uint64 {
	hash := fnv.New64a()
	hash.Write(fmt.Appendln(nil, s.clusterID, s.commandVersion, s.number, s.lastVersion, s.lastChange, s.lastWorker, s.totals, s.restoring,
		s.pendingChanges.Len(), s.uploads.Len(), s.history.receipts.Len(), s.history.tombstones.Len()))
	return hash.Sum64()
}
