package sim

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/worker/workercore"
)

// build applies a patch or links a copy. A patch's bytes are spread evenly over its output.
type build struct {
	request workercore.VerifyRequest
	written int64
	// isWaiting means that it has used every byte of the patch so far.
	isWaiting, isCancelled bool
}

func (p *workerProcess) startBuild(request workercore.VerifyRequest) {
	started := &build{request: request}
	p.builds = append(p.builds, started)
	p.continueBuild(started)
}

func (p *workerProcess) SupplyPatch(version uint64, missingBytes int64) {
	p.updateBuild(version, func(b *build) { b.request.MissingBytes = missingBytes })
}

func (p *workerProcess) CancelBuild(version uint64) {
	p.updateBuild(version, func(b *build) { b.isCancelled = true })
}

func (p *workerProcess) updateBuild(version uint64, update func(*build)) {
	for _, b := range p.builds {
		if b.request.Version != version {
			continue
		}
		if update(b); b.isWaiting {
			b.isWaiting = false
			p.continueBuild(b)
		}
	}
}

// getWritableSize returns the size of the output that the patch's bytes so far describe.
func (b *build) getWritableSize() int64 {
	chunk := b.request.Order.Chunk
	switch {
	case b.isCancelled:
		return b.written
	case b.request.MissingBytes == 0:
		return chunk.Size
	}
	return min(chunk.Size-1, int64(float64(chunk.Size)*(1-float64(b.request.MissingBytes)/float64(chunk.Patch.Size))))
}

// continueBuild writes up to one cycle's bytes. The builds that are not waiting share the disk.
func (p *workerProcess) continueBuild(b *build) {
	host, request := p.host, &b.request
	if host.isDiskHanging() {
		p.waitForDisk(func() { p.continueBuild(b) })
		return
	}
	if b.isWaiting = request.MissingBytes > 0 && !b.isCancelled && b.getWritableSize() <= b.written; b.isWaiting {
		return
	}
	rate, writerCount := host.Class.DiskRate, 0.0
	if request.Method == workercore.VerifyLink {
		rate = host.getDiskReadRate()
	}
	for _, other := range p.builds {
		if !other.isWaiting {
			writerCount++
		}
	}
	rate *= host.getSpeed() / writerCount
	end := min(b.getWritableSize(), b.written+max(1, int64(rate*p.s.settings.Cycle.Seconds())))
	p.runAfter(convertSeconds(float64(end-b.written)/rate), func() {
		hasFailed := b.isCancelled || !host.isDiskHanging() && host.getWriteError() != nil
		if b.written = end; end < request.Order.Chunk.Size && !hasFailed {
			p.worker.VerifyProgressed(request.Version, end)
			p.continueBuild(b)
			return
		}
		p.builds = slices.DeleteFunc(p.builds, func(running *build) bool { return running == b })
		p.finishVerify(*request)
	})
}
