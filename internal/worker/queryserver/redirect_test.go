package queryserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

func TestOnlyAnotherGatewaysRecentRequestIsRedirected(t *testing.T) {
	var table recentProofs
	first, second := gatewayID{"gateway", 1}, gatewayID{"gateway", 2}
	request := workerapi.Request{Kind: workerapi.RowsProof, Version: 7, To: 10, MayRedirect: true}
	direct, later := request, request
	direct.MayRedirect, later.From = false, 1
	assert.False(t, table.mustRedirect(request, first, 0))
	assert.False(t, table.mustRedirect(request, first, 0))
	assert.False(t, table.mustRedirect(direct, second, 0))
	assert.True(t, table.mustRedirect(request, second, 0))
	assert.True(t, table.mustRedirect(request, second, redirectWindow-time.Millisecond))
	assert.False(t, table.mustRedirect(request, second, redirectWindow))
	assert.False(t, table.mustRedirect(later, first, redirectWindow))
}
