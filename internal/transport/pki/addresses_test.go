package pki_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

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

func TestNodeTakesItsCopyIDFromItsTokenOrItsStoredCluster(t *testing.T) {
	copyID := clusterid.NewForCopy()
	for name, test := range map[string]struct{ tokenCopyID, storedClusterID, expected string }{
		"a node of the source":         {"", clusterid.New(), ""},
		"a token of a copy":            {copyID, "", copyID},
		"a node of a copy from v0.5.0": {"", copyID, copyID},
		"a directory of another copy":  {copyID, clusterid.NewForCopy(), copyID},
	} {
		cluster := pkitest.New(t, "a:1")
		cluster.Authority.CopyID = test.tokenCopyID
		config := pki.JoinConfig{
			Directory: cluster.IssueDirectory(pki.RoleWorker, "worker"), Token: cluster.CreateToken(pki.RoleWorker, "worker"), ClusterID: test.storedClusterID,
		}
		credentials, err := pki.Obtain(t.Context(), config)
		require.NoError(t, err)
		assert.Equal(t, test.expected, credentials.SchedulerList().GetCopyID(), name)

		require.NoError(t, credentials.Save(config.Directory))
		credentials, err = pki.Obtain(t.Context(), pki.JoinConfig{Directory: config.Directory})
		require.NoError(t, err)
		assert.Equal(t, test.expected, credentials.SchedulerList().GetCopyID(), "%s, without the token", name)
	}
}

func TestAddressFileOfV050KeepsItsLearnedAddresses(t *testing.T) {
	directory := pkitest.New(t, "a:1").IssueDirectory(pki.RoleAdmin, "admin")
	const record = `{"configured":["a:1"],"is_default":true,"learned":["x:1"],"indirect":["p:1"]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "schedulers.json"), []byte(record), 0o600))
	credentials, err := pki.Load(directory)
	require.NoError(t, err)
	assert.Equal(t, []string{"x:1", "a:1"}, credentials.SchedulerList().GetAll())
	assert.ErrorContains(t, credentials.SetSchedulers(nil, "staging"), `invalid copy ID "staging"`)
}
