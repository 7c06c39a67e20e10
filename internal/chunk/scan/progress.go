package scan

import (
	"errors"
	"time"
)

// This file ends a scan at its limit, and reports how far it has come.

var errLimitReached = errors.New("the answer has its limit of rows")

// progress belongs to the goroutine of Run.
type progress struct {
	rowCount int64
	// reportedKey is the argument of the last call of ReportProgress, at reportedAt.
	reportedKey    int64
	reportedAt     time.Time
	unreportedSize int
	// isReportDue is set by a tick, which saves reading the clock for each key.
	isReportDue bool
	// boundaryKey is the end of the last chunk, if isAtBoundary: no row has followed that.
	boundaryKey  int64
	isAtBoundary bool
}

// passBoundary is called once the answer so far has exactly the selected rows below nextKey.
func (s *scan) passBoundary(nextKey int64) error {
	p := &s.progress
	p.boundaryKey, p.isAtBoundary = nextKey, true
	switch {
	case s.isSearching || s.repeatedCount > 0:
		p.isAtBoundary = false
	case s.Limit == 0 || p.rowCount < s.Limit:
		return s.reportProgress()
	case s.jsonFilter.findUnknownField() == nil:
		return errLimitReached
	default:
		s.isSearching, s.output = true, nil
	}
	return nil
}

// reportProgress has no effect until a report is due and possible.
func (s *scan) reportProgress() error {
	p := &s.progress
	isFull := s.typedSize >= typedOutputSize || s.ProgressSize > 0 && p.unreportedSize >= s.ProgressSize
	if !p.isReportDue && !isFull || !p.isAtBoundary || s.isSearching || p.boundaryKey <= p.reportedKey ||
		s.jsonFilter.findUnknownField() != nil {
		return nil
	}
	if s.Typed != nil {
		return s.flushTypedRows()
	}
	if len(s.output) > 0 {
		if err := s.flushOutput(); err != nil {
			return err
		}
	}
	p.reportedKey, p.reportedAt, p.isReportDue, p.unreportedSize = p.boundaryKey, time.Now(), false, 0
	return s.ReportProgress(p.boundaryKey)
}

// handleTick sends what is waiting.
func (s *scan) handleTick() error {
	canReport := s.ReportProgress != nil || s.hasSchema && s.ProgressInterval > 0
	s.progress.isReportDue = canReport && time.Since(s.progress.reportedAt) >= s.ProgressInterval
	if s.typedSize > 0 {
		return s.flushTypedRows()
	}
	if len(s.output) > 0 && s.jsonFilter.findUnknownField() == nil {
		if err := s.flushOutput(); err != nil {
			return err
		}
	}
	return s.reportProgress()
}
