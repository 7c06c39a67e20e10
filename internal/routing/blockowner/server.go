package blockowner

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
)

const (
	// serveTimeout limits a read from the workers, and a request with its wait for that read.
	serveTimeout = 10 * time.Second
	// minReservation covers a read's verifier, or a request's goroutine and buffers.
	minReservation = 64 << 10
)

// ReadFunc appends a worker's verified answer for the block to output, and returns that worker's ID. It fails for an
// answer of more than maxSize bytes.
type ReadFunc func(ctx context.Context, block Block, output []byte, maxSize int) ([]byte, uint32, error)

// Server is the owner's side. It is safe for concurrent use.
type Server struct {
	cache    *blockcache.Cache
	readFunc ReadFunc
	reads    singleflight.Group
	// Each has a budget, so that requests which wait for a read cannot starve it.
	readMemory, writeMemory *semaphore.Weighted
}

// NewServer returns a server that keeps its answers in cache, and uses about memoryLimit bytes besides.
func NewServer(cache *blockcache.Cache, memoryLimit int64, read ReadFunc) *Server {
	limit := max(memoryLimit/2, MaxAnswerSize+minReservation)
	return &Server{
		cache: cache, readFunc: read, readMemory: semaphore.NewWeighted(limit), writeMemory: semaphore.NewWeighted(limit),
	}
}

// ServeHTTP implements http.Handler. The caller authenticates the client as a gateway.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var block Block
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestSize)).Decode(&block)
	if err == nil {
		err = block.validate()
	}
	if err != nil || request.URL.Path != blockPath {
		http.Error(writer, fmt.Sprintf("expected a block at %s: %v", blockPath, err), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), serveTimeout)
	defer cancel()
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(serveTimeout)) // The client reports a failed write.
	_ = controller.Flush()
	answer, err := s.obtainAnswer(ctx, block)
	// A slow client keeps the answer in memory after its eviction.
	if size := int64(len(answer)); err == nil && s.writeMemory.Acquire(ctx, size) == nil {
		defer s.writeMemory.Release(size)
		_, _ = writer.Write(answer)
	}
}

// obtainAnswer returns the body of a response. Its read continues for the other callers if ctx ends.
func (s *Server) obtainAnswer(ctx context.Context, block Block) ([]byte, error) {
	name := fmt.Sprintf("answer %d %d %d %q", block.Size, block.From, block.To, block.KeyField)
	key := blockcache.ValueKey{Version: block.Version, Root: block.Root, Name: name}
	if answer, isCached := s.cache.GetValue(key).([]byte); isCached {
		return answer, nil
	}
	results := s.reads.DoChan(fmt.Sprint(key), func() (any, error) {
		// An earlier read may have ended since the first lookup.
		if answer := s.cache.GetValue(key); answer != nil {
			return answer, nil
		}
		answer, err := s.readAnswer(block)
		if err == nil {
			s.cache.AddValue(key, answer, int64(cap(answer)))
		}
		return answer, err
	})
	select {
	case result := <-results:
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Server) readAnswer(block Block) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), serveTimeout)
	defer cancel()
	maxSize := min(4*min(max(block.ExpectedSize, 0), MaxAnswerSize)+4*minReservation, MaxAnswerSize)
	if err := s.readMemory.Acquire(ctx, maxSize+minReservation); err != nil {
		return nil, err
	}
	defer s.readMemory.Release(maxSize + minReservation)
	answer, workerID, err := s.readFunc(ctx, block, make([]byte, prefixSize), int(maxSize))
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(answer, uint32(len(answer)-prefixSize))
	binary.BigEndian.PutUint32(answer[4:], workerID)
	return answer, nil
}
