package workercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file reports the root and the format of each complete copy whose entry has
// needs_root. Core.roots holds those copies, with nil while a ComputeRoot is unanswered.

func (c *Core) reconcileRoot(version uint64, held replica, isVerifying bool) {
	if !held.needsRoot || held.file != fileComplete && !isVerifying {
		c.roots.Delete(version)
		return
	}
	_, isRequested := c.roots.Get(version)
	if held.file == fileComplete && !isRequested {
		c.roots.Set(version, nil)
		c.output.ComputeRoot(version)
	}
}

// RootComputed answers Output.ComputeRoot. A driver also calls it just before a successful
// VerifyFinished, so that one report carries the root and the completion.
func (c *Core) RootComputed(root *pb.CopyRoot, now time.Duration) {
	held, d := c.replicas[root.Version], c.downloads[root.Version]
	switch {
	case !held.needsRoot:
	case held.file == fileComplete:
		c.roots.Set(root.Version, root)
		c.reporter.changed = true
		c.sendDueReport(now)
	case d != nil && d.verifying:
		c.roots.Set(root.Version, root)
	}
}

// listRoots does not mark the report as truncated, because roots are no part of the inventory.
func (c *Core) listRoots() []*pb.CopyRoot {
	var roots []*pb.CopyRoot
	c.roots.Scan(func(version uint64, root *pb.CopyRoot) bool {
		if root != nil && c.replicas[version].file == fileComplete {
			roots = append(roots, root)
		}
		return len(roots) < nodeprotocol.MaxReportEntries
	})
	return roots
}
