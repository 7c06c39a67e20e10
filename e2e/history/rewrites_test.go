//go:build linux

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

const (
	// A rewritten chunk has about 25 budgets of a cycle, so rewriteWorkerCount workers get it sooner in parts.
	rewriteWorkerCount, rewritePaddingBytes, rewriteRepeatCount = 12, 20_000, 2
)

func enableRewrites(c *cluster) { c.hasRewrites = true }

// runRewriter replaces every byte of one group, and often changes it again before its whole copies exist.
func (c *cluster) runRewriter(ctx context.Context, random *rand.Rand) {
	slots := slotRange{groupSlots, 2 * groupSlots}
	for sleepFor(ctx, chooseElement(random, []time.Duration{time.Second / 10, time.Second, 5 * time.Second})) {
		listing := c.queryGateway(c.gateways[gatewayCount-1], slots, true, true)
		if listing.Failure != "" {
			continue
		}
		j := c.buildPut(slots, listing.Snapshot)
		j.Chunks[0].PaddingBytes, j.Chunks[0].RepeatCount = rewritePaddingBytes, rewriteRepeatCount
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
		return chunk{Job: pinnedChunk.Job - revision, Slots: slotRange{0, 1}, PaddingBytes: 100_000 + 2*rand.IntN(10_000)}.buildRows(slotRange{0, 1})
	}},
	{"columns", "parquet", func(c *cluster, revision int) []byte { return c.encodeParquet(buildTableRows("", revision, 2000)) }},
}

// runFileRewriter rewrites one of fileDatasets at a time, and often corrects or reverts it before its whole copies exist.
func (c *cluster) runFileRewriter(ctx context.Context, random *rand.Rand) {
	for _, dataset := range fileDatasets {
		c.requireCommand("dataset create %s --format %s", dataset.name, dataset.format)
	}
	for round, revision := 0, 1; sleepFor(ctx, chooseElement(random, []time.Duration{time.Second, 4 * time.Second})); round++ {
		dataset := fileDatasets[round%len(fileDatasets)]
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
	c.checkError(os.WriteFile(filepath.Join(c.directory, "revision"), content, 0o600))
	return c.runProgram(c.directory, 8*time.Second, fmt.Sprintf("chunk put %s revision --range 0:%d --force --wait --json", dataset.name, tableKeyCount))
}
