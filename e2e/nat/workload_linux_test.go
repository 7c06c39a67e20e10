package nat

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const rowsPerChunk = 2000

// workload publishes revisions of a dataset's chunks, and checks every answer.
type workload struct {
	*cluster
	dataset string
	// For each chunk, an answer must have a revision that had been served when its query began, or has been submitted.
	served, submitted []atomic.Int64

	queryCount, correctionCount, slowestQuery atomic.Int64
}

// buildRows returns the rows with the keys [from, to).
func buildRows(from, to int, revision int64) string {
	var text strings.Builder
	for key := from; key < to; key++ {
		random := rand.NewPCG(uint64(key), uint64(revision))
		fmt.Fprintf(&text, "{\"key\":%d,\"revision\":%d,\"text\":\"%x%x%x%x\"}\n", key, revision, random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
	}
	return text.String()
}

func (c *cluster) createWorkload(dataset string, chunkCount, replicaCount int) *workload {
	w := &workload{cluster: c, dataset: dataset, served: make([]atomic.Int64, chunkCount), submitted: make([]atomic.Int64, chunkCount)}
	c.runCommand("dataset create %s --replicas %d", dataset, replicaCount)
	var tasks sync.WaitGroup
	for index := range chunkCount {
		tasks.Go(func() { assert.NoError(c.t, w.publishChunk(index)) })
	}
	tasks.Wait()
	require.False(c.t, c.t.Failed())
	return w
}

func (w *workload) publishChunk(index int) error {
	revision, name, from := w.submitted[index].Add(1), fmt.Sprint(w.dataset, index, ".jsonl"), index*rowsPerChunk
	if err := os.WriteFile(filepath.Join(w.directory, name), []byte(buildRows(from, from+rowsPerChunk, revision)), 0o600); err != nil {
		return err
	}
	_, err := w.tryCommand("chunk put %s %s --range %d:%d --force --wait", w.dataset, name, from, from+rowsPerChunk)
	if err == nil {
		w.served[index].Store(revision)
	}
	return err
}

// checkQuery reads a few rows of the chunk or, in every fourth query, all.
func (w *workload) checkQuery(gateway *node, index int) error {
	from, to := index*rowsPerChunk, (index+1)*rowsPerChunk
	if w.queryCount.Add(1)%4 != 0 {
		from += rand.IntN(rowsPerChunk - 10)
		to = from + 10
	}
	var body strings.Builder
	oldest, startedAt := w.served[index].Load(), time.Now()
	if err := gateway.fetch(fmt.Sprintf("/v1/datasets/%s/rows?from=%d&to=%d", w.dataset, from, to), &body); err != nil {
		return err
	}
	w.slowestQuery.Store(max(w.slowestQuery.Load(), int64(time.Since(startedAt))))
	for revision := oldest; revision <= w.submitted[index].Load(); revision++ {
		if body.String() == buildRows(from, to, revision) {
			return nil
		}
	}
	return fmt.Errorf("%s has answered the keys %d:%d with no revision from %d on: %.200s", gateway.name, from, to, oldest, body.String())
}

// checkAllChunks reads them concurrently.
func (w *workload) checkAllChunks(gateways ...*node) {
	var tasks sync.WaitGroup
	for _, gateway := range gateways {
		for index := range w.served {
			tasks.Go(func() { assert.NoError(w.t, w.checkQuery(gateway, index)) })
		}
	}
	tasks.Wait()
}

// startLoop calls action with random chunks until its first error, or the end of the test.
func (w *workload) startLoop(interval time.Duration, action func(chunkIndex int) error) {
	var task sync.WaitGroup
	task.Go(func() {
		for w.t.Context().Err() == nil && assert.NoError(w.t, action(rand.IntN(len(w.served))), time.Now().Format(time.StampMilli)) {
			time.Sleep(interval)
		}
	})
	w.t.Cleanup(task.Wait)
}

func (w *workload) startQueries(gateways ...*node) {
	const readersPerGateway = 3
	w.t.Cleanup(func() {
		w.t.Logf("%s: %d queries, the slowest in %s; %d corrections", w.dataset, w.queryCount.Load(), time.Duration(w.slowestQuery.Load()), w.correctionCount.Load())
	})
	for _, gateway := range slices.Repeat(gateways, readersPerGateway) {
		w.startLoop(20*time.Millisecond, func(index int) error { return w.checkQuery(gateway, index) })
	}
}

// startLoad adds corrections to the queries.
func (w *workload) startLoad(gateways ...*node) {
	w.startQueries(gateways...)
	w.startLoop(300*time.Millisecond, func(index int) error {
		defer w.correctionCount.Add(1)
		return w.publishChunk(index)
	})
}

// waitForProgress waits for queries, and for a correction that has started after the call.
func (w *workload) waitForProgress() {
	w.t.Helper()
	queryCount, correctionCount := w.queryCount.Load(), w.correctionCount.Load()
	waitUntil(w.t, "the load has progressed", func() bool {
		require.False(w.t, w.t.Failed())
		return w.queryCount.Load() >= queryCount+100 && w.correctionCount.Load() >= correctionCount+2
	})
}
