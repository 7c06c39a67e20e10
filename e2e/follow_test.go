package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
	"github.com/fathom-archive/chunksched/examples/head/ingest"
	"github.com/fathom-archive/chunksched/examples/head/mirror"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestQueryFollowsTheLiveHeadOfDev(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--live-head")
	follower := w.startProcess(binaryPath, "query", "chain", "--follow", "--fields", "key,hash")
	waitUntil(t, "a reorganization and a compaction have arrived", func() bool {
		follower.requireRunning(t)
		return strings.Contains(readFile(t, follower.outputPath), "\x1e"+`{"status":205,"from":`) &&
			strings.Contains(readFile(t, dev.outputPath), "has merged")
	})
	follower.stop(t, syscall.SIGINT)
	require.Zero(t, follower.ProcessState.ExitCode())
	output := readFile(t, follower.outputPath)
	require.Contains(t, output, `{"key":0,"hash":"`)
	var last client.Batch
	require.NoError(t, json.Unmarshal([]byte(output[strings.LastIndexByte(output, 0x1e)+1:]), &last))
	require.NotNil(t, last.FinalizedKey)

	resumed := w.startProcess(binaryPath, "query", "chain", "--cursor", last.Cursor, "--json")
	waitUntil(t, "the resumed follower has rows", func() bool {
		resumed.requireRunning(t)
		return strings.Contains(readFile(t, resumed.outputPath), `"rows":[{`)
	})
	resumed.stop(t, syscall.SIGINT)
	for line := range strings.Lines(readFile(t, resumed.outputPath)) {
		var batch struct {
			Voided []client.KeyRange
			Rows   []fakechain.Row
		}
		require.NoError(t, json.Unmarshal([]byte(line), &batch))
		if len(batch.Voided) > 0 {
			last.NextKey = batch.Voided[0].Start
		}
		if len(batch.Rows) > 0 {
			require.Equal(t, last.NextKey, batch.Rows[0].Key)
			last.NextKey = batch.Rows[len(batch.Rows)-1].Key + 1
		}
	}
	require.Contains(t, w.runFailingCommand("query chain --follow --to 5"), "[follow to]")
	require.Contains(t, w.runFailingCommand("query chain --cursor abc"), "invalid cursor")
}

const followedRowsPerBlock = 20

// checkedFollower compares its mirror with an ordinary query of each batch's snapshot.
type checkedFollower struct {
	mirror.Mirror
	t      *testing.T
	random *rand.Rand
	// stallDuration is the longest pause, after which the follower resumes on another gateway.
	stallDuration                       time.Duration
	checkedCount, voidCount, oldestVoid atomic.Int64
	nextKey                             atomic.Int64
}

var errFollowerMoves = errors.New("the follower changes its gateway")

func (f *checkedFollower) run(ctx context.Context, gateways []string) {
	f.OnBatch = func(batch *client.Batch) error { return f.checkBatch(ctx, batch) }
	for err := errFollowerMoves; ctx.Err() == nil && assert.ErrorIs(f.t, err, errFollowerMoves); f.Client.Close() {
		gateways = slices.Concat(gateways[1:], gateways[:1])
		f.Client, _ = client.New(client.Config{Gateways: gateways, AttemptTimeout: time.Second})
		if err = f.Run(ctx); errors.Is(err, errFollowerMoves) {
			ctxtime.Sleep(ctx, time.Duration(f.random.Int64N(int64(f.stallDuration))))
		}
	}
}

func (f *checkedFollower) checkBatch(ctx context.Context, batch *client.Batch) error {
	rows := f.EncodeRows()
	if f.Query.Where == nil {
		end, err := fakechain.CheckRows(rows, followedRowsPerBlock)
		assert.NoError(f.t, err, "snapshot %d", batch.Snapshot)
		assert.Equal(f.t, batch.NextKey, max(end, f.Query.From))
	}
	for _, voided := range batch.Voided {
		f.voidCount.Add(1)
		f.oldestVoid.Store(max(f.oldestVoid.Load(), batch.NextKey-voided.End))
	}
	query := f.Query
	if query.To, query.Snapshot = batch.NextKey, batch.Snapshot; query.From < query.To {
		// A fault can outlast the retention of the snapshot.
		if expected, _, err := f.Client.ReadRows(ctx, query); err == nil {
			assert.True(f.t, bytes.Equal(expected, rows), "the mirror differs from snapshot %d", batch.Snapshot)
			f.checkedCount.Add(1)
			f.nextKey.Store(batch.NextKey)
		}
	}
	if f.random.IntN(15) == 0 {
		return errFollowerMoves
	}
	return nil
}

// correctFirstChunk changes the values of the chunk at key 0, unless a compaction intervenes.
func correctFirstChunk(ctx context.Context, publisher *client.Client, revision int) error {
	for chunk, err := range publisher.ListChunks(ctx, "chain", &pb.KeyRange{End: 1}) {
		if err != nil {
			return err
		}
		rows, snapshot, err := publisher.ReadRows(ctx, client.Query{Dataset: "chain", To: chunk.Chunk.End})
		if err != nil {
			return err
		}
		rows = bytes.Replace(rows, []byte(`"value":`), fmt.Appendf(nil, `"revision%d":1,"value":`, revision), 1)
		object := client.Object{End: chunk.Chunk.End, Content: bytes.NewReader(rows), Size: int64(len(rows))}
		_, err = publisher.Put(
			ctx,
			"chain",
			object,
			client.PutOptions{ChangeOptions: client.ChangeOptions{BasedOn: snapshot}},
		)
		return err
	}
	return nil
}

func TestFollowersMirrorAChainThroughFaults(t *testing.T) {
	w := newWorkspace(t)
	// The retention is 12 s, which the last follower's pauses can exceed.
	dev := w.startDev("--workers", "5", "--gateways", "3", "--set", "grace_window=6s", "--set", "max_query_duration=6s",
		"--set", "heartbeat_interval=500ms")
	w.runCommand("dataset create chain")
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer publisher.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	chain := fakechain.New(fakechain.Config{Seed: 2, RowsPerBlock: followedRowsPerBlock, ReorganizationShare: 0.15})
	ingester := ingest.Ingester{
		Client:   publisher,
		Dataset:  "chain",
		Writer:   "node",
		Chain:    chain,
		Interval: 100 * time.Millisecond,
	}
	var writtenKey, compactionCount atomic.Int64
	ingester.OnCall = func(*client.HeadCall, int64, bool) { writtenKey.Store(chain.GetEnd()) }
	tasks.Go(func() { assert.ErrorIs(t, ingester.Run(ctx), context.Canceled) })
	tasks.Go(func() {
		options := client.CompactOptions{Watch: true, OnChange: func(*pb.Change) { compactionCount.Add(1) }}
		assert.ErrorIs(t, publisher.Compact(ctx, "chain", options), context.Canceled)
	})
	tasks.Go(func() {
		for revision := 0; ctxtime.Sleep(ctx, 2*time.Second); revision++ {
			// A correction cancels a pending compaction, so the first one must have ended.
			if compactionCount.Load() > 0 {
				t.Log("correction:", correctFirstChunk(ctx, publisher, revision))
			}
		}
	})
	var gateways []string
	for _, gateway := range dev.listNodes("gateway") {
		gateways = append(gateways, gateway.URL)
	}
	followers := []*checkedFollower{
		{stallDuration: time.Millisecond},
		{
			stallDuration: time.Second,
			Mirror:        mirror.Mirror{Query: client.Query{Where: []string{"address:0x01,0x02,0x03"}}},
		},
		{stallDuration: 3 * time.Second, Mirror: mirror.Mirror{Query: client.Query{From: 3}}},
		{stallDuration: 20 * time.Second},
	}
	for index, f := range followers {
		f.t, f.random = t, rand.New(rand.NewPCG(uint64(index), 0))
		f.Query.Dataset, f.Query.To, f.Query.AllowUnknownFields = "chain", client.DatasetEnd, true
		f.Query.MinSnapshot = w.getStatus().Snapshot
		tasks.Go(func() { f.run(ctx, gateways) })
	}
	waitForFollowers := func(waited []*checkedFollower) {
		key := writtenKey.Load() + 5
		waitUntil(t, fmt.Sprint("the followers pass key ", key), func() bool {
			return t.Failed() ||
				!slices.ContainsFunc(waited, func(f *checkedFollower) bool { return f.nextKey.Load() < key })
		})
	}
	for _, role := range []string{"gateway-1", "worker-1", "leader", "gateway-2"} {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
			name := role
			if role == "leader" {
				waitUntil(t, "a scheduler leads", func() bool { name = w.getStatus().Leader; return name != "" })
			}
			target := &dev.Nodes[slices.IndexFunc(dev.Nodes, func(candidate node) bool { return candidate.Name == name })]
			require.NoError(t, syscall.Kill(target.PID, signal))
			waitForFollowers(followers[:2])
			if signal == syscall.SIGSTOP {
				require.NoError(t, syscall.Kill(target.PID, syscall.SIGCONT))
			} else {
				w.startNode(target)
			}
		}
	}
	waitUntil(t, "a compaction, and a correction far below the head", func() bool {
		return t.Failed() || compactionCount.Load() > 0 && followers[0].oldestVoid.Load() > 0
	})
	waitForFollowers(followers)
	for index, f := range followers {
		t.Logf("follower %d: %d batches checked, %d voids", index, f.checkedCount.Load(), f.voidCount.Load())
	}
}

func TestExampleFollowsItsChain(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3")
	w.runCommand("dataset create chain")
	binary := w.getPath("head")
	output, err := exec.Command("go", "build", "-o", binary, "../examples/head").CombinedOutput()
	require.NoError(t, err, "%s", output)
	writer := w.startProcess(binary, "-interval", "100ms", "-reorganizations", "0.3")
	follower := w.startProcess(binary, "-follow")
	waitUntil(t, "the follower has passed a reorganization", func() bool {
		writer.requireRunning(t)
		follower.requireRunning(t)
		_, rest, _ := strings.Cut(readFile(t, follower.outputPath), "voids the blocks")
		return strings.Contains(rest, "has one fork of")
	})
}

func TestCompactionVoidsNothingBeyondTheRetentionAndARestart(t *testing.T) {
	w := newWorkspace(t)
	arguments := []string{
		"--workers",
		"3",
		"--gateways",
		"1",
		"--set",
		"grace_window=6s",
		"--set",
		"max_query_duration=2s",
	}
	dev := w.startDev(append(arguments, "--set", "heartbeat_interval=500ms")...)
	w.runCommand("dataset create events")
	putChunk := func(start, revision int) {
		w.writeFile("rows.jsonl", buildRows(start, start+10, revision))
		w.runCommand("chunk put events rows.jsonl --range %d:%d --force --wait", start, start+10)
	}
	readBatch := func(cursor string) *client.Batch {
		gateways, err := client.Open(w.getPath("cluster", "client.yaml"))
		require.NoError(t, err)
		defer gateways.Close()
		query := client.Query{Dataset: "events", To: client.DatasetEnd, MinSnapshot: w.getStatus().Snapshot}
		for batch, err := range gateways.FollowRows(t.Context(), query, cursor) {
			require.NoError(t, err)
			if cursor != "" || batch.NextKey == 40 {
				return batch
			}
		}
		return nil
	}
	for start := 0; start < 40; start += 10 {
		putChunk(start, 1)
	}
	first := readBatch("")
	w.runCommand("dataset set events --finalized-key 30")
	w.runCommand("compact events --min-age 0")
	require.Len(t, w.listChunks(), 2)
	putChunk(30, 2)
	requireOnlyTheCorrection := func() {
		batch := readBatch(first.Cursor)
		require.Equal(t, []client.KeyRange{{Start: 30, End: 40}}, batch.Voided)
		require.Equal(t, buildRows(30, 40, 2), string(batch.Rows))
		require.Equal(t, new(int64(30)), batch.FinalizedKey)
	}
	requireOnlyTheCorrection()
	waitUntil(t, "the first snapshot has left the history", func() bool {
		_, stderr, _ := w.tryCommand("query events --snapshot %d", first.Snapshot)
		return strings.Contains(stderr, "is not in the history")
	})
	requireOnlyTheCorrection()
	dev.stop(t, syscall.SIGTERM)
	w.startDev(arguments...)
	requireOnlyTheCorrection()
}
