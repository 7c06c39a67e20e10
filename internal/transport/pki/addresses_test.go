package pki_test

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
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

func TestNewSchedulersFlagReplacesTheLearnedAddresses(t *testing.T) {
	first, last := []string{"a:1", "b:1", "c:1"}, []string{"x:1", "y:1", "z:1"}
	for name, test := range map[string]struct{ earlierFlag, laterFlag, expected []string }{
		"no flag":        {nil, nil, last},
		"the same flag":  {first, first, last},
		"a removed flag": {first, nil, last},
		"a new flag":     {nil, first, first},
	} {
		t.Run(name, func(t *testing.T) {
			directory := pkitest.New(t, first...).IssueDirectory(pki.RoleWorker, "worker")
			obtainList := func(flag []string) *addresslist.List {
				credentials, err := pki.Obtain(t.Context(), pki.JoinConfig{Directory: directory, Schedulers: flag})
				require.NoError(t, err)
				return credentials.SchedulerList()
			}
			list := obtainList(test.earlierFlag)
			for _, announced := range [][]string{{"b:1", "c:1", "x:1"}, {"c:1", "x:1", "y:1"}, last} {
				list.Learn(announced[0], announced, slog.New(slog.DiscardHandler))
			}
			assert.Equal(t, test.expected, obtainList(test.laterFlag).GetCurrent())
		})
	}
}
