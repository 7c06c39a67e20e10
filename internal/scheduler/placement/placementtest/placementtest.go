// Package placementtest builds scheduler states for tests, through real commands.
package placementtest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// DatasetName is the dataset of a new Fixture, whose floor is 3.
const DatasetName = "events"

// createdAt is the time of the anchor that all fixtures share.
var createdAt = time.Now()

// Fixture applies commands to a state, and checks its invariants after each.
type Fixture struct {
	*placement.State
	T    require.TestingT
	Term uint64
	// ExpiredNumber is passed with every cycle.
	ExpiredNumber uint64
	// IsArchiveDown keeps cycles from reporting further records as archived.
	IsArchiveDown bool
	// OnApply, if set, sees every command and its result.
	OnApply func(*pb.Command, *placement.Result)

	chunkCount, sessionCount uint64
}

// New returns an initialized state with one empty dataset. onApply may be nil.
func New(t require.TestingT, onApply func(*pb.Command, *placement.Result)) *Fixture {
	return NewAtVersion(t, catalog.MaxCommandVersion, onApply)
}

// NewAtVersion is New for a state of commandVersion.
func NewAtVersion(t require.TestingT, commandVersion uint32, onApply func(*pb.Command, *placement.Result)) *Fixture {
	f := &Fixture{State: placement.New(), T: t, Term: 1, OnApply: onApply}
	f.MustRun(&pb.Command{CommandVersion: commandVersion, UnixMilliseconds: createdAt.UnixMilli(), Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: "cluster", Settings: settings.Default().ToProto()}}})
	f.CreateDataset(&pb.Dataset{Name: DatasetName})
	return f
}

// Run applies a command.
func (f *Fixture) Run(command *pb.Command) *placement.Result {
	result := f.Apply(f.Term, command)
	require.NoError(f.T, f.CheckInvariants())
	if f.OnApply != nil {
		f.OnApply(command, result)
	}
	return result
}

// MustRun applies a command that must be accepted.
func (f *Fixture) MustRun(command *pb.Command) *placement.Result {
	result := f.Run(command)
	require.NoError(f.T, result.Err)
	return result
}

// RunEffect applies an effect.
func (f *Fixture) RunEffect(effect *pb.CatalogEffect) catalog.Outcome {
	var result *placement.Result
	for _, command := range placement.BuildEffectCommands([]*pb.CatalogEffect{effect}, 1) {
		result = f.MustRun(command)
	}
	return result.Effects[0]
}

// MustRunEffect applies an effect that must be accepted.
func (f *Fixture) MustRunEffect(effect *pb.CatalogEffect) {
	require.NoError(f.T, f.RunEffect(effect).Err)
}

// CreateDataset creates a dataset, and reports that as archived.
func (f *Fixture) CreateDataset(definition *pb.Dataset) {
	f.MustRunEffect(NewDatasetCommand(definition).GetEffects().GetEffects()[0])
	f.MustRun(&pb.Command{ArchivedSequence: f.GetArchivedSequence()})
}

// SetFloor changes the replica floor of the fixture's dataset.
func (f *Fixture) SetFloor(replicaCount uint32) {
	effect, err := f.Catalog().ResolveUpdateDataset(&pb.Dataset{Name: DatasetName, Replicas: replicaCount})
	require.NoError(f.T, err)
	f.MustRunEffect(effect)
}

// GetArchivedSequence returns the last record of an archive without delay, unless IsArchiveDown.
func (f *Fixture) GetArchivedSequence() uint64 {
	if f.IsArchiveDown {
		return f.ArchivedSequence()
	}
	return f.Catalog().Sequence()
}

// TryCycle applies operations, and reports whether none was skipped.
func (f *Fixture) TryCycle(operations ...*pb.Operation) bool {
	cycle := &pb.Cycle{Term: f.Term, Base: f.Number(), ExpiredNumber: f.ExpiredNumber, Operations: operations}
	return len(f.MustRun(&pb.Command{ArchivedSequence: f.GetArchivedSequence(), Command: &pb.Command_Cycle{Cycle: cycle}}).Skipped) == 0
}

// RunCycle applies operations that must all take effect.
func (f *Fixture) RunCycle(operations ...*pb.Operation) {
	require.True(f.T, f.TryCycle(operations...), "skipped some of %v", operations)
}

// NewOperation returns an operation on a replica or, without a version, on a
// worker, as of the worker's current incarnation and the current number.
func (f *Fixture) NewOperation(kind pb.OperationKind, version placement.Version, worker placement.Worker) *pb.Operation {
	operation := &pb.Operation{Kind: kind, Worker: worker.ID(), Incarnation: worker.Incarnation(), Applied: f.Number(), Reason: pb.Reason_REASON_REPAIR}
	if !version.IsZero() {
		operation.Version, operation.Amount = version.ID(), version.Size()
	}
	return operation
}

// Register starts a new incarnation, whose budget is 100 bytes per second.
func (f *Fixture) Register(name, operator string, capacity int64) placement.Worker {
	f.sessionCount++
	spec := &pb.WorkerSpec{Address: name + ":1", Capacity: capacity, DownloadBudget: 100, FeatureLevel: nodeprotocol.FeatureLevel}
	f.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Operator: operator, Session: f.sessionCount, Spec: spec}})
	return f.WorkerByName(name)
}

// Connect makes a registered worker alive, reachable and reconciled.
func (f *Fixture) Connect(worker placement.Worker) placement.Worker {
	f.SetLiveness(worker, placement.Alive)
	f.RunCycle(f.NewOperation(placement.OpRecordProbe, placement.Version{}, worker), f.NewOperation(placement.OpReconcileWorker, placement.Version{}, worker))
	return worker
}

// AddWorkers connects new workers, each of its own operator.
func (f *Fixture) AddWorkers(count int, capacity int64) []placement.Worker {
	workers := make([]placement.Worker, count)
	for i := range workers {
		name := fmt.Sprintf("worker-%d", f.sessionCount)
		workers[i] = f.Connect(f.Register(name, "operator-of-"+name, capacity))
	}
	return workers
}

// SetLiveness commits a verdict, if it is new.
func (f *Fixture) SetLiveness(worker placement.Worker, liveness pb.Liveness) {
	f.TryCycle(&pb.Operation{Kind: placement.OpSetLiveness, Worker: worker.ID(), Liveness: liveness})
}

// SetSetting changes one cluster setting.
func (f *Fixture) SetSetting(key, value string) {
	f.MustRunEffect(catalog.NewSettingsEffect(map[string]string{key: value}))
}

// AdvanceWatermark commits a barrier with the current number as the watermark.
func (f *Fixture) AdvanceWatermark() {
	f.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{Watermark: f.Number()}}})
}

// NewChunk describes an object that no other chunk has.
func (f *Fixture) NewChunk(start, end, size int64) *pb.ChunkSpec {
	f.chunkCount++
	digest := fmt.Sprintf("%064x", f.chunkCount)
	return &pb.ChunkSpec{
		Start: start, End: end, Size: size, Url: fmt.Sprintf("http://origin.test/%d", f.chunkCount),
		Sha256: digest, Root: digest, Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES,
	}
}

// NewChunkWithParts is like NewChunk, with partCount parts. It enables parts in the state.
func (f *Fixture) NewChunkWithParts(start, end, size int64, partCount int) *pb.ChunkSpec {
	if !f.Catalog().ArePartsEnabled() {
		f.RunCycle(&pb.Operation{Kind: placement.OpEnableParts})
	}
	return AddParts(f.NewChunk(start, end, size), partCount)
}

// AddParts describes equal parts of a chunk, and returns it. JSON Lines needs a key for each part.
func AddParts(chunk *pb.ChunkSpec, partCount int) *pb.ChunkSpec {
	for index := range partCount {
		getBounds := func(length int64) (int64, int64) {
			return parts.GetBoundary(length, partCount, index), parts.GetBoundary(length, partCount, index+1)
		}
		digest := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, chunk.GetSha256(), index)))
		offset, endOffset := getBounds(chunk.GetSize())
		part := &pb.ChunkPart{Size: endOffset - offset, Sha256: digest, Root: digest}
		if start, end := getBounds(chunk.GetEnd() - chunk.GetStart()); chunk.GetFormat() == pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES {
			part.Keys = &pb.KeyRange{Start: chunk.GetStart() + start, End: chunk.GetStart() + end}
		}
		chunk.Parts = append(chunk.Parts, part)
	}
	chunk.PartsDigest = parts.ComputeDigest(chunk)
	return chunk
}

// Submit submits one request to the fixture's dataset.
func (f *Fixture) Submit(request *pb.ChangeRequest) (*pb.Change, error) {
	request.Dataset = DatasetName
	resolution, err := f.Catalog().ResolveChange(request, "publisher", f.Number())
	if err != nil || resolution.Effect == nil {
		return resolution.Change, err
	}
	outcome := f.RunEffect(resolution.Effect)
	return outcome.Change, outcome.Err
}

// Put submits a change that adds the chunks, and returns it while it is pending.
func (f *Fixture) Put(chunks ...*pb.ChunkSpec) placement.Change {
	status, err := f.Submit(&pb.ChangeRequest{Add: chunks, AllowShrink: true, BasedOn: new(f.Number())})
	require.NoError(f.T, err)
	return f.PendingChange(status.GetId())
}

// Start starts a change unless it is started.
func (f *Fixture) Start(change placement.Change) {
	f.TryCycle(&pb.Operation{Kind: placement.OpStartChange, Change: change.ID()})
}

// Place assigns and confirms replicas.
func (f *Fixture) Place(version placement.Version, workers ...placement.Worker) {
	for _, worker := range workers {
		f.RunCycle(f.NewOperation(placement.OpAssign, version, worker))
		f.RunCycle(f.NewOperation(placement.OpRecordComplete, version, worker))
	}
}

// TryPublish decides the change, and reports whether it became visible.
func (f *Fixture) TryPublish(change placement.Change) bool {
	f.TryCycle(&pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
	return f.TryCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
}

// AddVisible makes a new version visible on the workers.
func (f *Fixture) AddVisible(start, end, size int64, workers ...placement.Worker) placement.Version {
	change := f.Put(f.NewChunk(start, end, size))
	version := change.Adds()[0]
	f.Start(change)
	f.Place(version, workers...)
	require.True(f.T, f.TryPublish(change))
	return version
}

// GetReplicaState returns the state of the worker's record, or placement.Gone.
func GetReplicaState(version placement.Version, worker placement.Worker) pb.ReplicaState {
	if replica := version.FindReplica(worker); !replica.IsZero() {
		return replica.State()
	}
	return placement.Gone
}

// NewDatasetCommand returns the command that creates a dataset. It panics on an invalid definition.
func NewDatasetCommand(definition *pb.Dataset) *pb.Command {
	effect, err := catalog.New().ResolveCreateDataset(definition)
	if err != nil {
		panic(err)
	}
	return placement.NewEffectCommand(effect)
}

// NewSubmitCommand resolves valid, new requests that are based on the current snapshot.
func NewSubmitCommand(t require.TestingT, current *placement.State, requests ...*pb.ChangeRequest) *pb.Command {
	var effects []*pb.CatalogEffect
	for _, request := range requests {
		// A real call waits for the publication of the dataset's creation.
		number := current.Number()
		if dataset := current.Dataset(request.GetDataset()); !dataset.IsZero() {
			number = max(number, dataset.CreatedAt())
		}
		request.BasedOn = new(number)
		resolution, err := current.Catalog().ResolveChange(request, "publisher", number)
		require.NoError(t, err)
		effects = append(effects, resolution.Effect)
	}
	return placement.NewEffectCommand(effects...)
}

// NewVisibleState returns a state without workers, in which each key below chunkCount is a visible chunk.
func NewVisibleState(t require.TestingT, chunkCount int64) *placement.State {
	loader := catalog.NewLoader()
	header := &pb.CatalogHeader{ClusterId: "cluster", LastNumber: 1, LastVersion: uint64(chunkCount), LastDataset: 1, Settings: settings.Default().ToProto()}
	require.NoError(t, loader.AddRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Header{Header: header}}))
	dataset := &pb.CatalogDataset{Id: 1, Definition: &pb.Dataset{Name: DatasetName, Replicas: 3, Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES}}
	require.NoError(t, loader.AddRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Dataset{Dataset: dataset}}))
	for key := range chunkCount {
		digest := sha256.Sum256(fmt.Append(nil, key))
		require.NoError(t, loader.AddRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Version{Version: &pb.CatalogVersion{
			Id: uint64(key + 1), Dataset: 1, Start: key, End: key + 1, Size: 1, Url: fmt.Sprintf("http://origin.test/%x", digest), Sha256: digest[:], Root: digest[:],
			Format: dataset.Definition.Format, Phase: uint32(catalog.Visible), VisibleFrom: 1, Stamp: 1,
		}}}))
	}
	stored, err := loader.Finish()
	require.NoError(t, err)
	return placement.NewFromCatalog(stored)
}
