package objectcore

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChecksAreLimitedByTheirBytes(t *testing.T) {
	var slots Slots
	var lastVersion uint64
	countAdmitted := func(kind checkKind, objectSize int64) (count int) {
		for ; slots.hasRoom(kind); count++ {
			lastVersion++
			slots.acquire(lastVersion, kind, objectSize)
		}
		return count
	}
	assert.Equal(t, 9, countAdmitted(checkPendingContents, 500e6))
	assert.Equal(t, 1024, countAdmitted(checkShortContents, 50e3), "small objects do not wait for large ones")
	assert.Equal(t, 64, countAdmitted(checkBulkContents, 50e3))

	assert.True(t, slots.Demote(1))
	slots.Release(2)
	slots.Release(2)
	assert.EqualValues(t, 7*500e6, slots.objectBytes[checkPendingContents])
	assert.Equal(t, 2, countAdmitted(checkPendingContents, 500e6))
	assert.Equal(t, 63, countAdmitted(checkSlowContents, 500e6))
	assert.False(t, slots.Demote(3))
}
