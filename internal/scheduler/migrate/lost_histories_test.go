package migrate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

func TestNumbersBeforeAnUnrecordedRestoreAreLost(t *testing.T) {
	const epochStart = 1 << nodeprotocol.EpochShift
	isLost := func(header *frozenpb.CheckpointHeader, number uint64) bool {
		return catalog.ContainsNumber(catalog.ListLostNumbers(listLostHistories(header), nil), number)
	}
	unrecorded := &frozenpb.CheckpointHeader{Number: epochStart + 9}
	assert.True(t, isLost(unrecorded, 20))
	assert.False(t, isLost(unrecorded, epochStart))
	assert.False(t, isLost(&frozenpb.CheckpointHeader{Number: 30}, 20))
	recorded := &frozenpb.CheckpointHeader{Number: epochStart + 9, EpochChanges: []*frozenpb.EpochChange{{PreviousNumber: 20, FirstNumber: epochStart}}}
	assert.False(t, isLost(recorded, 20))
	assert.True(t, isLost(recorded, 21))
}
