//go:build linux

package history

import (
	"context"
	"flag"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var isUpgradeSelected = flag.Bool("upgrade", false, "also check histories that start with a rolling upgrade from v0.3.0")

// Workers and gateways of the release go on running, and each is upgraded by its first restart.
func TestHistoryOfARollingUpgradeKeepsPromises(t *testing.T) {
	if !*isUpgradeSelected {
		t.Skip("needs -upgrade")
	}
	release := buildRelease(t)
	runHistories(t, []string{storeFile, storeS3, storeFile, storeFile}, func(c *cluster) { c.program, c.upgradeProgram = release, c.program })
}

func buildRelease(t *testing.T) string {
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"tar", "-xzf", "../testdata/release-43b8777.tar.gz", "-C", directory},
		{"go", "build", "-C", directory, "-buildvcs=false", "-trimpath", "./cmd/chunksched"},
	} {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "chunksched")
}

// upgradeSchedulers follows docs/deployment.md, under queries and the release's corrections.
func (c *cluster) upgradeSchedulers(random *rand.Rand) {
	c.history.IsUpgrade = true
	var readers sync.WaitGroup
	ctx, stopReaders := context.WithCancel(c.ctx)
	for _, gateway := range c.gateways {
		forked := rand.New(rand.NewPCG(random.Uint64(), 0))
		gateway.isReleased.Store(true)
		readers.Go(func() { c.runReader(ctx, forked, gateway, true) })
	}
	for _, n := range c.listNodes() {
		n.program = c.upgradeProgram
	}
	leader := c.findLeader()
	leaderIndex := slices.IndexFunc(c.schedulers, func(n *node) bool { return n.name == leader })
	for _, n := range slices.Concat(c.origins, c.schedulers[leaderIndex+1:], c.schedulers[:leaderIndex+1]) {
		c.publishCorrection()
		c.recordFault("upgraded", roleScheduler, func() {
			c.killNodes(n)
			c.startNodes(n)
			if n.name == leader {
				c.interruptConversion(random)
			}
			c.waitUntilReady(n)
			c.waitForSchedulers()
		})
	}
	stopReaders()
	readers.Wait()
	c.program, c.hasPreconditions = c.upgradeProgram, true
}

// interruptConversion crashes schedulers while the first upgraded leader converts the state and creates the archive.
func (c *cluster) interruptConversion(random *rand.Rand) {
	for range random.IntN(4) {
		c.sleepUpTo(random, 700*time.Millisecond)
		crashed := shuffleElements(random, c.schedulers)[:1+random.IntN(3)]
		c.killNodes(crashed...)
		c.startNodes(crashed...)
	}
}

// removeAllowStale adapts a query to a gateway of v0.3.0, which has no such parameter, and always allows stale answers.
func removeAllowStale(r *read, path string) string {
	r.AllowStale, r.IsReleased = true, true
	return strings.NewReplacer("&allow_stale=true", "", "&allow_stale=false", "", "?allow_stale=true", "").Replace(path)
}

// lacksUpgradedMajority reports whether too few workers can confirm a leader during outage. Those of v0.3.0 cannot.
func (c *checker) lacksUpgradedMajority(outage fault) bool {
	upgraded := map[string]bool{}
	for _, f := range c.Faults {
		if strings.HasPrefix(f.Target, roleWorker) && f.End < outage.Start && slices.Contains([]string{faultKilled, faultDead, faultEmptied, faultRolledBack}, f.Name) {
			upgraded[f.Target] = true
		}
	}
	for _, f := range c.Faults {
		if f.Name != faultBrokenEngine && f.overlaps(outage.interval) {
			delete(upgraded, f.Target)
		}
	}
	return c.IsUpgrade && 2*len(upgraded) <= workerCount
}
