package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
)

// This file finds the versions of a backup whose objects no longer exist.

const (
	// maxConcurrentSizeChecks lets 200,000 objects take under a minute, at 30 ms for each.
	maxConcurrentSizeChecks = 128
)

// findMissingObjects returns version IDs, and the reasons to refuse a restore that is not forced.
func (m *Manager) findMissingObjects(ctx context.Context, versions []catalog.Version) (isMissing map[uint64]bool, reasons []string) {
	var mutex sync.Mutex
	var firstFailure string
	isMissing = map[uint64]bool{}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentSizeChecks)
	for _, version := range versions {
		checks.Go(func() error {
			isAbsent, err := m.checkRestoredObject(ctx, version)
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

func (m *Manager) checkRestoredObject(ctx context.Context, version catalog.Version) (isMissing bool, err error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	if err := m.origins.CheckURL(version.URL()); err != nil {
		return true, err
	}
	view := m.driver.Lock()
	isCollected := view.Catalog().IsCollected(version.URL())
	dataset := view.Catalog().Dataset(version.Dataset().Name())
	wasOverwritten := !dataset.IsZero() && dataset.WasObjectOverwritten(version)
	view.Unlock()
	if isCollected {
		// Its DELETE may be in flight.
		return true, errors.New("`origin gc` has collected it")
	}
	// The size cannot show that an object was repaired or overwritten after the backup.
	check := objectcore.Check{ReadsContents: wasOverwritten || version.Object() == catalog.ObjectWrong, IsPublished: true}
	check.Spec, check.KeyField = version.ToSpec(), version.GetKeyField()
	return m.objects.CheckIsMissing(ctx, check)
}
