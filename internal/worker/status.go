package worker

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Status is a worker's own view of itself.
type Status struct {
	Name      string `json:"name"`
	Operator  string `json:"operator"`
	Address   string `json:"address"`
	Site      string `json:"site"`
	Provider  string `json:"provider"`
	ClusterID string `json:"cluster_id"`
	// Relays are the gateways through which it serves, and RelayReason says why Address is not enough.
	Relays      []string `json:"relays,omitempty"`
	RelayReason string   `json:"relay_reason,omitempty"`
	Limits
	// UsableCapacity is below Capacity if the file system cannot hold that.
	UsableCapacity int64 `json:"usable_capacity"`
	// Warnings say where the worker differs from its flags.
	Warnings []string `json:"warnings,omitempty"`
	// UsedBytes counts downloads in progress at their full size.
	UsedBytes int64 `json:"used_bytes"`
	// Applied is the number of the assignment in force, or zero.
	Applied   uint64 `json:"applied"`
	InContact bool   `json:"in_contact"`
	// Problem says why the worker is not ready, and is empty if it is.
	Problem   string `json:"problem"`
	DiskError string `json:"disk_error"`
	Leaving   bool   `json:"leaving"`
	Draining  bool   `json:"draining"`
	// DrainedByAdministrator means that only `node undrain` ends the drain.
	DrainedByAdministrator bool `json:"drained_by_administrator"`
	// SafeToSwitchOff means that the cluster drains the worker and has no record
	// of a replica on it.
	SafeToSwitchOff bool `json:"safe_to_switch_off"`
	// EntryCount is the number of replicas in the assignment.
	EntryCount    int `json:"entry_count"`
	DownloadCount int `json:"download_count"`
	FailureCount  int `json:"failure_count"`
	// Usage and Replicas are set only on request.
	Usage    *Usage    `json:"usage,omitempty"`
	Replicas []Replica `json:"replicas,omitempty"`
}

// Replica is a version that the worker holds or is assigned.
type Replica struct {
	Version uint64 `json:"version"`
	// Dataset and Range are empty unless a scheduler has described the version.
	Dataset string    `json:"dataset,omitempty"`
	Range   *KeyRange `json:"range,omitempty"`
	// State is the replica state in lower case, or "unassigned".
	State    string `json:"state"`
	Size     int64  `json:"size"`
	Complete bool   `json:"complete"`
	// Received is the progress of a download.
	Received int64 `json:"received,omitempty"`
	// Explanation says why the worker has the replica.
	Explanation string `json:"explanation"`
	Error       string `json:"error,omitempty"`
}

// KeyRange is the half-open range [Start, End).
type KeyRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

func (w *worker) getStatus(listReplicas bool) *Status {
	limits, identity := w.state.getState().Limits, w.credentials.Identity()
	var replicas []workercore.ReplicaStatus
	w.mutex.Lock()
	core := w.core.GetStatus()
	problem := describeProblem(core, w.getStreamError())
	capacityWarning := w.describeCapacity()
	if listReplicas {
		replicas = w.core.ListReplicas()
	}
	w.mutex.Unlock()
	status := &Status{
		Name: identity.Name, Operator: identity.Operator, Address: core.Spec.Address, Site: core.Spec.Site,
		Provider: core.Spec.Provider, ClusterID: core.ClusterID,
		Limits: limits, UsedBytes: core.UsedBytes + core.SharedMetadataBytes, Applied: core.Applied, InContact: core.InContact, Problem: problem,
		Leaving: core.Leaving, Draining: core.Worker.GetDraining(), SafeToSwitchOff: isDrained(core),
		DrainedByAdministrator: isDrainedByAdministrator(core), DiskError: core.DiskError,
		EntryCount: core.EntryCount, DownloadCount: core.DownloadCount, FailureCount: core.FailureCount,
	}
	if status.UsableCapacity = core.Spec.Capacity; capacityWarning != "" {
		status.Warnings = append(status.Warnings, capacityWarning)
	}
	if route := w.route.Load(); len(route.GetRelays()) > 0 {
		status.Relays, status.RelayReason = listRelayNames(route), route.GetReason()
	}
	if core.Worker.GetProbeError() != "" && core.InContact && core.DiskError == "" {
		status.Problem += w.describeMissingTunnels()
	}
	for _, replica := range replicas {
		status.Replicas = append(status.Replicas, describeReplica(replica))
	}
	return status
}

// addKeyRanges asks a scheduler for each replica's dataset and range, which the
// worker does not keep after a download.
func (w *worker) addKeyRanges(ctx context.Context, replicas []Replica) {
	for batch := range slices.Chunk(replicas, nodeprotocol.MaxReportEntries) {
		byVersion := map[uint64]*Replica{}
		for index := range batch {
			byVersion[batch[index].Version] = &batch[index]
		}
		response, err := w.schedulers.FindVersionsByID(ctx, slices.Collect(maps.Keys(byVersion)))
		if err != nil {
			w.logger.Warn("cannot look up the datasets and ranges for the status", "error", err)
			return
		}
		for _, found := range response.Versions {
			if replica, chunk := byVersion[found.Version], found.Order.GetChunk(); replica != nil && chunk != nil {
				replica.Dataset, replica.Range = found.Order.Dataset, &KeyRange{Start: chunk.Start, End: chunk.End}
			}
		}
	}
}

func isDrainedByAdministrator(core workercore.Status) bool {
	return core.Worker.GetDraining() && !core.Worker.GetDrainIsVoluntary()
}

// isDrained is false for a voluntary drain that is about to end. The schedulers do not wait
// for the deletions of a quarantined worker.
func isDrained(core workercore.Status) bool {
	isLasting := core.Leaving && core.Worker.GetDraining() || isDrainedByAdministrator(core)
	hasAllRecords := core.Worker.GetReconciled() ||
		nodeprotocol.AreRecordsCompleteWithoutInventory(core.Worker, core.Epoch)
	remainingCount := core.EntryCount
	if core.Worker.GetQuarantineReason() != "" {
		remainingCount -= core.DeletionCount
	}
	return core.InContact && hasAllRecords && isLasting && remainingCount == 0
}

func describeProblem(core workercore.Status, streamError error) string {
	switch {
	case core.DiskError != "":
		return "the disk has failed, so this worker gets no chunks until it works again: " + core.DiskError
	case core.Session == 0:
		return "the scheduler has ended this worker's session: another process has registered under its name, or its record was removed"
	case !core.InContact && streamError != nil:
		return "no contact with a scheduler: " + streamError.Error()
	case !core.InContact:
		return startingProblem
	case core.Worker.GetProbeError() != "" && nodeprotocol.IsRelayedAddress(core.Spec.Address):
		return awaitingRelayProblem
	case core.Worker.GetProbeError() != "":
		return "the schedulers cannot reach the advertised address " + core.Spec.Address +
			", so this worker gets no chunks until a relay works; check --advertise-address and the firewall: " + core.Worker.GetProbeError()
	case !core.Worker.GetReconciled() || !core.Worker.GetReachable():
		return startingProblem
	}
	return ""
}

const startingProblem = "registering with the scheduler"

var downloadReasons = map[pb.Reason]string{
	pb.Reason_REASON_UNAVAILABLE:  "to restore a chunk that has no reachable copy",
	pb.Reason_REASON_LAST_COPY:    "to repair a chunk that has one copy left",
	pb.Reason_REASON_REPAIR:       "to replace a lost replica",
	pb.Reason_REASON_CHANGE:       "for a change",
	pb.Reason_REASON_APPENDS:      "for a backlog of appends",
	pb.Reason_REASON_LARGE_CHANGE: "for a large change",
	pb.Reason_REASON_DRAIN:        "to drain another worker",
	pb.Reason_REASON_HOT:          "as an extra replica of a hot chunk",
	pb.Reason_REASON_BULK_CHANGE:  "for a bulk change",
	pb.Reason_REASON_BALANCE:      "to balance disk use",
}

func describeReplica(replica workercore.ReplicaStatus) Replica {
	described := Replica{
		Version: replica.Version, Size: replica.Charge, Complete: replica.Complete, Received: replica.Received, Error: replica.Error,
		State: enumname.Format(replica.State),
	}
	switch replica.State {
	case pb.ReplicaState_REPLICA_STATE_ASSIGNED:
		described.Size = replica.Order.Chunk.Size
		described.Explanation = strings.TrimSpace("assigned " + downloadReasons[replica.Order.Reason])
	case pb.ReplicaState_REPLICA_STATE_CANCELLING:
		described.Explanation = "the download was withdrawn"
	case pb.ReplicaState_REPLICA_STATE_CONFIRMED:
		described.Explanation = "verified, and waiting to be listed"
	case pb.ReplicaState_REPLICA_STATE_LISTED:
		described.Explanation = "gateways read it from this worker"
	case pb.ReplicaState_REPLICA_STATE_RETIRED:
		described.Explanation = "no longer listed, and kept for queries on older snapshots"
		if replica.Replaced {
			described.Explanation = "replaced, and kept for queries on older snapshots"
		}
	case pb.ReplicaState_REPLICA_STATE_DROPPING:
		described.Explanation = "to be deleted once its reads have ended"
	default:
		described.State, described.Explanation = "unassigned", "kept until the scheduler decides on it"
	}
	return described
}

// getStreamError prefers a refusal by either side to a mere loss of contact.
func (w *worker) getStreamError() error {
	switch err := w.stream.Err(); {
	case errors.Is(err, controlstream.ErrRefused), w.streamError == nil:
		return err
	case errors.Is(w.streamError, workercore.ErrContactTimeout):
		return cmp.Or(err, w.streamError)
	}
	return w.streamError
}
