package queryserver

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// SetMaxScanCPUTime requires an idle server.
func (s *Server) SetMaxScanCPUTime(limit time.Duration) { s.scans.maxCPUTime = limit }

// UseOneRowReader requires an idle server. It returns the queue for that reader.
func (s *Server) UseOneRowReader() *scan.Processors {
	s.scans.rowReaders = scan.NewProcessors(1)
	return s.scans.rowReaders
}

// HasScanMemory reports whether any scan has a reservation.
func (s *Server) HasScanMemory() bool { return !s.scans.budget.IsEmpty() }
