package sim

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file checks the promises about one worker: P1, P3, P5 and P7.

// workerAudit is the checker's knowledge of one worker.
type workerAudit struct {
	// records holds the versions that the published assignments charge to the worker.
	records       versionMap[bool]
	recordedBytes int64
	// retainedUntil holds, for each unlisted version, the latest end of a query on a
	// snapshot that lists it.
	retainedUntil map[uint64]time.Duration
	// retiredBytes is the size of the whole copies among those.
	retiredBytes int64
	// lostCopies holds the complete copies that an injected fault destroyed.
	lostCopies map[uint64]lostCopy

	// rediscoveredAt is when a commit last retired a copy that the state had forgotten,
	// which starts that copy's retention again.
	rediscoveredAt time.Duration

	// wire holds the transfers of the last cycle, oldest first, and wireBytes their sum.
	wire                         []wireRecord
	wireBytes                    int64
	peakWireBytes, peakDiskBytes int64
}

type lostCopy struct {
	// An incarnation above diskReplacedAfter reports an inventory without the copy.
	diskReplacedAfter uint64
	// isKnown is set once a commit shows that the scheduler has learned of the loss.
	isKnown bool
}

type wireRecord struct {
	at        time.Duration
	byteCount int64
}

func newWorkerAudit() workerAudit {
	return workerAudit{retainedUntil: map[uint64]time.Duration{}, lostCopies: map[uint64]lostCopy{}}
}

func (c *checker) recordLostCopy(host *workerHost, version uint64, isDiskReplaced bool) {
	lost := lostCopy{diskReplacedAfter: math.MaxUint64}
	if isDiskReplaced {
		lost.diskReplacedAfter = c.newest.Number()
	}
	host.audit.lostCopies[version] = lost
}

// reportLostCopies tells the recorder which listed replicas the worker lacks.
func (c *checker) reportLostCopies(host *workerHost) {
	c.s.recorder.LoseCopies(host.Index, func(version uint64) bool { return !host.disk.files.get(version).isIntact() }, c.s.now)
}

// checkWireBytes counts bytes that the worker sends or receives now.
func (c *checker) checkWireBytes(host *workerHost, byteCount int64) {
	audit, cycle := &host.audit, c.s.settings.Cycle
	expiredCount := 0
	for expiredCount < len(audit.wire) && audit.wire[expiredCount].at <= c.s.now-cycle {
		audit.wireBytes -= audit.wire[expiredCount].byteCount
		expiredCount++
	}
	audit.wire = append(slices.Delete(audit.wire, 0, expiredCount), wireRecord{c.s.now, byteCount})
	audit.wireBytes += byteCount
	// A byte is indivisible, so no budget is smaller.
	budget := max(1, host.Class.DownloadBudget*cycle.Seconds())
	if audit.wireBytes > audit.peakWireBytes {
		audit.peakWireBytes = audit.wireBytes
		c.s.recorder.ObserveBudgetUse(float64(audit.wireBytes) / budget)
	}
	if float64(audit.wireBytes) > budget {
		c.addViolation("P5", "%s moved %d bytes in one cycle, and its budget is %.0f", host.Name, audit.wireBytes, budget)
	}
}

// checkDiskUse is called at each possible peak of a disk.
func (c *checker) checkDiskUse(host *workerHost) {
	usedBytes, capacity := host.disk.usedBytes, host.Class.Capacity
	host.audit.peakDiskBytes = max(host.audit.peakDiskBytes, usedBytes)
	c.s.recorder.ObserveDiskUse(float64(usedBytes) / float64(capacity))
	if usedBytes > capacity {
		c.addViolation("P7", "%s has %d bytes on disk, and its capacity is %d", host.Name, usedBytes, capacity)
	}
}

// checkRecords follows one worker's published assignment.
func (c *checker) checkRecords(host *workerHost, assignment *pb.Assignment) {
	audit := &host.audit
	hasNewDownload := false
	for _, entry := range assignment.Entries {
		isRecorded := audit.records.get(entry.Version)
		switch {
		case entry.State != placement.Gone && !isRecorded:
			c.registerPart(entry.Version)
			audit.records.set(entry.Version, true)
			audit.recordedBytes += c.getVersion(entry.Version).size
			hasNewDownload = hasNewDownload || entry.State == placement.Assigned
			if entry.State == placement.Retired {
				audit.rediscoveredAt = c.s.now
			}
		case entry.State == placement.Gone && isRecorded:
			audit.records.set(entry.Version, false)
			audit.recordedBytes -= c.getVersion(entry.Version).size
			// A report of the loss may predate an old disk that has the damaged file again.
			isUndetected := host.disk.files.get(entry.Version).state == fileComplete
			if _, isLost := audit.lostCopies[entry.Version]; isLost && !isUndetected && assignment.Status.GetLiveness() != placement.Dead {
				audit.lostCopies[entry.Version] = lostCopy{isKnown: true}
			}
		}
	}
	if hasNewDownload && audit.recordedBytes > host.Class.Capacity && c.sumRequiredBytes(host) > host.Class.Capacity {
		c.addViolation("P7", "commit %d assigns %d bytes to %s, whose capacity is %d", assignment.Number, audit.recordedBytes, host.Name, host.Class.Capacity)
	}
	for version, lost := range audit.lostCopies {
		if !lost.isKnown && assignment.Status.GetReconciled() && assignment.Incarnation > lost.diskReplacedAfter {
			audit.lostCopies[version] = lostCopy{isKnown: true}
		}
	}
	isDrained := assignment.Status.GetDraining() && assignment.Status.GetReconciled() && audit.records.length == 0
	if isDrained && !host.hasLeft {
		host.leave()
	}
}

// sumRequiredBytes returns the disk space that the worker's records need: one file for each content.
func (c *checker) sumRequiredBytes(host *workerHost) (byteCount int64) {
	isCounted := map[uint32]bool{}
	for id := range host.audit.records.all() {
		if version := c.getVersion(id); !isCounted[version.content] {
			byteCount, isCounted[version.content] = byteCount+version.size, true
		}
	}
	return byteCount
}

// checkDeletion checks P1 against every snapshot that a running query may use.
func (c *checker) checkDeletion(host *workerHost, version uint64) {
	if chunk := c.newest.Version(version); isVisible(chunk) && slices.ContainsFunc(chunk.Replicas, func(id uint32) bool { return c.workersByID[id] == host }) {
		c.addViolation("P1", "%s deleted version %d, which the newest snapshot %d lists on it", host.Name, version, c.newest.Number())
	} else if remaining := host.audit.retainedUntil[version] - c.s.now; remaining > 0 {
		c.addViolation("P1", "%s deleted version %d %s before the retention of the last snapshot that lists it ends", host.Name, version, remaining)
	}
}

func isVisible(chunk *snapshot.Chunk) bool { return chunk != nil && chunk.ReplacedAt == 0 }

func listVisibleReplicas(source *snapshot.Snapshot, version uint64) []uint32 {
	if chunk := source.Version(version); isVisible(chunk) {
		return chunk.Replicas
	}
	return nil
}

// checkListings follows the replicas that a delta lists and unlists.
func (c *checker) checkListings(previous *snapshot.Snapshot, delta *pb.SnapshotDelta) {
	versions := slices.Clone(delta.ExpiredVersions)
	for version := range snapshot.IterateReplicaLists(delta) {
		versions = append(versions, version)
	}
	for _, version := range versions {
		before, after := listVisibleReplicas(previous, version), listVisibleReplicas(c.newest, version)
		for _, id := range before {
			if !slices.Contains(after, id) {
				c.workersByID[id].retainCopy(version, c.retainedUntil)
			}
		}
		for _, id := range after {
			if !slices.Contains(before, id) {
				c.checkListing(c.workersByID[id], version)
			}
		}
	}
}

func (c *checker) checkListing(host *workerHost, version uint64) {
	host.endRetention(version)
	if !c.canCountCopy(host, version) {
		c.addViolation("P1", "snapshot %d lists version %d on %s, which has no complete copy", c.newest.Number(), version, host.Name)
	}
	if host.hasLeft {
		c.s.recorder.LoseWorker(host.Index, c.s.now)
	} else if !host.disk.files.get(version).isIntact() {
		c.reportLostCopies(host)
	}
}

// canCountCopy reports whether the worker has the version's bytes, or had them
// until a fault of which the scheduler cannot yet know.
func (c *checker) canCountCopy(host *workerHost, version uint64) bool {
	if content := host.disk.files.get(version); content.isIntact() {
		return content.object == c.getVersion(version).content
	}
	lost, isLost := host.audit.lostCopies[version]
	return isLost && !lost.isKnown
}

// listLiveHolders includes a worker that has crashed until a commit shows that the scheduler has noticed.
func (c *checker) listLiveHolders(chunk *snapshot.Chunk) (holders []*workerHost) {
	for _, id := range chunk.Replicas {
		if host := c.workersByID[id]; c.canCountCopy(host, chunk.Version) && c.newest.Worker(id).Liveness == placement.Alive {
			holders = append(holders, host)
		}
	}
	return holders
}

func (c *checker) countHolderOperators(chunk *snapshot.Chunk) int {
	var operators []string
	for _, host := range c.listLiveHolders(chunk) {
		if !slices.Contains(operators, host.Operator) {
			operators = append(operators, host.Operator)
		}
	}
	return len(operators)
}

// checkFloor checks P3 for a version that has just become visible.
func (c *checker) checkFloor(chunk *snapshot.Chunk, floor int) {
	if count := c.countHolderOperators(chunk); count < floor {
		c.addViolation("P3", "version %d became visible in snapshot %d with complete copies at %d operators, and its floor is %d",
			chunk.Version, c.newest.Number(), count, floor)
	}
}

// getRetiredSize returns what the file adds to workerAudit.retiredBytes while it is retained.
func (f file) getRetiredSize() int64 {
	if f.state == filePartial || isPartObject(f.object) {
		return 0
	}
	return f.size
}

func (h *workerHost) retainCopy(version uint64, until time.Duration) {
	if h.hasLeft {
		return
	}
	if _, isRetained := h.audit.retainedUntil[version]; !isRetained {
		h.audit.retiredBytes += h.disk.files.get(version).getRetiredSize()
	}
	h.audit.retainedUntil[version] = until
}

func (h *workerHost) endRetention(version uint64) {
	if _, isRetained := h.audit.retainedUntil[version]; isRetained {
		h.audit.retiredBytes -= h.disk.files.get(version).getRetiredSize()
		delete(h.audit.retainedUntil, version)
	}
}

// observeWrite keeps retiredBytes when a version's file changes.
func (a *workerAudit) observeWrite(version uint64, previous, content file) {
	if growth := content.getRetiredSize() - previous.getRetiredSize(); growth != 0 {
		if _, isRetained := a.retainedUntil[version]; isRetained {
			a.retiredBytes += growth
		}
	}
}
