package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCommandVersionIsStoredAndNeverFalls(t *testing.T) {
	f := &fixture{Catalog: New(), t: t}
	f.mustApply(&pb.CatalogEffect{Effect: &pb.CatalogEffect_Initialize{Initialize: &pb.Initialize{ClusterId: "cluster"}}})
	require.EqualValues(t, 4, f.copyCatalog().CommandVersion())
	f.mustApply(NewRaiseEffect(5))
	f.mustApply(NewRaiseEffect(4))
	require.ErrorContains(t, f.applyEffect(NewRaiseEffect(MaxCommandVersion+1)).Err, "newer release")
	f.beginEpoch(0)
	require.EqualValues(t, 5, f.copyCatalog().CommandVersion())
	f.verifyReproduction()
}

func TestDigestCoversStampsAndFlags(t *testing.T) {
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	f.publishRequest(newDeletion(20, 30))
	pendingID := f.mustSubmit(newAddition(newChunk("B", 40, 50))).GetId()
	require.Equal(t, f.Digest(), f.copyCatalog().Digest())
	for name, modify := range map[string]func(*Catalog){
		"stamp of a chunk":     func(c *Catalog) { c.Version(1).stamp.number-- },
		"flag of a chunk":      func(c *Catalog) { c.Version(1).needsTableCheck = true },
		"stamp of a deletion":  func(c *Catalog) { c.Dataset(datasetName).setDeletedRange(stampedRange{keyRange{20, 30}, stamp{1, 0}}) },
		"flag of a dataset":    func(c *Catalog) { c.Dataset(datasetName).hasExplicitFormat = true },
		"flag of a change":     func(c *Catalog) { c.PendingChange(pendingID).needsRows = !c.PendingChange(pendingID).needsRows },
		"stamps of its commit": func(c *Catalog) { c.PendingChange(pendingID).unstampedKeys = keySet{{40, 41}} },
	} {
		other := f.copyCatalog()
		modify(other)
		reloaded, err := decodeCatalog(encodeCatalog(other), f.limits)
		require.NoError(t, err)
		assert.NotEqual(t, f.Digest(), reloaded.Digest(), name)
	}
}

func TestAppendBetweenMergedDeletionsIsAccepted(t *testing.T) {
	testenv.ExpectFailure(t, "the append to unwritten keys is refused")
	f := newFixture(t)
	f.DivideLimits(1 << 16)
	rangeCount := int64(f.limits.deletedRanges) + 1
	for index := range rangeCount {
		f.mustSubmit(newDeletion(10*index, 10*index+1))
	}
	for index := range rangeCount {
		_, err := f.ResolveChange(newAddition(newChunk("A", 10*index+5, 10*index+6)), "pipeline", f.number)
		require.NoError(t, err, "the append to unwritten keys is refused")
	}
}
