package worker

import (
	"context"
	"sync"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// holderLookup lets concurrent ranges share one request for the holders of a version or a part.
type holderLookup struct {
	mutex   sync.Mutex
	holders *pb.GetChunkSourcesResponse
}

func (f *fetcher) findHolders(ctx context.Context, cache *sourceCache, version uint64) (holders *pb.GetChunkSourcesResponse, err error) {
	entry, _ := cache.holderLookups.LoadOrStore(version, &holderLookup{})
	lookup := entry.(*holderLookup)
	lookup.mutex.Lock()
	defer lookup.mutex.Unlock()
	if lookup.holders == nil {
		lookupContext, cancel := newLookupContext(ctx)
		defer cancel()
		lookup.holders, err = f.schedulers.GetChunkPeers(lookupContext, version)
	}
	return lookup.holders, err
}

// prefetchNextHolders keeps the next part's ranges from holding their budget during a lookup.
func (f *fetcher) prefetchNextHolders(ctx context.Context, cache *sourceCache, request workercore.FetchRequest) {
	parts := request.Order.Parts
	for index := 1; index < len(parts) && request.Offset == request.Copy.Offset; index++ {
		if parts[index-1].Version == request.Copy.Version {
			go f.findHolders(ctx, cache, parts[index].Version) //nolint:errcheck // The part's first range repeats a failed lookup.
		}
	}
}

func (f *fetcher) selectPeer(ctx context.Context, cache *sourceCache, request workercore.FetchRequest) (*pb.RoutingWorker, error) {
	if request.Peer != nil {
		return request.Peer, nil
	}
	f.prefetchNextHolders(ctx, cache, request)
	holders, err := f.findHolders(ctx, cache, request.Copy.Version)
	if err != nil {
		return nil, &origin.Error{Rejected: true, Err: err}
	}
	if peer := request.SelectPeer(f.listPeers(holders)); peer != nil {
		return peer, nil
	}
	return nil, &origin.Error{Rejected: true, Err: errNoPeer}
}
