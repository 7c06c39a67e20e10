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
	// opaqueDataset has one chunk, whose parts can end inside a row.
	opaqueDataset = "blobs"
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

// runOpaqueRewriter is outside the model. Only the ranges and files of its chunks are checked.
func (c *cluster) runOpaqueRewriter(ctx context.Context, random *rand.Rand) {
	c.requireCommand("dataset create %s --format opaque", opaqueDataset)
	for id := pinnedChunk.Job - 1; sleepFor(ctx, chooseElement(random, []time.Duration{time.Second, 6 * time.Second})); id-- {
		content := c.registerContent(chunk{Job: id, Slots: slotRange{0, 1}, PaddingBytes: 100_000 + 2*random.IntN(10_000)})
		c.checkError(os.WriteFile(filepath.Join(c.directory, "opaque"), content, 0o600))
		c.runProgram(c.directory, 8*time.Second, fmt.Sprintf("chunk put %s opaque --range 0:1 --force --wait", opaqueDataset))
	}
}
