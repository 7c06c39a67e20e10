package workercore

import (
	"cmp"
	"slices"
	"time"
)

// This file orders the builds: patches and links, which read a whole copy from the disk. They run in
// order of arrival, because one saturates a disk, but a much smaller one runs beside the others.

const (
	// A build starts at once if every running one has over buildSizeRatio times its bytes left.
	// So their number, and their memory, is logarithmic in the largest size.
	buildSizeRatio = 4
	// MinMeasuredSize is the smallest copy whose duration shows the rate of the disk, and not its latency.
	MinMeasuredSize = 16 << 20
	// A build is not measured if it may have waited for its patch for over 1/maxWaitDivisor of its duration.
	maxWaitDivisor = 8
)

type buildQueue struct {
	waiting []VerifyRequest
	running []*build
	// measuredRate and estimatedRate are in bytes per second, or zero.
	measuredRate, estimatedRate int64
}

type build struct {
	request VerifyRequest
	// suppliedAt is when the last byte of the patch was available.
	startedAt, suppliedAt time.Duration
	// isShared means that another build has used the disk meanwhile.
	isShared bool
}

// SetBuildRateEstimate gives the bytes per second that reports state until a build has been measured.
func (c *Core) SetBuildRateEstimate(bytesPerSecond int64) { c.builds.estimatedRate = bytesPerSecond }

func (q *buildQueue) getRate() int64 { return cmp.Or(q.measuredRate, q.estimatedRate) }

func (c *Core) startBuilds(now time.Duration) {
	q := &c.builds
	q.waiting = slices.DeleteFunc(q.waiting, func(request VerifyRequest) bool {
		isComparable := func(running *build) bool {
			d := c.downloads[running.request.Version]
			return !d.awaitsPatch && (running.request.Order.Chunk.Size-d.written)/buildSizeRatio <= request.Order.Chunk.Size
		}
		if slices.ContainsFunc(q.running, isComparable) {
			return false
		}
		q.running = append(q.running, &build{request: request, startedAt: now, suppliedAt: now})
		for _, running := range q.running {
			running.isShared = len(q.running) > 1
		}
		c.output.Verify(request)
		return true
	})
}

// finishBuild follows every verification.
func (c *Core) finishBuild(version uint64, fault Fault, now time.Duration) {
	q := &c.builds
	index := q.findRunning(version)
	if index < 0 {
		return
	}
	finished := q.running[index]
	size, duration := finished.request.Order.Chunk.Size, now-finished.startedAt
	isDiskBound := !finished.isShared && finished.suppliedAt-finished.startedAt <= duration/maxWaitDivisor
	if fault == FaultNone && finished.request.Method == VerifyPatch && isDiskBound && size >= MinMeasuredSize && duration > 0 {
		rate := int64(float64(size) / duration.Seconds())
		q.measuredRate = (cmp.Or(q.measuredRate, rate) + rate) / 2
	}
	q.running = slices.Delete(q.running, index, index+1)
	c.startBuilds(now)
}
