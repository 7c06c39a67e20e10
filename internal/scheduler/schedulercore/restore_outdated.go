package schedulercore

import (
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A worker of an earlier release ages gateways' snapshots by the numbers of a restore, which no
// gateway gets. It would refuse their reads of replaced versions, so it is told of none meanwhile.

// isFormerSnapshotValid reports whether the last snapshot before a restore was the newest within grace_window.
func (c *Core) isFormerSnapshotValid() bool {
	firstNumber := c.machine.routing.HistoryStart()
	return c.state.IsRestoring() || c.wasRestored() && c.state.GetCommitAge(firstNumber) < c.state.Settings().GraceWindow
}

func clearReplacedFlags(original *pb.Assignment, worker *placement.Worker) *pb.Assignment {
	message := proto.CloneOf(original)
	for _, entry := range message.GetEntries() {
		entry.Replaced = false
	}
	message.Checksum = 0
	for _, version := range worker.Versions {
		message.Checksum += nodeprotocol.HashEntry(version.ID, version.FindReplica(worker).State, false)
	}
	return message
}
