package relay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A gateway of v0.4.0 has no OnDrain, and would keep its idle connections open.
func TestDrainDoesNotWaitForACallerThatIgnoresIt(t *testing.T) {
	f := newFixture(t)
	server := f.startRelay(&pb.Relay{Name: "relay"}, 64<<20)
	f.startWorker("worker", "", echoBytes, server)
	connection := f.connect(f.newClient(pki.RoleGateway, "caller"), server, "worker")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	server.Drain(ctx)
	require.NoError(t, ctx.Err())
	requireEcho(t, connection)
}
