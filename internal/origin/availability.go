package origin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file detects an origin that does not answer, which no download shows while no change is pending.

const (
	availabilityInterval = 10 * time.Second
	// availabilityTimeout limits one probe. A second one confirms a failure, and the probes
	// repeat after failureRetryInterval until the origin answers.
	availabilityTimeout  = 5 * time.Second
	failureRetryInterval = time.Second
)

// WatchAvailability probes every origin while isActive returns true, until ctx ends.
func (s *Set) WatchAvailability(ctx context.Context, isActive func() bool) {
	var previous error
	for interval := availabilityInterval; ctxtime.Sleep(ctx, interval); {
		var current error
		if isActive() {
			current = s.probeAvailability(ctx)
		}
		if interval = availabilityInterval; current != nil {
			interval = failureRetryInterval
		}
		if current != nil && previous != nil {
			s.outage.Store(new(current.Error()))
		} else {
			s.outage.Store(nil)
		}
		previous = current
	}
}

// DescribeOutage returns the error of an origin that has failed two successive probes, or "".
func (s *Set) DescribeOutage() string {
	if outage := s.outage.Load(); outage != nil {
		return *outage
	}
	return ""
}

// probeAvailability accepts any answer but a server error. A mirror may refuse an unknown key.
func (s *Set) probeAvailability(ctx context.Context) error {
	for _, origin := range s.origins {
		if moved, isMoved := origin.backend.(movedBackend); isMoved {
			origin = moved.current
		}
		probeContext, cancel := context.WithTimeout(ctx, availabilityTimeout)
		_, err := origin.backend.inspectTarget(probeContext, origin.prefix.join("probe"))
		cancel()
		if err != nil && !errors.Is(err, errReadOnly) && GetKind(err) == KindTransient {
			return fmt.Errorf("%s does not answer the leader: %w", origin.prefix, err)
		}
	}
	return nil
}
