package frozen

import (
	"iter"
	"slices"
	"sync"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file reads a checkpoint's versions without allocating. An allocation under
// the lock would have to assist the garbage collector, and so delay Apply.

// encodeBatchSize is the number of versions read for each acquisition of the lock.
const encodeBatchSize = 512

// versionBatch holds copies of versions. Their replicas are slices of replicas.
type versionBatch struct {
	versions []Version
	replicas []Replica
}

func (c *Checkpoint) preserveVersion(version *Version) {
	if c.preserved[version] == nil {
		original := *version
		original.Replicas = slices.Clone(version.Replicas)
		c.preserved[version] = &original
	}
}

// readVersions replaces the batch by the next versions with IDs from first on.
func (c *Checkpoint) readVersions(lock sync.Locker, first uint64, batch *versionBatch) {
	batch.versions, batch.replicas = batch.versions[:0], batch.replicas[:0]
	lock.Lock()
	defer lock.Unlock()
	c.versions.Ascend(first, func(_ uint64, version *Version) bool {
		if original := c.preserved[version]; original != nil {
			version = original
		}
		copied, offset := *version, len(batch.replicas)
		batch.replicas = append(batch.replicas, version.Replicas...)
		copied.Replicas = batch.replicas[offset:]
		batch.versions = append(batch.versions, copied)
		return len(batch.versions) < encodeBatchSize
	})
}

// iterateVersionRecords yields one record repeatedly, with the contents of each version.
func (c *Checkpoint) iterateVersionRecords(lock sync.Locker, isBackup bool) iter.Seq[*pb.CheckpointRecord] {
	return func(yield func(*pb.CheckpointRecord) bool) {
		var batch versionBatch
		contents := &pb.VersionRecord{}
		record := &pb.CheckpointRecord{Record: &pb.CheckpointRecord_Version{Version: contents}}
		for c.readVersions(lock, 0, &batch); len(batch.versions) > 0; c.readVersions(lock, batch.versions[len(batch.versions)-1].ID+1, &batch) {
			for i := range batch.versions {
				version := &batch.versions[i]
				if isBackup {
					// Listed URLs of a replaced version stay valid through a restore.
					if version.Phase == Expired || version.Phase == Replaced && c.commandVersion < 3 {
						continue
					}
					version.Replicas = nil
				}
				if version.fillRecord(contents); !yield(record) {
					return
				}
			}
		}
	}
}

// fillRecord reuses the record's replicas. Of workers and datasets it reads only
// fields that never change, so on a copy it needs no lock.
func (v *Version) fillRecord(record *pb.VersionRecord) {
	*record = pb.VersionRecord{
		Id: v.ID, Start: v.Start, End: v.End, Size: v.Size, Url: v.URL, Sha256: v.SHA256[:], Format: v.declaredFormat,
		Patch: v.Patch.toProto(), ObjectState: v.Object,
		Phase: uint32(v.Phase), VisibleFrom: v.VisibleFrom, ReplacedAt: v.ReplacedAt, ExtraReplicas: uint32(v.ExtraReplicas),
		Replicas: slices.Grow(record.Replicas[:0], len(v.Replicas))[:len(v.Replicas)],
	}
	if v.HasRoot() {
		record.Root = v.Root[:]
	}
	if v.Format != v.declaredFormat {
		record.ResolvedFormat = v.Format
	}
	if v.Dataset != nil {
		record.Dataset = v.Dataset.Name
	}
	for i, replica := range v.Replicas {
		if record.Replicas[i] == nil {
			record.Replicas[i] = &pb.ReplicaRecord{}
		}
		*record.Replicas[i] = pb.ReplicaRecord{
			Worker: replica.Worker.ID, State: replica.State, Reason: replica.Reason, Since: replica.Since, SourceWorker: replica.Source,
			SizeDifference: replica.sizeDifference, FormerState: replica.FormerState, Link: replica.isLink,
		}
	}
}
