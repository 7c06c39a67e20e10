package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
)

// maxRepairDelay bounds the delay between two repairs, which doubles from one archiveCheckPeriod.
const maxRepairDelay = 10 * time.Minute

// probePeriod is the time between two tests of the store's conditional writes.
const probePeriod = 10 * time.Minute

// verification belongs to runMaintenance.
type verification struct {
	// skipCount is the number of heartbeats until the next check.
	skipCount    int
	failureCount int
	// No repair starts before repairAt.
	repairAt    time.Time
	repairDelay time.Duration
	// probeAt is when the next probe is due.
	probeAt time.Time
}

// verifyArchive gives the core the result of a due check, and reports whether a checkpoint must repair the archive.
func (s *archiveSession) verifyArchive(ctx context.Context, writer *archive.Writer) bool {
	v := &s.verification
	if v.skipCount > 0 {
		v.skipCount--
		return false
	}
	err := writer.FindDamage(ctx)
	if err == nil && time.Now().After(v.probeAt) {
		v.probeAt = time.Now().Add(probePeriod)
		writer.RepeatProbe(ctx)
	}
	if err != nil && !errors.Is(err, archive.ErrDamaged) && !writer.IsStoreAvailable(ctx) {
		// The polls report an outage, and also its end.
		return false
	}
	s.driver.RunEvent(func(view driver.View) {
		if view.Leadership == s.period && ctx.Err() == nil {
			view.Core.SetArchiveDamage(err, view.Now)
		}
	})
	if err == nil || ctx.Err() != nil {
		v.skipCount, v.failureCount = archiveCheckPeriod-1, 0
		return false
	}
	v.failureCount++
	// A single failed request does not justify a checkpoint.
	isLasting := v.failureCount > 1 || errors.Is(err, archive.ErrDamaged)
	if !isLasting || errors.Is(err, archive.ErrFenced) || time.Now().Before(v.repairAt) {
		return false
	}
	if time.Since(v.repairAt) > maxRepairDelay {
		v.repairDelay = 0
	}
	v.repairDelay = min(max(2*v.repairDelay, archiveCheckPeriod*s.process.GetSettings().HeartbeatInterval), maxRepairDelay)
	v.repairAt = time.Now().Add(v.repairDelay)
	s.process.Logger.Error("a recovery could not read the archive, so a new checkpoint replaces its content", "error", err)
	return true
}
