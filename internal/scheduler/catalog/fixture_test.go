package catalog

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	datasetName = "events"
	formatLines = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
)

// fixture drives a catalog as a leader and its state machine do.
type fixture struct {
	*Catalog
	t       testing.TB
	number  uint64
	elapsed time.Duration
	records []*pb.CatalogRecord
}

// newFixture verifies at the end of the test that a checkpoint and the records each reproduce the catalog.
func newFixture(t testing.TB) *fixture { return newFixtureAtVersion(t, MaxCommandVersion) }

func newFixtureAtVersion(t testing.TB, commandVersion uint32) *fixture {
	f := &fixture{Catalog: New(), t: t}
	initialize := NewInitializeEffect("cluster", nil)
	initialize.GetInitialize().CommandVersion = commandVersion
	f.mustApply(initialize)
	f.createDataset(&pb.Dataset{Name: datasetName})
	t.Cleanup(f.verifyReproduction)
	return f
}

func (f *fixture) applyEffect(effect *pb.CatalogEffect) Outcome {
	outcome := f.Apply(effect, Commit{Number: f.number + 1, Elapsed: f.elapsed, UnixMilliseconds: 1})
	if outcome.TakesNumber {
		f.number++
	}
	// A generation without a decision is published at once, and a decision's with its change.
	if f.HasGenerations() && outcome.Record != nil {
		published := f.LastNumber()
		for change := range f.PendingChanges() {
			if change.IsDecided() {
				published = min(published, generation.GetFirstNumber(change.Generation()-1))
			}
		}
		f.number = max(f.number, published)
	}
	if outcome.Record != nil {
		f.records = append(f.records, outcome.Record)
	}
	return outcome
}

func (f *fixture) mustApply(effect *pb.CatalogEffect) Outcome {
	f.t.Helper()
	outcome := f.applyEffect(effect)
	require.NoError(f.t, outcome.Err)
	return outcome
}

func (f *fixture) createDataset(definition *pb.Dataset) {
	f.t.Helper()
	effect, err := f.ResolveCreateDataset(definition)
	require.NoError(f.t, err)
	f.mustApply(effect)
}

func newDeleteDatasetEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_DeleteDataset{DeleteDataset: &pb.DeleteDataset{Name: datasetName, Author: "admin"}}}
}

func (f *fixture) deleteDataset() {
	f.mustApply(newDeleteDatasetEffect())
	for _, change := range f.pendingChanges.Values() {
		f.mustApply(NewPublishEffect(change.id))
	}
}

func (f *fixture) beginEpoch(lastKnownNumber uint64) {
	f.number = (nodeprotocol.GetEpoch(f.number)+1)<<nodeprotocol.EpochShift - 1
	effect := NewEpochEffect(lastKnownNumber)
	seal := effect.GetBeginEpoch()
	seal.SealId, seal.MinGeneration, seal.StartsLineage = f.number, generation.GetGeneration(f.number+1), lastKnownNumber != 0
	f.mustApply(effect)
}

func (f *fixture) submitRequest(request *pb.ChangeRequest) (*pb.Change, error) {
	resolution, err := f.ResolveChange(request, "pipeline", f.number)
	if err != nil || resolution.Effect == nil {
		return resolution.Change, err
	}
	outcome := f.applyEffect(resolution.Effect)
	return outcome.Change, outcome.Err
}

func (f *fixture) mustSubmit(request *pb.ChangeRequest) *pb.Change {
	f.t.Helper()
	status, err := f.submitRequest(request)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) requireRefusal(request *pb.ChangeRequest, code ErrorCode, text string) *pb.CallOutcome {
	f.t.Helper()
	_, err := f.submitRequest(request)
	require.ErrorContains(f.t, err, text)
	require.Equal(f.t, code, getErrorCode(err))
	return EncodeRefusal(err)
}

func getErrorCode(err error) ErrorCode { return ErrorCode(EncodeRefusal(err).GetErrorCode()) }

func (f *fixture) getStatus(id uint64) *pb.Change {
	f.t.Helper()
	status, err := f.GetChange(id)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) completeChange(id uint64) *pb.Change {
	f.t.Helper()
	if change := f.PendingChange(id); !change.IsZero() {
		if !change.IsDecided() {
			f.mustApply(NewDecideEffect(id))
		}
		f.publishDecisionsUpTo(change.DecidedSequence(), id)
	}
	return f.getStatus(id)
}

// publishDecisionsUpTo publishes the change with lastID. Generations are published in order, so earlier ones precede it.
func (f *fixture) publishDecisionsUpTo(sequence, lastID uint64) {
	f.t.Helper()
	for _, change := range f.listChangesByDecision() {
		if change.id == lastID || f.HasGenerations() && change.IsDecisionInForce() && change.decidedSequence <= sequence {
			f.mustApply(NewPublishEffect(change.id))
		}
	}
}

// publishRequest bases request on the current snapshot, and makes it visible.
func (f *fixture) publishRequest(request *pb.ChangeRequest) *pb.Change {
	f.t.Helper()
	request.BasedOn = new(f.number)
	return f.completeChange(f.mustSubmit(request).GetId())
}

// newChunk returns a chunk whose hashes and URL are derived from label.
func newChunk(label string, start, end int64) *pb.ChunkSpec {
	return &pb.ChunkSpec{
		Start: start, End: end, Url: "s3://bucket/" + label, Size: 100, Format: formatLines,
		Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(label))), Root: fmt.Sprintf("%x", sha256.Sum256([]byte("root of "+label))),
	}
}

func newAddition(chunks ...*pb.ChunkSpec) *pb.ChangeRequest {
	return &pb.ChangeRequest{Dataset: datasetName, Add: chunks}
}

func newDeletion(start, end int64) *pb.ChangeRequest {
	return &pb.ChangeRequest{Dataset: datasetName, Replace: []*pb.KeyRange{{Start: start, End: end}}}
}

// describeVisible lists the visible chunks as NAME@START:END.
func (f *fixture) describeVisible() string {
	var chunks []string
	for version := range f.Dataset(datasetName).IterateVisibleVersions(allKeys.start, allKeys.end) {
		chunks = append(chunks, fmt.Sprintf("%s@%s", GetObjectName(version.URL()), version.getKeys()))
	}
	return strings.Join(chunks, " ")
}

func encodeRecords(checkpoint *Checkpoint, lock sync.Locker) (encoded [][]byte) {
	for record := range checkpoint.Records(lock) {
		data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		encoded = append(encoded, data)
	}
	return encoded
}

func encodeCatalog(c *Catalog) [][]byte {
	checkpoint := c.BeginCheckpoint()
	defer checkpoint.Release()
	return encodeRecords(checkpoint, &sync.Mutex{})
}

func decodeCatalog(encoded [][]byte, limits limits) (*Catalog, error) {
	loader := NewLoader()
	loader.catalog.limits = limits
	for _, data := range encoded {
		record := &pb.CatalogCheckpointRecord{}
		if err := proto.Unmarshal(data, record); err != nil {
			return nil, err
		}
		if err := loader.AddRecord(record); err != nil {
			return nil, err
		}
	}
	return loader.Finish()
}

func (f *fixture) copyCatalog() *Catalog {
	f.t.Helper()
	loaded, err := decodeCatalog(encodeCatalog(f.Catalog), f.limits)
	require.NoError(f.t, err)
	return loaded
}

func (f *fixture) verifyReproduction() {
	require.NoError(f.t, f.CheckInvariants())
	replayed := New()
	replayed.limits = f.limits
	for _, record := range f.records {
		require.NoError(f.t, replayed.Replay(record))
	}
	expected := encodeCatalog(f.Catalog)
	require.Equal(f.t, expected, encodeCatalog(replayed), "the records must reproduce the catalog")
	require.Equal(f.t, expected, encodeCatalog(f.copyCatalog()), "a checkpoint must reproduce the catalog")
}
