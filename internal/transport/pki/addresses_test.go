package pki_test

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestCopiedCredentialsReachACopyAtAllFormerAddresses(t *testing.T) {
	testenv.ExpectFailure(t, "the copy's client dials the source")
	formerAddresses := []string{"a:1", "b:1", "c:1"}
	loadCredentials := func(directory string) *pki.Credentials {
		credentials, err := pki.Load(directory)
		require.NoError(t, err)
		require.NoError(t, credentials.SetSchedulers(formerAddresses))
		return credentials
	}
	sourceDirectory, copyDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, pkitest.New(t).Issue(pki.RoleAdmin, "admin").Save(sourceDirectory))
	list := loadCredentials(sourceDirectory).SchedulerList()
	for _, announced := range [][]string{formerAddresses, {"b:1", "c:1", "x:1"}, {"c:1", "x:1", "y:1"}, {"x:1", "y:1", "z:1"}} {
		list.Learn(announced[0], announced, slog.New(slog.DiscardHandler))
	}
	require.Equal(t, []string{"x:1", "y:1", "z:1"}, loadCredentials(sourceDirectory).Schedulers())

	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(sourceDirectory)))
	assert.Equal(t, formerAddresses, loadCredentials(copyDirectory).Schedulers(), "the copy's client dials the source")
}
