package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file spreads the reads of large objects over the schedulers, and keeps one's slow link to the origin from
// delaying changes.

const (
	// minCheckHedgeDelay exceeds an ordinary pause of the origin or the scheduler.
	minCheckHedgeDelay = 10 * time.Second
	// expectedCheckBytesPerSecond is about the download budget of one worker.
	expectedCheckBytesPerSecond = 10e6
	// peerPreferenceDuration is how long checks start on a peer that has overtaken another scheduler.
	peerPreferenceDuration = 5 * time.Minute
)

// readerTable selects the scheduler on which a read starts, by its offset from this one.
type readerTable struct {
	mutex sync.Mutex
	// byteCounts has the sizes of the objects whose reads have started on each.
	byteCounts      map[int]int64
	preferredOffset int
	preferredUntil  time.Time
}

// selectReader returns the one that has recently overtaken another, or else for a large object the least busy.
func (t *readerTable) selectReader(schedulerCount int, objectSize int64) (offset int, isPreferred bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isPreferred = time.Now().Before(t.preferredUntil); isPreferred {
		offset = t.preferredOffset
	} else if objectSize >= minParallelSize {
		for candidate := range schedulerCount {
			if t.byteCounts[candidate] < t.byteCounts[offset] {
				offset = candidate
			}
		}
	}
	if t.byteCounts == nil {
		t.byteCounts = map[int]int64{}
	}
	t.byteCounts[offset] += objectSize
	return offset, isPreferred
}

func (t *readerTable) releaseReader(offset int, objectSize int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byteCounts[offset] -= objectSize
}

func (t *readerTable) preferReader(offset int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.preferredOffset, t.preferredUntil = offset, time.Now().Add(peerPreferenceDuration)
}

// probePeer keeps a silent peer from holding a read until it is overdue.
func (c *Checker) probePeer(ctx context.Context, peer api.PeerServiceClient, probe *pb.ProbeOriginRequest) error {
	ctx, cancel := context.WithTimeout(ctx, c.process.GetTimeout())
	defer cancel()
	_, err := peer.ProbeOrigin(ctx, probe)
	return err
}

// checkObjectWithPeers also starts an overdue check of a pending version's contents on each other scheduler in turn.
func (c *Checker) checkObjectWithPeers(ctx context.Context, check objectcore.Check) *pb.ObjectReport {
	if !check.ReadsContents || check.IsBackground {
		return c.checkObject(ctx, check)
	}
	request := &pb.HashObjectRequest{
		Object: check.Spec, KeyField: check.KeyField, NeedsRows: check.NeedsRows, Published: check.IsPublished,
	}
	report := readWithPeers(
		ctx,
		c,
		check.Spec,
		computeHedgeDelay(check.Spec.GetSize()),
		func(ctx context.Context) (_ *pb.ObjectReport, hasFailed bool) {
			report := c.checkObject(ctx, check)
			return report, report.GetState() == catalog.ObjectUnchecked
		},
		func(ctx context.Context, peer api.PeerServiceClient) (*pb.ObjectReport, error) {
			return peer.HashObject(ctx, request)
		},
	)
	report = cmp.Or(report, &pb.ObjectReport{State: catalog.ObjectUnchecked})
	report.Version, report.Sha256Valid = check.Version, report.GetState() == catalog.ObjectVerified
	return report
}

// computeHedgeDelay returns the time after which a read of byteCount bytes is overdue.
func computeHedgeDelay(byteCount int64) time.Duration {
	return minCheckHedgeDelay + time.Duration(byteCount/expectedCheckBytesPerSecond)*time.Second
}

// readWithPeers repeats a read of object on each other scheduler in turn, each after delay. If
// none succeeds, it returns the result of readLocally, or the zero value if ctx has ended before that.
func readWithPeers[Result any](
	ctx context.Context,
	c *Checker,
	object *pb.ChunkSpec,
	delay time.Duration,
	readLocally func(context.Context) (_ Result, hasFailed bool),
	askPeer func(context.Context, api.PeerServiceClient) (Result, error),
) (result Result) {
	names, addresses := c.process.MemberNames, c.process.Node.GetAdvertisedAddresses()
	firstOffset, isPreferred := c.readers.selectReader(len(names), object.GetSize())
	defer c.readers.releaseReader(firstOffset, object.GetSize())
	var ownResult atomic.Pointer[Result]
	result, err := hedge.Race(
		ctx,
		len(names),
		delay,
		func(ctx context.Context, attempt int, _ func()) (zero Result, err error) {
			offset := (firstOffset + attempt) % len(names)
			defer func() {
				// A peer that only shared the load is no reason to prefer its successor.
				if attempt > 0 && (isPreferred || firstOffset == 0) && err == nil && ctx.Err() == nil {
					c.readers.preferReader(offset)
				}
			}()
			if offset > 0 {
				index, probe := (slices.Index(names, c.process.Name)+offset)%len(
					names,
				), &pb.ProbeOriginRequest{
					Object: object,
				}
				peer := c.peers.NewPeerService(ctx, names[index], addresses[index])
				if attempt > 0 || isPreferred {
					// The peer's result cancels or omits the own check, whose failure would start this probe.
					c.ObserveOriginFailure(probe)
				} else if err = c.probePeer(ctx, peer, probe); err != nil {
					return zero, err
				}
				return askPeer(ctx, peer)
			}
			startedAt := time.Now()
			own, hasFailed := readLocally(ctx)
			ownResult.Store(&own)
			if hasFailed && time.Since(startedAt) > c.process.GetTimeout() {
				// Unlike a prompt refusal, a late failure suggests a lossy link.
				return own, errors.New("the origin has failed late")
			}
			return own, nil
		},
		nil,
	)
	if own := ownResult.Load(); err != nil && own != nil {
		return *own
	}
	return result
}

// HashObject needs no limit of its own, because each call holds one of the caller's slots.
func (c *Checker) HashObject(ctx context.Context, request *pb.HashObjectRequest) (*pb.ObjectReport, error) {
	report := &pb.ObjectReport{}
	err := c.readObject(ctx, objectcore.Check{
		StoredChunk:   objectcore.StoredChunk{Spec: request.GetObject(), KeyField: request.GetKeyField()},
		ReadsContents: true, NeedsRows: request.GetNeedsRows(), IsPublished: request.GetPublished(),
	}, report)
	if err != nil && isContentsError(err) {
		return &pb.ObjectReport{State: catalog.ObjectWrong, Error: err.Error(), ContentsWrong: true}, nil
	}
	return report, err
}
