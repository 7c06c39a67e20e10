package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
)

const (
	// A call waits for a failing archive for archiveFailureTimeout, and for a silent one for archiveSilenceTimeout.
	archiveFailureTimeout = 2 * time.Second
	archiveSilenceTimeout = 8 * time.Second
)

var errArchiveOutage = errors.New("the archive is unavailable")

// checkArchiveBacklog requires the mutex.
func (d *Driver) checkArchiveBacklog() error {
	return cmp.Or(d.core.CheckArchiveIsCurrent(), d.core.CheckArchiveBacklog())
}

// waitUntilArchived returns nil once the catalog's records up to sequence survive the loss of
// every scheduler's disk. Its error is transient. It must be called without the mutex.
func (d *Driver) waitUntilArchived(ctx context.Context, sequence uint64) error {
	if err := d.waitForSequence(ctx, sequence); err != nil {
		return connect.Errorf(connect.CodeUnavailable, "the answer is not yet durable: %v", err)
	}
	return nil
}

// waitUntilDurable is waitUntilArchived for an action that takes effect at its commit. During an
// outage of the archive its error is final, so that the caller learns of that effect at once.
func (d *Driver) waitUntilDurable(ctx context.Context, sequence uint64, action string) error {
	err := d.waitForSequence(ctx, sequence)
	if err == nil {
		view := d.Lock()
		defer view.Unlock()
		if cause := view.Core.CheckNotAwaitingRestore(view.Now); cause != nil {
			return connect.Errorf(connect.CodeFailedPrecondition, "%s has taken effect, but only in a cluster that may be discarded: %v", action, cause)
		}
		return nil
	}
	code := connect.CodeUnavailable
	if errors.Is(err, errArchiveOutage) {
		code = connect.CodeFailedPrecondition
	}
	return connect.Errorf(code, "%s has taken effect, but is not yet durable: %v; the leader keeps trying, and `chunksched status` shows the lag", action, err)
}

// archiveState is everything that ends the wait for a write. Hundreds of calls can wait, and
// each of their commits would otherwise wake them all.
type archiveState struct {
	sequence             uint64
	isFailing, isRefused bool
	leadership           *consensus.Leadership
}

func (d *Driver) getArchiveState() archiveState {
	return archiveState{
		sequence: d.core.GetArchivedSequence(), isFailing: d.core.GetArchiveFailure() != nil,
		isRefused: d.core.CheckArchiveIsCurrent() != nil, leadership: d.leadership,
	}
}

// watchArchiveProgress returns a channel that is closed once the archiveState has changed. It requires the mutex.
func (d *Driver) watchArchiveProgress() <-chan struct{} {
	if d.notifyArchiveProgress(); d.archiveProgress == nil {
		d.archiveProgress, d.watchedArchive = make(chan struct{}), d.getArchiveState()
	}
	return d.archiveProgress
}

func (d *Driver) notifyArchiveProgress() {
	if d.archiveProgress != nil && d.getArchiveState() != d.watchedArchive {
		close(d.archiveProgress)
		d.archiveProgress = nil
	}
}

// waitForSequence also waits for a proof that the catalog is current, unless a write of this call is one.
func (d *Driver) waitForSequence(ctx context.Context, sequence uint64) error {
	startedAt, ticker := time.Now(), time.NewTicker(archiveFailureTimeout)
	defer ticker.Stop()
	hasAwaitedWrite := false
	for {
		var progress <-chan struct{}
		var failure, refusal error
		var isLeader bool
		d.RunEvent(func(view View) {
			if sequence != 0 {
				refusal = d.core.CheckArchiveIsCurrent()
			}
			if d.core.GetArchivedSequence() < sequence {
				d.core.RequestArchiveWrite(sequence, view.Now)
				progress, failure, isLeader = d.watchArchiveProgress(), d.core.GetArchiveFailure(), d.leadership != nil
				hasAwaitedWrite = true
			} else if !hasAwaitedWrite {
				if isProven, obstacle := d.core.RequestProof(startedAt.Sub(d.startTime), view.Now); !isProven {
					progress, failure, isLeader = view.WatchProgress(), obstacle, d.leadership != nil
				}
			}
		})
		switch elapsed := time.Since(startedAt); {
		case refusal != nil:
			return refusal
		case progress == nil:
			return nil
		case !isLeader && (!hasAwaitedWrite || elapsed >= archiveFailureTimeout):
			return errors.New("this scheduler is no longer the leader")
		case failure != nil && elapsed >= archiveFailureTimeout:
			return fmt.Errorf("%w: %w", errArchiveOutage, failure)
		case elapsed >= archiveSilenceTimeout:
			return fmt.Errorf("%w: it has not confirmed the catalog for %s", errArchiveOutage, archiveSilenceTimeout)
		}
		select {
		case <-progress:
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-d.process.Context.Done():
			return errors.New(apierror.ErrShuttingDown.Message())
		}
	}
}

// WaitForArchive returns once the archive has every record that this scheduler has applied.
func (d *Driver) WaitForArchive(ctx context.Context) error {
	return d.waitUntilArchived(ctx, d.getSequence())
}
