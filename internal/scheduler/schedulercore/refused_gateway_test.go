package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFillIsNotServedWhileItsOnlyGatewayIsRefused(t *testing.T) {
	h := newHarness(t, 0)
	h.acceptLoss()
	h.runFor(time.Minute)
	require.False(t, h.getStatus().GetServesLostHistory())
	require.Error(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newForeignHello(false), h.now))
	assert.True(t, h.getStatus().GetServesLostHistory())
	h.runFor(10 * time.Minute)
	assert.False(t, h.getStatus().GetServesLostHistory(), "the gateway has stopped")
}
