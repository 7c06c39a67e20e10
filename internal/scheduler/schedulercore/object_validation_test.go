package schedulercore_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// sendObjectReport answers the only running check with report.
func (h *harness) sendObjectReport(report *pb.ObjectReport) objectcore.Check {
	require.Len(h.t, h.checks, 1)
	check := h.checks[0]
	h.checks, report.Version = nil, check.Version
	h.core.ObjectChecked(report, h.now)
	h.runFor(2 * time.Second)
	return check
}

func TestEachLeaderValidatesFootersBeforeTheDecision(t *testing.T) {
	h := newHarness(t, 3)
	h.submitSpec(3, &pb.ChunkSpec{Root: hex.EncodeToString(trueRoot), Format: format.Parquet, SchemaHash: 7})
	check := h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent, FootersValid: true})
	assert.Equal(t, &objectcore.TableCheck{ValidatesKeys: true, StatedSchemaHash: 7}, check.Tables)
	assert.False(t, check.ReadsContents)
	require.Empty(t, h.checks)

	h.restartFromCheckpoint()
	h.runFor(2 * time.Second)
	h.completeChunk()
	// A scheduler of an earlier release checks only the size.
	h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent})
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
	assert.Contains(t, h.getChange().GetWaitingReason(), "not yet validated")
	h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent, FootersValid: true})
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}

func TestDetectedFormatIsValidatedBeforeTheDecision(t *testing.T) {
	h := newHarness(t, 3)
	h.submitSpec(3, &pb.ChunkSpec{Root: hex.EncodeToString(trueRoot)})
	h.completeChunk()
	h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent, Format: format.Parquet})
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
	assert.True(t, h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent, FootersValid: true}).Tables.ValidatesKeys)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}
