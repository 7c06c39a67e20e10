package worker

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// optionalLookupTimeout limits the delay that silent schedulers add while a URL is known.
const optionalLookupTimeout = time.Second

// otherSignerCount is the number of schedulers besides the one whose signature was refused.
const otherSignerCount = 2

// peerDialTimeout limits the connection to a peer, and then its handshake.
const peerDialTimeout = 30 * time.Second

var errNoPeer = errors.New("no other worker holds the version")

// fetcher opens ranges at the origin and at peers.
type fetcher struct {
	name          string
	schedulers    *controlstream.Client
	origin, peers *origin.Client
	partHolders   partHolders
}

// sourceCache holds the URLs and the holders of one version.
type sourceCache struct {
	// mutex lets concurrent ranges share one lookup.
	mutex sync.Mutex
	known *pb.GetChunkSourcesResponse
	// isCurrent is cleared when a range fails: a URL can expire, and an origin can move.
	isCurrent atomic.Bool
	// isSignerSuspect means that the origin has refused a fresh signature. The next lookup
	// then raises skipCount, and so asks another scheduler.
	isSignerSuspect atomic.Bool
	skipCount       int
	// holderLookups maps the version and its parts to a *holderLookup. It is separate, so that
	// a URL that cannot be resolved hides no peer.
	holderLookups sync.Map
}

func newFetcher(credentials *pki.Credentials, schedulers *controlstream.Client, proxy *url.URL, dialer *workerdial.Dialer) *fetcher {
	name := credentials.Identity().Name
	userAgent := "chunksched-worker/" + name
	// Any worker of the cluster will do, because the hashes authenticate the bytes.
	transport := &http.Transport{
		Proxy: http.ProxyURL(proxy), TLSClientConfig: credentials.QueryTLS(""), DisableCompression: true,
		TLSHandshakeTimeout: peerDialTimeout, IdleConnTimeout: 30 * time.Second,
		MaxIdleConnsPerHost: origin.MaxIdleConnections, MaxResponseHeaderBytes: 64 << 10,
	}
	if proxy == nil {
		transport.DialContext = dialer.NewHTTPDialer(peerDialTimeout)
	}
	peerClient := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &fetcher{
		name: name, schedulers: schedulers,
		origin: &origin.Client{HTTP: origin.NewProxiedHTTPClient(credentials, proxy), UserAgent: userAgent},
		peers:  &origin.Client{HTTP: peerClient, UserAgent: userAgent},
	}
}

func (f *fetcher) closeConnections() {
	f.origin.HTTP.CloseIdleConnections()
	f.peers.HTTP.CloseIdleConnections()
}

// newLookupContext has the cancellation of ctx, but not the trace that times the range's request.
func newLookupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	lookupContext, cancel := context.WithCancel(context.Background())
	stop := context.AfterFunc(ctx, cancel)
	return lookupContext, func() {
		stop()
		cancel()
	}
}

// refreshSources asks a scheduler unless cache is current. The caller holds cache.mutex.
func (f *fetcher) refreshSources(ctx context.Context, cache *sourceCache, version uint64) error {
	if cache.isCurrent.Load() {
		return nil
	}
	lookupContext, cancel := newLookupContext(ctx)
	defer cancel()
	if cache.isSignerSuspect.Swap(false) {
		cache.skipCount++
	}
	sources, err := f.schedulers.GetChunkSources(lookupContext, version, cache.skipCount)
	if err != nil {
		return &origin.Error{Rejected: true, Err: err}
	}
	cache.known = sources
	cache.isCurrent.Store(true)
	return nil
}

// getURL returns "" until a scheduler has resolved the URL. It never returns the submitted
// one, which may lie outside the origins.
func (c *sourceCache) getURL(request workercore.FetchRequest) string {
	if request.Source == sourcePatch {
		return c.known.GetPatchUrl()
	}
	return c.known.GetUrl()
}

// resolveURL needs no scheduler while it knows a URL.
func (f *fetcher) resolveURL(ctx context.Context, cache *sourceCache, request workercore.FetchRequest) (string, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.known == nil && request.Order.Sources != nil {
		cache.known = request.Order.Sources
		cache.isCurrent.Store(cache.getURL(request) != "")
	}
	if cache.getURL(request) == "" {
		err := f.refreshSources(ctx, cache, request.Version)
		if err == nil && cache.getURL(request) == "" {
			err = &origin.Error{Kind: origin.KindAccess, Rejected: true, Err: errors.New("the scheduler did not resolve the URL")}
		}
		return cache.getURL(request), err
	}
	ctx, cancel := context.WithTimeout(ctx, optionalLookupTimeout)
	defer cancel()
	if err := f.refreshSources(ctx, cache, request.Version); connect.CodeOf(err) == connect.CodeFailedPrecondition {
		// The URL is no longer inside an origin.
		cache.known = &pb.GetChunkSourcesResponse{}
		return "", err
	} else if err != nil {
		cache.isCurrent.Store(true)
	}
	return cache.getURL(request), nil
}

func (f *fetcher) openOriginRange(ctx context.Context, cache *sourceCache, request workercore.FetchRequest, result *workercore.FetchResult) (io.ReadCloser, error) {
	order := request.Order
	selected := origin.Range{Offset: order.PartOffset + request.Offset, Length: request.Length, ObjectSize: cmp.Or(order.ObjectSize, order.Chunk.Size)}
	if request.Source == sourcePatch {
		selected.ObjectSize = request.Order.Chunk.Patch.Size
	}
	isPresigned := false
	sendRequest := func() (io.ReadCloser, error) {
		objectURL, err := f.resolveURL(ctx, cache, request)
		if err != nil {
			return nil, err
		}
		isPresigned = strings.Contains(objectURL, "X-Amz-Signature=")
		body, err := f.origin.OpenRange(ctx, objectURL, selected)
		addErrorResponse(result, err)
		return body, err
	}
	body, err := sendRequest()
	if origin.GetKind(err) == origin.KindExpired {
		cache.isCurrent.Store(false)
		body, err = sendRequest()
	}
	// A presigned URL has the credentials, the clock and the permissions of its signer.
	for range otherSignerCount {
		if kind := origin.GetKind(err); !isPresigned || kind != origin.KindExpired && kind != origin.KindAccess {
			break
		}
		cache.isSignerSuspect.Store(true)
		cache.isCurrent.Store(false)
		body, err = sendRequest()
	}
	return body, err
}

func (f *fetcher) listPeers(sources *pb.GetChunkSourcesResponse) []*pb.RoutingWorker {
	return slices.DeleteFunc(slices.Clone(sources.GetPeers()), func(peer *pb.RoutingWorker) bool {
		return peer.Name == f.name || peer.Liveness == pb.Liveness_LIVENESS_DEAD
	})
}

func (f *fetcher) openPeerRange(ctx context.Context, cache *sourceCache, request workercore.FetchRequest) (body io.ReadCloser, peerID uint32, err error) {
	peer, err := f.selectPeer(ctx, cache, request)
	if err != nil {
		return nil, 0, err
	}
	if next, found := request.GetNextPartRequest(); found {
		startedAt := time.Now()
		defer func() { go f.prepareNextPart(ctx, cache, next, time.Since(startedAt)) }()
	}
	ctx = workerdial.WithTarget(ctx, workerdial.NewTarget(peer))
	peerURL := "https://" + peer.Address
	if request.Proven {
		body, err = f.openProvenRange(ctx, peerURL, request)
		return body, peer.Id, err
	}
	selected := origin.Range{Offset: request.Offset - request.Copy.Offset, Length: request.Length, ObjectSize: request.Copy.Size}
	body, err = f.peers.OpenRange(ctx, peerURL+workerapi.GetVersionPath(request.Copy.Version), selected)
	return body, peer.Id, err
}

// openProvenRange returns a reader that yields only verified bytes.
func (f *fetcher) openProvenRange(ctx context.Context, peerURL string, request workercore.FetchRequest) (io.ReadCloser, error) {
	root, err := proof.ParseRoot(request.Copy.Root)
	if err != nil {
		return nil, &origin.Error{Rejected: true, Err: err}
	}
	size, start := request.Copy.Size, request.Offset-request.Copy.Offset
	end := start + request.Length
	body, err := f.peers.OpenBody(ctx, peerURL+workerapi.GetProofPath(request.Copy.Version, start, end), proof.GetEncodedSize(size, start, end))
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{proof.NewVerifier(body, root, size, start, end), body}, nil
}
