package placement

import (
	"fmt"
	"io"
)

// This file gives the evidence that a replica of the state differs from the others.

// WriteSummary writes, in constant time, values that are equal on identical replicas.
func (s *State) WriteSummary(writer io.Writer) {
	_, _ = fmt.Fprintln(writer, s.ClusterID(), s.number, s.catalog.Sequence(), s.ArchivedSequence(), s.LastVersion(), s.catalog.LastChange(),
		s.lastWorker, s.totals, s.restoring, s.pendingChanges.Len())
	// Until the raise, the summary is that of v0.4.0, whose schedulers compare it.
	if s.CommandVersion() >= 5 {
		_, _ = fmt.Fprintln(writer, s.CommandVersion(), s.catalog.Digest())
	}
}

// ContradictsLeader reports whether the last cycle was planned on a number that this replica never reached.
func (s *State) ContradictsLeader() bool { return s.contradictsLeader }
