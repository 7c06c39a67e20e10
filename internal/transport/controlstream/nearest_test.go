package controlstream

import (
	"net"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startDistantWorker is startWorker for a node that has the given round trip to each scheduler.
func (f *fixture) startDistantWorker(roundTrips ...time.Duration) {
	f.heartbeatInterval, f.measureRoundTrip = shortInterval, func(connection net.Conn) time.Duration {
		for index, address := range f.addresses {
			if connection.RemoteAddr().String() == address {
				return roundTrips[index]
			}
		}
		return 0
	}
	f.startWorker()
}

// waitForStreamAt establishes streams until one is at scheduler.
func (f *fixture) waitForStreamAt(scheduler string) *acceptedStream {
	for {
		if accepted := f.establishStream(); accepted.scheduler == scheduler {
			return accepted
		}
	}
}

func TestStreamMovesToTheNearestSchedulerAndReturnsToIt(t *testing.T) {
	f := newFixture(t, 3)
	f.startDistantWorker(180*time.Millisecond, time.Millisecond, 200*time.Millisecond)
	f.waitForStreamAt("s1").result <- connect.NewError(connect.CodeUnavailable, "shutting down")
	require.NotEqual(t, "s1", f.establishStream().scheduler)
	nearest := f.establishStream()
	require.Equal(t, "s1", nearest.scheduler)
	time.Sleep(4 * shortInterval)
	require.NoError(t, nearest.Send(&pb.WorkerUpdate{}))
	assert.Empty(t, f.streams)
}

func TestStreamStaysAmongEquallyDistantSchedulers(t *testing.T) {
	f := newFixture(t, 3)
	f.startDistantWorker(100*time.Millisecond, 110*time.Millisecond, 120*time.Millisecond)
	f.establishStream()
	time.Sleep(4 * shortInterval)
	assert.Empty(t, f.streams)
	assert.Empty(t, f.errors)
}
