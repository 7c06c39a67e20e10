package sim

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fathom-archive/chunksched/internal/worker/workercore"
)

// This file has the file operations of a worker process.

var errWrongHash = errors.New("the file has another SHA-256 than the order")

func (p *workerProcess) Verify(request workercore.VerifyRequest) {
	delete(p.holderCaches, request.Version)
	// A link reads its whole base, as a build does.
	if request.Method == workercore.VerifyPatch || request.Method == workercore.VerifyLink {
		p.startBuild(request)
		return
	}
	if request.Order.Chunk.Size >= workercore.MinMeasuredSize {
		// The real worker derives this from the flushes of the download.
		p.runAfter(0, func() { p.worker.SetBuildRateEstimate(int64(p.host.Class.DiskRate * p.host.getSpeed())) })
	}
	// A download is hashed and written as it arrives, so only its last cycle's bytes remain to be flushed.
	dirtyBytes := min(float64(request.Order.Chunk.Size), p.host.Class.DownloadBudget*p.s.settings.Cycle.Seconds())
	p.runAfter(fsyncTime+convertSeconds(dirtyBytes/p.host.Class.DiskRate), func() { p.finishVerify(request) })
}

func (h *workerHost) getDiskReadRate() float64 { return cmp.Or(h.Class.DiskReadRate, h.Class.DiskRate) }

func (p *workerProcess) finishVerify(request workercore.VerifyRequest) {
	host, version := p.host, request.Version
	if host.isDiskHanging() {
		p.waitForDisk(func() { p.finishVerify(request) })
		return
	}
	fault, err := workercore.FaultDisk, p.checkWrite()
	if err == nil {
		fault, err = workercore.FaultObject, p.completeFile(request)
	}
	host.removeScratch(version)
	if err != nil {
		p.worker.VerifyFinished(version, fault, err.Error(), p.readClock())
		return
	}
	p.worker.VerifyFinished(version, workercore.FaultNone, "", p.readClock())
}

// completeFile stores the version's complete copy, if the request's method yields its bytes.
func (p *workerProcess) completeFile(request workercore.VerifyRequest) error {
	host, chunk := p.host, request.Order.Chunk
	orderedObject, _ := findObject(chunk.Url)
	content := host.disk.files.get(request.Version)
	isValid := content.state == filePartial && !content.isCorrupt
	switch {
	case request.Method == workercore.VerifyLink:
		content = host.disk.files.get(request.Bases[0])
		isValid = content.isIntact()
	case request.Method == workercore.VerifyPatch:
		content, isValid = file{size: chunk.Size, object: orderedObject}, host.canApplyPatch(request)
	case chunk.Size == 0:
		// An empty chunk has no range, so nothing has created its file.
		content, isValid = file{object: orderedObject}, true
	}
	if !isValid || content.size != chunk.Size || formatDigest(content.object) != chunk.Sha256 {
		return errWrongHash
	}
	content.state = fileComplete
	host.writeFile(request.Version, content)
	delete(host.audit.lostCopies, request.Version)
	return nil
}

// canApplyPatch reports whether the disk has the whole patch and each of its bases.
func (h *workerHost) canApplyPatch(request workercore.VerifyRequest) bool {
	patch := request.Order.Chunk.Patch
	hasBases := slices.EqualFunc(request.Bases, patch.BaseSha256, func(version uint64, digest string) bool {
		base := h.disk.files.get(version)
		return base.isIntact() && formatDigest(base.object) == digest
	})
	return hasBases && request.MissingBytes == 0 && h.disk.scratch[request.Version].patchBytes == patch.Size
}

func (p *workerProcess) Delete(version uint64, cause workercore.DeleteCause) {
	if remaining := p.host.disk.getBreakdownEnd() - p.s.now; remaining > 0 {
		p.startDiskProbes()
		p.runAfter(remaining, func() { p.Delete(version, cause) })
		return
	}
	p.host.removeScratch(version)
	if content := p.host.disk.files.get(version); content.state != fileAbsent {
		if content.isIntact() {
			p.s.checker.checkDeletion(p.host, version)
		}
		content.state = fileDeleting
		p.host.writeFile(version, content)
	}
	if p.readCounts[version] == 0 {
		p.finishDelete(version)
	}
}

func (p *workerProcess) finishDelete(version uint64) {
	p.runAfter(fsyncTime, func() {
		p.host.writeFile(version, file{})
		p.worker.DeleteFinished(version, p.readClock())
	})
}

// endRead ends a long read, which may be the last one that delays a deletion.
func (p *workerProcess) endRead(version uint64) {
	p.readCounts[version]--
	if p.readCounts[version] > 0 {
		return
	}
	delete(p.readCounts, version)
	if p.host.disk.files.get(version).state == fileDeleting {
		p.finishDelete(version)
	}
}

// readFile returns the version's file if it is complete and passes its checksums.
// It must be called by an event that the process owns.
func (p *workerProcess) readFile(version uint64) (content file, isIntact bool) {
	if p.s.now < p.host.disk.getReadFaultEnd() {
		p.startDiskProbes()
		return file{}, false
	}
	content = p.host.disk.files.get(version)
	if content.state == fileComplete && content.isCorrupt {
		p.worker.CopyCorrupted(version, p.readClock())
	}
	return content, content.isIntact()
}

// scheduleScrub finds a corrupt copy that no query reads. One pass over the disk
// is taken to last as long as filling it at the download budget.
func (p *workerProcess) scheduleScrub(version uint64) {
	passTime := convertSeconds(float64(p.host.disk.usedBytes) / p.host.Class.DownloadBudget)
	p.runWhenReadable(p.s.drawDuration(passTime), func() { p.readFile(version) })
}
