package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
)

func TestArchiveOfAnInterruptedCopyContinuesOnlyAsACopy(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	var err error
	manager.archiveLocator, err = archive.NewLocator("file://"+t.TempDir(), &origin.Set{}, manager.process.Credentials)
	require.NoError(t, err)
	target, err := manager.archiveLocator.SelectTarget(t.Context(), "")
	require.NoError(t, err)
	f := placementtest.New(t, nil)
	f.MustRunEffect(catalog.NewArchiveEffect("file://" + t.TempDir()))
	require.NoError(t, writeCopiedArchive(t.Context(), target, f.Catalog(), "history", nil))
	archived, head, err := loadCatalog(t.Context(), target)
	require.NoError(t, err)

	addresses := map[string]string{"s1": "127.0.0.1:7400"}
	assert.ErrorContains(t, manager.checkOwnership(t.Context(), target, head, archived, addresses), "interrupted 'chunksched recover --as-copy'")
	_, err = manager.selectCopyTarget(t.Context(), target, head, archived)
	assert.NoError(t, err, "the repeated command")
}
