package driver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// View is the access to the core and the state. It is valid only while the driver's mutex is held.
type View struct {
	Core  *schedulercore.Core
	State *placement.State
	// Now is the core's time.
	Now time.Duration
	// Leadership is nil unless the core is the leader. Each period has its own pointer.
	Leadership *consensus.Leadership
	driver     *Driver
}

func (d *Driver) newView(now time.Duration) View {
	return View{Core: d.core, State: d.machine.State(), Now: now, Leadership: d.leadership, driver: d}
}

// Lock takes the mutex for a read, until View.Unlock. A call that can move the core's deadline needs RunEvent.
func (d *Driver) Lock() View {
	d.mutex.Lock()
	return d.GetLockedView()
}

// GetLockedView is for the methods of schedulercore.Output, which the core calls under the mutex.
func (d *Driver) GetLockedView() View { return d.newView(time.Since(d.startTime)) }

// Unlock ends a view that Lock has returned.
func (v View) Unlock() { v.driver.mutex.Unlock() }

// Catalog returns that of State.
func (v View) Catalog() *catalog.Catalog { return v.State.Catalog() }

// GetAppliedTime returns when the commit of the newest number was passed to the state machine.
func (v View) GetAppliedTime() time.Time { return v.driver.appliedAt }

// WatchProgress returns a channel that is closed at the next event that can advance a change.
func (v View) WatchProgress() <-chan struct{} {
	if v.driver.progress == nil {
		v.driver.progress = make(chan struct{})
	}
	return v.driver.progress
}

// NotifyProgress closes the channel of WatchProgress.
func (v View) NotifyProgress() {
	if v.driver.progress != nil {
		close(v.driver.progress)
		v.driver.progress = nil
	}
	v.driver.notifyArchiveProgress()
}

// ReadLocal reads this scheduler's state, which may be stale, under the mutex.
func ReadLocal[Response any](d *Driver, read func(View) (Response, error)) (Response, error) {
	view := d.Lock()
	defer view.Unlock()
	return read(view)
}

// ReadAsLeader is ReadLocal for what only the leader's core observes.
func ReadAsLeader[Response any](d *Driver, read func(View) (Response, error)) (Response, error) {
	return ReadLocal(d, func(view View) (response Response, err error) {
		if view.Leadership == nil {
			return response, consensus.ErrNotLeader
		}
		return read(view)
	})
}

// ReadLinearizable is ReadAsLeader after a barrier, which a deposed leader cannot commit.
func ReadLinearizable[Response any](ctx context.Context, d *Driver, read func(View) (Response, error)) (response Response, err error) {
	if err := d.process.Node.Barrier(ctx); err != nil {
		return response, err
	}
	return ReadAsLeader(d, read)
}

// ReadSnapshot is ReadLinearizable for an answer whose snapshot number can become a base. It includes WaitForSnapshot.
func ReadSnapshot[Response any](ctx context.Context, d *Driver, read func(View) (Response, error)) (Response, error) {
	var number uint64
	response, err := ReadLinearizable(ctx, d, func(view View) (Response, error) {
		number = view.State.Number()
		return read(view)
	})
	return response, cmp.Or(d.WaitForSnapshot(ctx, number), err)
}

// WaitForSnapshot returns once this scheduler no longer holds the snapshot number back from its gateways.
// The number of a stamp may still be unpublished. That wait has a timeout, since a lower base only causes a conflict.
func (d *Driver) WaitForSnapshot(ctx context.Context, number uint64) error {
	timer := time.NewTimer(archiveFailureTimeout)
	defer timer.Stop()
	for hasTimedOut := false; ; {
		view := d.Lock()
		isAwaited := view.Core.IsSnapshotHeld(min(number, view.State.Number())) ||
			number > view.State.Number() && !hasTimedOut && view.Core.GetArchiveFailure() == nil
		progress := view.WatchProgress()
		if view.Unlock(); !isAwaited {
			return nil
		}
		select {
		case <-progress:
		case <-timer.C:
			hasTimedOut = true
		case <-ctx.Done():
			return ctx.Err()
		case <-d.process.Context.Done():
			return apierror.ErrShuttingDown
		}
	}
}

// ReadProven is ReadSnapshot for what gateways serve, which neither a rewound leader nor a rolled-back archive must answer.
func ReadProven[Response any](ctx context.Context, d *Driver, read func(View) (Response, error)) (Response, error) {
	response, err := ReadSnapshot(ctx, d, func(view View) (response Response, err error) {
		if err := view.Core.CheckArchiveIsCurrent(); err != nil {
			return response, err
		}
		return read(view)
	})
	if errors.Is(err, consensus.ErrNotLeader) {
		return response, err
	}
	if failure := d.waitForSequence(ctx, 0); failure != nil {
		return response, connect.Errorf(connect.CodeUnavailable, "the leader cannot prove that its catalog is current: %v", failure)
	}
	return response, err
}

func (d *Driver) getSequence() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.machine.State().Catalog().Sequence()
}

// GetClusterID returns that of the catalog.
func (d *Driver) GetClusterID() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.machine.State().Catalog().ClusterID()
}

// HasRecentCommit reports whether a leader is making progress, since it commits a barrier every heartbeat.
func (d *Driver) HasRecentCommit() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Since(d.lastCommandAt) < d.process.GetSettings().OverdueTimeout()
}
