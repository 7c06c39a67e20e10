package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/routing/blockowner"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// This file makes the router an owner of hot blocks, which reads them for the gateways of its site.

const (
	// An owner's reads and writes take up to the cache's capacity divided by ownerMemoryDivisor.
	ownerMemoryDivisor = 8
	// maxRecordingCount limits the reads of one block, each of which must come from a single worker.
	maxRecordingCount = 3
)

var errResumedRecording = errors.New("the answer continues on another worker")

// startSharing has no effect without a cache or its listen address.
func (r *Router) startSharing(ctx context.Context, credentials *pki.Credentials, tasks *sync.WaitGroup) error {
	if r.cache == nil || r.config.CacheListenAddress == "" {
		return nil
	}
	host, port, err := net.SplitHostPort(r.config.CacheListenAddress)
	if err != nil {
		return fmt.Errorf("invalid cache listen address %q: expected [HOST]:PORT", r.config.CacheListenAddress)
	}
	if host == "" {
		if host, _, _ = net.SplitHostPort(r.guessAddress(ctx, &net.TCPAddr{Port: 1}, credentials)); host == "" {
			return nil
		}
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		return fmt.Errorf("cache listener: %w", err)
	}
	if r.sharing.address, err = socket.ResolveAdvertiseAddress("", listener.Addr()); err != nil {
		r.sharing.address = r.guessAddress(ctx, listener.Addr(), credentials)
	}
	server := blockowner.NewServer(r.cache, r.cache.GetCapacity()/ownerMemoryDivisor, r.readOwnedBlock)
	r.sharing.redirects, _ = lru.New[uint64, time.Duration](maxRedirectedVersions) // The size is valid.
	r.sharing.client.Store(blockowner.NewClient(ctx, blockowner.ClientConfig{
		Local: server, LocalAddress: r.sharing.address, Site: r.config.Site,
		GetTLS:               func(name string) *tls.Config { return credentials.ClientTLS(pki.RoleGateway, name) },
		GetHeartbeatInterval: func() time.Duration { return r.selector.Snapshot().Settings().HeartbeatInterval },
		IsRevoked:            func(name string) bool { return r.selector.Snapshot().IsRevoked(name) },
	}))
	tasks.Go(func() {
		config := httpserver.Config{
			Handler: credentials.Require(server, pki.RoleGateway), TLS: credentials.ServerTLS(pki.RoleGateway),
			IdleTimeout: time.Hour, GetShutdownTimeout: func() time.Duration { return 0 }, Logger: r.logger,
		}
		if err := httpserver.Serve(ctx, listener, config); err != nil {
			r.logger.Error("the cache listener has stopped", "error", err)
		}
	})
	return nil
}

// recording collects a worker's answer with its Merkle proof.
type recording struct {
	// answer starts with prefixSize bytes of the caller.
	answer              []byte
	prefixSize, maxSize int
	// isUnconfirmed is that of gatewaycore.ReadRequest.
	isUnconfirmed bool
}

// startAnswer discards the bytes of an earlier transfer.
func (r *recording) startAnswer(started *transfer) error {
	size := started.attempt.response.ContentLength
	switch {
	case started.startOffset > 0:
		return errResumedRecording
	case size > int64(r.maxSize):
		return fmt.Errorf("the answer has %d bytes, expected at most %d", size, r.maxSize)
	}
	r.answer = slices.Grow(r.answer[:r.prefixSize], int(size))
	return nil
}

// readOwnedBlock is a blockowner.ReadFunc. It needs no lease, because the caller has checked its own. Nor does it
// wait for the snapshot with the version, which would delay a head's new block.
func (r *Router) readOwnedBlock(
	ctx context.Context, block blockowner.Block, output []byte, maxSize int,
) ([]byte, uint32, error) {
	view := r.published.Load()
	if view.Snapshot == nil {
		return nil, 0, errNoSnapshot
	}
	now, newest := r.getTime(), view.Snapshot
	query := &Query{pin: pin{
		router: r, snapshot: newest, stale: r.isStale(view.View, now),
		rank: now, deadline: now + newest.Settings().AttemptTimeout(),
	}}
	target := readTarget{kind: kindBytes, from: block.From, to: block.To, keyField: block.KeyField, isShared: true}
	chunk := newest.Version(block.Version)
	isConfirmed := chunk != nil && chunk.Root == block.Root && chunk.Size == block.Size
	if block.KeyField != "" {
		target.kind = kindRows
		isConfirmed = isConfirmed && block.KeyField == cmp.Or(newest.GetKeyField(chunk), rows.DefaultKeyField) &&
			CheckRowFormat(chunk) == nil
	}
	if !isConfirmed {
		// These keys give the caller's estimate.
		chunk = &Chunk{Version: block.Version, Root: block.Root, Size: block.Size}
		chunk.End = int64(float64(block.Size) / float64(max(block.ExpectedSize, 1)) * float64(uint64(block.To-block.From)))
		chunk.Replicas = slices.DeleteFunc(block.Holders, func(id uint32) bool { return newest.Worker(id) == nil })
	}
	target.recording = &recording{answer: output, prefixSize: len(output), maxSize: maxSize, isUnconfirmed: !isConfirmed}
	for recordingCount := 1; ; recordingCount++ {
		stream, err := query.openStream(ctx, chunk, target)
		if err == nil {
			_, err = io.Copy(io.Discard, stream)
			stream.closeStream()
		}
		if err == nil {
			return target.recording.answer, stream.latestWorker.ID, nil
		}
		if !errors.Is(err, errResumedRecording) || recordingCount == maxRecordingCount {
			return nil, 0, err
		}
	}
}
