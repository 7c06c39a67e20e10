package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
)

const (
	// A call waits for a failing archive for archiveFailureTimeout, and for a silent one for archiveSilenceTimeout.
	archiveFailureTimeout = 2 * time.Second
	archiveSilenceTimeout = 8 * time.Second
)

var errArchiveOutage = errors.New("the archive is unavailable")

// checkArchiveBacklog requires the mutex.
func (s *server) checkArchiveBacklog() error {
	return cmp.Or(s.core.CheckArchiveIsCurrent(), s.core.CheckArchiveBacklog())
}

// waitUntilArchived returns nil once the catalog's records up to sequence survive the loss of
// every scheduler's disk. Its error is transient. It must be called without the mutex.
func (s *server) waitUntilArchived(ctx context.Context, sequence uint64) error {
	if err := s.waitForSequence(ctx, sequence); err != nil {
		return connect.Errorf(connect.CodeUnavailable, "the answer is not yet durable: %v", err)
	}
	return nil
}

// waitUntilDurable is waitUntilArchived for an action that takes effect at its commit. During an
// outage of the archive its error is final, so that the caller learns of that effect at once.
func (s *server) waitUntilDurable(ctx context.Context, sequence uint64, action string) error {
	err := s.waitForSequence(ctx, sequence)
	if err == nil {
		return nil
	}
	code := connect.CodeUnavailable
	if errors.Is(err, errArchiveOutage) {
		code = connect.CodeFailedPrecondition
	}
	return connect.Errorf(code, "%s has taken effect, but is not yet durable: %v; the leader keeps trying, and `chunksched status` shows the lag", action, err)
}

// waitForSequence also waits for a proof that the catalog is current, unless a write of this call is one.
func (s *server) waitForSequence(ctx context.Context, sequence uint64) error {
	startedAt, ticker := time.Now(), time.NewTicker(archiveFailureTimeout)
	defer ticker.Stop()
	hasAwaitedWrite := false
	for {
		var progress <-chan struct{}
		var failure error
		var isLeader bool
		s.runEvent(func(now time.Duration) {
			if s.core.GetArchivedSequence() < sequence {
				s.core.RequestArchiveWrite(sequence, now)
				progress, failure, isLeader = s.watchProgress(), s.core.GetArchiveFailure(), s.leadership != nil
				hasAwaitedWrite = true
			} else if !hasAwaitedWrite {
				if isProven, obstacle := s.core.RequestProof(startedAt.Sub(s.startTime), now); !isProven {
					progress, failure, isLeader = s.watchProgress(), obstacle, s.leadership != nil
				}
			}
		})
		switch elapsed := time.Since(startedAt); {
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
		case <-s.ctx.Done():
			return errors.New(errShuttingDown.Message())
		}
	}
}
