package scheduler

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file finds the versions of a backup whose objects no longer exist.

const (
	// maxConcurrentSizeChecks lets 200,000 objects take under a minute, at 30 ms for each.
	maxConcurrentSizeChecks = 128
	sizeCheckAttempts       = 4
)

// findMissingObjects returns version IDs, and the reasons to refuse a restore that is not forced.
func (s *server) findMissingObjects(ctx context.Context, versions []catalog.Version) (isMissing map[uint64]bool, reasons []string) {
	var mutex sync.Mutex
	var firstFailure string
	isMissing = map[uint64]bool{}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentSizeChecks)
	for _, version := range versions {
		checks.Go(func() error {
			isAbsent, err := s.checkRestoredObject(ctx, version)
			if !isAbsent {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isMissing[version.ID()] = true; firstFailure == "" {
				firstFailure = fmt.Sprintf("%s %d:%d: %v", version.Dataset().Name(), version.Start(), version.End(), err)
			}
			return nil
		})
	}
	if err := checks.Wait(); err != nil {
		reasons = append(reasons, fmt.Sprintf("the objects cannot be checked (%v)", err))
	}
	if len(isMissing) > 0 {
		reasons = append(reasons, fmt.Sprintf("the origin lacks the object of %s (%s)", english.Plural(len(isMissing), "chunk", ""), firstFailure))
	}
	return isMissing, reasons
}

func (s *server) checkRestoredObject(ctx context.Context, version catalog.Version) (isMissing bool, err error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	if err := s.origins.CheckURL(version.URL()); err != nil {
		return true, err
	}
	s.mutex.Lock()
	isCollected := s.getCatalog().IsCollected(version.URL())
	s.mutex.Unlock()
	if isCollected {
		// Its DELETE may be in flight.
		return true, errors.New("`origin gc` has collected it")
	}
	// The size cannot show that an object was repaired after the backup.
	check := schedulercore.ObjectCheck{ReadsContents: version.Object() == catalog.ObjectWrong, IsPublished: true}
	check.Spec, check.KeyField = version.ToSpec(), version.GetKeyField()
	for attempt := 1; ; attempt++ {
		err := s.readObject(ctx, check, &pb.ObjectReport{})
		if errors.Is(err, errOtherContents) || format.IsInvalid(err) {
			return true, err
		}
		// Without the permission to list a bucket, S3 answers 403 for a missing object.
		if kind := origin.GetKind(err); err == nil || kind == origin.KindObject || kind == origin.KindAccess {
			return err != nil, err
		}
		if attempt == sizeCheckAttempts || !ctxtime.Sleep(ctx, s.getSettings().Cycle) {
			return false, err
		}
	}
}
