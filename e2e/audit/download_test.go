package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// largeChunk is the only chunk of a second dataset, which the model omits.
type largeChunk struct {
	path   string
	digest uint64
}

// publishLargeChunk raises the workers' budgets for its download, so no disk scanner may run.
func (c *cluster) publishLargeChunk() {
	const sizeBytes = 150_000_000
	setBudgets := func(bytesPerSecond int) {
		for _, worker := range c.workers {
			c.checkError(c.newCommand(c.ctx, fmt.Sprintf("worker set --data-dir %s --download-budget %dB/s", worker.DataDirectory, bytesPerSecond)).Run())
		}
	}
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	c.checkError(os.WriteFile(filepath.Join(c.directory, "large.bin"), content, 0o644))
	setBudgets(sizeBytes)
	c.runCommand("dataset create large")
	c.runCommand("chunk put large large.bin --format opaque --range 0:1 --wait")
	setBudgets(budgetBytesPerSecond)
	c.waitUntil("a gateway lists the large chunk", func() bool {
		var page struct{ Chunks []listedChunk }
		c.sendRequest(c.client, &read{Gateway: c.gateways[0].Name}, "/v1/datasets/large/chunks", func(body io.Reader) error { return json.NewDecoder(body).Decode(&page) })
		for _, listed := range page.Chunks {
			location, _ := url.Parse(listed.URL)
			c.largeChunk = largeChunk{location.Path, xxhash.Sum64(content)}
		}
		return len(page.Chunks) > 0
	})
}

// injectDownloads lets a few closed-loop clients take all spare CPU time of one gateway. Its other queries must still succeed.
func (c *cluster) injectDownloads(*rand.Rand) {
	const clientCount = 16
	sleepFor(c.ctx, 2*recoveryTime)
	ctx, cancel := context.WithTimeout(c.ctx, 2*loadMaxQuery)
	defer cancel()
	var clients sync.WaitGroup
	var completeCount atomic.Int64
	for range clientCount {
		clients.Go(func() {
			for sleepFor(ctx, pollInterval) {
				r := &read{Gateway: c.gateways[0].Name}
				c.sendRequest(c.client, r, c.largeChunk.path, r.digestBody)
				if r.IsComplete && r.Digest != c.largeChunk.digest {
					c.checkError(fmt.Errorf("a download of the large chunk has wrong bytes: %+v", r))
				} else if r.IsComplete {
					completeCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	if completeCount.Load() == 0 {
		c.checkError(errors.New("no download of the large chunk was complete"))
	}
}
