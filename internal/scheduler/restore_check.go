package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file refuses a restore that would lose data. It runs before the proposal: a refusal
// by the state machine would be repeated at each replay, under that release's rules.

const (
	// maxConcurrentSizeChecks lets 200,000 objects take under a minute, at 30 ms for each.
	maxConcurrentSizeChecks = 128
	sizeCheckAttempts       = 4
)

// checkRestore returns the visible versions of backup whose objects are missing. A refusal
// gives every reason, because isForced overrides them all.
func (s *server) checkRestore(ctx context.Context, backup *placement.State, isForced bool) (missingVersions []uint64, err error) {
	missingVersions, firstFailure, searchErr := s.findMissingObjects(ctx, backup)
	// The search can take a minute, so the cluster is examined after it.
	reasons, err := readLinearizable(ctx, s, func(time.Duration) ([]string, error) {
		current := s.machine.State()
		if datasetCount := len(slices.Collect(current.Datasets())); current.ClusterID() != backup.ClusterID() && datasetCount > 0 {
			return []string{fmt.Sprintf("the backup is of cluster %q, and would replace cluster %q, which has %s",
				backup.ClusterID(), current.ClusterID(), english.Plural(datasetCount, "dataset", ""))}, nil
		}
		return nil, nil
	})
	if len(missingVersions) > 0 {
		reasons = append(reasons, fmt.Sprintf("the origin lacks the object of %s, whose reads will fail unless a worker has a copy (%v)",
			english.Plural(len(missingVersions), "chunk", ""), firstFailure))
	}
	if searchErr != nil {
		reasons = append(reasons, fmt.Sprintf("the objects cannot be checked (%v)", searchErr))
	}
	if err == nil && len(reasons) > 0 && !isForced {
		err = catalog.Errorf(catalog.Conflict, "nothing was restored: %s; --force restores it nevertheless", strings.Join(reasons, "; "))
	}
	return missingVersions, err
}

// findMissingObjects stops with an error if the origin keeps failing.
func (s *server) findMissingObjects(ctx context.Context, backup *placement.State) (ids []uint64, firstFailure string, err error) {
	var mutex sync.Mutex
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentSizeChecks)
	for version := range backup.Versions() {
		if version.Phase != catalog.Visible || ctx.Err() != nil {
			continue
		}
		checks.Go(func() error {
			isMissing, err := s.checkRestoredObject(ctx, version)
			if !isMissing {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if ids = append(ids, version.ID); len(ids) == 1 {
				firstFailure = fmt.Sprintf("%s %d:%d: %v", version.Dataset.Name, version.Start, version.End, err)
			}
			return nil
		})
	}
	err = checks.Wait()
	return ids, firstFailure, err
}

func (s *server) checkRestoredObject(ctx context.Context, version *placement.Version) (isMissing bool, err error) {
	if err := s.origins.CheckURL(version.URL); err != nil {
		return true, err
	}
	// The size cannot show that an object was repaired after the backup.
	check := schedulercore.ObjectCheck{ReadsContents: version.Object == catalog.ObjectWrong, IsPublished: true}
	check.Spec, check.KeyField = version.ToSpec(), version.GetKeyField()
	for attempt := 1; ; attempt++ {
		err := s.readObject(s.ctx, check, &pb.ObjectReport{})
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
