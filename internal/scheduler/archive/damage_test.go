package archive_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// memoryStore has faults for single keys, or for whole directories.
type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// isUnlisted and readErrors have keys or directories.
	isUnlisted map[string]bool
	readErrors map[string]error
}

func newMemoryFixture(t *testing.T, credentials *pki.Credentials) (fixture, *memoryStore) {
	store := &memoryStore{objects: map[string][]byte{}, isUnlisted: map[string]bool{}, readErrors: map[string]error{}}
	return newFixture(t, store, credentials), store
}

func issueScheduler(t *testing.T) *pki.Credentials {
	return pkitest.New(t).Issue(pki.RoleScheduler, "s1")
}

func (s *memoryStore) URL() string { return "memory://" }

func (s *memoryStore) Create(_ context.Context, key string, content []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects[key] != nil {
		return fs.ErrExist
	}
	s.objects[key] = content
	return nil
}

func (s *memoryStore) Read(_ context.Context, key string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range []string{key, filepath.Dir(key)} {
		if err := s.readErrors[name]; err != nil {
			return nil, err
		}
	}
	if s.objects[key] == nil {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(s.objects[key]), nil
}

func (s *memoryStore) List(_ context.Context, directory, after string) (names []string, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.objects {
		if name, isInside := strings.CutPrefix(key, directory+"/"); isInside && name > after && !s.isUnlisted[key] && !s.isUnlisted[directory] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (s *memoryStore) Delete(_ context.Context, key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, key)
	return nil
}

var allDirectories = []string{"log", "checkpoints", "heads", "floors"}

func (s *memoryStore) hideListings() {
	for _, directory := range allDirectories {
		s.isUnlisted[directory] = true
	}
}

// verifyFully covers an archive of up to 48 objects.
func verifyFully(ctx context.Context, writer *archive.Writer) (err error) {
	for count := 0; count < 3 && err == nil; count++ {
		err = writer.FindDamage(ctx)
	}
	return err
}

func (f fixture) appendRecords(writer *archive.Writer, records recordList, archivedCount int, epoch uint64) {
	for count := archivedCount + 1; count <= len(records); count++ {
		state := newState(records[:count], count-1)
		state.Epoch = epoch
		require.NoError(f.t, writer.Append(f.t.Context(), state))
	}
}

// writeCollectedArchive leaves a seal below a collected range, and returns the writer of epoch 1.
func (f fixture) writeCollectedArchive(records recordList) *archive.Writer {
	f.writeRecords(records[:2])
	_, err := f.Seal(f.t.Context(), f.readHead(), archive.Seal{Epoch: 1, History: "second"})
	require.NoError(f.t, err)
	writer := f.NewWriter()
	for count := 4; count <= 8; count += 2 {
		f.appendRecords(writer, records[:count], count-2, 1)
		f.compactLog(writer, records[:count], 1)
	}
	f.appendRecords(writer, records, 8, 1)
	require.NoError(f.t, writer.RecordHeadNumber(f.t.Context()))
	return writer
}

func TestArchiveThatPassesAFullVerificationIsRecovered(t *testing.T) {
	t.Parallel()
	credentials, records := issueScheduler(t), generateRecords(30)
	var passCount, failureCount, repairCount atomic.Int64
	var group sync.WaitGroup
	for seed := range uint64(150) {
		group.Go(func() {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				f, store := newMemoryFixture(t, credentials)
				records := records[:9+random.IntN(21)]
				writer := f.writeCollectedArchive(records)
				// Each segment of the fork is signed, and has another hash.
				fork, forkStore := newMemoryFixture(t, credentials)
				fork.writeCollectedArchive(records)
				var keyLists [][]string
				for _, directory := range allDirectories {
					keyLists = append(keyLists, f.listKeys(directory))
				}
				for range 1 + random.IntN(3) {
					keys := keyLists[random.IntN(len(keyLists))]
					switch key := keys[random.IntN(len(keys))]; random.IntN(6) {
					case 0:
						delete(store.objects, key)
					case 1:
						if content := store.objects[key]; content != nil {
							content[random.IntN(len(content))] ^= 1
						}
					case 2:
						store.objects[key] = []byte("other")
						if forked := forkStore.objects[key]; forked != nil {
							store.objects[key] = forked
						}
					case 3:
						store.readErrors[key] = origin.ErrStoreDenied
					case 4:
						store.isUnlisted[key] = true
					case 5:
						store.hideListings()
					}
				}
				if verifyFully(t.Context(), writer) == nil {
					passCount.Add(1)
					require.Equal(t, records, f.loadRecords())
					return
				}
				failureCount.Add(1)
				state := newState(records, len(records))
				state.Epoch = 1
				if writer.AddCheckpoint(t.Context(), func() archive.CheckpointSource { return listSource(records) }) == nil &&
					writer.Append(t.Context(), state) == nil && verifyFully(t.Context(), writer) == nil {
					repairCount.Add(1)
					require.Equal(t, records, f.loadRecords())
				}
			})
		})
	}
	group.Wait()
	assert.Greater(t, passCount.Load(), int64(30))
	assert.Greater(t, repairCount.Load(), int64(30))
	t.Logf("%d archives passed, and %d failed, of which %d were repaired", passCount.Load(), failureCount.Load(), repairCount.Load())
}

func TestEmptyListingsHideNeitherTheArchiveNorASeal(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records, state := generateRecords(12), newState(generateRecords(12), 12)
	writer := f.writeCollectedArchive(records[:10])
	store.hideListings()
	f.appendRecords(writer, records, 10, 1)
	require.NoError(t, verifyFully(t.Context(), writer))
	require.Equal(t, records, f.loadRecords())

	_, err := f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 2, History: "third"})
	require.NoError(t, err)
	assert.ErrorIs(t, writer.ConfirmHead(t.Context(), nil), archive.ErrConflict)
	state.Epoch = 1
	assert.ErrorIs(t, writer.Append(t.Context(), state), archive.ErrFenced)
}

func TestWriteBelowAFloorDoesNotCountWithoutListings(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(4)
	f.writeRecords(records[:1])
	_, err := f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 1, History: "second"})
	require.NoError(t, err)
	deposed, current, state := f.NewWriter(), f.NewWriter(), newState(records[:1], 1)
	state.Epoch = 1
	require.NoError(t, deposed.Append(t.Context(), state))
	f.appendRecords(current, records, 1, 1)
	f.compactLog(current, records, 1)
	store.hideListings()
	assert.ErrorIs(t, deposed.ConfirmHead(t.Context(), nil), archive.ErrConflict)
	state.Records = recordList{"other"}
	assert.ErrorIs(t, deposed.Append(t.Context(), state), archive.ErrDiverged)
	assert.Equal(t, records, f.loadRecords())
}

func TestArchiveWithoutFloorsIsFoundBeyondItsListing(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(20)
	f.writeCollectedArchive(records)
	f.deleteObjects(f.listKeys("floors", "heads")...)
	for _, key := range f.listKeys("log")[4:] {
		store.isUnlisted[key] = true
	}
	require.Equal(t, records, f.loadRecords())
	writer, longer := f.NewWriter(), generateRecords(21)
	f.appendRecords(writer, longer, 20, 1)
	require.NoError(t, writer.Collect(t.Context(), 21))
	store.hideListings()
	assert.Equal(t, longer, f.loadRecords())
}

func TestNewLeaderFindsAndReplacesADamagedObject(t *testing.T) {
	t.Parallel()
	credentials, records := issueScheduler(t), generateRecords(21)
	for name, damage := range map[string]func(fixture, *memoryStore){
		"missing checkpoint":    func(f fixture, _ *memoryStore) { f.deleteObjects(f.listKeys("checkpoints")...) },
		"missing segment":       func(f fixture, _ *memoryStore) { f.deleteObjects(getSegmentKey(5)) },
		"unreadable checkpoint": func(f fixture, store *memoryStore) { store.readErrors[f.listKeys("checkpoints")[0]] = errInjected },
		"denied segment":        func(_ fixture, store *memoryStore) { store.readErrors[getSegmentKey(5)] = origin.ErrStoreDenied },
		"broken hash chain": func(f fixture, _ *memoryStore) {
			fork, _ := newMemoryFixture(f.t, credentials)
			fork.writeRecords(records)
			f.replaceObject(getSegmentKey(5), fork.readObject(getSegmentKey(5)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, store := newMemoryFixture(t, credentials)
			f.writeRecords(records[:20])
			damage(f, store)
			_, loadErr := f.Load(t.Context())
			require.ErrorContains(t, loadErr, f.URL())
			writer := f.NewWriter()
			f.appendRecords(writer, records, 20, 0)
			for range 2 {
				require.Error(t, verifyFully(t.Context(), writer))
			}
			f.compactLog(writer, records, 0)
			assert.NoError(t, verifyFully(t.Context(), writer))
			assert.Equal(t, records, f.loadRecords())
		})
	}
}

func TestOnlyItsWriterContinuesAfterACorruptedHead(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(4)
	writer := f.writeRecords(records)
	f.replaceObject(getSegmentKey(4), []byte("other"))
	store.readErrors["floors"] = errInjected
	require.ErrorIs(t, writer.Append(t.Context(), newState(records, 4)), errInjected)
	clear(store.readErrors)
	require.ErrorIs(t, f.NewWriter().Append(t.Context(), newState(records, 4)), archive.ErrDamaged, "the head may be a seal")
	require.NoError(t, writer.Append(t.Context(), newState(records, 4)))
	require.ErrorIs(t, writer.FindDamage(t.Context()), archive.ErrDamaged)
	f.compactLog(writer, records, 0)
	assert.Equal(t, records, f.loadRecords())
}

func TestUnreadableCheckpointReplacesNothing(t *testing.T) {
	t.Parallel()
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(3)
	writer := f.writeRecords(records)
	keys := f.listKeys("log", "checkpoints")
	store.readErrors["checkpoints"] = origin.ErrStoreDenied
	require.ErrorIs(t, writer.AddCheckpoint(t.Context(), func() archive.CheckpointSource { return listSource(records) }), origin.ErrStoreDenied)
	require.NoError(t, writer.Append(t.Context(), newState(records, 3)))
	require.NoError(t, writer.Collect(t.Context(), 3))
	assert.Equal(t, keys, f.listKeys("log", "checkpoints"))
}

func TestUnmountedDirectoryNeverBecomesTheArchive(t *testing.T) {
	mountPoint, records := filepath.Join(t.TempDir(), "shared"), generateRecords(4)
	f := newFixture(t, origin.NewDirectoryStore(mountPoint), issueScheduler(t))
	writer := f.writeRecords(records[:3])
	require.NoError(t, f.CheckAccess(t.Context(), 3))
	require.ErrorIs(t, f.CheckAccess(t.Context(), 4), archive.ErrDamaged)
	require.NoError(t, os.Rename(mountPoint, mountPoint+"-mounted"))
	require.ErrorIs(t, f.CheckAccess(t.Context(), 3), archive.ErrNotFound)
	require.ErrorIs(t, writer.RecordHeadNumber(t.Context()), archive.ErrDamaged)
	require.NoDirExists(t, mountPoint)
	// Release 0.4.0 writes that object.
	require.NoError(t, os.CopyFS(mountPoint, fstest.MapFS{"heads/00000000000000000003": {}}))
	for range 2 {
		assert.ErrorIs(t, writer.FindDamage(t.Context()), archive.ErrDamaged)
		assert.ErrorIs(t, writer.AddCheckpoint(t.Context(), func() archive.CheckpointSource { return listSource(records) }), archive.ErrDamaged)
		assert.ErrorIs(t, writer.Append(t.Context(), newState(records, 3)), archive.ErrDamaged)
		assert.ErrorIs(t, writer.RecordHeadNumber(t.Context()), archive.ErrDamaged)
		assert.ErrorIs(t, f.NewWriter().Append(t.Context(), newState(records, 3)), archive.ErrDamaged)
		assert.ErrorIs(t, f.CheckAccess(t.Context(), 3), archive.ErrDamaged)
	}
	require.NoError(t, os.RemoveAll(mountPoint))
	require.NoError(t, os.Rename(mountPoint+"-mounted", mountPoint))
	require.NoError(t, writer.Append(t.Context(), newState(records, 3)))
	assert.Equal(t, records, f.loadRecords())
}

func TestArchiveThatAVerificationFindsTruncatedGetsNoWrite(t *testing.T) {
	f, _ := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(5)
	writer := f.writeRecords(records[:4])
	f.deleteObjects(getSegmentKey(3), getSegmentKey(4))
	require.ErrorContains(t, writer.FindDamage(t.Context()), "it is truncated")
	assert.False(t, writer.IsStoreAvailable(t.Context()))
	assert.ErrorContains(t, writer.Append(t.Context(), newState(records, 4)), "it is truncated")
	assert.Len(t, f.listKeys("log"), 2)
}

// replacingStore delays one write, which then replaces whatever has its key.
type replacingStore struct {
	*memoryStore
	isArmed      bool
	deliverWrite func()
}

func (s *replacingStore) Create(ctx context.Context, key string, content []byte) error {
	if !s.isArmed {
		return s.memoryStore.Create(ctx, key, content)
	}
	s.isArmed, s.deliverWrite = false, func() { s.objects[key] = content }
	return errInjected
}

func TestDelayedWriteThatReplacesItsRepetitionChangesNothing(t *testing.T) {
	f, memory := newMemoryFixture(t, issueScheduler(t))
	store, records := &replacingStore{memoryStore: memory}, generateRecords(4)
	writer := newFixture(t, store, f.credentials).writeRecords(records[:1])
	store.isArmed = true
	require.ErrorIs(t, writer.Append(t.Context(), newState(records[:2], 1)), errInjected)
	require.NoError(t, writer.Append(t.Context(), newState(records[:3], 1)))
	require.NoError(t, writer.Append(t.Context(), newState(records, 3)))
	store.deliverWrite()
	assert.Equal(t, records, f.loadRecords())
}

// throttlingStore refuses the first three reads of each segment below the head's predecessor, and of each part.
type throttlingStore struct {
	*memoryStore
	readCounts sync.Map
}

func (s *throttlingStore) Read(ctx context.Context, key string) ([]byte, error) {
	count, _ := s.readCounts.LoadOrStore(key, new(atomic.Int64))
	if isThrottled := strings.HasPrefix(key, "checkpoints/") || strings.HasPrefix(key, "log/") && key < getSegmentKey(99); isThrottled && count.(*atomic.Int64).Add(1) <= 3 {
		return nil, errInjected
	}
	return s.memoryStore.Read(ctx, key)
}

func TestLoadRepeatsEachFailedRead(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(100)
	f.writeRecords(records)
	assert.Equal(t, records, newFixture(t, &throttlingStore{memoryStore: store}, f.credentials).loadRecords())
}

func TestRecordAboveTheObjectLimitIsArchivedAsACheckpoint(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := recordList{"first", strings.Repeat("x", origin.MaxArchiveObjectBytes+1), "third", "fourth"}
	writer := f.writeRecords(records[:1])
	require.ErrorIs(t, writer.Append(t.Context(), newState(records[:2], 1)), archive.ErrRecordTooLarge)
	require.NoError(t, writer.ReplaceContent(t.Context(), listSource(records[:3])))
	require.NoError(t, f.NewWriter().Append(t.Context(), newState(records, 1)), "a successor has the record as unarchived")
	require.NoError(t, writer.Append(t.Context(), newState(records, 2)))
	for key, content := range store.objects {
		require.LessOrEqual(t, len(content), origin.MaxArchiveObjectBytes, key)
	}
	assert.True(t, slices.Equal(records, f.loadRecords()))
}
