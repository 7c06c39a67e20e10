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
	_, _ = fmt.Fprintln(writer, s.CommandVersion(), s.catalog.Digest())
}
