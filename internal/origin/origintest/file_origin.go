package origintest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/origin"
)

// StartFileOrigin runs a file origin until stop is called or the test ends.
func StartFileOrigin(t *testing.T, config origin.Config) (address string, stop func()) {
	config.ListenAddress, config.Logger = portstest.ReserveAddress(t), slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- origin.Run(ctx, config) }()
	stop = sync.OnceFunc(func() { cancel(); assert.NoError(t, <-stopped) })
	t.Cleanup(stop)
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", config.ListenAddress)
		return err == nil && connection.Close() == nil
	}, 2*time.Minute, 5*time.Millisecond)
	return config.ListenAddress, stop
}
