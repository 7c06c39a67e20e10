package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/router"
)

// contendedAccount grants more memory only after a wait.
type contendedAccount struct{ heldBytes, waitCount, heldBytesInWaits int }

func (a *contendedAccount) ResizeBuffer(oldSize, newSize int) error {
	if newSize > oldSize {
		a.waitCount++
		a.heldBytesInWaits += a.heldBytes
	}
	a.heldBytes += newSize - oldSize
	return nil
}

func (a *contendedAccount) TryResizeBuffer(oldSize, newSize int) bool {
	return newSize <= oldSize && a.ResizeBuffer(oldSize, newSize) == nil
}

func TestReaderOfALongRowHoldsNoMemoryWhileItWaits(t *testing.T) {
	const rowSize = 3 << 20
	r := startRouter(t, map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"}, router.Config{})
	r.cluster.PutLargeRow(rowSize)
	query, chunk := r.pinNewest()
	var account contendedAccount
	answer, err := readAll(query.OpenRows(memorybudget.WithAccount(t.Context(), &account), chunk, 0, 1))
	require.NoError(t, err)
	assert.Len(t, answer, rowSize)
	assert.Equal(t, contendedAccount{waitCount: 3}, account)
}
