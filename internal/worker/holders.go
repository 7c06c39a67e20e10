package worker

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Below minPreconnectDelay, an early connection saves too little to be worth a request.
const minPreconnectDelay = 5 * time.Millisecond

// holderLookup lets concurrent ranges share one request for the holders of a version or a part.
type holderLookup struct {
	mutex   sync.Mutex
	holders *pb.GetChunkSourcesResponse
}

func (f *fetcher) findHolders(ctx context.Context, cache *sourceCache, version uint64) (holders *pb.GetChunkSourcesResponse, err error) {
	if known, _ := f.partHolders.getHolders(version); known != nil {
		return known, nil
	}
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

// prepareNextPart follows the response to a range of a join, which took responseDelay with its handshakes. It looks up
// the next part's holder and, if holders are distant, opens one connection to it for each range.
func (f *fetcher) prepareNextPart(ctx context.Context, cache *sourceCache, next workercore.FetchRequest, responseDelay time.Duration) {
	ctx, cancel := newLookupContext(ctx)
	defer cancel()
	// The part's own ranges repeat and report whatever fails here.
	peer, err := f.selectPeer(ctx, cache, next)
	if err != nil || responseDelay < minPreconnectDelay {
		return
	}
	request, err := http.NewRequestWithContext(workerdial.WithTarget(ctx, workerdial.NewTarget(peer)), http.MethodHead, "https://"+peer.Address+workerapi.ProbePath, nil)
	if err != nil {
		return
	}
	if response, err := f.peers.HTTP.Do(request); err == nil {
		response.Body.Close()
	}
}

// openOwnPart serves a range of a join whose part has no other holder.
func (w *worker) openOwnPart(request workercore.FetchRequest) (io.ReadCloser, error) {
	pin, err := w.store.Pin(request.Copy.Version)
	if err != nil {
		return nil, &origin.Error{Rejected: true, Err: errNoPeer}
	}
	return pinnedRange{io.NewSectionReader(pin, request.Offset-request.Copy.Offset, request.Length), pin}, nil
}

type pinnedRange struct {
	io.Reader
	pin *chunkstore.Pin
}

func (r pinnedRange) Close() error {
	r.pin.Release()
	return nil
}

func (f *fetcher) selectPeer(ctx context.Context, cache *sourceCache, request workercore.FetchRequest) (*pb.RoutingWorker, error) {
	if request.Peer != nil {
		return request.Peer, nil
	}
	holders, err := f.findHolders(ctx, cache, request.Copy.Version)
	if err != nil {
		return nil, &origin.Error{Rejected: true, Err: err}
	}
	if peer := request.SelectPeer(f.listPeers(holders)); peer != nil {
		return peer, nil
	}
	return nil, &origin.Error{Rejected: true, Err: errNoPeer}
}
