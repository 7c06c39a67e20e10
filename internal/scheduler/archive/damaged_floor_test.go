package archive_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

func TestNewLeaderRepairsACheckpointBesideADamagedFloor(t *testing.T) {
	t.Parallel()
	for name, damageCheckpoint := range map[string]func(fixture, *memoryStore){
		"corrupted": func(f fixture, _ *memoryStore) { f.replaceObject(f.listKeys("checkpoints")[0], []byte("other")) },
		"corrupted and unlisted": func(f fixture, store *memoryStore) {
			f.replaceObject(f.listKeys("checkpoints")[0], []byte("other"))
			store.isUnlisted["checkpoints"] = true
		},
		"unreadable": func(_ fixture, store *memoryStore) { store.readErrors["checkpoints"] = errInjected },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, store := newMemoryFixture(t, issueScheduler(t))
			records := generateRecords(12)
			f.writeCollectedArchive(records[:10])
			floors := f.listKeys("floors")
			f.replaceObject(floors[len(floors)-1], []byte("other"))
			damageCheckpoint(f, store)
			writer := f.NewWriter()
			f.appendRecords(writer, records, 10, 1)
			require.Error(t, verifyFully(t.Context(), writer))
			clear(store.readErrors)
			f.compactLog(writer, records, 1)
			assert.NoError(t, verifyFully(t.Context(), writer))
			assert.Equal(t, records, f.loadRecords())
		})
	}
}

// Without its checkpoint, a head may be a delayed write below the unknown floor.
func TestDamagedFloorRefusesAHeadWithoutItsCheckpoint(t *testing.T) {
	t.Parallel()
	f, _ := newMemoryFixture(t, issueScheduler(t))
	f.writeCollectedArchive(generateRecords(10))
	floors := f.listKeys("floors")
	f.replaceObject(floors[len(floors)-1], []byte("other"))
	f.deleteObjects(f.listKeys("checkpoints")...)
	_, err := f.ReadHead(t.Context())
	assert.ErrorIs(t, err, archive.ErrDamaged)
}
