package router

import (
	"context"
	"crypto/tls"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestSweepDeletesOnlyTheTLSSessionsOfRemovedWorkers(t *testing.T) {
	current := buildSnapshot(t)
	synctest.Test(t, func(t *testing.T) {
		router := newOfflineRouter(t, current, nil)
		router.credentials = pkitest.New(t).Issue(pki.RoleGateway, "gateway")
		isExpected := map[*tls.Config]bool{
			router.credentials.QueryTLS(slices.Collect(current.Workers())[0].Name): true,
			router.credentials.ClientTLS(pki.RoleScheduler, "scheduler"):           true,
			router.credentials.QueryTLS("removed"):                                 false,
		}
		for config := range isExpected {
			config.ClientSessionCache.Put(config.ServerName, new(tls.ClientSessionState))
		}
		ctx, cancel := context.WithTimeout(t.Context(), sweepInterval+time.Second)
		defer cancel()
		router.sweepConnections(ctx)
		for config, expected := range isExpected {
			_, isCached := config.ClientSessionCache.Get(config.ServerName)
			assert.Equal(t, expected, isCached, config.ServerName)
		}
	})
}
