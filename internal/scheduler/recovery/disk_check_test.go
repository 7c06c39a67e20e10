package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
)

func TestUnreadableDiskNeedsAnotherThatIsAsNew(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	var err error
	manager.archiveLocator, err = archive.NewLocator("file://"+t.TempDir(), &origin.Set{}, manager.process.Credentials)
	require.NoError(t, err)
	found, err := manager.archiveLocator.Find(t.Context(), "")
	require.NoError(t, err)
	checkDisk := func(recovery *consensus.Recovery) error {
		return manager.checkDiskIsReplaceable(t.Context(), recovery, found, nil, diskPosition{archiveURL: found.URL(), isUnreadable: true}, errors.New("input/output error"))
	}
	assert.ErrorContains(t, checkDisk(&consensus.Recovery{}), "input/output error")
	assert.Error(t, checkDisk(&consensus.Recovery{NewerDiskURLs: []string{"", "file:///other"}}))
	assert.NoError(t, checkDisk(&consensus.Recovery{NewerDiskURLs: []string{found.URL()}}))
	assert.NoError(t, checkDisk(&consensus.Recovery{IsAuthorized: true}))
}
