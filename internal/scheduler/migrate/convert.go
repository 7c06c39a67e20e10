package migrate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// conversionPrefix, followed by a Digest, is the conversion entry: a command with command_version 4
// and 32 bytes in field 130. Every earlier release stops at that unknown field.
var conversionPrefix = []byte{0x70, 4, 0x92, 0x08, sha256.Size}

// Digest covers every record of a converted state.
type Digest [sha256.Size]byte

// BuildConversionEntry returns the log entry that converts a state whose trial gave digest.
func BuildConversionEntry(digest Digest) []byte { return slices.Concat(conversionPrefix, digest[:]) }

// RunTrial converts the view and discards the result. The caller does not hold lock, which excludes Machine.Apply.
func (c Checkpoint) RunTrial(lock sync.Locker) (Digest, error) {
	_, digest, err := c.convert(lock)
	return digest, err
}

// converter turns the records of command version 3 into those of a checkpoint. It keeps
// the small ones, and reads those of the versions once for each use.
type converter struct {
	records iter.Seq[*frozenpb.CheckpointRecord]
	header  *frozenpb.CheckpointHeader
	// number is the one that the conversion takes. A backup keeps its own, because the next belongs to its lost history.
	number   uint64
	isBackup bool

	workers []*frozenpb.WorkerRecord
	// datasets has, for each name, the deleted datasets with other key fields and then the current one.
	datasets map[string][]datasetRecord
	pending  pendingChanges
	history  history

	catalogLoader *catalog.Loader
	digest        hash.Hash
	buffer        []byte
	// err is the first failure.
	err error
}

func (c Checkpoint) convert(lock sync.Locker) (state *placement.State, digest Digest, err error) {
	converter := &converter{isBackup: c.isBackup, catalogLoader: catalog.NewLoader(), digest: sha256.New()}
	if converter.records, err = c.IterateVersion3Records(lock); err == nil {
		state, err = converter.buildState()
	}
	if err != nil {
		return nil, digest, fmt.Errorf("convert the state of an earlier release: %w", err)
	}
	return state, Digest(converter.digest.Sum(nil)), nil
}

func (c *converter) buildState() (*placement.State, error) {
	for record := range c.records {
		switch {
		case record.GetHeader() != nil:
			c.header = record.GetHeader()
		case record.GetWorker() != nil:
			c.workers = append(c.workers, record.GetWorker())
		case record.GetPendingChange() != nil:
			c.pending.records = append(c.pending.records, record.GetPendingChange())
		default:
			c.history.collectRecord(record)
		}
	}
	if c.number = c.header.GetNumber(); !c.isBackup {
		c.number++
	}
	c.pending.mergeChains(c.header.GetLastChange())
	c.addCatalogHeader()
	c.addVersions()
	c.addPendingChanges()
	c.addHistory()
	if c.err != nil {
		return nil, c.err
	}
	converted, err := c.catalogLoader.Finish()
	if err != nil {
		return nil, err
	}
	return c.buildPlacement(converted)
}

func (c *converter) iterateVersions(yield func(*frozenpb.VersionRecord) bool) {
	for record := range c.records {
		version := record.GetVersion()
		if version != nil && !yield(version) || version == nil && record.GetHeader() == nil && record.GetWorker() == nil {
			return
		}
	}
}

func (c *converter) recordError(err error) { c.err = cmp.Or(c.err, err) }

func (c *converter) hashRecord(record proto.Message) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(c.buffer[:0], record)
	c.recordError(err)
	c.buffer = encoded
	c.digest.Write(encoded)
}

func (c *converter) addCatalogRecord(record *pb.CatalogCheckpointRecord) {
	c.hashRecord(record)
	c.recordError(c.catalogLoader.AddRecord(record))
}

// copyMessage fills target from a frozen message that has the same field numbers. It drops the deleted fields.
func copyMessage[Target proto.Message](c *converter, source proto.Message, target Target) Target {
	encoded, err := proto.Marshal(source)
	c.recordError(errors.Join(err, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, target)))
	return target
}

func (c *converter) buildPlacement(converted *catalog.Catalog) (*placement.State, error) {
	loader := placement.NewLoader(converted)
	addRecord := func(record *pb.CheckpointRecord) {
		c.hashRecord(record)
		c.recordError(loader.Add(record))
	}
	header := copyMessage(c, c.header, &pb.CheckpointHeader{})
	header.Number, header.StartedChanges = c.number, c.pending.startedIDs
	addRecord(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Header{Header: header}})
	for _, worker := range c.workers {
		addRecord(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Worker{Worker: copyMessage(c, worker, &pb.WorkerRecord{})}})
	}
	for version := range c.iterateVersions {
		if record := c.convertPlacement(version); record.GetExpired() == nil || len(record.GetReplicas()) > 0 {
			addRecord(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Placement{Placement: record}})
		}
	}
	if c.err != nil {
		return nil, c.err
	}
	return loader.Finish()
}

func (c *converter) convertPlacement(version *frozenpb.VersionRecord) *pb.PlacementRecord {
	record := &pb.PlacementRecord{Version: version.GetId(), ExtraReplicas: version.GetExtraReplicas()}
	if c.isExpired(version) {
		record.Expired = c.convertVersion(version)
	}
	for _, stored := range version.GetReplicas() {
		replica := &pb.ReplicaRecord{
			Worker: stored.GetWorker(), State: pb.ReplicaState(stored.GetState()), Reason: pb.Reason(stored.GetReason()),
			Since: stored.GetSince(), SourceWorker: stored.GetSourceWorker(), SizeDifference: stored.GetSizeDifference(),
		}
		switch isWithdrawn := c.pending.isWithdrawn[version.GetId()]; {
		case isWithdrawn && replica.State == placement.Assigned:
			replica.State, replica.Since, replica.SourceWorker = placement.Cancelling, c.number, 0
		case isWithdrawn && replica.State == placement.Confirmed:
			replica.State, replica.Since = placement.Retired, c.number
		}
		record.Replicas = append(record.Replicas, replica)
		// A link was assigned only if no worker had to read the object.
		record.SchedulerChecksObject = record.SchedulerChecksObject || stored.GetLink()
	}
	return record
}
