package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

// A chunk of splitRowCount rows has about 1 MB, which exceeds the capacity of all but three workers.
const splitRowCount = 1000

// splitCluster serves two revisions of one chunk in parts. Its only workers with space for whole
// copies have almost no budget, so the test decides when the join happens.
type splitCluster struct {
	workspace
	dev          *devCluster
	format       string
	revisions    [2]string
	largeWorkers []node
}

func startSplitCluster(t *testing.T, format string) *splitCluster {
	return newWorkspace(t).startSplitCluster(format)
}

func (w workspace) startSplitCluster(format string) *splitCluster {
	t, c := w.t, &splitCluster{workspace: w, format: format}
	c.dev = c.startDev("--workers", "15", "--gateways", "1", "--capacity", "950kB", "--download-budget", "150kB/s", "--set", "heartbeat_interval=1s,grace_window=25s,max_query_duration=10s")
	c.largeWorkers = c.dev.listNodes("worker")[:3]
	c.restartLargeWorkers("1kB/s")
	c.runCommand("dataset create events")
	for revision := range c.revisions {
		var rows []valueRow[string]
		var lines strings.Builder
		random, value := rand.NewChaCha8([32]byte{byte(revision)}), make([]byte, 500)
		for key := range int64(splitRowCount) {
			_, _ = random.Read(value)
			rows = append(rows, valueRow[string]{key, fmt.Sprintf("%x", value)})
			fmt.Fprintf(&lines, "{\"key\":%d,\"value\":\"%x\"}\n", key, value)
		}
		if c.revisions[revision] = lines.String(); format == "parquet" {
			c.revisions[revision] = formattest.EncodeParquet(t, rows)
		}
	}
	return c
}

func (c *splitCluster) restartLargeWorkers(budget string) {
	for index := range c.largeWorkers {
		killNode(c.t, c.largeWorkers[index])
		c.startNode(&c.largeWorkers[index], "--capacity", "100MB", "--download-budget", budget)
	}
	for _, worker := range c.largeWorkers {
		waitUntilNodeIsReady(c.t, worker)
	}
}

func (c *splitCluster) putRevision(revision int) (changeID uint64) {
	c.writeFile("chunk."+c.format, c.revisions[revision])
	return runJSONCommand[struct{ ID uint64 }](c.workspace, "chunk put events chunk.%s --range 0:%d --force --wait", c.format, splitRowCount).ID
}

// listParts returns those of the visible version.
func (c *splitCluster) listParts() []chunk {
	return runJSONCommand[struct{ Versions []struct{ Parts []chunk } }](c.workspace, "chunk explain events 0").Versions[0].Parts
}

// readRevision makes each kind of read, and returns the revision whose bytes the listed version has.
func (c *splitCluster) readRevision() (int, error) {
	gatewayURL := c.dev.getNode("gateway-1").URL
	var listing struct {
		Chunks []struct {
			URL  string
			Size int
		}
	}
	text, err := fetchRange(fmt.Sprintf("%s/v1/datasets/events/chunks?from=0&to=%d", gatewayURL, splitRowCount), "")
	if err != nil || json.Unmarshal([]byte(text), &listing) != nil || len(listing.Chunks) != 1 {
		return 0, fmt.Errorf("expected a listing of one chunk, got %q: %w", text, err)
	}
	chunkURL := gatewayURL + strings.TrimPrefix(listing.Chunks[0].URL, gatewayURL)
	content, err := fetchRange(chunkURL, "")
	revision := slices.Index(c.revisions[:], content)
	if err != nil || revision < 0 || listing.Chunks[0].Size != len(content) {
		return 0, fmt.Errorf("the chunk's %d bytes are not the listed revision: %w", len(content), err)
	}
	start := rand.IntN(len(content))
	end := start + 1 + rand.IntN(len(content)-start)
	if text, err := fetchRange(chunkURL, fmt.Sprintf("bytes=%d-%d", start, end-1)); err != nil || text != content[start:end] {
		return 0, fmt.Errorf("the bytes %d:%d differ: %w", start, end, err)
	}
	if c.format == "parquet" {
		return revision, nil
	}
	start = rand.IntN(splitRowCount)
	end = start + 1 + rand.IntN(splitRowCount-start)
	rows, err := fetchRange(fmt.Sprintf("%s/v1/datasets/events/rows?from=%d&to=%d", gatewayURL, start, end), "")
	// A correction may have followed the listing.
	if err != nil || !slices.ContainsFunc(c.revisions[:], func(content string) bool {
		return rows == strings.Join(slices.Collect(strings.Lines(content))[start:end], "")
	}) {
		return 0, fmt.Errorf("the rows %d:%d are of no revision: %w", start, end, err)
	}
	return revision, nil
}

func fetchRange(url, rangeHeader string) (string, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	if rangeHeader != "" {
		request.Header.Set("Range", rangeHeader)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return "", fmt.Errorf("%s answered %s: %s", url, response.Status, body)
	}
	return string(body), err
}

// startReader checks every answer until the test ends.
func (c *splitCluster) startReader() (stopReader func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ctxtime.Sleep(ctx, pollInterval) {
			if _, err := c.readRevision(); c.t.Context().Err() == nil && !assert.NoError(c.t, err) {
				return
			}
		}
	})
	c.t.Cleanup(reader.Wait)
	return func() { cancel(); reader.Wait() }
}

func (c *splitCluster) requireServed(expectedRevision int, isSplit bool) {
	c.t.Helper()
	revision, err := c.readRevision()
	require.NoError(c.t, err)
	require.Equal(c.t, expectedRevision, revision)
	require.Equal(c.t, isSplit, len(c.listParts()) > 0)
}

// getHolder returns a worker that is listed for the part at index.
func (c *splitCluster) getHolder(index int) (holder node, part chunk) {
	part = c.listParts()[index]
	return c.dev.getNode(part.Replicas[0].Worker), part
}

func (c *splitCluster) joinAndExpireParts(revision int) {
	c.restartLargeWorkers("10MB/s")
	c.waitUntilHolderCount(3)
	c.requireServed(revision, false)
	waitUntil(c.t, "only the three whole copies remain on the disks", func() bool {
		var copies []string
		for _, worker := range c.dev.listNodes("worker") {
			copies = append(copies, readCopies(worker)...)
		}
		return slices.Equal(copies, slices.Repeat(c.revisions[revision:revision+1], 3))
	})
	c.waitUntilStatusNames("0 chunks served in parts; 0 B used")
	c.requireServed(revision, false)
}

func TestPartsGiveTheSameAnswersUnderFaultsOfTheirHolders(t *testing.T) {
	c := startSplitCluster(t, "jsonl")
	c.putRevision(0)
	c.requireServed(0, true)
	c.startReader()

	emptied, _ := c.getHolder(0)
	killNode(t, emptied)
	c.requireServed(0, true)
	paths := workerfiles.ListPaths(emptied.DataDirectory, "chunks")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.startNode(&emptied)
	waitUntil(t, "every part has three copies again", func() bool {
		return !slices.ContainsFunc(c.listParts(), func(part chunk) bool {
			paths, _ := filepath.Glob(c.getPath("cluster", "data", "*", "chunks", part.SHA256+"*"))
			return len(paths) < 3
		})
	})

	damaged, part := c.getHolder(1)
	damageFile(t, filepath.Join(damaged.DataDirectory, "chunks", part.SHA256+"*"))
	killNode(t, c.dev.getNode(c.getStatus().Leader))
	correctionID := c.putRevision(1)
	c.requireServed(1, true)
	c.runCommand("change revert %d --wait", correctionID)
	c.requireServed(0, true)
	c.joinAndExpireParts(0)
}

func TestPartsSurviveTheLossOfEverySchedulerDisk(t *testing.T) {
	c := startSplitCluster(t, "parquet")
	c.putRevision(0)
	c.startReader()
	c.putRevision(1)
	c.loseSchedulerDisks(c.dev)
	c.waitForEpoch(1)
	c.requireServed(1, true)
	c.joinAndExpireParts(1)
}
