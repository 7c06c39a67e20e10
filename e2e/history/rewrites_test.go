//go:build linux

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// A rewritten chunk has about 25 budgets of a cycle, so rewriteWorkerCount workers get it sooner in parts.
	rewriteWorkerCount, rewritePaddingBytes, rewriteRepeatCount = 12, 20_000, 2
)

func enableRewrites(c *cluster) { c.hasRewrites = true }

func (c *cluster) buildRewrite(slots slotRange, base uint64) *job {
	j := c.buildPut(slots, base)
	j.Chunks[0].PaddingBytes, j.Chunks[0].RepeatCount = rewritePaddingBytes, rewriteRepeatCount
	return j
}

// runRewriter replaces every byte of one group, and often changes it again before its whole copies exist.
func (c *cluster) runRewriter(ctx context.Context, random *rand.Rand) {
	slots := slotRange{groupSlots, 2 * groupSlots}
	for sleepFor(ctx, chooseElement(random, []time.Duration{time.Second / 10, time.Second, 5 * time.Second})) {
		listing := c.queryGateway(c.gateways[gatewayCount-1], slots, true, true)
		if listing.Failure != "" {
			continue
		}
		j := c.buildRewrite(slots, listing.Snapshot)
		step := random.IntN(6)
		if step > 0 {
			j.Arguments += " --wait"
		}
		for _, report := range c.parseChanges(c.runJob(c.prepareJob(j), drawTimeout(random)).result) {
			switch {
			case step == 0:
				c.sleepUpTo(random, time.Second)
				appendRecord(c, &c.history.Cancellations, cancellation{c.runCommand("change cancel %d", report.ID), report.ID})
			case step <= 2:
				c.revertRepeatedly(random, report, step)
			}
		}
	}
}

// revertRepeatedly reverts the change of report, then that revert, and so on.
func (c *cluster) revertRepeatedly(random *rand.Rand, report changeReport, count int) {
	if count == 0 || report.State != stateVisible {
		return
	}
	j := &job{Kind: jobRevert, Slots: report.getSlots(), Base: report.Snapshot, Reverts: report.ID, Arguments: " --wait"}
	for _, next := range c.parseChanges(c.runJob(c.prepareJob(j), drawTimeout(random)).result) {
		c.revertRepeatedly(random, next, count-1)
	}
}

// fileDataset is outside the model of jobs. It has one chunk, whose parts can end inside a row.
type fileDataset struct {
	name, format string
	buildFile    func(c *cluster, revision int) []byte
}

var fileDatasets = []fileDataset{
	{tablesDataset, "zip", (*cluster).packTables},
	{"blobs", "opaque", func(_ *cluster, revision int) []byte {
		return chunk{Job: pinnedChunk.Job - revision, Slots: slotRange{0, 1}, PaddingBytes: 100_000 + 1234*(revision%16)}.buildRows(slotRange{0, 1})
	}},
	{"columns", "parquet", func(c *cluster, revision int) []byte { return c.encodeParquet(buildTableRows("", revision, 2000)) }},
}

// editedDataset changes only its second key, so its holders build each revision from a patch that takes several cycles.
var editedDataset = fileDataset{"edits", "opaque", func(_ *cluster, revision int) []byte {
	unchanged, edited := chunk{Slots: slotRange{0, 1}, PaddingBytes: 100_000}, chunk{Job: -revision, Slots: slotRange{0, 1}, PaddingBytes: 90_000}
	return slices.Concat(unchanged.buildKeyRows(0, 1), edited.buildKeyRows(1, 2), unchanged.buildKeyRows(2, slotKeys))
}}

// runFileRewriter rewrites one of datasets at a time, and often corrects or reverts it before its whole copies exist.
func (c *cluster) runFileRewriter(ctx context.Context, random *rand.Rand, datasets ...fileDataset) {
	for _, dataset := range datasets {
		c.requireCommand("dataset create %s --format %s", dataset.name, dataset.format)
		c.requireCommand("dataset set %s --parts=%t", dataset.name, dataset.name != editedDataset.name)
		// Even the shortest run then reads each format.
		c.waitUntil(dataset.name+" has a chunk", func() bool { return c.putRevision(dataset, 1).ExitStatus == 0 })
	}
	for round, revision := 0, 2; sleepFor(ctx, chooseElement(random, []time.Duration{time.Second, 4 * time.Second})); round++ {
		dataset := datasets[round%len(datasets)]
		outcome := c.putRevision(dataset, revision)
		revision++
		switch reports := c.parseChanges(outcome); random.IntN(3) {
		case 0:
			c.putRevision(dataset, revision)
			revision++
		case 1:
			for _, report := range reports {
				c.runProgram(c.directory, 8*time.Second, fmt.Sprintf("change revert %d --wait", report.ID))
			}
		}
	}
}

func (c *cluster) putRevision(dataset fileDataset, revision int) result {
	content := dataset.buildFile(c, revision)
	c.contents.Store(hashBytes(content), content)
	c.revisions.Store(hashBytes(content), revision)
	c.checkError(os.WriteFile(filepath.Join(c.directory, dataset.name), content, 0o600))
	return c.runProgram(c.directory, 8*time.Second, fmt.Sprintf("chunk put %s %[1]s --range 0:%d --force --wait --json", dataset.name, tableKeyCount))
}

// logPatchedCopies omits the copies from before each worker's last restart.
func (c *cluster) logPatchedCopies() {
	var createdCount, failedCount int
	for _, worker := range c.workers {
		createdCount += c.sumMetric(worker, `chunksched_worker_created_copies_total{method="patch"`)
		failedCount += c.sumMetric(worker, `chunksched_worker_failed_copies_total{method="patch"`)
	}
	c.t.Logf("built %d copies from patches; %d builds failed", createdCount, failedCount)
}
