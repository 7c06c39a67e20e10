package ports

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllocatorsNeverShareAPort(t *testing.T) {
	allocators := []*Allocator{NewAllocator(), NewAllocator()}
	seen := map[string]bool{}
	for index := range 4 * blockSize {
		address, err := allocators[index%2].Allocate()
		require.NoError(t, err)
		require.False(t, seen[address], "%s was allocated twice", address)
		require.False(t, allocators[1-index%2].Reclaim(address), "%s is unbound, but reserved", address)
		seen[address] = true
	}
	for _, allocator := range allocators {
		allocator.Release()
	}
}
