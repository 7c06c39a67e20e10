package consensus

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// With more than three voters, a wiped node's old acknowledgement would still count toward a majority.
func TestOpenRequiresExactlyThreeVoters(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for _, peers := range []map[string]string{
			nil,
			{"b": "b:1"},
			{"a": "a:1", "b": "b:1"},
			{"b": "b:1", "c": "c:1", "d": "d:1", "e": "e:1"},
		} {
			config := c.buildConfig("a")
			config.Peers = peers
			_, err := Open(config)
			require.ErrorContains(t, err, `expected exactly two schedulers other than "a"`)
		}
	})
}

func TestOpenChecksTheDirectory(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.start("a")
		_, err := Open(c.buildConfig("a"))
		require.ErrorContains(t, err, "another process holds its lock")
		c.stop("a")

		c.directories["b"] = c.directories["a"]
		_, err = Open(c.buildConfig("b"))
		require.ErrorContains(t, err, `it belongs to scheduler "a"`)

		require.NoError(t, os.WriteFile(filepath.Join(c.directories["a"], manifestFileName), []byte(`{"format_version": 2}`), 0o600))
		_, err = Open(c.buildConfig("a"))
		require.ErrorContains(t, err, "it has format version 2, expected 1")
	})
}

func corruptFile(t *testing.T, path, text string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte(text)))
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(text), bytes.ToUpper([]byte(text))), 0o600))
}

func TestCorruptLogIsRefusedAndAnEmptiedDirectoryRecovers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		c.commit(leader, "payload", "last")
		c.stop(leader.name)
		corruptFile(t, filepath.Join(c.directories[leader.name], logFileName), "payload")
		_, err := Open(c.buildConfig(leader.name))
		require.ErrorContains(t, err, "wrong checksum")
		require.ErrorContains(t, err, "empty the data directory")

		c.wipeDisk(leader.name)
		c.start(leader.name)
		c.requireCommands("payload", "last")
	})
}

func TestCorruptCheckpointStopsTheNode(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		c.commit(leader, "payload")
		require.NoError(t, leader.raft.Load().Snapshot().Error())
		c.stop(leader.name)
		paths, err := filepath.Glob(filepath.Join(c.directories[leader.name], "snapshots", "*", "state.bin"))
		require.NoError(t, err)
		corruptFile(t, paths[0], "payload")

		_, err = Open(c.buildConfig(leader.name))
		require.ErrorContains(t, err, "empty the data directory")
	})
}

func TestOpenRemovesPartialCheckpoints(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		partial := filepath.Join(c.directories["a"], "snapshots", "2-10-1.tmp")
		require.NoError(t, os.MkdirAll(partial, 0o700))
		c.start("a")
		require.NoDirExists(t, partial)
	})
}

func TestHandlerRefusesInvalidRequests(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.start("a")
		const valid = `{"members": ["a", "b", "c"]}`
		for _, test := range []struct {
			sender, path, greeting, upgrade string
			expected                        int
		}{
			{"b", statusPath, valid, "", http.StatusOK},
			{"d", statusPath, valid, "", http.StatusForbidden},
			{"a", statusPath, valid, "", http.StatusForbidden},
			{"b", statusPath, "", "", http.StatusBadRequest},
			{"b", statusPath, `{"members": ["a", "b", "d"]}`, "", http.StatusConflict},
			{"b", raftPath, valid, "", http.StatusBadRequest},
			{"b", raftPath, valid, upgradeProtocol, http.StatusServiceUnavailable},
		} {
			request := httptest.NewRequest(http.MethodGet, test.path, nil)
			request.RemoteAddr = test.sender
			request.Header.Set(greetingHeader, test.greeting)
			request.Header.Set("Upgrade", test.upgrade)
			response := httptest.NewRecorder()
			c.processes["a"].Handler().ServeHTTP(response, request)
			require.Equal(t, test.expected, response.Code, "%+v: %s", test, response.Body)
		}
	})
}
