package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
	"github.com/fathom-archive/chunksched/examples/head/ingest"
	"github.com/fathom-archive/chunksched/examples/head/mirror"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	liveHeadDataset, liveHeadWriter = "chain", "live-head"
	liveHeadRetryDelay              = 5 * time.Second
	devBlockInterval                = time.Second
	demoBlockInterval               = 250 * time.Millisecond
)

// liveHeadChain has its first reorganization after eight blocks.
var liveHeadChain = fakechain.Config{Seed: 14, RowsPerBlock: 2, ReorganizationShare: 0.08, MaxDepth: 3}

// liveHead writes and compacts a generated chain for dev and demo.
type liveHead struct {
	client   *client.Client
	interval time.Duration
	output   io.Writer

	outputMutex     sync.Mutex
	compactionCount atomic.Int64
}

func (h *liveHead) printLine(actor, format string, arguments ...any) {
	h.outputMutex.Lock()
	defer h.outputMutex.Unlock()
	fmt.Fprintf(h.output, "%-10s %s\n", actor, fmt.Sprintf(format, arguments...))
}

// createDataset keeps that of a reopened cluster.
func (h *liveHead) createDataset(ctx context.Context) error {
	if _, err := h.client.GetDataset(ctx, liveHeadDataset); err == nil {
		return nil
	}
	_, err := h.client.CreateDataset(ctx, &pb.Dataset{Name: liveHeadDataset})
	return err
}

// waitUntilServed ignores a failure, which the writer's next call reports.
func (h *liveHead) waitUntilServed(ctx context.Context, call *client.HeadCall) {
	if change, err := call.Wait(ctx); err == nil {
		_, _ = h.client.Wait(ctx, change.Id, nil)
	}
}

// run restarts the writer and the compactor after each failure, until ctx ends.
func (h *liveHead) run(ctx context.Context) {
	ingester := ingest.Ingester{
		Client: h.client, Dataset: liveHeadDataset, Writer: liveHeadWriter, Chain: fakechain.New(liveHeadChain),
		Interval: h.interval,
	}
	hasReorganized := false
	ingester.OnCall = func(call *client.HeadCall, start int64, isReorganization bool) {
		if isReorganization && call.Sequence > 1 {
			h.printLine("writer", "reorganizes the blocks from %d", start)
			hasReorganized = true
		}
		if !hasReorganized {
			// No follower sees a reorganization of pending changes, and on a slow machine every one would be that.
			h.waitUntilServed(ctx, call)
		}
	}
	options := client.CompactOptions{Watch: true, OnChange: func(change *pb.Change) {
		keys := change.Ranges[0]
		h.printLine("compactor", "has merged %s into %d:%d, which followers do not notice",
			formatCount(int(change.RemovedCount), "chunk"), keys.Start, keys.End)
		h.compactionCount.Add(1)
	}}
	var group sync.WaitGroup
	defer group.Wait()
	for actor, runActor := range map[string]func(context.Context) error{
		"writer":    ingester.Run,
		"compactor": func(ctx context.Context) error { return h.client.Compact(ctx, liveHeadDataset, options) },
	} {
		group.Go(func() {
			for err := runActor(ctx); ctx.Err() == nil; err = runActor(ctx) {
				h.printLine(actor, "has failed, and restarts in %s: %v", liveHeadRetryDelay, err)
				ctxtime.Sleep(ctx, liveHeadRetryDelay)
			}
		})
	}
}

// startLiveHead runs until ctx ends or stop is called.
func startLiveHead(
	ctx context.Context, cluster *localcluster.Cluster, interval time.Duration, output io.Writer,
) (head *liveHead, stop func(), err error) {
	head = &liveHead{interval: interval, output: output}
	if head.client, err = cluster.NewClient(); err != nil {
		return nil, nil, err
	}
	if err := head.createDataset(ctx); err != nil {
		head.client.Close()
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { head.run(ctx) })
	return head, func() {
		cancel()
		group.Wait()
		head.client.Close()
	}, nil
}

var errHeadShown = errors.New("the follower has seen a reorganization, and a batch after a compaction")

// showLiveHead follows a chain on a temporary cluster, and compares the mirror with each batch's snapshot.
func showLiveHead(ctx context.Context, output io.Writer) (batchCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, devReadyTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "chunksched-demo-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	settings := map[string]string{"cycle": devCycle}
	cluster, err := localcluster.Open(localcluster.Config{Directory: directory, Settings: settings})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	worker := localcluster.NodeSpec{Role: localcluster.RoleWorker, Capacity: 100e6, DownloadBudget: 100e6}
	gateway := localcluster.NodeSpec{Role: localcluster.RoleGateway}
	if _, err := cluster.AddNodes(worker, worker, worker, gateway); err != nil {
		return 0, err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return 0, err
	}
	head, stop, err := startLiveHead(ctx, cluster, demoBlockInterval, output)
	if err != nil {
		return 0, err
	}
	defer stop()
	follower := mirror.Mirror{Client: head.client, Query: client.Query{Dataset: liveHeadDataset, To: client.DatasetEnd}}
	hasVoided := false
	follower.OnBatch = func(batch *client.Batch) error {
		hasCompacted := head.compactionCount.Load() > 0
		head.printBatch(batch)
		if batchCount++; batch.NextKey > 0 {
			query := client.Query{Dataset: liveHeadDataset, To: batch.NextKey, Snapshot: batch.Snapshot}
			if rows, _, err := head.client.ReadRows(ctx, query); err != nil {
				return err
			} else if !bytes.Equal(rows, follower.EncodeRows()) {
				return fmt.Errorf("the follower's rows differ from those of snapshot %d", batch.Snapshot)
			}
		}
		if hasVoided = hasVoided || len(batch.Voided) > 0; hasVoided && hasCompacted {
			return errHeadShown
		}
		return nil
	}
	if err := follower.Run(ctx); !errors.Is(err, errHeadShown) {
		return 0, err
	}
	return batchCount, nil
}

func (h *liveHead) printBatch(batch *client.Batch) {
	for _, voided := range batch.Voided {
		h.printLine("follower", "drops its rows of the blocks %d:%d", voided.Start, voided.End)
	}
	if first, _, hasRows := bytes.Cut(batch.Rows, []byte("\n")); hasRows {
		h.printLine("follower", "gets %s, up to block %d: %.46s...",
			formatCount(bytes.Count(batch.Rows, []byte("\n")), "row"), batch.NextKey-1, first)
	}
}
