package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportRecorder is the output of a core whose stream only sends.
type reportRecorder struct {
	gatewaycore.Output
	last *pb.GatewayReport
}

func (r *reportRecorder) Send(message *pb.GatewayMessage) { r.last = message.GetReport() }

func TestFirstReportAfterAnOutageHasTheReadsOfItsWindow(t *testing.T) {
	router, err := New(Config{})
	require.NoError(t, err)
	output := &reportRecorder{}
	router.core, router.runCtx, router.timer = gatewaycore.New(gatewaycore.Config{}, output, 0), t.Context(), time.NewTimer(time.Hour)
	router.startedAt = router.startedAt.Add(-time.Hour)
	router.reads.countRead(7)
	(*subscription)(router).Connected()
	require.GreaterOrEqual(t, output.last.GetHotWindow().AsDuration(), time.Hour)
	require.Len(t, output.last.GetHotVersions(), 1, "the next, short window would have the reads")
}
