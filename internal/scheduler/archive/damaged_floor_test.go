package archive_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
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

func TestNewLeaderRepairsAMissingCheckpointBesideADamagedFloor(t *testing.T) {
	testenv.ExpectFailure(t, `checkpoints/\S+ is missing`)
	checkRepairOfMissingCheckpoint(t, func(f fixture, floorKey string) { f.replaceObject(floorKey, []byte("other")) })
}

func TestNewLeaderRepairsAMissingCheckpointBesideAMissingFloor(t *testing.T) {
	t.Parallel()
	checkRepairOfMissingCheckpoint(t, func(f fixture, floorKey string) { f.deleteObjects(floorKey) })
}

func checkRepairOfMissingCheckpoint(t *testing.T, damageFloor func(f fixture, floorKey string)) {
	f, _ := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(12)
	f.writeCollectedArchive(records[:10])
	floors := f.listKeys("floors")
	damageFloor(f, floors[len(floors)-1])
	f.deleteObjects(f.listKeys("checkpoints")...)
	writer := f.NewWriter()
	f.appendRecords(writer, records, 10, 1)
	f.compactLog(writer, records, 1)
	assert.Equal(t, records, f.loadRecords())
}
