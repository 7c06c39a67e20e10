package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// earlierCluster writes the log of an earlier release, with one worker and the dataset "events".
type earlierCluster struct {
	*Machine
	t testing.TB
}

func newEarlierCluster(t testing.TB, commandVersion int) earlierCluster {
	c := earlierCluster{&Machine{}, t}
	c.applyCommand(`command_version: %d initialize {cluster_id: "cluster"}`, commandVersion)
	c.applyCommand(`create_dataset {name: "events" replicas: 1}`)
	c.connectWorker()
	return c
}

func (c earlierCluster) applyCommand(format string, arguments ...any) {
	command := &frozenpb.Command{}
	require.NoError(c.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), command))
	data, err := proto.Marshal(command)
	require.NoError(c.t, err)
	_, err = c.Apply(1, data)
	require.NoError(c.t, err)
}

func (c earlierCluster) applyOperation(format string, arguments ...any) {
	c.applyCommand("cycle {term: 1 base: %d operations {kind: OPERATION_KIND_%s}}", c.state.Number(), fmt.Sprintf(format, arguments...))
}

func (c earlierCluster) applyWorkerOperations(versionID uint64, kinds ...string) {
	for _, kind := range kinds {
		c.applyOperation("%s version: %d worker: 1 incarnation: %d applied: %d", kind, versionID, c.state.Worker(1).Incarnation, c.state.Number())
	}
}

func (c earlierCluster) connectWorker() {
	c.applyOperation(`REGISTER_WORKER registration {name: "worker" session: 1 spec {address: "worker:1" capacity: 1000000000 download_budget: 100 feature_level: 2}}`)
	c.applyWorkerOperations(0, "RECORD_PROBE", "RECONCILE_WORKER")
}

// formatAddition returns the text of a ChangeRequest's field, for either schema.
func formatAddition(start, end, content int) string {
	return fmt.Sprintf(`add {start: %d end: %d size: 1 url: "http://origin.test/%d.jsonl" sha256: "%064[3]x"}`, start, end, content)
}

// submitRequest returns the newest pending change.
func (c earlierCluster) submitRequest(fields string) *frozen.Change {
	c.applyCommand(`submit_changes {requests {dataset: "events" allow_shrink: true %s}}`, fields)
	pending := slices.Collect(c.state.PendingChanges())
	if len(pending) == 0 {
		return nil
	}
	return pending[len(pending)-1]
}

func (c earlierCluster) publishRequest(fields string) {
	change := c.submitRequest(fields)
	c.applyOperation("START_CHANGE change: %d", change.ID)
	for _, version := range change.Adds {
		c.applyWorkerOperations(version.ID, "ASSIGN", "RECORD_COMPLETE")
	}
	c.applyOperation("PUBLISH_CHANGE change: %d", change.ID)
	require.False(c.t, change.IsPending())
}

func resolveRequest(t *testing.T, state *placement.State, format string, arguments ...any) (*pb.Change, error) {
	request := &pb.ChangeRequest{}
	require.NoError(t, prototext.Unmarshal(fmt.Appendf([]byte(`dataset: "events" `), format, arguments...), request))
	resolution, err := state.Catalog().ResolveChange(request, "publisher", state.Number())
	return resolution.Change, err
}

func assertConflict(t *testing.T, state *placement.State, isExpected bool, fields string, base uint64) {
	t.Helper()
	if base != 0 {
		fields += fmt.Sprint(" based_on: ", base)
	}
	_, err := resolveRequest(t, state, "%s", fields)
	if refusal, isRefusal := errors.AsType[*catalog.Error](err); !isExpected {
		assert.NoError(t, err, fields)
	} else if assert.True(t, isRefusal, fields) {
		assert.Equal(t, catalog.KeyConflict, refusal.Code, refusal.Message)
	}
}

func TestRerunsOfEarlierJobsUndoNothing(t *testing.T) {
	for commandVersion := 1; commandVersion <= frozen.CommandVersion; commandVersion++ {
		c := newEarlierCluster(t, commandVersion)
		c.publishRequest(formatAddition(0, 10, 1) + ` idempotency_key: "job"`)
		c.publishRequest(formatAddition(0, 10, 2))
		corrected := c.state.Number()
		c.publishRequest(formatAddition(10, 20, 3))
		// Below command version 3, a command without records_deletions leaves no DeletionRecord.
		c.publishRequest("replace {start: 10 end: 20}")
		c.submitRequest("force: true replace {start: 30 end: 40}")
		c.applyCommand("cancel_change {id: %d}", c.submitRequest(formatAddition(20, 30, 4)).ID)
		c.applyOperation("FAIL_CHANGE change: %d", c.submitRequest(formatAddition(40, 50, 8)).ID)
		state := convertCopy(t, c.Machine)

		assertConflict(t, state, true, formatAddition(0, 10, 1), 0)
		assertConflict(t, state, true, formatAddition(0, 10, 5), corrected-1)
		assertConflict(t, state, false, formatAddition(0, 10, 5), corrected)
		assertConflict(t, state, false, formatAddition(0, 10, 2), 0)
		assertConflict(t, state, true, formatAddition(10, 20, 3), 0)
		assertConflict(t, state, commandVersion >= 2, formatAddition(10, 20, 6), 0)
		assertConflict(t, state, false, formatAddition(10, 20, 3), state.Number())
		assertConflict(t, state, true, formatAddition(20, 30, 4), 0)
		assertConflict(t, state, false, formatAddition(40, 50, 8), 0)
		assertConflict(t, state, commandVersion == 3, formatAddition(30, 40, 7), 0)
		repeated, err := resolveRequest(t, state, `%s idempotency_key: "job"`, formatAddition(0, 10, 1))
		require.NoError(t, err)
		assert.EqualValues(t, 1, repeated.GetId())
		_, err = resolveRequest(t, state, "revert_change: 2")
		assert.Equal(t, commandVersion >= 2, err == nil, "%v", err)
	}
}

func TestDeletionKeepsItsOwnSnapshotAsItsStamp(t *testing.T) {
	c := newEarlierCluster(t, 3)
	c.publishRequest(formatAddition(0, 10, 1))
	c.publishRequest("replace {start: 0 end: 100}")
	firstDeletion := c.state.Number()
	c.publishRequest(formatAddition(40, 50, 2))
	c.publishRequest("replace {start: 30 end: 60}")
	state := convertCopy(t, c.Machine)
	revert, err := resolveRequest(t, state, "revert_change: 2")
	require.NoError(t, err)
	assert.EqualValues(t, 1, revert.GetAddedCount())
	for start := 0; start <= 100; start += 10 {
		assertConflict(t, state, start < 100, formatAddition(start, start+10, 3), firstDeletion-1)
		assertConflict(t, state, start >= 30 && start < 60, formatAddition(start, start+10, 3), firstDeletion)
	}
}

func TestChainBecomesOneChangeWhoseIDsShareItsOutcome(t *testing.T) {
	c := newEarlierCluster(t, 3)
	c.publishRequest(formatAddition(0, 10, 1))
	c.submitRequest(formatAddition(0, 10, 2) + formatAddition(10, 20, 3))
	c.applyOperation("START_CHANGE change: 2")
	c.applyWorkerOperations(2, "ASSIGN", "RECORD_COMPLETE")
	c.applyWorkerOperations(3, "ASSIGN")
	c.submitRequest(formatAddition(50, 60, 4))
	c.submitRequest(formatAddition(20, 30, 5))
	c.submitRequest(formatAddition(0, 10, 6) + "replace {start: 20 end: 30}")
	state := convertCopy(t, c.Machine)

	require.Equal(t, 2, state.PendingChangeCount())
	merged := state.PendingChange(6)
	assert.Equal(t, []placement.Version{state.Version(6), state.Version(3)}, merged.Adds())
	assert.Equal(t, []placement.Version{state.Version(1)}, merged.Removes())
	assert.Equal(t, placement.Retired, state.Version(2).ReplicaAt(0).State())
	assert.Equal(t, placement.Assigned, state.Version(3).ReplicaAt(0).State())
	require.NoError(t, state.Apply(2, placement.NewEffectCommand(catalog.NewCancelEffect(2, "admin"))).Effects[0].Err)
	for _, id := range []uint64{2, 3, 4, 5, 6} {
		status, err := state.Catalog().GetChange(id)
		require.NoError(t, err)
		assert.Equal(t, id != 3, status.GetState() == pb.ChangeState_CHANGE_STATE_CANCELLED, "change %d", id)
	}
}

func TestRestoreContinuesAndPublishesNoHeldChange(t *testing.T) {
	source := newEarlierCluster(t, 3)
	source.publishRequest(formatAddition(0, 10, 1))
	source.submitRequest("replace {start: 0 end: 20}")
	source.submitRequest(formatAddition(0, 10, 2))
	backup := bytes.NewBufferString(backupPrefix)
	require.NoError(t, source.BeginCheckpoint().EncodeBackup(backup, &sync.Mutex{}))
	c := earlierCluster{&Machine{}, t}
	c.applyCommand(`command_version: 3 initialize {cluster_id: "empty"}`)
	_, err := c.Restore(backup)
	require.NoError(t, err)
	require.True(t, c.HasUnfinishedRestore())
	state := convertCopy(t, c.Machine)

	assert.True(t, state.IsRestoring() && state.Settings().PauseDeletions)
	for _, id := range []uint64{2, 3} {
		status, err := state.Catalog().GetChange(id)
		require.NoError(t, err)
		assert.Equal(t, heldChangeMessage, status.GetError())
	}
	assertConflict(t, state, false, formatAddition(10, 20, 3), 0)
	_, err = resolveRequest(t, state, "%s based_on: %d", formatAddition(0, 10, 3), source.state.Number()+1)
	assert.Error(t, err, "the base belongs to the discarded history")
}

func TestBackupKeepsItsSnapshotNumber(t *testing.T) {
	c := newEarlierCluster(t, 2)
	c.publishRequest(formatAddition(0, 10, 1))
	var backup bytes.Buffer
	require.NoError(t, c.BeginCheckpoint().EncodeBackup(&backup, &sync.Mutex{}))
	converted, err := DecodeBackup(&backup)
	require.NoError(t, err)
	assert.Equal(t, c.state.Number(), converted.LastNumber())
}

func TestUnverifiedRootsAreStillChecked(t *testing.T) {
	for commandVersion := 1; commandVersion <= frozen.CommandVersion; commandVersion++ {
		c := newEarlierCluster(t, commandVersion)
		c.publishRequest(formatAddition(0, 10, 1) + formatAddition(10, 20, 2))
		c.applyOperation("SET_ROOT version: 1 format: CHUNK_FORMAT_JSON_LINES object_state: OBJECT_STATE_PRESENT root: %q", strings.Repeat("r", 32))
		state := convertCopy(t, c.Machine)
		assert.Equal(t, commandVersion >= 2, state.Version(1).HasRoot())
		for version := range state.Versions() {
			assert.Equal(t, catalog.ObjectPresent, version.Object())
			assert.False(t, version.HasTrustedRoot())
		}
	}
}

func TestAdministrativeStateIsConverted(t *testing.T) {
	c := newEarlierCluster(t, 3)
	c.publishRequest(formatAddition(0, 10, 1))
	c.applyCommand(`delete_dataset {name: "events"}`)
	c.applyCommand(`create_dataset {name: "events" key_field: "block"}`)
	c.applyCommand(`call {receipt_key: "0123456789abcdef" request_hash: 7} revoke_node {name: "stolen"}`)
	c.applyCommand(`set_draining {name: "worker" draining: true}`)
	c.applyCommand(`update_settings {values {key: "origin_budget" value: "10Mb/s"}}`)
	for _, name := range []string{"kept", "collected"} {
		c.applyCommand(`register_upload {content_url: "http://origin.test/%s" token: "token" size: 1}`, name)
	}
	c.applyCommand("barrier {elapsed_nanoseconds: %d}", 24*time.Hour)
	c.applyCommand(`collect_uploads {urls: "http://origin.test/collected.token"}`)
	c.applyCommand(`forget_uploads {names: "http://origin.test/collected.token"}`)
	state := convertCopy(t, c.Machine)

	converted := state.Catalog()
	assert.Equal(t, "key", state.Version(1).GetKeyField())
	assert.Equal(t, "block", converted.Dataset("events").KeyField())
	assertConflict(t, state, false, formatAddition(0, 10, 1), 0)
	assert.True(t, converted.IsRevoked("stolen") && converted.IsDrained("worker") && state.Worker(1).IsDraining())
	assert.InDelta(t, 10e6, converted.Settings().OriginBudget, 0)
	assert.True(t, converted.IsOwnUpload("http://origin.test/kept.token") && converted.IsCollected("http://origin.test/collected.token"))
	assert.False(t, converted.IsCollected("http://origin.test/kept.token"))
	_, hasReceipt := converted.FindOutcome(&pb.Call{ReceiptKey: []byte("0123456789abcdef"), RequestHash: 7})
	assert.True(t, hasReceipt)
}

func TestConversionIsRefusedForAnotherStateOrLostCommits(t *testing.T) {
	c := newEarlierCluster(t, 3)
	digest, err := c.BeginCheckpoint().RunTrial(&sync.Mutex{})
	require.NoError(t, err)
	_, err = frozen.DecodeCommand(BuildConversionEntry(digest))
	require.ErrorContains(t, err, "upgrade this scheduler")

	c.submitRequest(formatAddition(0, 10, 1))
	_, err = c.Apply(1, BuildConversionEntry(digest))
	require.ErrorContains(t, err, "differs")
	require.NoError(t, c.CheckConvertible())
	c.applyCommand("barrier {gateway_number: 1000}")
	require.ErrorContains(t, c.CheckConvertible(), "snapshot 1000")
}

func TestRepairIgnoresAKeyFieldThatChangedBeforeTheUpgrade(t *testing.T) {
	c := newEarlierCluster(t, 2)
	c.publishRequest(formatAddition(0, 10, 1))
	c.applyCommand(`delete_dataset {name: "events"}`)
	assert.Equal(t, format.JSONLines, convertCopy(t, c.Machine).Version(1).Format())
	c.applyCommand(`create_dataset {name: "events" replicas: 1 key_field: "block"}`)
	c.publishRequest(formatAddition(0, 10, 2))
	c.publishRequest(formatAddition(0, 10, 3))
	state := convertCopy(t, c.Machine)

	assert.Equal(t, format.JSONLines, state.Version(2).Format())
	order, rows := state.Version(1).ToDownloadOrder(pb.Reason_REASON_REPAIR, state.Number()), "{\"key\":1}\n"
	validator := format.NewValidator(order.GetChunk(), order.GetKeyField())
	_, _ = validator.Write([]byte(rows)) // Finish repeats the error.
	_, err := validator.Finish(strings.NewReader(rows))
	assert.NoError(t, err)
}

func BenchmarkConversion(b *testing.B) {
	for _, chunkCount := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint(chunkCount), func(b *testing.B) {
			c := newEarlierCluster(b, 3)
			const batchSize = 10_000
			for first := 0; first < chunkCount; first += batchSize {
				var additions strings.Builder
				for key := first; key < first+batchSize; key++ {
					additions.WriteString(formatAddition(key, key+1, key))
				}
				c.publishRequest(additions.String())
			}
			for b.Loop() {
				_, err := c.BeginCheckpoint().RunTrial(&sync.Mutex{})
				require.NoError(b, err)
			}
		})
	}
}
