package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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

func TestLaterDiskReplacesOnlyADiskThatTheArchiveMayContinue(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	var err error
	manager.archiveLocator, err = archive.NewLocator("file://"+t.TempDir(), &origin.Set{}, manager.process.Credentials)
	require.NoError(t, err)
	found, err := manager.archiveLocator.Find(t.Context(), "")
	require.NoError(t, err)
	formerURL, urls := "file://"+t.TempDir(), []string{found.URL()}
	head := &archive.Head{ArchiveSegment: &pb.ArchiveSegment{LastSequence: 10}}
	checkDisk := func(successorURLs []string, disk diskPosition) error {
		return manager.checkDiskIsReplaceable(t.Context(), &consensus.Recovery{NewerDiskURLs: urls, SuccessorDiskURLs: successorURLs}, found, head, disk, archive.ErrDiverged)
	}
	assert.NoError(t, checkDisk(urls, diskPosition{archiveURL: formerURL, sequence: 10}))
	assert.ErrorContains(t, checkDisk(urls, diskPosition{archiveURL: formerURL, sequence: 11}), "may be newer")
	assert.ErrorContains(t, checkDisk(urls, diskPosition{}), "may be newer")
	assert.ErrorContains(t, checkDisk(nil, diskPosition{archiveURL: formerURL}), "may be newer")
	assert.ErrorContains(t, checkDisk([]string{formerURL}, diskPosition{archiveURL: formerURL}), "may be newer")
	head.SealPayload = []byte(`{"is_from_empty_disk": true}`)
	assert.ErrorContains(t, checkDisk(urls, diskPosition{archiveURL: formerURL, isSuperseded: true}), "may be newer")
}

func TestSealIsFromAnEmptyDiskUntilAllConsentOrALossIsAccepted(t *testing.T) {
	manager, initialized := &Manager{}, catalog.New()
	require.NoError(t, initialized.Apply(catalog.NewInitializeEffect("cluster", &pb.Settings{}), catalog.Commit{Number: 1}).Err)
	state := placement.NewFromCatalog(initialized)
	manager.reference.Store(&archiveReference{URL: "file:///store"})
	head := &archive.Head{ArchiveSegment: &pb.ArchiveSegment{SealPayload: []byte(`{"is_from_empty_disk": true}`)}}
	majority := &consensus.Recovery{FounderIDs: []string{"1", "2"}}
	assert.True(t, manager.isSealFromEmptyDisk(majority, head, state.Catalog()))
	assert.False(t, manager.isSealFromEmptyDisk(&consensus.Recovery{FounderIDs: []string{"1", "2", "3"}}, head, state.Catalog()))
	require.NoError(t, state.Recover(placement.Recovery{SealID: 1, LastKnownNumber: 1}))
	assert.False(t, manager.isSealFromEmptyDisk(majority, head, state.Catalog()))
}
