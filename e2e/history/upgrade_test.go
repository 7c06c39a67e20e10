//go:build linux

package history

import (
	"context"
	"flag"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var isUpgradeSelected = flag.Bool("upgrade", false, "also check histories that start with a rolling upgrade from v0.5.0")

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
		{"tar", "-xzf", "../testdata/release-34961988.tar.gz", "-C", directory},
		{"go", "build", "-C", directory, "-buildvcs=false", "-trimpath", "./cmd/chunksched"},
	} {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "chunksched")
}

// upgradeNodes follows docs/deployment.md, under queries and the release's corrections.
func (c *cluster) upgradeNodes(random *rand.Rand) {
	var readers sync.WaitGroup
	ctx, stopReaders := context.WithCancel(c.ctx)
	for _, gateway := range c.gateways {
		forked := rand.New(rand.NewPCG(random.Uint64(), 0))
		readers.Go(func() { c.runReader(ctx, forked, gateway, true) })
	}
	replaceNodes := func(nodes ...*node) {
		c.killNodes(nodes...)
		for _, n := range nodes {
			n.program = c.upgradeProgram
		}
		c.startNodes(nodes...)
	}
	for _, n := range slices.Concat(c.origins, c.workers) {
		c.recordFault(faultKilled, n.name, func() {
			replaceNodes(n)
			c.waitUntilReady(n)
		})
		c.publishCorrection()
	}
	c.recordFault("upgraded", roleScheduler, func() {
		replaceNodes(c.schedulers...)
		c.interruptConversion(random)
		c.waitUntilReady(c.schedulers...)
		c.waitForSchedulers()
		// No lease of the release's gateways is renewed until here.
		for _, gateway := range c.gateways {
			c.recordFault(faultKilled, gateway.name, func() {
				replaceNodes(gateway)
				c.waitUntilReady(gateway)
			})
		}
	})
	stopReaders()
	readers.Wait()
	c.program = c.upgradeProgram
}

// interruptConversion crashes schedulers while the first upgraded leader converts the state.
func (c *cluster) interruptConversion(random *rand.Rand) {
	for range random.IntN(4) {
		c.sleepUpTo(random, 700*time.Millisecond)
		crashed := shuffleElements(random, c.schedulers)[:1+random.IntN(3)]
		c.killNodes(crashed...)
		c.startNodes(crashed...)
	}
}
