package worker

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	workercore "github.com/fathom-archive/chunksched/internal/worker/core"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// movedLookupTimeout limits the delay that silent schedulers add to a retry.
const movedLookupTimeout = time.Second

var errNoPeer = errors.New("no other worker holds the version")

// fetcher opens ranges at the origin and at peers.
type fetcher struct {
	name          string
	schedulers    *controlstream.Client
	origin, peers *origin.Client
	// sources maps a version to its *pb.GetChunkSourcesResponse, until a range fails.
	sources sync.Map
	// originMayHaveMoved is set until a request to a chunk's own URL succeeds.
	originMayHaveMoved atomic.Bool
}

func newFetcher(credentials *pki.Credentials, schedulers *controlstream.Client) *fetcher {
	name := credentials.Identity().Name
	userAgent := "chunksched-worker/" + name
	// Any worker of the cluster will do, because the SHA-256 authenticates the bytes.
	transport := &http.Transport{
		TLSClientConfig: credentials.ClientTLS(pki.RoleWorker, ""), DisableCompression: true,
		TLSHandshakeTimeout: 30 * time.Second, IdleConnTimeout: 30 * time.Second,
	}
	peerClient := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &fetcher{
		name: name, schedulers: schedulers,
		origin: origin.NewClient(credentials, userAgent),
		peers:  &origin.Client{HTTP: peerClient, UserAgent: userAgent},
	}
}

func (f *fetcher) forgetVersion(version uint64) { f.sources.Delete(version) }

func (f *fetcher) closeConnections() {
	f.origin.HTTP.CloseIdleConnections()
	f.peers.HTTP.CloseIdleConnections()
}

func (f *fetcher) getSources(ctx context.Context, version uint64) (*pb.GetChunkSourcesResponse, error) {
	if cached, ok := f.sources.Load(version); ok {
		return cached.(*pb.GetChunkSourcesResponse), nil
	}
	sources, err := f.schedulers.GetChunkSources(ctx, version)
	if err != nil {
		return nil, &origin.Error{Rejected: true, Err: err}
	}
	f.sources.Store(version, sources)
	return sources, nil
}

func (f *fetcher) openRange(ctx context.Context, request workercore.FetchRequest) (io.ReadCloser, error) {
	chunk := request.Order.Chunk
	selected := origin.Range{Offset: request.Offset, Length: request.Length, ObjectSize: chunk.Size}
	switch {
	case request.FromPeer:
		return f.openPeerRange(ctx, request, selected)
	case !strings.HasPrefix(strings.ToLower(chunk.Url), "s3://"):
		return f.openHTTPRange(ctx, request.Version, chunk.Url, selected)
	}
	body, err := f.openPresignedRange(ctx, request.Version, selected)
	if origin.GetKind(err) == origin.KindExpired {
		f.forgetVersion(request.Version)
		return f.openPresignedRange(ctx, request.Version, selected)
	}
	return body, err
}

// openHTTPRange needs no scheduler while the origin answers. After a failure it
// asks one for the URL, because the origin may have moved.
func (f *fetcher) openHTTPRange(ctx context.Context, version uint64, chunkURL string, selected origin.Range) (io.ReadCloser, error) {
	currentURL := chunkURL
	if f.originMayHaveMoved.Load() {
		lookupContext, cancel := context.WithTimeout(ctx, movedLookupTimeout)
		defer cancel()
		if sources, err := f.getSources(lookupContext, version); err == nil && sources.Url != "" {
			currentURL = sources.Url
		}
	}
	body, err := f.origin.OpenRange(ctx, currentURL, selected)
	f.originMayHaveMoved.Store(currentURL != chunkURL || err != nil && !errors.Is(err, context.Canceled))
	return body, err
}

func (f *fetcher) openPresignedRange(ctx context.Context, version uint64, selected origin.Range) (io.ReadCloser, error) {
	sources, err := f.getSources(ctx, version)
	if err != nil {
		return nil, err
	}
	return f.origin.OpenRange(ctx, sources.Url, selected)
}

func (f *fetcher) openPeerRange(ctx context.Context, request workercore.FetchRequest, selected origin.Range) (io.ReadCloser, error) {
	sources, err := f.getSources(ctx, request.Version)
	if err != nil {
		return nil, err
	}
	peers := slices.DeleteFunc(slices.Clone(sources.Peers), func(peer *pb.RoutingWorker) bool {
		return peer.Name == f.name || peer.Liveness == pb.Liveness_LIVENESS_DEAD
	})
	if len(peers) == 0 {
		return nil, &origin.Error{Rejected: true, Err: errNoPeer}
	}
	peer := peers[request.PeerIndex%len(peers)]
	return f.peers.OpenRange(ctx, "https://"+peer.Address+workerapi.GetVersionPath(request.Version), selected)
}
