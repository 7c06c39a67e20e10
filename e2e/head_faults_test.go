package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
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
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// headChain is the chain of the example with headChainArguments.
var headChain = fakechain.Config{Seed: 7, RowsPerBlock: 3, ReorganizationShare: 0.03, MaxDepth: 12}

const headChainArguments = "-dataset events -seed 7 -rows 3 -reorganizations 0.03 -depth 12 -interval 20ms"

func (w workspace) openDevClient() *client.Client {
	opened, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(w.t, err)
	w.t.Cleanup(opened.Close)
	return opened
}

func newRowsObject(start, end int64, rows []byte) client.Object {
	return client.Object{Start: start, End: end, Content: bytes.NewReader(rows), Size: int64(len(rows))}
}

// headObserver reads and corrects the dataset "events" until its context ends.
type headObserver struct {
	t      *testing.T
	client *client.Client
	// finalizedKey is the highest that it has seen.
	finalizedKey, checkedCount, correctionCount atomic.Int64
	// increments has, by key, the corrections that have become visible. Each adds 1 to the value of the key's first row.
	increments map[int64]int
}

// checkSnapshots requires that each snapshot has one fork, without holes, up to at least the finalized key.
func (o *headObserver) checkSnapshots(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		dataset, err := o.client.GetDataset(ctx, "events")
		if err != nil || dataset.FinalizedKey == nil {
			continue
		}
		assert.GreaterOrEqual(o.t, dataset.GetFinalizedKey(), o.finalizedKey.Swap(dataset.GetFinalizedKey()))
		rows, snapshot, err := o.client.ReadRows(ctx, client.Query{Dataset: "events", AllowGaps: true})
		if err == nil && len(rows) > 0 {
			_, err := fakechain.CheckRows(rows, headChain.RowsPerBlock)
			assert.NoError(o.t, err, "snapshot %d", snapshot)
			assert.True(o.t, bytes.HasPrefix(rows, []byte(`{"key":0,`)), "snapshot %d lacks the first block", snapshot)
			o.checkedCount.Add(1)
		}
	}
}

// incrementValue returns lines with another value in the first row of key.
func incrementValue(t *testing.T, lines []byte, key int64, increment int) []byte {
	start := bytes.Index(lines, fmt.Appendf(nil, `{"key":%d,`, key))
	end := start + bytes.IndexByte(lines[start:], '\n')
	var row fakechain.Row
	assert.NoError(t, json.Unmarshal(lines[start:end], &row))
	row.Value += increment
	encoded, _ := json.Marshal(row)
	return slices.Concat(lines[:start], encoded, lines[end:])
}

// readChunk returns the chunk of key with its rows, and the snapshot of those.
func (o *headObserver) readChunk(ctx context.Context, key int64) (chunk *pb.ChunkSpec, rows []byte, base uint64, _ error) {
	for info, err := range o.client.ListChunks(ctx, "events", &pb.KeyRange{Start: key, End: key + 1}) {
		if err != nil || info.Chunk.End > o.finalizedKey.Load() {
			break
		}
		rows, base, err = o.client.ReadRows(ctx, client.Query{Dataset: "events", From: info.Chunk.Start, To: info.Chunk.End})
		return info.Chunk, rows, base, err
	}
	return nil, nil, 0, errors.New("the key has no final chunk")
}

// correctRows increments final keys. It then submits the rows that it had read before, as a delayed job would.
func (o *headObserver) correctRows(ctx context.Context) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		time.Sleep(100 * time.Millisecond)
		// Every second one competes with the merges of the newest final chunks.
		finalized := o.finalizedKey.Load()
		key := max(finalized-1-rand.Int64N(1+[]int64{finalized, 100}[attempt%2]), 0)
		chunk, rows, base, err := o.readChunk(ctx, key)
		if err != nil {
			continue
		}
		options := client.PutOptions{ChangeOptions: client.ChangeOptions{BasedOn: base, IdempotencyKey: fmt.Sprint(attempt)}}
		if !o.publishRows(chunk, incrementValue(o.t, rows, key, 1), options) {
			continue
		}
		o.increments[key]++
		o.correctionCount.Add(1)
		if chunk, rows, _, err = o.readChunk(ctx, max(key-rand.Int64N(3), 0)); err == nil && chunk.End > key {
			options.IdempotencyKey += "-delayed"
			assert.False(o.t, o.publishRows(chunk, incrementValue(o.t, rows, key, 1000), options),
				"the base %d has overwritten the later correction of key %d", base, key)
		}
	}
}

// publishRows outlasts outages, so that the outcome is known.
func (o *headObserver) publishRows(chunk *pb.ChunkSpec, rows []byte, options client.PutOptions) (isVisible bool) {
	for {
		change, err := o.client.Put(o.t.Context(), "events", newRowsObject(chunk.Start, chunk.End, rows), options)
		if err == nil {
			_, err = o.client.Wait(o.t.Context(), change.Id, nil)
		}
		if _, isRefusal := errors.AsType[*client.RefusalError](err); err == nil || isRefusal || o.t.Context().Err() != nil {
			return err == nil
		}
		assert.ErrorIs(o.t, err, client.ErrUnavailable)
	}
}

func TestHeadKeepsOneForkAndEveryCorrectionThroughFaults(t *testing.T) {
	w := newWorkspace(t)
	example := w.getPath("example-head")
	output, err := exec.Command("go", "build", "-o", example, "../examples/head").CombinedOutput()
	require.NoError(t, err, "%s", output)
	dev := w.startDev("--workers", "5", "--gateways", "1", "--set", "heartbeat_interval=500ms")
	w.runCommand("dataset create events")
	startWriter := func(arguments ...string) *process {
		return w.startProcess(slices.Concat([]string{example}, strings.Fields(headChainArguments), arguments)...)
	}
	startCompactor := func() *process { return w.startProcess(binaryPath, "compact", "events", "--watch", "--min-age", "0") }
	writer, compactor := startWriter(), startCompactor()

	observer := &headObserver{t: t, client: w.openDevClient(), increments: map[int64]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var observers sync.WaitGroup
	t.Cleanup(observers.Wait)
	observers.Go(func() { observer.checkSnapshots(ctx) })
	observers.Go(func() { observer.correctRows(ctx) })
	waitForProgress := func(description string) {
		t.Helper()
		key, checkedCount := observer.finalizedKey.Load(), observer.checkedCount.Load()
		waitUntil(t, "the head grows "+description, func() bool {
			writer.requireRunning(t)
			compactor.requireRunning(t)
			return observer.finalizedKey.Load() > key+60 && observer.checkedCount.Load() > checkedCount+2
		})
	}
	pauseProcess := func(processID int, whilePaused func()) {
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		defer func() { _ = syscall.Kill(processID, syscall.SIGCONT) }() // It may have exited.
		whilePaused()
	}
	getLeader := func() *node {
		w.waitUntilSchedulersRecover()
		name := w.getStatus().Leader
		return dev.getSchedulers()[slices.IndexFunc(dev.getSchedulers(), func(n *node) bool { return n.Name == name })]
	}
	waitForProgress("at first")

	for _, victim := range []*node{getLeader(), dev.getNodes("worker")[0]} {
		killNode(t, *victim)
		waitForProgress("without " + victim.Name)
		w.startNode(victim)
	}
	pauseProcess(getLeader().PID, func() { waitForProgress("beside a paused leader") })
	pauseProcess(dev.getNodes("worker")[1].PID, func() { waitForProgress("beside a paused worker") })
	pauseProcess(compactor.Process.Pid, func() { waitForProgress("beside a paused compactor") })
	writer.stop(t, syscall.SIGKILL)
	compactor.stop(t, syscall.SIGKILL)
	writer, compactor = startWriter(), startCompactor()
	waitForProgress("after a restart")

	// A second process takes the name while the first is paused. The first one's calls are then delayed, and refused.
	former := writer
	pauseProcess(former.Process.Pid, func() {
		writer = startWriter()
		waitUntil(t, "the second process has been accepted", func() bool { return countOutputLines(writer) > 10 })
		waitForProgress("with a second process")
	})
	waitUntil(t, "the first process exits", func() bool { return hasExited(former) })
	other := startWriter("-writer", "other")
	waitUntil(t, "a writer of another name exits", func() bool { return hasExited(other) })
	require.False(t, other.ProcessState.Success())

	w.waitUntilSchedulersRecover()
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	waitForProgress("after a recovery from the archive")
	waitUntil(t, "corrections and compactions have happened", func() bool {
		return observer.correctionCount.Load() >= 5 && countOutputLines(compactor) > 0
	})
	cancel()
	observers.Wait()
	writer.stop(t, syscall.SIGKILL)
	compactor.stop(t, syscall.SIGTERM)
	require.True(t, compactor.ProcessState.Success())

	// No earlier process has reached the end, because a writer has at most 512 unanswered calls.
	end := int64(*w.listWriters()[0].NextKey) + 600
	writer = startWriter("-blocks", fmt.Sprint(end), "-interval", "1ms")
	waitUntil(t, "the last process has written the chain", func() bool { return hasExited(writer) })
	require.True(t, writer.ProcessState.Success())
	w.runCommand("compact events --min-age 0")
	chain := fakechain.New(headChain)
	for chain.GetEnd() < end {
		chain.Advance()
	}
	expected := chain.EncodeBlocks(0, end)
	for key, increment := range observer.increments {
		expected = incrementValue(t, expected, key, increment)
	}
	require.Equal(t, string(expected), w.runCommand("query events"))
	require.LessOrEqual(t, len(w.listChunks()), 2+2*int(headChain.MaxDepth))
}

func hasExited(p *process) bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func countOutputLines(p *process) int {
	output, _ := os.ReadFile(p.outputPath)
	return bytes.Count(output, []byte("\n"))
}

func TestDelayedAndRepeatedCallsOfAWriterTakeEffectOnceInOrder(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	publisher := w.openDevClient()
	chain := fakechain.New(fakechain.Config{Seed: 3, RowsPerBlock: 1, ReorganizationShare: 0.1, MaxDepth: 5})
	var calls []func() (*pb.Change, error)
	var starts []int64
	for sequence := range uint64(60) {
		start, isReorganization := chain.Advance()
		if isReorganization {
			index, isBound := slices.BinarySearch(starts, start)
			if !isBound {
				index--
			}
			start, starts = starts[index], starts[:index]
		}
		starts = append(starts, start)
		object := newRowsObject(start, chain.GetEnd(), chain.EncodeBlocks(start, chain.GetEnd()))
		options := client.ChangeOptions{Writer: "node", Sequence: sequence + 1, Reorganize: isReorganization}
		calls = append(calls, func() (*pb.Change, error) {
			return publisher.Put(t.Context(), "events", object, client.PutOptions{ChangeOptions: options})
		})
	}

	ids := make([]atomic.Uint64, len(calls))
	var attempts errgroup.Group
	for _, index := range slices.Concat(rand.Perm(len(calls)), rand.Perm(len(calls)), rand.Perm(len(calls))) {
		attempts.Go(func() error {
			change, err := calls[index]()
			// On a loaded machine, the calls before it can take longer than the leader waits.
			for err != nil && strings.Contains(err.Error(), "follows a call that has not arrived") {
				change, err = calls[index]()
			}
			if former := ids[index].Swap(change.GetId()); former != 0 && err == nil {
				assert.Equal(t, former, change.GetId(), "sequence %d", index+1)
			}
			return err
		})
	}
	require.NoError(t, attempts.Wait())
	_, err := publisher.Wait(t.Context(), ids[len(ids)-1].Load(), nil)
	require.NoError(t, err)
	for index, call := range calls {
		change, err := call()
		require.NoError(t, err)
		require.EqualValues(t, ids[0].Load()+uint64(index), change.GetId())
	}
	require.Equal(t, string(chain.EncodeBlocks(0, chain.GetEnd())), w.runCommand("query events"))
}

func TestRestoreStopsAHeadWriterBeforeItLeavesAHole(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	publisher, ctx := w.openDevClient(), t.Context()
	appendKeys := func(writer *client.HeadWriter, start, end int64) error {
		for key := start; key < end; key++ {
			if _, err := writer.Append(ctx, newRowsObject(key, key+1, []byte(buildRows(int(key), int(key+1), 1)))); err != nil {
				return err
			}
		}
		_, err := writer.Flush(ctx)
		return err
	}
	openWriter := func(options client.HeadWriterOptions) *client.HeadWriter {
		writer, err := publisher.OpenHeadWriter(ctx, "events", "node", options)
		require.NoError(t, err)
		t.Cleanup(writer.Close)
		return writer
	}
	writer := openWriter(client.HeadWriterOptions{})
	require.NoError(t, appendKeys(writer, 0, 5))
	w.runCommand("backup cluster.backup")
	require.NoError(t, appendKeys(writer, 5, 10))
	w.runCommand("restore cluster.backup --force")
	require.ErrorIs(t, appendKeys(writer, 10, 15), client.ErrConflict)
	require.Contains(t, w.runCommand("dataset writers events"), "has restored a backup")

	waitUntil(t, "the restore is visible", func() bool { return len(w.listChunks()) == 5 })
	base, err := publisher.GetSnapshot(ctx)
	require.NoError(t, err)
	writer = openWriter(client.HeadWriterOptions{BasedOn: base})
	require.Equal(t, []int64{11, 5}, []int64{int64(writer.State().NextSequence), writer.State().GetNextKey()})
	require.NoError(t, appendKeys(writer, 5, 15))
	require.Equal(t, buildRows(0, 15, 1), w.runCommand("query events"))
}

// observedReader calls onRead before each read from its start.
type observedReader struct {
	*bytes.Reader
	onRead func()
}

func (r observedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == 0 {
		r.onRead()
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestCallsBehindAStalledOneStayInFlight(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	writer, err := w.openDevClient().OpenHeadWriter(t.Context(), "events", "node", client.HeadWriterOptions{})
	require.NoError(t, err)
	t.Cleanup(writer.Close)
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	var attemptCount atomic.Int64
	for key, onRead := range []func(){func() { <-stall.Done() }, func() {}, func() { attemptCount.Add(1) }} {
		rows := []byte(buildRows(key, key+1, 1))
		object := newRowsObject(int64(key), int64(key+1), rows)
		object.Content = observedReader{bytes.NewReader(rows), onRead}
		_, err := writer.Append(t.Context(), object)
		require.NoError(t, err)
	}
	waitUntil(t, "the last call is sent again after the leader's timeout", func() bool { return attemptCount.Load() > 1 })
	endStall()
	_, err = writer.Flush(t.Context())
	require.NoError(t, err)
	require.Equal(t, buildRows(0, 3, 1), w.runCommand("query events"))
}
