// Package portstest reserves ports for servers that a test starts later, or restarts.
package portstest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports"
)

// ReserveAddress returns an unbound loopback address that stays reserved until the test ends.
func ReserveAddress(t testing.TB) string {
	allocator := ports.NewAllocator()
	t.Cleanup(allocator.Release)
	address, err := allocator.Allocate()
	require.NoError(t, err)
	return address
}
