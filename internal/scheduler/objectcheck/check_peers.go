package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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
func (c *Checker) checkObjectWithPeers(check schedulercore.ObjectCheck) *pb.ObjectReport {
	if !check.ReadsContents || check.IsBackground {
		return c.checkObject(c.process.Context, check)
	}
	request := &pb.HashObjectRequest{
		Object: check.Spec, KeyField: check.KeyField, NeedsRows: check.NeedsRows, Published: check.IsPublished,
	}
	names, addresses := c.process.MemberNames, c.process.Node.GetAdvertisedAddresses()
	delay := minCheckHedgeDelay + time.Duration(check.Spec.GetSize()/expectedCheckBytesPerSecond)*time.Second
	firstOffset := 0
	if preference := c.hashingPeer.Load(); preference != nil && time.Now().Before(preference.expiresAt) {
		firstOffset = preference.offset
	}
	ownReport := &pb.ObjectReport{State: catalog.ObjectUnchecked}
	report, _ := hedge.Race(c.process.Context, len(names), delay, func(ctx context.Context, attempt int, _ func()) (_ *pb.ObjectReport, err error) {
		offset := (firstOffset + attempt) % len(names)
		defer func() {
			if attempt > 0 && err == nil && ctx.Err() == nil {
				c.hashingPeer.Store(&peerPreference{offset, time.Now().Add(peerPreferenceDuration)})
			}
		}()
		if offset > 0 {
			// The peer's result cancels or omits the own check, whose failure would start this probe.
			c.ObserveOriginFailure(&pb.ProbeOriginRequest{Object: check.Spec})
			index := (slices.Index(names, c.process.Name) + offset) % len(names)
			return c.peers.NewPeerService(ctx, names[index], addresses[index]).HashObject(ctx, request)
		}
		startedAt := time.Now()
		ownReport = c.checkObject(ctx, check)
		if ownReport.GetState() == catalog.ObjectUnchecked && time.Since(startedAt) > c.process.GetTimeout() {
			// Unlike a prompt refusal, a late failure suggests a lossy link.
			return nil, errors.New(ownReport.GetError())
		}
		return ownReport, nil
	}, nil)
	report = cmp.Or(report, ownReport)
	report.Version, report.Sha256Valid = check.Version, report.GetState() == catalog.ObjectVerified
	return report
}

// HashObject needs no limit of its own, because each call holds one of the caller's slots.
func (c *Checker) HashObject(ctx context.Context, request *pb.HashObjectRequest) (*pb.ObjectReport, error) {
	report := &pb.ObjectReport{}
	err := c.readObject(ctx, schedulercore.ObjectCheck{
		StoredChunk:   schedulercore.StoredChunk{Spec: request.GetObject(), KeyField: request.GetKeyField()},
		ReadsContents: true, NeedsRows: request.GetNeedsRows(), IsPublished: request.GetPublished(),
	}, report)
	if err != nil && isContentsError(err) {
		return &pb.ObjectReport{State: catalog.ObjectWrong, Error: err.Error(), ContentsWrong: true}, nil
	}
	return report, err
}
