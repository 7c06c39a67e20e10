package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// collectionAge is the --older-than of `origin gc`.
	collectionAge = 2 * time.Second
	// epochShift is the position of the epoch in a snapshot number or a change ID.
	epochShift = 40
)

// publisher is the only writer of its dataset.
type publisher struct {
	*run
	dataset  string
	random   *rand.Rand
	revision int
	// The change lastID has replaced previous by current. It is zero if that cannot be reverted.
	current, previous contents
	lastID            uint64
}

func (r *run) runClients(ctx context.Context, readRate int) {
	runCtx, cancel := context.WithDeadline(ctx, r.startedAt.Add(r.Duration+settleDuration))
	defer cancel()
	var tasks sync.WaitGroup
	// A backup or a restore excludes changes, so that the model knows its contents.
	var restoreMutex sync.RWMutex
	var publishers []*publisher
	for index, dataset := range slices.Sorted(maps.Keys(rowSizes)) {
		p := &publisher{run: r, dataset: dataset, random: rand.New(rand.NewPCG(r.Seed, uint64(index+1)))}
		publishers = append(publishers, p)
		tasks.Go(func() {
			for r.getTime() < r.Duration && runCtx.Err() == nil {
				restoreMutex.RLock()
				r.recordFailure("change of "+dataset, p.makeChange(runCtx))
				restoreMutex.RUnlock()
				sleepFor(runCtx, p.drawPause())
			}
		})
	}
	tasks.Go(func() { r.collectOrigin(runCtx) })
	if r.Restores {
		tasks.Go(func() { r.recordFailure("restore", r.restoreBackups(runCtx, &restoreMutex, publishers)) })
	}
	for index := range readerCount {
		gateway, interval := r.listNodes("gateway")[index%3], readerCount*time.Second/time.Duration(readRate)
		tasks.Go(func() { r.runReader(runCtx, index, gateway, interval, 2*maxQueryDuration) })
	}
	for index, f := range r.Faults {
		if f.Kind == "overload" {
			tasks.Go(func() { r.overloadGateway(runCtx, f, readerCount+index*overloadReaderCount) })
		}
	}
	tasks.Wait()
	ctx, cancel = context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	final := &finalEvent{}
	r.recordFailure("final status", r.callCluster(ctx, final, nil, "status"))
	r.recordFailure("final history", r.callCluster(ctx, final, nil, "change", "list", "--limit", "0"))
	r.writeEvent(event{Final: final})
}

func isCollectedError(err error) bool {
	return err != nil && strings.Contains(err.Error(), "has deleted the object")
}

// callCluster repeats a command until it succeeds, as a pipeline would, and decodes its output.
func (r *run) callCluster(ctx context.Context, result any, input []byte, arguments ...string) error {
	const maxAttempts = 8
	arguments = append(arguments, "--json", "--config", r.getClusterPath("client.yaml"))
	binary := r.Binary
	if r.OldBinary != "" && r.getTime() < r.UpgradeEnd {
		// The new client publishes only through upgraded schedulers.
		binary = r.OldBinary
	}
	for attempt := 1; ; attempt++ {
		output, err := runBinary(ctx, binary, input, arguments...)
		if err == nil {
			return json.Unmarshal(output, result)
		}
		log.Printf("at %s, attempt %d: %v", r.getTime(), attempt, err)
		if attempt == maxAttempts || isCollectedError(err) || !sleepFor(ctx, time.Second) {
			return err
		}
		r.addCount("repeated commands", 1)
	}
}

// drawPause often makes a change of the dataset "collected" coincide with the collection of its former objects.
func (p *publisher) drawPause() time.Duration {
	pause := time.Duration(p.random.Int64N(int64(1500 * time.Millisecond)))
	if p.dataset == "collected" && p.current.getEndKey() == keysPerDataset && p.lastID != 0 {
		return retention + collectionAge - time.Second + 2*pause
	}
	return pause
}

func (p *publisher) drawKind() string {
	kinds := []string{"edit", "edit", "edit", "rewrite", "burst", "merge", "revert", "revert"}
	switch {
	case p.current.getEndKey() < keysPerDataset:
		return "append"
	case p.getTime() < p.UpgradeEnd:
		kinds = []string{"edit", "edit", "rewrite", "burst"}
	case p.lastID == 0:
		return "edit"
	case p.dataset == "collected":
		kinds = []string{"revert", "put-former"}
	case p.dataset == "large":
		kinds = []string{"edit", "edit", "edit", "revert"}
	case p.dataset == "recreated":
		kinds = append(kinds, "delete")
	}
	return kinds[p.random.IntN(len(kinds))]
}

func (p *publisher) makeChange(ctx context.Context) error {
	change := &changeEvent{Kind: p.drawKind(), Dataset: p.dataset, StartedAt: p.getTime(), Contents: p.current}
	next := &change.Contents
	var status changeStatus
	var earlier []*changeEvent
	var err error
	switch change.Kind {
	case "append":
		start := next.getEndKey()
		if err := p.callCluster(ctx, new(any), nil, "dataset", "create", p.dataset); err != nil {
			return err
		}
		next.Bounds = append(slices.Clone(next.Bounds), start+keysPerChunk)
		status, err = p.putChunk(ctx, *next, len(next.Bounds)-1, "--wait")
	case "delete":
		*next = contents{}
		err = p.callCluster(ctx, &status, nil, "dataset", "delete", p.dataset, "--wait")
	case "revert":
		*next = p.previous
		err = p.callCluster(ctx, &status, nil, "change", "revert", fmt.Sprint(p.lastID), "--wait", "--idempotency-key", fmt.Sprint("revert-", p.lastID))
		if isCollectedError(err) {
			p.addCount("reverts refused after a collection", 1)
			p.lastID = 0
			return nil
		}
	case "put-former":
		*next = p.previous
		status, err = p.putChunk(ctx, *next, 0, "--wait")
	default:
		earlier, status, err = p.correctChunk(ctx, change)
	}
	if err != nil {
		return err
	}
	for _, other := range earlier {
		p.writeEvent(event{Change: other})
	}
	change.ID, change.Snapshot = status.ID, status.Snapshot
	p.writeEvent(event{Change: change, Counters: map[string]int{"changes with a patch": min(status.PatchSize, 1)}})
	p.previous, p.current, p.lastID = p.current, *next, status.ID
	if change.Kind == "append" || change.Kind == "delete" {
		p.lastID = 0
	}
	return nil
}

// correctChunk updates change.Contents. A burst first publishes three more changes of the same chunk, without a pause.
func (p *publisher) correctChunk(ctx context.Context, change *changeEvent) (earlier []*changeEvent, status changeStatus, err error) {
	next, flags := &change.Contents, []string{"--wait"}
	index := p.random.IntN(len(next.Bounds))
	if p.dataset == "collected" {
		index = 0
	}
	if change.Kind == "merge" && index+1 < len(next.Bounds) && len(next.Bounds) > 2 {
		next.Bounds = slices.Delete(slices.Clone(next.Bounds), index, index+1)
		start, end := next.getChunkRange(index)
		flags = append(flags, "--replace", fmt.Sprintf("%d:%d", start, end))
	}
	start, end := next.getChunkRange(index)
	editSegment := func() {
		from := start + keysPerSegment*p.random.IntN((end-start)/keysPerSegment)
		*next = next.withRevision(from, from+keysPerSegment, p.revision+1)
	}
	for change.Kind == "burst" && len(earlier) < 3 {
		editSegment()
		status, err = p.putChunk(ctx, *next, index, "--wait")
		if err != nil {
			return nil, status, err
		}
		p.current = *next
		earlier = append(earlier, &changeEvent{Kind: "burst step", Dataset: p.dataset, StartedAt: change.StartedAt, ID: status.ID, Snapshot: status.Snapshot, Contents: *next})
	}
	editSegment()
	if change.Kind == "rewrite" {
		*next = next.withRevision(start, end, p.revision+1)
	}
	status, err = p.putChunk(ctx, *next, index, flags...)
	return earlier, status, err
}

// putChunk sometimes kills a first attempt, so that the second must be recognized by its idempotency key.
// --force suits the only writer of a dataset, and needs a client of v0.4.0 or later.
func (p *publisher) putChunk(ctx context.Context, next contents, index int, flags ...string) (status changeStatus, err error) {
	p.revision++
	start, end := next.getChunkRange(index)
	rows, key := next.generateRows(p.dataset, start, end), fmt.Sprint(p.dataset, "-", p.revision)
	arguments := append([]string{"chunk", "put", p.dataset, "-", "--range", fmt.Sprintf("%d:%d", start, end), "--idempotency-key", key, "--force"}, flags...)
	if p.random.IntN(4) == 0 {
		attemptCtx, cancel := context.WithTimeout(ctx, time.Duration(p.random.IntN(500))*time.Millisecond)
		_ = p.callCluster(attemptCtx, new(any), rows, arguments...) // Its outcome is meant to be unknown.
		cancel()
	}
	err = p.callCluster(ctx, &status, rows, arguments...)
	return status, err
}

func (r *run) collectOrigin(ctx context.Context) {
	sleepFor(ctx, max(warmupDuration, r.UpgradeEnd)-r.getTime())
	for sleepFor(ctx, 500*time.Millisecond) {
		// Faults refuse some runs. The checker judges the origin's files.
		_ = r.callCluster(ctx, new(any), nil, "origin", "gc", "--older-than", collectionAge.String())
	}
}

// restoreBackups restores each backup within the retention, while its objects must exist.
func (r *run) restoreBackups(ctx context.Context, mutex *sync.RWMutex, publishers []*publisher) error {
	for sleepFor(ctx, 30*time.Second) && r.getTime() < r.Duration-retention {
		path := filepath.Join(r.outputDirectory, fmt.Sprint("backup-", r.getTime().Milliseconds()))
		mutex.Lock()
		err := r.callCluster(ctx, new(any), nil, "backup", path)
		savedAt, saved := r.getTime(), map[*publisher]contents{}
		for _, p := range publishers {
			saved[p] = p.current
		}
		mutex.Unlock()
		sleepFor(ctx, 4*time.Second)
		mutex.Lock()
		if err == nil && r.getTime()-savedAt < retention/2 {
			err = r.restoreBackup(ctx, path, saved)
		}
		mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreBackup takes its changes from the history, because a repeated command reports only those that remain.
func (r *run) restoreBackup(ctx context.Context, path string, saved map[*publisher]contents) error {
	var before struct{ Snapshot uint64 }
	startedAt := r.getTime()
	if err := cmp.Or(r.callCluster(ctx, &before, nil, "status"), r.callCluster(ctx, new(any), nil, "restore", path)); err != nil {
		return err
	}
	for p, restored := range saved {
		var history struct{ Changes []changeStatus }
		if err := r.callCluster(ctx, &history, nil, "change", "list", p.dataset, "--limit", "1"); err != nil {
			return err
		}
		p.current, p.lastID = restored, 0
		if newest := history.Changes[0]; newest.Snapshot > before.Snapshot {
			r.writeEvent(event{Change: &changeEvent{Kind: "restore", Dataset: p.dataset, StartedAt: startedAt, ID: newest.ID, Snapshot: newest.Snapshot, Contents: restored}})
		}
	}
	return nil
}
