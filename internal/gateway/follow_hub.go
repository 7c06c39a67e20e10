package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

const (
	cachedChangeCount = 512
	// While the memory for batches is exhausted, a write that has lasted for evictionAge ends its stream.
	evictionAge = 2 * time.Second
	// batchMemoryTimeout limits the wait for the memory that evictions free.
	batchMemoryTimeout = 5 * evictionAge
)

// followHub has what the followed streams of a gateway share.
type followHub struct {
	changes *lru.Cache[changeKey, func() ([]keyRange, error)]

	mutex         sync.Mutex
	selections    map[selectionKey]*selection
	streams       map[*followedStream]struct{}
	lastEvictedAt time.Time
}

func newFollowHub() *followHub {
	changes, _ := lru.New[changeKey, func() ([]keyRange, error)](cachedChangeCount) // The size is positive.
	return &followHub{
		changes: changes, selections: map[selectionKey]*selection{}, streams: map[*followedStream]struct{}{},
	}
}

// selectionKey is a hash of the dataset's name, the table and the filter.
type selectionKey [sha256.Size]byte

func computeSelectionKey(dataset string, table []string, filter scan.Filter) selectionKey {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q %q %q", dataset, table, filter.Fields)
	for _, c := range filter.Conditions {
		fmt.Fprintf(hash, " %d %q %q %t", c.Alternative, c.Path, c.Values, c.MatchesNull)
		if c.Element != nil {
			fmt.Fprintf(hash, " [%d]", *c.Element)
		}
		if c.LowerBound != nil {
			fmt.Fprintf(hash, " >=%q", *c.LowerBound)
		}
		if c.UpperBound != nil {
			fmt.Fprintf(hash, " <%q", *c.UpperBound)
		}
	}
	return selectionKey(hash.Sum(nil))
}

// addStream sets the stream's selection. filterSize is reserved once for all streams of the filter.
func (h *followHub) addStream(stream *followedStream, filter scan.Filter, filterSize int) error {
	table := stream.parameters[tableParameter]
	key := computeSelectionKey(stream.dataset, table, filter)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	selected := h.selections[key]
	if selected == nil {
		selected = &selection{
			server: stream.server, key: key, dataset: stream.dataset, table: table, filter: filter,
			filterSize: filterSize, filterScopes: listScopes(stream.server.shares.followers, stream.client),
			segments: map[segmentKey]*segment{},
		}
		if stream.server.memory.AddBytes(selected.filterScopes, filterSize) != nil {
			return newMemoryProblem(stream.server.shares.followers)
		}
		selected.ctx, selected.cancel = context.WithCancel(context.Background())
		h.selections[key] = selected
	}
	selected.streamCount.Add(1)
	stream.selection, h.streams[stream] = selected, struct{}{}
	return nil
}

func (h *followHub) removeStream(stream *followedStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.streams, stream)
	if selected := stream.selection; selected.streamCount.Add(-1) == 0 {
		selected.cancel()
		delete(h.selections, selected.key)
		stream.server.memory.RemoveBytes(selected.filterScopes, selected.filterSize)
	}
}

// reserveMemory takes the memory from slow clients, if necessary.
func (s *selection) reserveMemory(scopes []memorybudget.Scope, size int) error {
	for deadline := time.Now().Add(batchMemoryTimeout); s.server.memory.AddBytes(scopes, size) != nil; {
		s.server.followers.hub.evictSlowStreams()
		if time.Now().After(deadline) || !ctxtime.Sleep(s.ctx, memoryPollInterval) {
			return newMemoryProblem(s.server.shares.followers)
		}
	}
	return nil
}

// evictSlowStreams ends the streams that have been sending one batch of rows for evictionAge. Their clients resume.
func (h *followHub) evictSlowStreams() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if now.Sub(h.lastEvictedAt) < memoryPollInterval {
		return
	}
	h.lastEvictedAt = now
	for stream := range h.streams {
		if since := stream.sendingSince.Load(); since != nil && now.Sub(*since) >= evictionAge {
			if !stream.isEvicted.Swap(true) {
				stream.server.metrics.evictedFollowers.Inc()
			}
			setWriteDeadline(stream.writer, now)
		}
	}
}
