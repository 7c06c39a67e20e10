package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestShrinkGuardComparesTheRowsOfJSONLines(t *testing.T) {
	c := startImportCluster(t)
	formatRows := func(rowCount, valueLength int) (rows string) {
		for key := range rowCount {
			rows += fmt.Sprintf("{\"key\":%d,\"value\":%q}\n", key, strings.Repeat("x", valueLength))
		}
		return rows
	}
	c.writeManifest("whole.jsonl", 0, 10, formatRows(10, 1))
	c.runCommand(forcedImport)
	c.writeManifest("truncated.jsonl", 0, 10, formatRows(2, 100))
	_, stderr, err := c.tryCommand(forcedImport)
	require.Error(t, err, "2 long rows have replaced 10 short ones")
	assert.Contains(t, stderr, "--allow-shrink")
}

// The cluster has no worker, so only the leader can refuse the file.
func TestLeaderValidatesRowsWhoseRootComesFromTheAPI(t *testing.T) {
	w := newWorkspace(t)
	_, invalid := buildSampleFiles(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}})
	w.runCommand("dataset create events")
	w.writeFile("objects/rows.jsonl", invalid[0].content)
	unsorted := describeAsValid(t, invalid[0], origin.URL+"/rows.jsonl", 0)
	unsorted.ValidatedKeys = ""
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	change, err := publisher.Submit(t.Context(), "events", []*pb.ChunkSpec{unsorted}, client.ChangeOptions{})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = publisher.Wait(ctx, change.GetId(), nil)
	require.ErrorContains(t, err, "line 2", "the leader has left the validation to the holders")
}

func TestHeldPartsOfAnotherFileAreRefused(t *testing.T) {
	valid, invalid := buildSampleFiles(t)
	held, other := sampleFile{"held", format.Opaque, valid[0].content}, sampleFile{"events", format.Opaque, invalid[0].content}
	c := startPathCluster(t, "parts", []sampleFile{held, other}, nil)
	c.runCommand("%s", c.prepareCommand(held))
	command := c.prepareCommand(other)
	chunk := describeAsValid(t, other, c.originURL+"/events", pathPartSize)
	chunk.Parts = describeAsValid(t, held, c.originURL+"/held", pathPartSize).Parts
	parts.UpdateDigest(chunk)
	c.writeRecord(chunk)
	assert.Contains(t, c.runFailingCommand("%s", command), "SHA-256")
	assert.Empty(t, c.listChunks())
}
