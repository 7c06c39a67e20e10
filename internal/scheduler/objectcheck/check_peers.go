package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file keeps one scheduler's slow link to the origin from delaying changes.

const (
	// minCheckHedgeDelay exceeds an ordinary pause of the origin or the scheduler.
	minCheckHedgeDelay = 10 * time.Second
	// expectedCheckBytesPerSecond is about the download budget of one worker.
	expectedCheckBytesPerSecond = 10e6
	// peerPreferenceDuration is how long checks start on a peer that has overtaken another scheduler.
	peerPreferenceDuration = 5 * time.Minute
)

// peerPreference selects the scheduler on which checks start, by its offset from this one.
type peerPreference struct {
	offset    int
	expiresAt time.Time
}

// checkObjectWithPeers also starts an overdue check of a pending version's contents on each other scheduler in turn.
func (c *Checker) checkObjectWithPeers(ctx context.Context, check objectcore.Check) *pb.ObjectReport {
	if !check.ReadsContents || check.IsBackground {
		return c.checkObject(ctx, check)
	}
	request := &pb.HashObjectRequest{
		Object: check.Spec, KeyField: check.KeyField, NeedsRows: check.NeedsRows, Published: check.IsPublished,
	}
	report := readWithPeers(ctx, c, check.Spec, computeHedgeDelay(check.Spec.GetSize()), func(ctx context.Context) (_ *pb.ObjectReport, hasFailed bool) {
		report := c.checkObject(ctx, check)
		return report, report.GetState() == catalog.ObjectUnchecked
	}, func(ctx context.Context, peer api.PeerServiceClient) (*pb.ObjectReport, error) {
		return peer.HashObject(ctx, request)
	})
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
func readWithPeers[Result any](ctx context.Context, c *Checker, object *pb.ChunkSpec, delay time.Duration,
	readLocally func(context.Context) (_ Result, hasFailed bool), askPeer func(context.Context, api.PeerServiceClient) (Result, error),
) (result Result) {
	names, addresses := c.process.MemberNames, c.process.Node.GetAdvertisedAddresses()
	firstOffset := 0
	if preference := c.hashingPeer.Load(); preference != nil && time.Now().Before(preference.expiresAt) {
		firstOffset = preference.offset
	}
	var ownResult atomic.Pointer[Result]
	result, err := hedge.Race(ctx, len(names), delay, func(ctx context.Context, attempt int, _ func()) (_ Result, err error) {
		offset := (firstOffset + attempt) % len(names)
		defer func() {
			if attempt > 0 && err == nil && ctx.Err() == nil {
				c.hashingPeer.Store(&peerPreference{offset, time.Now().Add(peerPreferenceDuration)})
			}
		}()
		if offset > 0 {
			// The peer's result cancels or omits the own check, whose failure would start this probe.
			c.ObserveOriginFailure(&pb.ProbeOriginRequest{Object: object})
			index := (slices.Index(names, c.process.Name) + offset) % len(names)
			return askPeer(ctx, c.peers.NewPeerService(ctx, names[index], addresses[index]))
		}
		startedAt := time.Now()
		own, hasFailed := readLocally(ctx)
		ownResult.Store(&own)
		if hasFailed && time.Since(startedAt) > c.process.GetTimeout() {
			// Unlike a prompt refusal, a late failure suggests a lossy link.
			return own, errors.New("the origin has failed late")
		}
		return own, nil
	}, nil)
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
