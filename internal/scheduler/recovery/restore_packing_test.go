package recovery

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
)

// Each of five workers has a gap of 107 bytes, which holds the large chunk and one small one, or three small ones.
// So the gaps hold only 9 of the 12 small copies. Without the replaced chunks, all copies fit.
func TestRestoreTakesStepsIfNoPackingOfItsCopiesFits(t *testing.T) {
	const capacity, replacedSize = 122, 5
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(5, capacity)
	publishChunk := func(key, size int64, holders ...int) {
		f.AddVisible(key, key+1, size, workers[holders[0]], workers[holders[1]], workers[holders[2]])
	}
	publishChunk(0, 54, 0, 1, 2)
	for index, holder := range []int{0, 0, 1, 2} {
		publishChunk(int64(1+index), 28, holder, 3, 4)
	}
	var encoded bytes.Buffer
	view := f.BeginCheckpoint()
	require.NoError(t, checkpoint.EncodeCatalog(&encoded, view, new(sync.Mutex)))
	view.Release()
	backup, err := checkpoint.DecodeCatalog(&encoded)
	require.NoError(t, err)

	// Other workers replace the first ones, which spares the test the deletion of the backup's copies.
	formerWorkers := workers
	workers = f.AddWorkers(5, capacity)
	for key := range 5 {
		publishChunk(int64(key), replacedSize, key, (key+1)%5, (key+2)%5)
	}
	for _, worker := range formerWorkers {
		f.SetLiveness(worker, placement.Dead)
	}

	rollback := catalog.Rollback{Backup: backup, Base: f.Number()}
	rollback.SpareBytes, rollback.BlockSizes = listSpareBytes(driver.View{State: f.State}, f.Catalog().ListRestoredVersions(rollback, placementtest.DatasetName))
	require.Len(t, rollback.SpareBytes, len(workers))
	effects, err := f.Catalog().ResolveRollback(rollback, placementtest.DatasetName, f.Number())
	require.NoError(t, err)
	require.NotEmpty(t, effects)
	assert.Greater(t, len(effects), 1, "the restore is one change, which cannot fit")
}
