package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// buildPaddedRows returns rowCount rows of about byteCount bytes together, with keys from 0.
func buildPaddedRows(rowCount, byteCount int) string {
	var rows strings.Builder
	for key := range rowCount {
		fmt.Fprintf(&rows, "{\"key\":%d,\"value\":%q}\n", key, strings.Repeat("x", byteCount/rowCount))
	}
	return rows.String()
}

func TestImportComparesTheRowsOfSmallAndLargeJSONLines(t *testing.T) {
	t.Parallel()
	for _, byteCount := range []int{100e3, 6e6} {
		t.Run(fmt.Sprint(byteCount), func(t *testing.T) {
			c := startImportCluster(t)
			c.writeManifest("whole.jsonl", 0, 1000, buildPaddedRows(1000, byteCount))
			c.runCommand(forcedImport)
			c.writeManifest("under-half.jsonl", 0, 1000, buildPaddedRows(499, byteCount))
			for _, flag := range []string{"--dry-run", "--wait"} {
				assert.Contains(t, c.runFailingCommand("chunk import events manifest.jsonl --force %s", flag), "only 499 rows would replace all 1000 rows")
			}
			c.writeManifest("half.jsonl", 0, 1000, buildPaddedRows(500, byteCount))
			c.runCommand(forcedImport)
			c.writeManifest("few.jsonl", 0, 1000, buildPaddedRows(10, byteCount))
			c.runCommand("%s --allow-shrink", forcedImport)

			// Only the bytes of a lost object can be compared.
			require.NoError(t, os.Remove(c.getPath("objects", "few.jsonl")))
			c.writeManifest("repaired.jsonl", 0, 1000, buildPaddedRows(11, byteCount))
			c.runCommand(forcedImport)
		})
	}
}

func TestPutComparesTheRowsOfJSONLinesAndOfJSONTables(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	for dataset, input := range map[string]struct{ file, argument string }{"lines": {"rows.jsonl", "rows.jsonl"}, "tables": {"tables/logs.jsonl", "tables"}} {
		w.runCommand("dataset create %s --replicas 1", dataset)
		command := fmt.Sprintf("chunk put %s %s --range 0:100 --force", dataset, input.argument)
		w.writeFile(input.file, buildPaddedRows(100, 10e3))
		w.runCommand("%s --wait", command)
		w.writeFile(input.file, buildPaddedRows(10, 20e3))
		for _, flag := range []string{"--dry-run", ""} {
			assert.Contains(t, w.runFailingCommand("%s %s", command, flag), "only 10 rows would replace all 100 rows", dataset)
		}
		w.runCommand("%s --wait --allow-shrink", command)
	}
}

// Holders could confirm it without a check, so the change must fail before any of them exists.
func TestLeaderIgnoresAnUnvalidatedRootInARawRequest(t *testing.T) {
	w := newWorkspace(t)
	_, invalid := buildSampleFiles(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	cluster, _ := w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}})
	w.writeFile("objects/rows.jsonl", invalid[0].content)
	credentials, err := cluster.Authority().Issue(pki.Identity{Role: pki.RoleAdmin, Name: "admin"})
	require.NoError(t, err)
	scheduler := node{Name: "scheduler-1", Role: "scheduler", URL: cluster.ListNodes(localcluster.RoleScheduler)[0].URL()}
	for index, validatedKeys := range []string{"", "index:0:300"} {
		dataset := fmt.Sprint("events-", index)
		w.runCommand("dataset create %s", dataset)
		unsorted := describeAsValid(t, invalid[0], origin.URL+"/rows.jsonl", 0)
		unsorted.ValidatedKeys = validatedKeys
		request := protojson.Format(&pb.SubmitChangeRequest{Change: &pb.ChangeRequest{Dataset: dataset, Add: []*pb.ChunkSpec{unsorted}}})
		status, body := sendRequest(t, credentials, scheduler, http.MethodPost, "/chunksched.v1.SchedulerService/SubmitChange", request)
		require.Equal(t, http.StatusOK, status, body)
		assert.Contains(t, w.runFailingCommand("change status %d --wait", index+1), "line 2")
	}
}
