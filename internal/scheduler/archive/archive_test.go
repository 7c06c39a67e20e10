package archive_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func (f fixture) readObject(key string) []byte {
	content, err := f.store.Read(f.t.Context(), key)
	require.NoError(f.t, err)
	return content
}

func (f fixture) deleteObjects(keys ...string) {
	for _, key := range keys {
		require.NoError(f.t, f.store.Delete(f.t.Context(), key))
	}
}

func (f fixture) replaceObject(key string, content []byte) {
	f.deleteObjects(key)
	require.NoError(f.t, f.store.Create(f.t.Context(), key, content))
}

func TestDamagedOrForeignArchiveIsRefusedAndUnchanged(t *testing.T) {
	records, middleKey, lastKey := generateRecords(5), getSegmentKey(2), getSegmentKey(4)
	for _, test := range []struct {
		expectedText string
		expectedErr  error
		damage       func(fixture)
	}{
		{"segment 2 is missing", archive.ErrDamaged, func(f fixture) { f.deleteObjects(middleKey) }},
		{"had 4 segments, and ends at segment 3", archive.ErrDamaged, func(f fixture) { f.deleteObjects(lastKey) }},
		{"ends at segment 0", archive.ErrDamaged, func(f fixture) { f.deleteObjects(f.listKeys("log", "checkpoints")...) }},
		{"segment 4 is truncated", archive.ErrDamaged, func(f fixture) { f.replaceObject(lastKey, f.readObject(lastKey)[:60]) }},
		{"later release", archive.ErrDamaged, func(f fixture) { f.replaceObject(lastKey, []byte("chunksched archive 2\n")) }},
		{"contains segment 2", archive.ErrDamaged, func(f fixture) { f.replaceObject(lastKey, f.readObject(middleKey)) }},
		{"segment 2 has an invalid signature", archive.ErrDamaged, func(f fixture) {
			f.replaceObject(middleKey, []byte(strings.Replace(string(f.readObject(middleKey)), "record-2", "record-9", 1)))
		}},
		{"does not have the hash of", archive.ErrDamaged, func(f fixture) {
			fork := newFixture(f.t, origin.NewDirectoryStore(f.t.TempDir()), f.credentials)
			fork.writeRecords(records)
			f.replaceObject(middleKey, fork.readObject(middleKey))
		}},
		{"is signed by CA", archive.ErrForeign, func(f fixture) {
			other := newDirectoryFixture(f.t)
			other.writeRecords(records)
			f.replaceObject(lastKey, other.readObject(lastKey))
		}},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			f := newDirectoryFixture(t)
			require.NoError(t, f.writeRecords(records[:4]).RecordHeadNumber(t.Context()))
			test.damage(f)
			keys := f.listKeys("log", "checkpoints", "heads")
			_, loadErr := f.Load(t.Context())
			state := newState(records, 1)
			for _, err := range []error{loadErr, f.NewWriter().Append(t.Context(), state), f.NewWriter().Adopt(t.Context(), state, listSource(records))} {
				assert.ErrorIs(t, err, test.expectedErr)
				assert.ErrorContains(t, err, test.expectedText)
				assert.ErrorContains(t, err, f.URL())
			}
			assert.Equal(t, keys, f.listKeys("log", "checkpoints", "heads"))
		})
	}
}

func TestLeaderRefusesAnArchiveThatLacksConfirmedRecordsOrHasAnotherID(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(4)
	writer, foreignState := f.writeRecords(records[:3]), newState(records, 3)
	foreignState.ClusterID = "other"
	assert.ErrorIs(t, f.NewWriter().Append(t.Context(), foreignState), archive.ErrForeign)
	assert.ErrorIs(t, f.NewWriter().Adopt(t.Context(), foreignState, listSource(records)), archive.ErrForeign)
	f.deleteObjects(getSegmentKey(3))
	assert.ErrorIs(t, f.NewWriter().Append(t.Context(), newState(records, 3)), archive.ErrDamaged)
	assert.ErrorIs(t, writer.Append(t.Context(), newState(records, 3)), archive.ErrDamaged)
}

func TestLargeContentIsSplitAndVerified(t *testing.T) {
	f, large := newDirectoryFixture(t), strings.Repeat("x", 5<<20)
	records := recordList{"first", large + "1", large + "2", large + "3"}
	writer := f.writeRecords(records[:1])
	require.NoError(t, writer.Append(t.Context(), newState(records, 1)))
	assert.Len(t, f.listKeys("log"), 3)
	assert.True(t, assert.ObjectsAreEqual(records, f.loadRecords()))
	f.compactLog(writer, records, 0)
	assert.True(t, assert.ObjectsAreEqual(records, f.loadRecords()))
	parts := f.listKeys("checkpoints")
	require.Len(t, parts, 2)
	f.replaceObject(parts[1], []byte("other"))
	_, err := f.Load(t.Context())
	assert.ErrorIs(t, err, archive.ErrDamaged)
}

func TestFullSegmentCompletesItsGeneration(t *testing.T) {
	f, large := newDirectoryFixture(t), strings.Repeat("x", 9<<20)
	records := recordList{"first", large, "+1", "+2"}
	require.NoError(t, f.writeRecords(records[:1]).Append(t.Context(), newState(records, 1)))
	assert.Len(t, f.listKeys("log"), 2)
	assert.True(t, assert.ObjectsAreEqual(records, f.loadRecords()))
}

func TestRecordsShareOneWriteUntilACheckpointIsDue(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(200_001)
	var requestCount atomic.Int64
	f.Archive = f.countRequests(&requestCount)
	writer := f.writeRecords(records[:1])
	require.False(t, writer.IsCheckpointDue())
	requestCount.Store(0)
	require.NoError(t, writer.Append(t.Context(), newState(records, 1)))
	assert.EqualValues(t, 3, requestCount.Load(), "one write, one listing and one read of a floor")
	require.True(t, writer.IsCheckpointDue())
	require.NoError(t, writer.AddCheckpoint(t.Context(), func() archive.CheckpointSource { return listSource(records) }))
	assert.False(t, writer.IsCheckpointDue())
	require.NoError(t, writer.Append(t.Context(), newState(records, len(records))))
	require.NoError(t, writer.Collect(t.Context(), 1))
	assert.NoError(t, f.NewWriter().Append(t.Context(), newState(records, 1)), "the next leader can still compare its unconfirmed records")
}

func TestLocatorSelectsAndFollowsTheArchive(t *testing.T) {
	credentials, records := pkitest.New(t).Issue(pki.RoleScheduler, "s1"), generateRecords(2)
	newLocator := func(baseURL string, originURLs ...string) *archive.Locator {
		set, err := origin.NewSet(origin.SetConfig{URLs: originURLs})
		require.NoError(t, err)
		locator, err := archive.NewLocator(baseURL, set, credentials)
		require.NoError(t, err)
		return locator
	}
	findArchive := func(locator *archive.Locator, recordedURL string) fixture {
		found, err := locator.Find(t.Context(), recordedURL)
		require.NoError(t, err)
		return fixture{Archive: found, t: t}
	}
	readOnly := httptest.NewServer(http.NotFoundHandler())
	defer readOnly.Close()
	firstAddress, stopFirst := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	secondAddress, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	firstURL, secondURL := "http://"+firstAddress, "http://"+secondAddress

	err := newLocator("", readOnly.URL).CheckStore(t.Context())
	require.ErrorIs(t, err, archive.ErrUnusable)
	assert.ErrorContains(t, err, "--archive")

	original := findArchive(newLocator("", readOnly.URL, firstURL, secondURL), "")
	require.Contains(t, original.URL(), firstURL+"/"+origin.ArchiveDirectory)
	require.NoError(t, newLocator("", firstURL).CheckStoreIsEmpty(t.Context()))
	original.writeRecords(records)
	assert.ErrorContains(t, newLocator("", firstURL).CheckStoreIsEmpty(t.Context()), "abandoned upgrade")
	reordered := newLocator("", secondURL, firstURL)
	assert.Equal(t, original.URL(), findArchive(reordered, "").URL(), "an existing archive precedes the order of the origins")
	formerURL := strings.Replace(original.URL(), firstURL, readOnly.URL, 1)
	assert.Equal(t, original.URL(), findArchive(newLocator("", firstURL, readOnly.URL+"="+firstURL), formerURL).URL())

	moved := newLocator("file://"+t.TempDir(), firstURL)
	assert.Equal(t, original.URL(), findArchive(moved, original.URL()).URL(), "the move has not begun")
	target, err := moved.SelectTarget(t.Context(), original.URL())
	require.NoError(t, err)
	require.NoError(t, moved.MoveArchive(t.Context(), original.URL(), target.NewWriter(), newState(records, 2), listSource(records)))
	assert.Equal(t, target.URL(), findArchive(reordered, "").URL())
	assert.Equal(t, records, findArchive(reordered, original.URL()).loadRecords())

	stopFirst()
	_, err = moved.Find(t.Context(), "")
	require.ErrorContains(t, err, "interrupted move", "a leader may have continued in the former archive")
	require.NoError(t, target.NewWriter().Append(t.Context(), newState(generateRecords(3), 2)))
	assert.Equal(t, target.URL(), findArchive(moved, original.URL()).URL(), "a disk from before the move needs no pointer")
	_, err = reordered.Find(t.Context(), "")
	require.ErrorContains(t, err, firstAddress, "an origin that does not answer may have the archive")
	assert.NotErrorIs(t, err, archive.ErrUnusable)
}

func TestDeniedListingDoesNotProveThatNoArchiveExists(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	defer server.Close()
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"}})
	require.NoError(t, err)
	locator, err := archive.NewLocator("", set, pkitest.New(t).Issue(pki.RoleScheduler, "s1"))
	require.NoError(t, err)
	_, err = locator.Find(t.Context(), "")
	require.ErrorContains(t, err, "--archive")
	assert.NotErrorIs(t, err, archive.ErrUnusable)
	assert.NotErrorIs(t, err, archive.ErrNotFound)
}

func TestInterruptedOrForgottenMoveLosesNothing(t *testing.T) {
	credentials, records := pkitest.New(t).Issue(pki.RoleScheduler, "s1"), generateRecords(3)
	createArchive := func() (*archive.Locator, fixture) {
		locator, err := archive.NewLocator("file://"+t.TempDir(), &origin.Set{}, credentials)
		require.NoError(t, err)
		found, err := locator.Find(t.Context(), "")
		require.NoError(t, err)
		return locator, fixture{Archive: found, t: t}
	}
	for _, isCommitted := range []bool{false, true} {
		sourceLocator, source := createArchive()
		targetLocator, target := createArchive()
		source.writeRecords(records[:2])
		require.NoError(t, targetLocator.MoveArchive(t.Context(), source.URL(), target.NewWriter(), newState(records[:2], 2), listSource(records[:2])))
		if isCommitted {
			require.NoError(t, target.NewWriter().Append(t.Context(), newState(records, 2)))
			rewound := newState(recordList{records[0], records[1], "other"}, 2)
			assert.ErrorIs(t, source.NewWriter().Append(t.Context(), rewound), archive.ErrDiverged)
		} else {
			require.NoError(t, source.NewWriter().Append(t.Context(), newState(records, 2)))
		}
		for _, locator := range []*archive.Locator{sourceLocator, targetLocator} {
			found, err := locator.Find(t.Context(), "")
			require.NoError(t, err)
			assert.Equal(t, records, fixture{Archive: found, t: t}.loadRecords(), "isCommitted=%t", isCommitted)
		}
	}
}
