package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRelayDrainsAComputingEngineButNoIdleConnection(t *testing.T) {
	t.Parallel()
	r := startRouterWithReplicas(t, nil, 1)
	closedAddress := portstest.ReserveAddress(t)
	r.updateWorkers(func(worker *pb.RoutingWorker) { worker.Address = closedAddress })
	r.pinNewest()
	forwarder := r.cluster.StartForwarder()
	require.NoError(t, r.readBytes(100))
	require.NoError(t, r.readBytes(100_000))

	isComputing := make(chan struct{})
	var hasAnswered atomic.Bool
	r.setFirstReadFault(fakecluster.Fault{Alter: func(data []byte) []byte {
		close(isComputing)
		time.Sleep(2 * time.Second)
		hasAnswered.Store(true)
		return data
	}}, fakecluster.Fault{})
	result := make(chan error, 1)
	go func() { result <- r.checkEngine(false) }()
	<-isComputing
	require.NoError(t, r.readBytes(100_000))

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	forwarder.Drain(ctx)
	require.NoError(t, ctx.Err(), "an idle connection has delayed the drain")
	assert.True(t, hasAnswered.Load(), "the drain has ended before the read")
	require.NoError(t, <-result)
	require.NoError(t, r.readBytes(100_000), "a draining relay refuses a new read")
}
