package objectcheck

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file confirms a pending version's object without one scheduler reading all of it: by the origin's
// checksum, or by its root, whose ranges the schedulers hash in parallel. Holders of whole copies verify that the root
// and the SHA-256 describe the same bytes. Any failure is left to the full check, which classifies it.

const (
	hashRangeSize = 8 << 20
	// rangesPerScheduler are in flight for one object, to cover the round trips to a peer and to the origin.
	rangesPerScheduler = 4
	// minRangeHedgeDelay is the least wait for the last ranges, before other schedulers repeat them.
	minRangeHedgeDelay = time.Second
)

var errNotAttested = errors.New("the origin does not attest the object")

// confirmDescribedObject returns a report of a verified object, or nil.
func (c *Checker) confirmDescribedObject(ctx context.Context, check objectcore.Check) *pb.ObjectReport {
	root, err := proof.ParseRoot(check.Spec.GetRoot())
	if err != nil || !check.ReadsContents || check.IsBackground || check.DetectsFormat {
		return nil
	}
	isAttested := (check.Spec.GetOriginChecksum() != 0 || check.AcceptsOriginSHA256) && c.isObjectAttested(ctx, check.Spec)
	if !isAttested && (check.NeedsSHA256 || !c.matchesRoot(ctx, check.Spec, root)) {
		return nil
	}
	return &pb.ObjectReport{Version: check.Version, State: catalog.ObjectVerified, Root: root[:], Format: check.Spec.GetFormat(), Sha256Valid: check.NeedsSHA256}
}

func (c *Checker) isObjectAttested(ctx context.Context, object *pb.ChunkSpec) bool {
	ctx, cancel := context.WithTimeout(ctx, c.process.GetTimeout())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		// An object in cold storage has a checksum, but cannot be read.
		return c.readObject(ctx, objectcore.Check{StoredChunk: objectcore.StoredChunk{Spec: object}}, &pb.ObjectReport{})
	})
	group.Go(func() error {
		if !c.origins.AttestObject(ctx, object) {
			return errNotAttested
		}
		return nil
	})
	if group.Wait() != nil {
		return false
	}
	c.attestedObjects.Inc()
	return true
}

// sharedHash is the hashing of one object by all schedulers.
type sharedHash struct {
	object *pb.ChunkSpec
	// hashers has a function for each scheduler.
	hashers []func(context.Context, *pb.HashRangeRequest) (*pb.HashRangeResponse, error)
	// byteCount is the progress since the last check of the rate.
	byteCount atomic.Int64
}

// matchesRoot is false for an object that is too small to share.
func (c *Checker) matchesRoot(ctx context.Context, object *pb.ChunkSpec, root proof.Root) bool {
	if object.GetSize() <= 2*hashRangeSize {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hash := c.newSharedHash(ctx, &pb.ChunkSpec{Url: object.GetUrl(), Size: object.GetSize()})
	c.process.Go(func() {
		defer cancel()
		// Unlike this one, the full check yields its slot to others while it is slow.
		for isFast := true; isFast && ctxtime.Sleep(ctx, minCheckHedgeDelay); {
			isFast = float64(hash.byteCount.Swap(0)) >= minCheckBytesPerSecond*minCheckHedgeDelay.Seconds()
		}
	})
	ranges, err := hash.hashRanges(ctx)
	return err == nil && proof.JoinRanges(ranges) == root
}

func (c *Checker) newSharedHash(ctx context.Context, object *pb.ChunkSpec) *sharedHash {
	h := &sharedHash{object: object}
	h.hashers = append(h.hashers, func(ctx context.Context, request *pb.HashRangeRequest) (*pb.HashRangeResponse, error) {
		response, err := c.hashRange(ctx, request, &h.byteCount)
		if err != nil {
			// This includes a range that a peer has finished first.
			c.ObserveOriginFailure(&pb.ProbeOriginRequest{Object: object})
		}
		return response, err
	})
	addresses := c.process.Node.GetAdvertisedAddresses()
	for index, name := range c.process.MemberNames {
		if name == c.process.Name {
			continue
		}
		peer := c.peers.NewPeerService(ctx, name, addresses[index])
		h.hashers = append(h.hashers, func(ctx context.Context, request *pb.HashRangeRequest) (*pb.HashRangeResponse, error) {
			response, err := peer.HashRange(ctx, request)
			if err == nil {
				h.byteCount.Add(request.GetLength())
			}
			return response, err
		})
	}
	return h
}

// hashRanges gives the next range to whichever scheduler has finished one, so a slow link gets a small share.
func (h *sharedHash) hashRanges(ctx context.Context) ([][]byte, error) {
	idleHashers := make(chan int, rangesPerScheduler*len(h.hashers))
	for index := range cap(idleHashers) {
		idleHashers <- index % len(h.hashers)
	}
	group, ctx := errgroup.WithContext(ctx)
	overdue, markOverdue := context.WithCancel(ctx)
	defer markOverdue()
	startedAt, size := time.Now(), h.object.GetSize()
	ranges := make([][]byte, (size+hashRangeSize-1)/hashRangeSize)
	for index := 0; index < len(ranges) && ctx.Err() == nil; index++ {
		first, offset := <-idleHashers, int64(index)*hashRangeSize
		request := &pb.HashRangeRequest{Object: h.object, Offset: offset, Length: min(hashRangeSize, size-offset)}
		group.Go(func() error {
			response, err := hedge.Race(ctx, len(h.hashers), minCheckHedgeDelay, func(ctx context.Context, attempt int, startNext func()) (*pb.HashRangeResponse, error) {
				if attempt == 0 {
					defer context.AfterFunc(overdue, startNext)()
				}
				return h.hashers[(first+attempt)%len(h.hashers)](ctx, request)
			}, nil)
			ranges[index] = response.GetGroupHashes()
			idleHashers <- first
			return err
		})
	}
	timer := time.AfterFunc(max(minRangeHedgeDelay, time.Since(startedAt)/2), markOverdue)
	defer timer.Stop()
	return ranges, group.Wait()
}

func (c *Checker) hashRange(ctx context.Context, request *pb.HashRangeRequest, byteCount *atomic.Int64) (*pb.HashRangeResponse, error) {
	object, err := c.openObject(ctx, request.GetObject())
	if err != nil {
		return nil, err
	}
	object.Progress = writerFunc(func(data []byte) (int, error) {
		c.objectCheckBytes.Add(float64(len(data)))
		byteCount.Add(int64(len(data)))
		return len(data), nil
	})
	hasher := proof.NewRangeHasher(request.GetOffset())
	if err := object.CopyRange(hasher, request.GetOffset(), request.GetLength()); err != nil {
		return nil, err
	}
	return &pb.HashRangeResponse{GroupHashes: hasher.Finish()}, nil
}

// HashRange needs no limit on concurrent calls, because each belongs to one of the caller's slots.
func (c *Checker) HashRange(ctx context.Context, request *pb.HashRangeRequest) (*pb.HashRangeResponse, error) {
	if request.GetOffset()%proof.GroupSize != 0 || request.GetLength() > hashRangeSize {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "offset is %d and length %d, expected a multiple of %d and at most %d",
			request.GetOffset(), request.GetLength(), proof.GroupSize, hashRangeSize)
	}
	return c.hashRange(ctx, request, new(atomic.Int64))
}
