package sim

import (
	"maps"
	"slices"
	"time"
)

type fileState uint8

const (
	fileAbsent fileState = iota
	filePartial
	fileComplete
	// fileDeleting takes no new reads, and has its size until those in flight end.
	fileDeleting
)

// file stands for the bytes of one version on one disk.
type file struct {
	size int64
	// object is the origin object that the bytes came from.
	object    uint32
	state     fileState
	isCorrupt bool
}

func (f file) isIntact() bool { return f.state == fileComplete && !f.isCorrupt }

// disk is a worker's data directory.
type disk struct {
	diskFaults
	files versionMap[file]
	// scratch holds, by version, the bytes of a download that a crash discards.
	scratch map[uint64]scratchFile
	// usedBytes includes partBytes.
	usedBytes, partBytes int64
	// referenceCounts holds the number of versions that use the file of each object, where that differs from the preload.
	referenceCounts map[file]int32
	clusterID       string
	position        []byte
	emptiedAt       time.Duration
	number          uint64
	// undoLog holds the former content of each file that changed recently, oldest first.
	undoLog []undoRecord
}

type scratchFile struct {
	patchBytes int64
	// extents have arrived before the bytes that precede them in the partial file.
	extents []extent
}

type extent struct {
	offset, length int64
	object         uint32
}

type undoRecord struct {
	changedAt time.Duration
	version   uint64
	previous  file
}

// writeFile replaces a file, or removes it if content is the zero value.
func (h *workerHost) writeFile(version uint64, content file) {
	d, s := &h.disk, h.s
	previous := d.files.get(version)
	if s.maxDiskAge > 0 {
		for len(d.undoLog) > 0 && d.undoLog[0].changedAt < s.now-s.maxDiskAge {
			d.undoLog = d.undoLog[1:]
		}
		d.undoLog = append(d.undoLog, undoRecord{s.now, version, previous})
	}
	d.files.set(version, content)
	h.audit.observeWrite(version, previous, content)
	h.addUsedBytes(d.addReferences(previous, -1) + d.addReferences(content, 1))
}

// addReferences returns the resulting change of usedBytes. Complete copies of one object share a file.
func (d *disk) addReferences(content file, count int32) int64 {
	byteCount := d.countReferences(content, count)
	if isPartObject(content.object) {
		d.partBytes += byteCount
	}
	return byteCount
}

func (d *disk) countReferences(content file, count int32) int64 {
	if content.state == fileAbsent || content.state == filePartial {
		return int64(count) * content.size
	}
	if d.referenceCounts == nil {
		d.referenceCounts = map[file]int32{}
	}
	// A partial file that is being deleted has only some of the object's bytes.
	key := file{size: content.size, object: content.object}
	// A preloaded object has the number of its version.
	isPreloaded := d.files.isPreloaded(uint64(key.object)) && d.files.getPreloaded(uint64(key.object)).size == key.size
	previousCount, isCounted := d.referenceCounts[key]
	if isPreloaded && !isCounted {
		previousCount = 1
	}
	if d.referenceCounts[key] = previousCount + count; previousCount+count == 0 && !isPreloaded {
		delete(d.referenceCounts, key)
	}
	if previousCount > 0 && previousCount+count > 0 {
		return 0
	}
	return int64(count) * content.size
}

func (h *workerHost) addUsedBytes(byteCount int64) {
	h.disk.usedBytes += byteCount
	if h.disk.usedBytes > h.audit.peakDiskBytes {
		h.s.checker.checkDiskUse(h)
	}
}

// writeExtent stores downloaded bytes. The partial file has those without a gap before them.
func (h *workerHost) writeExtent(version uint64, written extent) {
	previous, scratch := h.disk.files.get(version), h.disk.scratch[version]
	if previous.isIntact() {
		// Overwriting a complete copy destroys it as a deletion does.
		h.s.checker.checkDeletion(h, version)
	}
	if written.offset > previous.size {
		scratch.extents = append(scratch.extents, written)
		h.disk.scratch[version] = scratch
		h.addUsedBytes(written.length)
		return
	}
	end := written.offset + written.length
	isCorrupt := written.offset > 0 && (previous.isCorrupt || previous.object != written.object)
	h.writeFile(version, file{size: end, object: written.object, state: filePartial, isCorrupt: isCorrupt})
	index := slices.IndexFunc(scratch.extents, func(other extent) bool { return other.offset == end })
	if index < 0 {
		return
	}
	next := scratch.extents[index]
	scratch.extents = slices.Delete(scratch.extents, index, index+1)
	h.disk.scratch[version] = scratch
	h.addUsedBytes(-next.length)
	h.writeExtent(version, next)
}

func (h *workerHost) writePatch(version uint64, byteCount int64) {
	scratch := h.disk.scratch[version]
	scratch.patchBytes += byteCount
	h.disk.scratch[version] = scratch
	h.addUsedBytes(byteCount)
}

func (h *workerHost) removeScratch(version uint64) {
	scratch := h.disk.scratch[version]
	h.disk.usedBytes -= scratch.patchBytes
	for _, removed := range scratch.extents {
		h.disk.usedBytes -= removed.length
	}
	delete(h.disk.scratch, version)
}

// replaceDisk gives a stopped worker other files, by version.
func (h *workerHost) replaceDisk(files map[uint64]file) {
	for version, previous := range h.disk.files.all() {
		h.audit.observeWrite(version, previous, file{})
		if previous.state == fileComplete && !files[version].isIntact() {
			h.s.checker.recordLostCopy(h, version, true)
		}
	}
	h.disk.files, h.disk.usedBytes, h.disk.partBytes, h.disk.undoLog, h.disk.referenceCounts = versionMap[file]{}, 0, 0, nil, nil
	for version, content := range files {
		h.disk.files.set(version, content)
		h.audit.observeWrite(version, file{}, content)
		h.disk.usedBytes += h.disk.addReferences(content, 1)
		if content.state == fileComplete && content.isCorrupt {
			// An inventory reads no chunk, so only a later read finds the damage.
			h.s.checker.recordLostCopy(h, version, false)
		}
	}
	h.s.checker.reportLostCopies(h)
	h.s.recorder.RestoreCopies(h.Index, func(version uint64) bool { return files[version].isIntact() }, h.s.now)
}

func (h *workerHost) emptyDisk() {
	h.replaceDisk(map[uint64]file{})
	h.disk.clusterID, h.disk.number, h.disk.position, h.disk.emptiedAt = "", 0, nil, h.s.now
}

// rollBackDisk restores the files that the disk had age ago, or when it was last replaced.
func (h *workerHost) rollBackDisk(age time.Duration) {
	files := maps.Collect(h.disk.files.all())
	for _, record := range slices.Backward(h.disk.undoLog) {
		if record.changedAt < h.s.now-age {
			break
		}
		files[record.version] = record.previous
		if record.previous.state == fileAbsent {
			delete(files, record.version)
		}
	}
	h.replaceDisk(files)
}
