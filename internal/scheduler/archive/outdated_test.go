package archive_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestArchiveWithoutAPointerIsRefusedUntilTheLeaderRedirectsIt(t *testing.T) {
	ctx, credentials, records := t.Context(), pkitest.New(t).Issue(pki.RoleScheduler, "s1"), generateRecords(3)
	findArchive := func(originURLs ...string) (*archive.Locator, fixture) {
		set, err := origin.NewSet(origin.SetConfig{URLs: originURLs})
		require.NoError(t, err)
		locator, err := archive.NewLocator("", set, credentials)
		require.NoError(t, err)
		found, err := locator.Find(ctx, "")
		require.NoError(t, err)
		return locator, fixture{Archive: found, t: t}
	}
	firstAddress, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	secondAddress, stopSecond := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	originURLs := []string{"http://" + firstAddress, "http://" + secondAddress}
	locator, outdated := findArchive(originURLs...)
	deposedWriter := outdated.writeRecords(records[:2])
	require.NoError(t, locator.CheckIsOnlyArchive(ctx, outdated.Archive, ""))

	_, current := findArchive(originURLs[1])
	writer := current.writeRecords(records[:2])
	require.NoError(t, locator.RedirectOutdated(ctx, deposedWriter))
	require.Empty(t, current.readHead().MovedTo)
	require.NoError(t, writer.Append(ctx, newState(records, 2)))
	assert.ErrorContains(t, locator.CheckIsOnlyArchive(ctx, outdated.Archive, ""), "there are two archives")
	assert.ErrorContains(t, locator.CheckIsOnlyArchive(ctx, outdated.Archive, outdated.URL()), "there are two archives")

	require.NoError(t, locator.RedirectOutdated(ctx, writer))
	_, found := findArchive(originURLs...)
	assert.Equal(t, records, found.loadRecords())
	assert.NoError(t, locator.CheckIsOnlyArchive(ctx, found.Archive, ""))
	stopSecond()
	assert.ErrorContains(t, locator.CheckIsOnlyArchive(ctx, outdated.Archive, ""), "may have moved")
	assert.NoError(t, locator.CheckIsOnlyArchive(ctx, outdated.Archive, outdated.URL()))
}
