package recovery

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRecoveriesThatNeverEndBackOffUntilOneEnds(t *testing.T) {
	state, head := placementtest.New(t, nil).State, &archive.Head{ArchiveSegment: &pb.ArchiveSegment{}}
	var elapsed time.Duration
	for elapsed < 24*time.Hour {
		payload := newSealPayload(head, state.Catalog())
		require.Less(t, payload.SealCount, 50)
		require.NoError(t, state.Recover(placement.Recovery{SealID: uint64(payload.SealCount)}))
		encoded, err := json.Marshal(payload)
		require.NoError(t, err)
		head.SealPayload, elapsed = encoded, elapsed+time.Second+payload.getDelay()
	}
	require.NoError(t, state.Catalog().Apply(catalog.NewEndRecoveryEffect(), catalog.Commit{}).Err)
	assert.Zero(t, newSealPayload(head, state.Catalog()).getDelay())
}
