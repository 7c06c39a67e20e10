package workercore

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// SetDiskError says that file operations persistently fail or hang or, with an empty
// message, that they work again. Meanwhile every unfinished download fails at once,
// whether or not its action in flight is ever answered.
func (c *Core) SetDiskError(message string, now time.Duration) {
	message = truncateMessage(message)
	if message == c.diskError {
		return
	}
	c.diskError, c.reporter.changed = message, true
	for _, version := range slices.Sorted(maps.Keys(c.downloads)) {
		c.reconcile(version, c.replicas[version])
	}
	c.finishEvent(now)
}

// peerFault is repeated in every report until expiresAt, because a report can be lost.
type peerFault struct {
	fault     *pb.WorkerFault
	expiresAt time.Duration
}

func (c *Core) recordPeerFault(peerID uint32, version uint64, now time.Duration) {
	c.peerFaults = slices.DeleteFunc(c.peerFaults, func(known peerFault) bool { return known.fault.Worker == peerID })
	fault := &pb.WorkerFault{Worker: peerID, Version: version, Kind: pb.WorkerFaultKind_WORKER_FAULT_KIND_INVALID_PROOF}
	c.peerFaults = append(c.peerFaults, peerFault{fault, now + c.settings.SilenceTimeout()})
	c.reporter.changed = true
}

func (c *Core) listPeerFaults(now time.Duration) []*pb.WorkerFault {
	c.peerFaults = slices.DeleteFunc(c.peerFaults, func(known peerFault) bool { return now >= known.expiresAt })
	var faults []*pb.WorkerFault
	for _, known := range c.peerFaults {
		faults = append(faults, known.fault)
	}
	return faults
}

// suspectObject is repeated like a peerFault.
type suspectObject struct {
	version   uint64
	expiresAt time.Duration
}

// recordSuspectObject keeps a repair from peers from hiding the loss of the durable copy.
func (c *Core) recordSuspectObject(d *download, now time.Duration) {
	isKnown := slices.ContainsFunc(c.reporter.suspectObjects, func(known suspectObject) bool { return known.version == d.version })
	if d.order.Published && !isKnown && len(c.reporter.suspectObjects) < nodeprotocol.MaxReportEntries {
		c.reporter.suspectObjects = append(c.reporter.suspectObjects, suspectObject{d.version, now + c.settings.SilenceTimeout()})
		c.reporter.changed = true
	}
}

func (r *reporter) listSuspectObjects(now time.Duration) (versions []uint64) {
	r.suspectObjects = slices.DeleteFunc(r.suspectObjects, func(known suspectObject) bool { return now >= known.expiresAt })
	for _, known := range r.suspectObjects {
		versions = append(versions, known.version)
	}
	return versions
}
