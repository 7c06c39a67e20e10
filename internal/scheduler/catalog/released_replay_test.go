package catalog_test

import (
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recordedReleases are the commits of v0.4.0 and v0.5.0.
var recordedReleases = []string{"14252be6", "34961988"}

func readReleasedLogs(t *testing.T, commit string) (logs []*releasedLog) {
	file, err := os.Open("testdata/" + commit + ".gob.zst")
	require.NoError(t, err)
	defer file.Close()
	reader, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, gob.NewDecoder(reader).Decode(&logs))
	return logs
}

func (log *releasedLog) decodeInput(t *testing.T, step releasedStep) (input proto.Message) {
	if input = (&pb.Command{}); log.IsCatalogOnly {
		input = &pb.CatalogRecord{}
	}
	require.NoError(t, proto.Unmarshal(step.Input, input))
	return input
}

// If this test fails, an upgraded scheduler replays its log to another state, or a recovery drops an acknowledged change.
// The recording never changes for that: a new rule belongs where the leader resolves or plans.
func TestLogsAndArchivesOfReleasesGiveTheRecordedResults(t *testing.T) {
	for _, commit := range recordedReleases {
		t.Run(commit, func(t *testing.T) { replayReleasedLogs(t, commit) })
	}
}

func replayReleasedLogs(t *testing.T, commit string) {
	for logIndex, log := range readReleasedLogs(t, commit) {
		t.Run(fmt.Sprint(logIndex), func(t *testing.T) {
			t.Parallel()
			runner, err := loadRunner(log, log.Checkpoint)
			require.NoError(t, err)
			for index, expected := range log.Steps {
				actual, err := runner.applyStep(expected)
				require.NoError(t, err)
				if hasSameResult, hasSameState := actual.ResultDigest == expected.ResultDigest, actual.StateDigest == expected.StateDigest; !hasSameResult || !hasSameState {
					t.Fatalf("step %d differs from the release (same result: %t, same state: %t): %v", index, hasSameResult, hasSameState, log.decodeInput(t, expected))
				}
			}
			digests, err := log.computeRecoveredDigests(runner)
			require.NoError(t, err)
			require.Equal(t, log.RecoveredDigests, digests, "the states of the recoveries")
		})
	}
}

func TestRecordedLogsApplyEveryEffectAndOperation(t *testing.T) {
	appliedEffects, appliedKinds := map[protoreflect.Name]bool{}, map[pb.OperationKind]bool{}
	effects := (&pb.CatalogEffect{}).ProtoReflect().Descriptor().Oneofs().Get(0)
	for _, log := range slices.Concat(readReleasedLogs(t, recordedReleases[0]), readReleasedLogs(t, recordedReleases[1])) {
		for _, encoded := range log.Records {
			record := &pb.CatalogRecord{}
			require.NoError(t, proto.Unmarshal(encoded, record))
			appliedEffects[record.GetEffect().ProtoReflect().WhichOneof(effects).Name()] = true
		}
		if log.IsCatalogOnly {
			continue
		}
		runner, err := loadRunner(log, log.Checkpoint)
		require.NoError(t, err)
		for _, step := range log.Steps {
			command := log.decodeInput(t, step).(*pb.Command)
			result := runner.state.Apply(step.Term, command)
			for _, operation := range command.GetCycle().GetOperations() {
				if result.Err == nil && !slices.Contains(result.Skipped, operation) {
					appliedKinds[operation.GetKind()] = true
				}
			}
		}
	}
	// These are the sizes of the oneof and of the enum, without its zero, in v0.5.0.
	assert.Len(t, appliedEffects, 40)
	assert.Len(t, appliedKinds, 37)
}

func TestReplayFailsIfARecordedSuccessIsRefused(t *testing.T) {
	stored := catalog.New()
	require.NoError(t, stored.Apply(catalog.NewInitializeEffect("cluster", nil), catalog.Commit{Number: 1}).Err)
	// A call makes the refusal store a receipt, and so take the record's sequence.
	effect := &pb.CatalogEffect{
		Effect: &pb.CatalogEffect_UpdateDataset{UpdateDataset: &pb.Dataset{Name: "absent", Replicas: 2}},
		Call:   &pb.Call{ReceiptKey: make([]byte, catalog.CallKeyBytes)},
	}
	require.ErrorContains(t, stored.Replay(&pb.CatalogRecord{Sequence: 2, Number: 2, Effect: effect}), "catalog record 2 cannot be applied")
}
