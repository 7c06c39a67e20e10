package router_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

func TestRestartedRelayKeepsRevocations(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	config := router.Config{
		JoinToken: cluster.CreateToken(), DataDirectory: t.TempDir(), RelayListenAddress: portstest.ReserveAddress(t), Logger: slog.New(slog.DiscardHandler),
	}
	startRelay := func() (started *router.Router, stop func()) {
		started, err := router.New(config)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() { stopped <- started.Run(ctx) }()
		return started, func() { cancel(); assert.NoError(t, <-stopped) }
	}
	number := cluster.Publish(&pb.SnapshotDelta{Settings: cluster.Snapshot().Settings().ToProto(), RevokedNodes: []string{"revoked"}})
	first, stop := startRelay()
	_, err := first.WaitForSnapshot(t.Context(), number)
	require.NoError(t, err)
	stop()

	cluster.IsDown.Store(true)
	_, stop = startRelay()
	defer stop()
	getRefusal := func(caller string) error {
		client := relay.NewClient(t.Context(), relay.Node{Credentials: cluster.Issue(pki.RoleWorker, caller), GetSettings: settings.Default})
		_, err := client.Connect(t.Context(), &pb.Relay{Name: "gateway-1", Address: config.RelayListenAddress}, "worker-1", relay.ModeTunnel)
		return err
	}
	const acceptedCallerError = "the worker has no tunnel"
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.ErrorContains(t, getRefusal("member"), acceptedCallerError) }, waitTimeout, pollInterval)
	assert.NotContains(t, getRefusal("revoked").Error(), acceptedCallerError)
}
