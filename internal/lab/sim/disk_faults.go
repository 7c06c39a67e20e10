package sim

import (
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// The delays of the worker's disk monitor, which is part of its shell, in heartbeat intervals.
const (
	hangDetectionHeartbeats = 5
	idleProbeHeartbeats     = 30
)

var (
	errDiskFull     = errors.New("no space left on device")
	errDiskIO       = errors.New("input/output error")
	errDiskReadOnly = errors.New("read-only file system")
	errDiskHangs    = errors.New(nodeprotocol.DiskHangPrefix)
)

// diskFaults holds the end of each fault of a worker's disk.
type diskFaults struct {
	fullUntil, hangsUntil, failsUntil, readOnlyUntil time.Duration
}

// getReadFaultEnd returns the end of the latest fault that stops reads.
func (f *diskFaults) getReadFaultEnd() time.Duration { return max(f.hangsUntil, f.failsUntil) }

// getBreakdownEnd returns the end of the latest break_disks event.
func (f *diskFaults) getBreakdownEnd() time.Duration {
	return max(f.getReadFaultEnd(), f.readOnlyUntil)
}

func (h *workerHost) isDiskHanging() bool { return h.s.now < h.disk.hangsUntil }

func (h *workerHost) breakDisk(mode string, until time.Duration) {
	end := map[string]*time.Duration{
		scenario.ModeHang: &h.disk.hangsUntil, scenario.ModeIOError: &h.disk.failsUntil, scenario.ModeReadOnly: &h.disk.readOnlyUntil,
	}[mode]
	*end = max(*end, until)
	h.process.runAfter(h.s.drawDuration(idleProbeHeartbeats*h.s.settings.HeartbeatInterval), h.process.startDiskProbes)
}

// getWriteError returns why a write would not succeed now, or nil.
func (h *workerHost) getWriteError() error {
	switch now := h.s.now; {
	case now < h.disk.hangsUntil:
		return errDiskHangs
	case now < h.disk.failsUntil:
		return errDiskIO
	case now < h.disk.readOnlyUntil:
		return errDiskReadOnly
	case now < h.disk.fullUntil:
		return errDiskFull
	}
	return nil
}

// checkWrite returns the error of a write that the process makes now.
func (p *workerProcess) checkWrite() error {
	err := p.host.getWriteError()
	if err != nil {
		p.startDiskProbes()
	}
	return err
}

// waitForDisk runs a file operation again once the hang of the disk has ended.
func (p *workerProcess) waitForDisk(operation func()) {
	p.startDiskProbes()
	p.runAfter(p.host.disk.hangsUntil-p.s.now, operation)
}

// runWhenReadable runs a background read after delay, and retries it until the disk answers.
func (p *workerProcess) runWhenReadable(delay time.Duration, read func()) {
	p.runAfter(delay, func() {
		if remaining := p.host.disk.getReadFaultEnd() - p.s.now; remaining > 0 {
			p.runWhenReadable(remaining, read)
			return
		}
		read()
	})
}

// startDiskProbes follows a file operation that has failed or hangs.
func (p *workerProcess) startDiskProbes() {
	if p.isProbingDisk {
		return
	}
	p.isProbingDisk = true
	delay := p.s.settings.HeartbeatInterval / 2
	if p.host.isDiskHanging() {
		delay = hangDetectionHeartbeats * p.s.settings.HeartbeatInterval
	}
	p.runAfter(delay, p.probeDisk)
}

// probeDisk tells the core of a broken disk until it works again.
func (p *workerProcess) probeDisk() {
	if p.s.now >= p.host.disk.getBreakdownEnd() {
		p.isProbingDisk = false
		p.worker.SetDiskError("", p.readClock())
		return
	}
	p.worker.SetDiskError(p.host.getWriteError().Error(), p.readClock())
	p.runAfter(p.s.settings.HeartbeatInterval/2, p.probeDisk)
}
