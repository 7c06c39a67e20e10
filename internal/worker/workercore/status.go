package workercore

import (
	"maps"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Status summarizes a Core.
type Status struct {
	ClusterID string
	// Session is zero during the pause after an Unregistered.
	Session uint64
	// Incarnation is zero, and Worker nil, until the session has an assignment.
	Incarnation, Applied uint64
	// Epoch is zero before the first recovery.
	Epoch  uint64
	Worker *pb.WorkerStatus
	Spec   *pb.WorkerSpec
	// InContact means that the stream delivers heartbeats and has delivered the assignment.
	InContact bool
	Leaving   bool
	// EntryCount is the size of the assignment, and DeletionCount that of its entries that only await a deletion.
	EntryCount, DeletionCount int
	// DownloadCount counts the queued downloads and the verifications.
	DownloadCount, FailureCount int
	UsedBytes                   int64
	// SharedMetadataBytes is on the disk in addition to UsedBytes.
	SharedMetadataBytes int64
	// DiskError is the message of the last SetDiskError.
	DiskError string
}

// GetStatus returns the summary in constant time.
func (c *Core) GetStatus() Status {
	return Status{
		ClusterID:     c.clusterID,
		Session:       c.session.id,
		Incarnation:   c.session.incarnation,
		Applied:       c.session.applied,
		Epoch:         c.getEpoch(),
		Worker:        c.session.status,
		Spec:          c.spec,
		InContact:     c.stream.inContact && c.stream.synchronized,
		Leaving:       c.leaving,
		EntryCount:    c.session.entryCount,
		DeletionCount: c.session.deletionCount,
		DownloadCount: len(c.queue) + len(c.verifying),
		FailureCount:  c.reporter.failed.Len(),
		UsedBytes:     c.usedBytes,
		DiskError:     c.diskError,

		SharedMetadataBytes: c.sharedMetadataBytes,
	}
}

// GetSettings returns the newest settings that the worker has received.
func (c *Core) GetSettings() settings.Settings { return c.settings }

// GetRevokedNodes returns the revoked names of the last assignment that had them.
// known is false before the first.
func (c *Core) GetRevokedNodes() (names []string, known bool) {
	return c.revokedNodes, c.hasCommittedSettings
}

// ReplicaStatus describes one version that has an entry or a file.
type ReplicaStatus struct {
	Version uint64
	// State is unspecified for a file without an entry.
	State              pb.ReplicaState
	Replaced, Complete bool
	// Charge is the version's share of the capacity.
	Charge int64
	// Order, Received and Error describe the download of an ASSIGNED entry.
	Order    *pb.DownloadOrder
	Received int64
	Error    string
}

// ListReplicas returns every version that has an entry or a file, in ascending order.
func (c *Core) ListReplicas() []ReplicaStatus {
	statuses := make([]ReplicaStatus, 0, len(c.replicas))
	for _, version := range slices.Sorted(maps.Keys(c.replicas)) {
		held := c.replicas[version]
		status := ReplicaStatus{
			Version: version, State: held.state, Replaced: held.replaced, Charge: held.charge,
			Complete: held.file == fileComplete,
		}
		if held.state == stateAssigned {
			d := c.downloads[version]
			status.Order, status.Received, status.Error = d.order, d.getProgress().Written, d.lastError
			if d.failure != nil {
				status.Error = d.failure.Message
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// GetArchiveProof returns the last that a scheduler has sent, or nil.
func (c *Core) GetArchiveProof() *pb.ArchiveProof { return c.archiveProof }
