package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// This file checks P11. It samples the unfinished work, and counts an interval against
// a piece of work only if the promise's conditions held throughout: a quorum, an
// origin, and enough healthy workers with space. Faults and churn need not have stopped.

const (
	// samplesPerRepairDelay sets the sampling interval.
	samplesPerRepairDelay = 2
	// reactionHeartbeats covers every timeout after which a download is assigned
	// elsewhere, several times over.
	reactionHeartbeats = 100
	// transferSlack is how many times longer than their lower bound transfers may take.
	transferSlack = 8
	// massSilenceDelays is the most repair delays for which a mass silence holds repairs back, plus one.
	massSilenceDelays = 11
	// headroomShare is the share of a disk that the planner may keep free.
	headroomShare = 0.05
)

type workKind uint8

const (
	workChange workKind = iota
	workRepair
	workJoin
	workDrain
	workDeletion
	workKindCount
)

func (k workKind) String() string {
	return [...]string{"change that adds object", "repair of version", "join of version", "drain of worker", "deletion of version"}[k]
}

// workKey identifies a piece of work. id is a version, a worker's number, or the first object of a change,
// which has no ID until its submission commits.
type workKey struct {
	id uint64
	// holder is the index of the worker of a deletion.
	holder int32
	kind   workKind
}

func compareWork(a, b workProgress) int {
	if a.id != b.id {
		return cmp.Compare(a.id, b.id)
	}
	return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.holder, b.holder))
}

type workProgress struct {
	workKey
	// waited counts the time in which the work was possible.
	waited time.Duration
	// limit is the highest that any sample has given it.
	limit time.Duration
	// isPossible means that the work's own conditions hold.
	isPossible, isReported bool
	// These are the backlog and the total of moved bytes when it was first possible.
	firstBacklogBytes, firstMovedBytes int64
}

// progressSample is what the harness sees of the fleet in one interval.
type progressSample struct {
	// healthy holds the workers that had no fault and are not draining.
	healthy []*workerHost
	// isScheduling means that a quorum and over two thirds of the workers were healthy.
	isScheduling bool
	unfinished   []workProgress
	// backlogBytes is what all of it has to download, and distinctBytes one replica of that.
	backlogBytes, distinctBytes, largestBytes int64
	highestFloor                              int
	// The rates are the healthy workers' budgets. origin_budget limits the total.
	totalRate, lowestRate float64
}

func (c *checker) startProgressChecks() {
	s, sampledAt := c.s, c.s.now
	s.runPeriodically(s.settings.RepairDelay/samplesPerRepairDelay, func() {
		c.checkProgress(c.sampleProgress(sampledAt), s.now-sampledAt)
		sampledAt = s.now
	})
}

// getFaultEnd returns the end of the worker's latest fault or downtime.
func (h *workerHost) getFaultEnd() time.Duration {
	return max(h.unreachableUntil, h.link.partitionedUntil, h.link.laggingUntil, h.originCutUntil, h.originDeniesUntil,
		h.slowUntil, h.forgesUntil, h.disk.fullUntil, h.disk.getBreakdownEnd(), h.s.getPartitionEnd(h.Site, scenario.OriginSite))
}

func (c *checker) sampleProgress(since time.Duration) *progressSample {
	s, sample := c.s, &progressSample{}
	memberCount, healthyCount := 0, 0
	for _, host := range s.workers {
		if host.hasLeft {
			continue
		}
		memberCount++
		isHealthy := host.process != nil && host.getFaultEnd() <= since
		if isHealthy {
			healthyCount++
		}
		c.sampleWorker(sample, host, isHealthy)
	}
	sample.measureRates(s.settings.OriginBudget)
	sample.isScheduling = s.log.quorumSince <= since && 3*healthyCount > 2*memberCount
	for _, dataset := range s.scenario.Datasets {
		sample.highestFloor = max(sample.highestFloor, c.newestState.Dataset(dataset.Name).Replicas())
	}
	c.sampleRepairs(sample)
	for _, version := range s.recorder.ListSplitVersions() {
		sample.addBacklog(c.getVersion(version).size, sample.highestFloor)
		sample.addWork(workKey{kind: workJoin, id: version}, true)
	}
	isSampled := map[*trackedChange]bool{}
	for _, change := range c.unresolved {
		if !isSampled[change] {
			isSampled[change] = true
			c.sampleChange(sample, change)
		}
	}
	return sample
}

func (c *checker) sampleWorker(sample *progressSample, host *workerHost, isHealthy bool) {
	record := c.newestState.WorkerByName(host.Name)
	isDraining := host.isDraining || !record.IsZero() && record.IsDraining()
	if isHealthy && !isDraining {
		sample.healthy = append(sample.healthy, host)
	} else {
		// Its replicas are being replaced, or may be.
		for _, version := range c.s.recorder.ListVersions(host.Index) {
			sample.addBacklog(c.getVersion(version).size, 1)
		}
	}
	if isDraining {
		sample.addWork(workKey{kind: workDrain, id: uint64(host.Index + 1)}, isHealthy)
	}
	if !isHealthy || c.s.now < host.audit.rediscoveredAt+c.s.settings.Retention() {
		return
	}
	for version, retainedUntil := range host.audit.retainedUntil {
		if retainedUntil >= c.s.now {
			continue
		}
		if state := host.disk.files.get(version).state; state == fileComplete {
			sample.addWork(workKey{kind: workDeletion, id: version, holder: int32(host.Index)},
				!c.isPartOfLostChunk(version))
		} else if state == fileAbsent {
			host.endRetention(version)
		}
	}
}

func (c *checker) sampleChange(sample *progressSample, change *trackedChange) {
	for _, chunk := range change.Add {
		sample.addBacklog(chunk.Size, sample.highestFloor)
	}
	hasPredecessor := slices.ContainsFunc(change.Remove, func(removed scenario.Chunk) bool { return c.unresolved[removed.Object] != nil })
	sample.addWork(workKey{kind: workChange, id: change.Add[0].Object}, !hasPredecessor)
}

func (c *checker) sampleRepairs(sample *progressSample) {
	// The recorder knows only the scenario's floor, and no node knows of a copy that nothing has read.
	var hasScenarioFloor []bool
	for _, dataset := range c.s.scenario.Datasets {
		hasScenarioFloor = append(hasScenarioFloor, c.newestState.Dataset(dataset.Name).Replicas() >= dataset.Replicas)
	}
	hasUndetectedLoss := map[uint64]bool{}
	for _, host := range c.s.workers {
		for version := range host.audit.lostCopies {
			isListed := slices.ContainsFunc(listVisibleReplicas(c.newest, version), func(id uint32) bool { return c.workersByID[id] == host })
			hasUndetectedLoss[version] = hasUndetectedLoss[version] || isListed && host.disk.files.get(version).isCorrupt
		}
	}
	unrepaired := c.s.recorder.ListUnrepairedVersions()
	sample.unfinished = slices.Grow(sample.unfinished, len(unrepaired)+len(c.unresolved))
	for _, version := range unrepaired {
		sample.addBacklog(version.Size, 1)
		sample.addWork(workKey{kind: workRepair, id: version.ID}, hasScenarioFloor[version.Dataset] && !hasUndetectedLoss[version.ID])
	}
}

func (p *progressSample) addWork(key workKey, isPossible bool) {
	p.unfinished = append(p.unfinished, workProgress{workKey: key, isPossible: isPossible})
}

func (p *progressSample) addBacklog(size int64, replicaCount int) {
	p.backlogBytes += size * int64(replicaCount)
	p.distinctBytes += size
	p.largestBytes = max(p.largestBytes, size)
}

// hasSpace reports whether the healthy workers could take a whole floor of every
// chunk of the backlog, on distinct operators, without deleting anything.
func (p *progressSample) hasSpace() bool {
	freeByOperator := map[string]int64{}
	for _, host := range p.healthy {
		usableBytes := int64((1-headroomShare)*float64(host.Class.Capacity)) - p.largestBytes
		freeByOperator[host.Operator] += max(0, usableBytes-host.disk.usedBytes)
	}
	var freeBytes int64
	for _, byteCount := range freeByOperator {
		freeBytes += min(byteCount, p.distinctBytes)
	}
	return freeBytes >= int64(p.highestFloor)*p.distinctBytes
}

func (p *progressSample) measureRates(originBudget float64) {
	p.lowestRate = math.Inf(1)
	for _, host := range p.healthy {
		p.totalRate += host.Class.GetTransferRate()
		p.lowestRate = min(p.lowestRate, host.Class.GetTransferRate())
	}
	if originBudget > 0 {
		p.totalRate = min(p.totalRate, originBudget)
	}
}

func (c *checker) computeTransferLimit(byteCount int64, rate float64) time.Duration {
	return transferSlack * min(convertSeconds(float64(byteCount)/rate), c.s.scenario.Duration+c.s.scenario.Settle)
}

// computeLimits returns the time that each kind of work may take without a backlog. It
// is zero for the kinds that were not possible in the sample's interval.
func (c *checker) computeLimits(sample *progressSample) (limits [workKindCount]time.Duration) {
	s, current := c.s, c.s.settings
	if !sample.isScheduling || len(sample.healthy) == 0 || c.newestState.IsRestoring() {
		return limits
	}
	reactionTime := reactionHeartbeats * (max(current.HeartbeatInterval, current.Cycle) + s.getMaxRoundTrip() + s.scenario.OriginFirstByte)
	transferTime := c.computeTransferLimit(sample.largestBytes, sample.lowestRate)
	repairWait := massSilenceDelays * current.RepairDelay
	canDownload := s.now >= s.originDownUntil && !current.PauseDownloads && sample.hasSpace()
	if canDownload && !s.isArchiveDown() {
		limits[workChange] = reactionTime + transferTime
	}
	if canDownload {
		limits[workRepair] = reactionTime + transferTime + repairWait
		limits[workJoin] = limits[workRepair]
	}
	if !current.AreDeletionsPaused() {
		// Time without a leader does not count toward a retention.
		limits[workDeletion] = reactionTime + max(repairWait, current.Retention())
	}
	if canDownload && !current.AreDeletionsPaused() {
		// A drain yields to every repair and change, and then waits for a retention.
		limits[workDrain] = 2 * (limits[workRepair] + current.Retention())
	}
	return limits
}

func (c *checker) checkProgress(sample *progressSample, interval time.Duration) {
	limits, previous := c.computeLimits(sample), c.unfinishedWork
	c.unfinishedWork = sample.unfinished
	slices.SortFunc(c.unfinishedWork, compareWork)
	for index, sampled := range c.unfinishedWork {
		progress := &c.unfinishedWork[index]
		for len(previous) > 0 && compareWork(previous[0], sampled) < 0 {
			previous = previous[1:]
		}
		if len(previous) > 0 && previous[0].workKey == sampled.workKey {
			*progress = previous[0]
		}
		if limit := limits[sampled.kind]; limit > 0 && sampled.isPossible {
			if progress.limit == 0 {
				progress.firstBacklogBytes, progress.firstMovedBytes = sample.backlogBytes, c.movedBytes
			}
			// Later work extends the limit only as far as the fleet has moved bytes. Otherwise
			// the backlog that a stall causes would excuse the stall.
			precedingBytes := min(sample.backlogBytes, progress.firstBacklogBytes+c.movedBytes-progress.firstMovedBytes)
			progress.waited += interval
			progress.limit = max(progress.limit, limit+c.computeTransferLimit(precedingBytes, sample.totalRate))
		}
		if progress.waited > progress.limit && !progress.isReported {
			progress.isReported = true
			c.addViolation("P11", "the %s %d has not ended in %s with a quorum and enough healthy workers; the limit is %s",
				progress.kind, progress.id, progress.waited, progress.limit.Round(time.Millisecond))
		}
	}
}
