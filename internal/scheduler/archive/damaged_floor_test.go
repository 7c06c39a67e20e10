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

func TestNewLeaderRepairsAMissingCheckpointBesideADamagedFloor(t *testing.T) {
	t.Parallel()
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

func TestDamagedFloorLetsNoCollectedSegmentPassForTheHead(t *testing.T) {
	t.Parallel()
	for name, hasDelayedWrite := range map[string]bool{"a seal": false, "a delayed write": true} {
		t.Run(name, func(t *testing.T) {
			f, store := newMemoryFixture(t, issueScheduler(t))
			records := generateRecords(8)
			f.writeRecords(records[:2])
			_, err := f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 1, History: "second"})
			require.NoError(t, err)
			writer := f.NewWriter()
			f.appendRecords(writer, records[:3], 2, 1)
			f.compactLog(writer, records[:3], 1)
			f.appendRecords(writer, records[:4], 3, 1)
			delayedKey := getSegmentKey(int(f.readHead().Number))
			delayed := f.readObject(delayedKey)
			f.appendRecords(writer, records, 4, 1)
			f.compactLog(writer, records, 1)
			floors, log := f.listKeys("floors"), f.listKeys("log")
			f.replaceObject(floors[len(floors)-1], []byte("other"))
			store.isUnlisted[log[len(log)-1]], store.isUnlisted["checkpoints"], store.isUnlisted["heads"] = true, true, true
			if hasDelayedWrite {
				store.objects[delayedKey] = delayed
			}
			_, err = f.ReadHead(t.Context())
			assert.ErrorIs(t, err, archive.ErrDamaged)
		})
	}
}
