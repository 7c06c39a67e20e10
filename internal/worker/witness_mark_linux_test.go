package worker

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/markdir"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWitnessMarkResumesOnlyWhatRemainsOfTheLastReport(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), MarkDirectory: filepath.Join(t.TempDir(), "marks")}
	openMark := func(clusterID string) (*witnessMark, *pb.WitnessReport) {
		return openWitnessMark(config, clusterID, slog.New(slog.DiscardHandler))
	}
	mark, resumed := openMark("cluster")
	require.Nil(t, resumed)
	witness := &pb.WitnessReport{Position: &pb.CatalogPosition{Sequence: 1234, Digest: 1 << 63}, LeaseNanoseconds: int64(time.Minute), ExtendedLeaseNanoseconds: int64(time.Hour)}
	require.True(t, mark.storeReport(witness))
	witness.Position = &pb.CatalogPosition{Sequence: 1235}
	require.NoError(t, mark.writeContent(storedWitness{ClusterID: "cluster", Uptime: markdir.GetUptime() - 10*time.Minute, Witness: witness}))

	_, resumed = openMark("cluster")
	assert.EqualValues(t, 1235, resumed.GetPosition().GetSequence())
	assert.Zero(t, resumed.GetLeaseNanoseconds())
	assert.InDelta(t, 50, time.Duration(resumed.GetExtendedLeaseNanoseconds()).Minutes(), 1)
	for _, clusterID := range []string{"", "other"} {
		_, resumed = openMark(clusterID)
		assert.Nil(t, resumed)
	}

	require.True(t, mark.storeReport(&pb.WitnessReport{Position: witness.Position}))
	require.NoError(t, os.Chtimes(mark.path, time.Time{}, time.Now().Add(-2*idleWitnessMarkAge)))
	_, resumed = openMark("cluster")
	assert.Nil(t, resumed)
	assert.NoFileExists(t, mark.path)
}
