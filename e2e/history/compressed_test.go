//go:build linux

package history

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// net/http reads the variable once, and exempts only loopback addresses from HTTP_PROXY.
var _ = os.Setenv("NO_PROXY", cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))+",0.0.0.0")

func TestKilledGatewayLeavesNoPartialCompressedAnswerComplete(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkKeys, readerCount, killCount = 3, 3000, 4, 8
	c := startCluster(t, buildProgram(t), storeFile)
	c.requireCommand("dataset create compressed")
	var expected string
	for start := 0; start < chunkCount*chunkKeys; start += chunkKeys {
		rows := formattest.BuildRandomRows(start, start+chunkKeys, 1)
		require.NoError(t, os.WriteFile(filepath.Join(c.directory, "rows.jsonl"), []byte(rows), 0o600))
		c.requireCommand("chunk put compressed rows.jsonl --range %d:%d --wait", start, start+chunkKeys)
		expected += rows
	}
	// The unspecified address reaches this machine, but unlike a loopback address makes the client request zstd.
	killed := c.gateways[0]
	reader, err := client.New(client.Config{Gateways: []string{"http://" + strings.Replace(killed.listenAddress, "127.0.0.1", "0.0.0.0", 1)}})
	require.NoError(t, err)
	defer reader.Close()
	query := client.Query{Dataset: "compressed", From: 0, To: chunkCount * chunkKeys, AllowStale: true, MinSnapshot: c.waitForStatus("it answers", func(clusterStatus) bool { return true }).Snapshot}
	var completeCount, incompleteCount atomic.Int64
	var readers sync.WaitGroup
	ctx, stopReaders := context.WithCancel(c.ctx)
	defer readers.Wait()
	defer stopReaders()
	for range readerCount {
		readers.Go(func() {
			for sleepFor(ctx, time.Millisecond) {
				answer, err := reader.QueryRows(ctx, query)
				if err != nil {
					continue
				}
				rows, err := io.ReadAll(answer)
				_ = answer.Close()
				if err == nil {
					completeCount.Add(1)
					assert.True(t, string(rows) == expected, "a complete answer has %d of %d bytes", len(rows), len(expected))
				} else {
					incompleteCount.Add(1)
					assert.ErrorIs(t, err, client.ErrIncomplete)
					assert.True(t, strings.HasPrefix(expected, string(rows)), "an incomplete answer of %d bytes is no prefix", len(rows))
				}
			}
		})
	}
	for count := 0; c.ctx.Err() == nil && (count < killCount || incompleteCount.Load() == 0); count++ {
		target := completeCount.Load() + 4*readerCount
		c.waitUntil(fmt.Sprintf("%d answers are complete", target), func() bool { return completeCount.Load() >= target })
		c.killNodes(killed)
		c.startNodes(killed)
	}
	require.NoError(t, c.ctx.Err())
	t.Logf("%d complete and %d incomplete answers", completeCount.Load(), incompleteCount.Load())
}
