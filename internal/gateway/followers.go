package gateway

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

const (
	maxChangeWait = 5 * time.Minute
	// maxHoldTime ends a longer wait early. By default, HAProxy on Debian allows 50 s of
	// silence. nginx allows 60 s, and then withholds every client's requests from the gateway.
	maxHoldTime = 45 * time.Second
	// staleCheckInterval is how soon the followers of a stale gateway can fail over.
	staleCheckInterval = time.Second
	// One processor answers minParallelFollowerCount in about 5 ms.
	minParallelFollowerCount = 256
)

// followers are the requests that wait for a change. One goroutine for each dataset
// examines the snapshots, so a follower costs nothing until its own dataset changes.
type followers struct {
	router *router.Router
	slots  *httpserver.ClientLimit
	count  atomic.Int64
	// drained ends when the gateway starts to shut down.
	drained context.Context
	drain   context.CancelFunc
	// answers shares an answer among the followers that need it at once, and builders
	// limits the processors that different answers take.
	answers  singleflight.Group
	builders chan struct{}
	hub      *followHub

	mutex   sync.Mutex
	watches map[string]*datasetWatch
}

// datasetWatch ends at a change of its dataset, when the gateway turns stale or shuts down, or with its last follower.
type datasetWatch struct {
	ended         context.Context
	end           context.CancelFunc
	followerCount int
	// lastAnswer serves the followers that wake after it was built.
	lastAnswer atomic.Pointer[encodedFeed]
}

func newFollowers(chunkRouter *router.Router, maxCount int) *followers {
	f := &followers{router: chunkRouter, slots: httpserver.NewClientLimit(maxCount), watches: map[string]*datasetWatch{}}
	f.builders, f.hub = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)), newFollowHub()
	f.drained, f.drain = context.WithCancel(context.Background())
	return f
}

// joinWatch takes a snapshot that the router has had. The watch may have started after that
// one, so the caller must look for changes itself once it has joined.
func (f *followers) joinWatch(name string, pinned *router.Snapshot) *datasetWatch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	watch := f.watches[name]
	if watch == nil || watch.ended.Err() != nil {
		watch = &datasetWatch{}
		watch.ended, watch.end = context.WithCancel(f.drained)
		f.watches[name] = watch
		go f.runWatch(watch, name, pinned, f.router.CheckReady() == nil)
	}
	watch.followerCount++
	return watch
}

func (f *followers) leaveWatch(name string, watch *datasetWatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if watch.followerCount--; watch.followerCount > 0 {
		return
	}
	watch.end()
	if f.watches[name] == watch {
		delete(f.watches, name)
	}
}

func (f *followers) runWatch(watch *datasetWatch, name string, previous *router.Snapshot, wasReady bool) {
	defer watch.end()
	for watch.ended.Err() == nil {
		ctx, cancel := context.WithTimeout(watch.ended, staleCheckInterval)
		newest, err := f.router.WaitForSnapshot(ctx, previous.Number()+1)
		cancel()
		isReady := f.router.CheckReady() == nil
		if wasReady && !isReady {
			return
		}
		if wasReady = isReady; err != nil {
			continue
		}
		if hasDatasetChanged(name, previous, newest) {
			if f.count.Load() >= minParallelFollowerCount {
				runtimetuner.RequestParallelism()
			}
			return
		}
		previous = newest
	}
}

// hasDatasetChanged may also report a change that has not happened. former must have the dataset.
func hasDatasetChanged(name string, former, newest *router.Snapshot) bool {
	dataset, formerDataset := newest.Dataset(name), former.Dataset(name)
	if dataset == formerDataset && newest.HasHistory(former.Number()) {
		return false
	}
	return dataset == nil || dataset.Deleted || dataset.CreatedAt != formerDataset.CreatedAt ||
		!newest.HasHistory(former.Number()) || !isSameKey(dataset.FinalizedKey, formerDataset.FinalizedKey) ||
		len(dataset.ListChangedRanges(former.Number())) > 0
}

func isSameKey(a, b *int64) bool { return a == b || a != nil && b != nil && *a == *b }

func (e *exchange) parseWait() (time.Duration, error) {
	if !e.parameters.Has(waitParameter) {
		return 0, nil
	}
	wait, err := time.ParseDuration(e.parameters.Get(waitParameter))
	if err != nil || wait < 0 || wait > maxChangeWait {
		return 0, newProblem(codeInvalidParameter, "invalid wait %q: expected a duration of at most 5m, such as 30s", e.parameters.Get(waitParameter))
	}
	return min(wait, maxHoldTime), nil
}

// enterFollowers exchanges the request's query slot for that of a follower.
func (e *exchange) enterFollowers() (leave func(), _ error) {
	all := e.server.followers
	e.slot.RecordProgress()
	e.releaseAdmission()
	if !all.slots.Acquire(e.client) {
		return nil, newProblem(codeTooManyQueries,
			"this client has its share of the gateway's limit of %d waiting requests", e.server.shares.followerCount)
	}
	if err := e.moveRequestMemory(e.server.shares.followers); err != nil {
		all.slots.Release(e.client)
		return nil, err
	}
	all.count.Add(1)
	return func() {
		all.count.Add(-1)
		all.slots.Release(e.client)
	}, nil
}

// awaitChanges follows an empty feed. It returns a feed with a change, or the newest one after wait, at the shutdown, or
// when the gateway turns stale.
// The request gives up its query slot, and its answer needs none: a queue would refuse most followers of one change.
func (e *exchange) awaitChanges(since feedCursor, wait time.Duration) (encodedFeed, error) {
	all, name := e.server.followers, e.request.PathValue("dataset")
	if all.drained.Err() != nil {
		// After an empty answer, the client would poll this gateway again at once.
		return encodedFeed{}, newProblem(codeNotReady, "%v, so it does not wait for a change: try another gateway", errShuttingDown)
	}
	leave, err := e.enterFollowers()
	if err != nil {
		return encodedFeed{}, err
	}
	defer leave()
	ctx, cancel := context.WithTimeout(e.request.Context(), wait)
	defer cancel()
	for {
		wasStale := e.query.IsStale()
		watch := all.joinWatch(name, e.query.Snapshot())
		feed, err := e.buildNewestFeed(watch, since)
		hasTurnedStale := func() bool { return !wasStale && e.query.IsStale() }
		if err == nil && !feed.hasChanges && !hasTurnedStale() {
			// A pinned snapshot would keep all of its memory for the whole wait.
			e.query = nil
			select {
			case <-watch.ended.Done():
			case <-ctx.Done():
			}
			feed, err = e.buildNewestFeed(watch, since)
		}
		all.leaveWatch(name, watch)
		if err != nil || feed.hasChanges || hasTurnedStale() || ctx.Err() != nil || all.drained.Err() != nil {
			return feed, err
		}
	}
}
