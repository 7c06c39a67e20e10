package catalog_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file describes a recorded log. testdata/record-logs compiles it into the release too.

// releasedLog has inputs, and the results that a release gave for them.
type releasedLog struct {
	// IsCatalogOnly means that each input is a pb.CatalogRecord whose effect the catalog applies or refuses.
	// Otherwise each is a pb.Command.
	IsCatalogOnly bool
	// LimitDivisor is the argument of DivideEveryLimit.
	LimitDivisor int
	// Checkpoint, or a backup if IsCatalogOnly, precedes the first step.
	Checkpoint []byte
	Steps      []releasedStep
	// Backup and Records are the archive of the steps.
	Backup  []byte
	Records [][]byte
	// RecoveredDigests are those of the states that recoveries build at the end: from the archive, from it as a backup, and from the disk.
	RecoveredDigests []uint64
}

type releasedStep struct {
	Term  uint64
	Input []byte
	// ResultDigest covers the step's outcomes, and StateDigest every record of a checkpoint after it.
	ResultDigest, StateDigest uint64
}

// logRunner applies steps. Its state is nil if it has only a catalog.
type logRunner struct {
	state   *placement.State
	catalog *catalog.Catalog
	records []*pb.CatalogRecord
}

func loadRunner(log *releasedLog, encoded []byte) (r *logRunner, err error) {
	r = &logRunner{}
	if log.IsCatalogOnly {
		r.catalog, err = checkpoint.DecodeCatalog(bytes.NewReader(encoded))
	} else if r.state, err = checkpoint.Decode(bytes.NewReader(encoded)); err == nil {
		r.catalog = r.state.Catalog()
	}
	if err == nil {
		r.catalog.DivideEveryLimit(log.LimitDivisor)
	}
	return r, err
}

// applyStep returns step with the digests of this build.
func (r *logRunner) applyStep(step releasedStep) (releasedStep, error) {
	results := newDigest()
	if r.state == nil {
		input := &pb.CatalogRecord{}
		if err := proto.Unmarshal(step.Input, input); err != nil {
			return step, err
		}
		outcome := r.catalog.Apply(input.GetEffect(), catalog.Commit{
			Number: input.GetNumber(), Elapsed: time.Duration(input.GetElapsedNanoseconds()), UnixMilliseconds: input.GetUnixMilliseconds(),
		})
		results.addOutcome(outcome)
		if outcome.Record != nil {
			r.records = append(r.records, outcome.Record)
		}
	} else {
		command, err := placement.DecodeCommand(step.Input)
		if err != nil {
			return step, err
		}
		result := r.state.Apply(step.Term, command)
		results.addResult(result)
		r.records = append(r.records, result.Records...)
	}
	step.ResultDigest, step.StateDigest = results.getValue(), r.computeStateDigest()
	return step, nil
}

func (r *logRunner) computeStateDigest() uint64 {
	records := newDigest()
	catalogView := r.catalog.BeginCheckpoint()
	defer catalogView.Release()
	for record := range catalogView.Records(new(sync.Mutex)) {
		addMessages(records, record)
	}
	if r.state != nil {
		view := r.state.BeginCheckpoint()
		defer view.Release()
		for record := range view.Records(new(sync.Mutex)) {
			addMessages(records, record)
		}
	}
	return records.getValue()
}

// replayArchive returns the catalog that a recovery reads.
func (log *releasedLog) replayArchive() (*catalog.Catalog, error) {
	archived, err := checkpoint.DecodeCatalog(bytes.NewReader(log.Backup))
	if err != nil {
		return nil, err
	}
	archived.DivideEveryLimit(log.LimitDivisor)
	for _, encoded := range log.Records {
		record := &pb.CatalogRecord{}
		if err := proto.Unmarshal(encoded, record); err != nil {
			return nil, err
		}
		if err := archived.Replay(record); err != nil {
			return nil, err
		}
	}
	return archived, nil
}

// computeRecoveredDigests takes the runner after the last step, and uses it up.
func (log *releasedLog) computeRecoveredDigests(r *logRunner) (digests []uint64, err error) {
	recoverState := func(state *placement.State, lastKnownNumber uint64) {
		// A refusal leaves a state that differs too.
		_ = state.BeginEpoch(
			catalog.NewEpochEffect(lastKnownNumber).GetBeginEpoch(),
			(nodeprotocol.GetEpoch(state.Number())+1)<<nodeprotocol.EpochShift,
		)
		digests = append(digests, (&logRunner{state: state, catalog: state.Catalog()}).computeStateDigest())
	}
	for _, lastKnownNumber := range []uint64{0, r.catalog.LastNumber()} {
		archived, err := log.replayArchive()
		if err != nil {
			return nil, err
		}
		recoverState(placement.NewFromCatalog(archived), lastKnownNumber)
	}
	if r.state != nil {
		recoverState(r.state, 0)
	}
	return digests, nil
}

// digest covers everything but the text of a refusal, which no rule reads.
type digest struct{ hash.Hash }

func newDigest() digest { return digest{sha256.New()} }

func (d digest) getValue() uint64 { return binary.BigEndian.Uint64(d.Sum(nil)) }

func (d digest) addOutcome(outcome catalog.Outcome) {
	if outcome.Err == nil {
		fmt.Fprintln(d, outcome.Claim)
	}
	fmt.Fprintln(d, outcome.Err != nil, outcome.TakesNumber, outcome.IsRepeated)
	addMessages(d, catalog.EncodeRefusal(outcome.Err))
	addMessages(d, outcome.Record)
	addMessages(d, outcome.Change)
	addMessages(d, outcome.Objects...)
}

func (d digest) addResult(result *placement.Result) {
	d.addOutcome(catalog.Outcome{Err: result.Err})
	for _, outcome := range result.Effects {
		d.addOutcome(outcome)
	}
	addMessages(d, result.Records...)
	addMessages(d, result.Skipped...)
	fmt.Fprintln(d, result.Delta.GetNumber(), result.RoutingChange, result.ReplacesRouting, result.SettingsChanged, result.FalseRootVersions)
	for _, assignment := range result.Assignments {
		fmt.Fprintln(d, assignment.Worker.ID(), assignment.Assignment.GetChecksum())
	}
}

func addMessages[Message proto.Message](d digest, messages ...Message) {
	fmt.Fprintln(d, len(messages))
	for _, message := range messages {
		copied := proto.Clone(message)
		clearRefusalTexts(copied.ProtoReflect())
		encoded := encodeMessage(copied)
		fmt.Fprintln(d, len(encoded))
		d.Write(encoded)
	}
}

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func clearRefusalTexts(message protoreflect.Message) {
	visitMessages(message, func(nested protoreflect.Message) {
		if outcome, ok := nested.Interface().(*pb.CallOutcome); ok && outcome.GetErrorCode() != 0 {
			outcome.Message = ""
		}
	})
}

// visitMessages visits message and every message in it. The values of the schema's maps are no messages.
func visitMessages(message protoreflect.Message, visit func(protoreflect.Message)) {
	visit(message)
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				visitMessages(value.List().Get(index).Message(), visit)
			}
		default:
			visitMessages(value.Message(), visit)
		}
		return true
	})
}
