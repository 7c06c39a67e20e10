package archive_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// findFixture returns the archive from which schedulers with empty disks and this configuration recover.
func findFixture(t *testing.T, credentials *pki.Credentials, baseURL string, config origin.SetConfig) (*archive.Locator, fixture) {
	set, err := origin.NewSet(config)
	require.NoError(t, err)
	locator, err := archive.NewLocator(baseURL, set, credentials)
	require.NoError(t, err)
	found, err := locator.Find(t.Context(), "")
	require.NoError(t, err)
	store, err := set.OpenFormerArchiveStore(found.URL())
	require.NoError(t, err)
	return locator, fixture{found, t, store, credentials}
}

// SeaweedFS ends a listing after 1,002 entries, including delete markers, and includes start-after.
func TestVersionedBucketSurvivesTwoCollectionsAMoveAndARecovery(t *testing.T) {
	t.Parallel()
	s3Config, client := origintest.StartSeaweedFS(t)
	require.NoError(t, client.EnableVersioning(t.Context(), "archive"))
	credentials, config, records := issueScheduler(t), origin.SetConfig{S3: s3Config}, generateRecords(1050)
	_, source := findFixture(t, credentials, "s3://archive/first", config)
	writer := source.writeRecords(records[:900])
	source.compactLog(writer, records[:900], 0)
	source.appendRecords(writer, records[:1020], 900, 0)
	require.Equal(t, records[:1020], source.loadRecords())
	source.compactLog(writer, records[:1020], 0)
	source.appendRecords(writer, records[:1030], 1020, 0)
	source.compactLog(writer, records[:1030], 0)
	for _, number := range []int{1, 1010, 1025} {
		_, err := source.store.Read(t.Context(), getSegmentKey(number))
		require.ErrorIs(t, err, os.ErrNotExist, "segment %d is collected", number)
	}
	source.appendRecords(source.NewWriter(), records[:1040], 1030, 0)
	_, err := source.Seal(t.Context(), source.readHead(), archive.Seal{Epoch: 1, History: "second"})
	require.NoError(t, err)
	require.Equal(t, records[:1040], source.loadRecords())

	locator, target := findFixture(t, credentials, "s3://archive/second", config)
	writer, state := target.NewWriter(), newState(records[:1040], 1040)
	state.Epoch = 1
	require.NoError(t, locator.MoveArchive(t.Context(), source.URL(), writer, state, listSource(records[:1040])))
	target.appendRecords(writer, records, 1040, 1)
	_, recovered := findFixture(t, credentials, "s3://archive/first", config)
	assert.Equal(t, target.URL(), recovered.URL())
	assert.Equal(t, records, recovered.loadRecords())
}

func startPlainOrigin(t *testing.T) (originURL, objectDirectory string) {
	directory := t.TempDir()
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: directory, PlainHTTP: true})
	return "http://" + address, filepath.Join(directory, "objects")
}

func TestDeniedStoreDoesNotLetAnEmptyOneBeginAnArchive(t *testing.T) {
	for code, status := range map[string]int{"AccessDenied": http.StatusForbidden, "NotImplemented": http.StatusNotImplemented} {
		denying := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
		}))
		t.Cleanup(denying.Close)
		originURL, _ := startPlainOrigin(t)
		credentials, records := issueScheduler(t), generateRecords(2)
		config := origin.SetConfig{URLs: []string{"s3://archive", originURL}, S3: origin.S3Config{Endpoint: denying.URL, AccessKeyID: "id", SecretAccessKey: "secret"}}
		set, err := origin.NewSet(config)
		require.NoError(t, err)
		locator, err := archive.NewLocator("", set, credentials)
		require.NoError(t, err)
		_, err = locator.Find(t.Context(), "")
		require.ErrorContains(t, err, "--archive")
		assert.NotErrorIs(t, err, archive.ErrUnusable)
		assert.NotErrorIs(t, err, archive.ErrNotFound)

		_, chosen := findFixture(t, credentials, originURL, config)
		chosen.writeRecords(records)
		_, found := findFixture(t, credentials, "", config)
		assert.Equal(t, records, found.loadRecords(), "an archive that exists precedes a denied store")
	}
}

func TestMoveOfTheOriginLeavesAPointer(t *testing.T) {
	t.Parallel()
	credentials, records := issueScheduler(t), generateRecords(4)
	getState := func(count int, address string) archive.State {
		state := newState(records[:count], count-1)
		state.Schedulers = map[string]string{"s1": address}
		return state
	}
	for _, name := range []string{"another store", "another name of the store", "copy of the cluster"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			formerURL, formerDirectory := startPlainOrigin(t)
			formerConfig, address := origin.SetConfig{URLs: []string{formerURL}}, "original"
			formerLocator, former := findFixture(t, credentials, "", formerConfig)
			require.NoError(t, former.writeRecords(records[:1]).Append(t.Context(), getState(2, address)))
			currentURL, currentDirectory := startPlainOrigin(t)
			require.NoError(t, os.CopyFS(currentDirectory, os.DirFS(formerDirectory)))
			switch name {
			case "another name of the store":
				alias := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(formerURL, "http://")}))
				t.Cleanup(alias.Close)
				currentURL = alias.URL
			case "copy of the cluster":
				address = "copy"
			}
			currentConfig := origin.SetConfig{URLs: []string{currentURL, formerURL + "=" + currentURL}}
			locator, current := findFixture(t, credentials, "", currentConfig)
			writer := current.NewWriter()
			require.NoError(t, locator.MoveArchive(t.Context(), former.URL(), writer, getState(2, address), listSource(records[:2])))
			require.NoError(t, writer.Append(t.Context(), getState(3, address)))
			requireRecords := func(config origin.SetConfig, expected recordList) {
				_, found := findFixture(t, credentials, "", config)
				require.Equal(t, expected, found.loadRecords())
			}
			requireRecords(currentConfig, records[:3])
			if address == "copy" {
				requireRecords(formerConfig, records[:2])
				return
			}
			requireRecords(formerConfig, records[:3])

			// A scheduler that still has the former settings leads next.
			writer = former.NewWriter()
			require.NoError(t, formerLocator.MoveArchive(t.Context(), current.URL(), writer, getState(3, address), listSource(records[:3])))
			require.NoError(t, writer.Append(t.Context(), getState(4, address)))
			requireRecords(currentConfig, records)
			requireRecords(formerConfig, records)
		})
	}
}

func TestMoveByOtherSchedulersLeavesTheFormerArchiveUnchanged(t *testing.T) {
	credentials, records := issueScheduler(t), generateRecords(3)
	_, original := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
	state := newState(records[:2], 1)
	state.Schedulers = map[string]string{"s1": "original"}
	require.NoError(t, original.writeRecords(records[:1]).Append(t.Context(), state))
	moveCopy := func() (fixture, error) {
		locator, target := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
		state := newState(records, 2)
		state.Schedulers = map[string]string{"s1": "copy"}
		return target, locator.MoveArchive(t.Context(), original.URL(), target.NewWriter(), state, listSource(records))
	}
	expectedHash := original.readHead().Hash
	target, err := moveCopy()
	require.NoError(t, err)
	assert.Equal(t, records, target.loadRecords())
	assert.Equal(t, expectedHash, original.readHead().Hash)

	_, err = original.Seal(t.Context(), original.readHead(), archive.Seal{Epoch: 1, History: "second", Schedulers: state.Schedulers})
	require.NoError(t, err)
	_, err = moveCopy()
	assert.ErrorIs(t, err, archive.ErrFenced, "replaced schedulers have other addresses too")
}
