// Package objectcache brings an object that has arrived with its submission to each scheduler, while the
// submission commits. A holder then reads it over its open connection, instead of a new one to a distant origin.
// Any of it may be lost, because the origin has the object before a worker is told of it.
package objectcache

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	maxCachedBytes = 64 << 20
	maxCachedCount = 16 << 10
	// maxSendingBytes bounds what waits for the links to the other schedulers, which Raft needs too.
	maxSendingBytes = 8 << 20
	// An object is sent in up to peers.ConnectionsPerLink pieces of at least minPieceBytes.
	minPieceBytes = 8 << 10
	// arrivalTimeout is about the time of a download from another continent.
	arrivalTimeout = 700 * time.Millisecond
)

// Cache is safe for concurrent use.
type Cache struct {
	process      *process.Process
	peers        *peers.Client
	sendingBytes *semaphore.Weighted

	mutex     sync.Mutex
	byURL     *simplelru.LRU[string, *entry]
	byteCount int
}

type entry struct {
	content []byte
	// offsets are those of the pieces that have arrived.
	offsets      []int64
	missingBytes int
	// isComplete is closed once content is, which then never changes.
	isComplete chan struct{}
}

// New opens no connection.
func New(process *process.Process, peers *peers.Client) *Cache {
	c := &Cache{process: process, peers: peers, sendingBytes: semaphore.NewWeighted(maxSendingBytes)}
	c.byURL, _ = simplelru.NewLRU(maxCachedCount, func(_ string, evicted *entry) { c.byteCount -= len(evicted.content) }) // The size is positive.
	return c
}

// Distribute gives the object to each scheduler that is far from the store. It does not block.
func (c *Cache) Distribute(objectURL string, content []byte) {
	isFar := func(name string) bool {
		return c.process.Node.GetStoreLatency(name) >= nodeprotocol.MinCachedStoreLatency
	}
	size := int64(len(content))
	if isFar(c.process.Name) {
		c.addPiece(&pb.ObjectPiece{Url: objectURL, ObjectSize: size, Data: content})
	}
	pieceBytes := max((size+peers.ConnectionsPerLink-1)/peers.ConnectionsPerLink, minPieceBytes)
	for _, link := range c.peers.ListLinks() {
		if !isFar(link.Name) || !c.sendingBytes.TryAcquire(size) {
			continue
		}
		for offset := int64(0); offset < size; offset += pieceBytes {
			piece, service := &pb.ObjectPiece{Url: objectURL, ObjectSize: size, Offset: offset, Data: content[offset:min(offset+pieceBytes, size)]}, link.GetService()
			c.process.Go(func() {
				defer c.sendingBytes.Release(int64(len(piece.GetData())))
				ctx, cancel := context.WithTimeout(c.process.Context, c.process.GetTimeout())
				defer cancel()
				_, _ = service.CacheObjectPiece(ctx, piece) // Its workers then read the origin.
			})
		}
	}
}

// CacheObjectPiece implements PeerService.
func (c *Cache) CacheObjectPiece(_ context.Context, piece *pb.ObjectPiece) (*pb.CacheObjectPieceResponse, error) {
	if size := piece.GetObjectSize(); size > nodeprotocol.MaxInlineObjectBytes || piece.GetOffset() < 0 || piece.GetOffset() >= size {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid offset %d in an object of %d bytes", piece.GetOffset(), size)
	}
	c.addPiece(piece)
	return &pb.CacheObjectPieceResponse{}, nil
}

// addPiece ignores a repeated piece. A URL names one content, which is always cut alike.
func (c *Cache) addPiece(piece *pb.ObjectPiece) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.byURL.Peek(piece.GetUrl())
	if !found {
		cached = &entry{content: make([]byte, piece.GetObjectSize()), missingBytes: int(piece.GetObjectSize()), isComplete: make(chan struct{})}
		c.byURL.Add(piece.GetUrl(), cached)
		for c.byteCount += len(cached.content); c.byteCount > maxCachedBytes; {
			c.byURL.RemoveOldest()
		}
	}
	if cached.missingBytes <= 0 || int64(len(cached.content)) != piece.GetObjectSize() || slices.Contains(cached.offsets, piece.GetOffset()) {
		return
	}
	cached.offsets = append(cached.offsets, piece.GetOffset())
	if cached.missingBytes -= copy(cached.content[piece.GetOffset():], piece.GetData()); cached.missingBytes <= 0 {
		close(cached.isComplete)
	}
}

func (c *Cache) findEntry(objectURL string) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, _ := c.byURL.Peek(objectURL)
	return cached
}

// HasObject reports whether the object has arrived, or is arriving.
func (c *Cache) HasObject(objectURL string) bool { return c.findEntry(objectURL) != nil }

// WaitForObject returns nil unless the object is complete within arrivalTimeout. The result must not be modified.
func (c *Cache) WaitForObject(ctx context.Context, objectURL string) []byte {
	cached := c.findEntry(objectURL)
	if cached == nil {
		return nil
	}
	select {
	case <-cached.isComplete:
		return cached.content
	case <-ctx.Done():
	case <-time.After(arrivalTimeout):
	}
	return nil
}
