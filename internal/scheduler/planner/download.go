package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// download is the planner's bookkeeping for one assigned replica.
type download struct {
	version placement.Version
	// size repeats the version's, which spares each report a cache miss.
	size        int64
	destination *node
	// source is the peer that uploads it, or nil.
	source *node
	// readsPeer is the worker's own report. Without a source, the origin has failed it.
	readsPeer bool
	// isJoin means that it reads from the holders of the version's parts.
	isPart, isJoin bool
	// reason can rise above firstReason, which is that of its assignment.
	reason, firstReason pb.Reason
	assignedAt          time.Duration
	// expectedDuration is the time from assignedAt to its end, as first estimated.
	expectedDuration time.Duration
	// number is the commit that assigns it.
	number uint64
	// isLocal and transferSize are as in offer.
	isLocal      bool
	transferSize int64
	// written is the part of the copy that the worker has reported on its disk.
	written int64
	// A local build was first seen running at buildStartedAt with firstWritten bytes, and buildSeconds
	// is its duration at the speed since then. All are zero until they are known.
	buildStartedAt time.Duration
	firstWritten   int64
	buildSeconds   float64

	// finishAt is the latest estimate of its end, and dueAt the one on which it was
	// last preferred to other workers. Both are in seconds of the planner's clock.
	finishAt, dueAt float64
	// comparedAt is the time of that comparison.
	comparedAt time.Duration
	// isStraggler means that another worker was found to finish much sooner.
	isStraggler bool
	// isInherited means that an earlier leader assigned it.
	isInherited bool
	// lastError is the transient error that the worker is retrying.
	lastError string
	hasFailed bool
	// stalledSince is zero unless it gets nothing from the origin. previousWritten is written at the previous report.
	stalledSince    time.Duration
	previousWritten int64
}

func (d *download) getRemainingShare() float64 {
	return 1 - float64(d.written)/float64(max(d.size, 1))
}

func (d *download) getRemainingBytes() float64 {
	return d.getRemainingShare() * float64(d.transferSize)
}

// getRate returns the bytes per second that both ends allow.
func (d *download) getRate() float64 {
	if d.source != nil {
		return min(d.destination.getRate(), d.source.getUploadRate())
	}
	return d.destination.getRate()
}

// getDuration returns the seconds that the whole download takes once it has started.
func (d *download) getDuration(model *costModel) float64 {
	if d.isLocal {
		return max(d.buildSeconds, model.getBuildDuration(d.destination, d.size, d.transferSize))
	}
	return model.getDuration(float64(d.transferSize), d.getRate())
}

func (d *download) getRemainingSeconds(model *costModel) float64 {
	return max(d.getRemainingShare()*d.getDuration(model), model.overheadSeconds)
}

// isExpedited reports whether a worker runs such a local build ahead of every priority.
func isExpedited(size, transferSize int64) bool {
	const minSizeRatio = 8
	return transferSize <= size/minSizeRatio
}

func (d *download) isExpedited() bool {
	return d.isLocal && isExpedited(d.size, d.transferSize) || d.isPart && isUrgent(d.reason)
}

// compareDownloads orders downloads as a worker does.
func compareDownloads(a, b *download) int {
	return cmp.Or(comparePriorities(a, b), cmp.Compare(a.number, b.number), cmp.Compare(a.version.ID(), b.version.ID()))
}

func comparePriorities(a, b *download) int {
	return cmp.Or(compareTrueFirst(a.isExpedited(), b.isExpedited()), nodeprotocol.ComparePriority(a.reason, b.reason), compareTrueFirst(a.isPart, b.isPart))
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return +1
	}
}

func (n *node) findDownload(version placement.Version) *download {
	for _, entry := range n.downloads {
		if entry.version == version {
			return entry
		}
	}
	return nil
}

func (f *fleet) findDownload(version placement.Version, worker placement.Worker) *download {
	if current := f.nodes[worker]; current != nil {
		return current.findDownload(version)
	}
	return nil
}

func (d *download) isFromOrigin() bool { return d.source == nil && d.transferSize > 0 && !d.isJoin }

func (n *node) hasOriginDownload() bool {
	return slices.ContainsFunc(n.downloads, (*download).isFromOrigin)
}

// addDownload queues the download that an offer describes.
func (f *fleet) addDownload(version placement.Version, reason pb.Reason, accepted *offer, source *node) *download {
	current := accepted.node
	if len(current.downloads) == 0 {
		current.health.completedAt = f.now
	}
	entry := &download{
		version: version, size: version.Size(), destination: current, reason: reason, firstReason: reason, number: f.state.Number() + 1,
		assignedAt: f.now, comparedAt: f.now, isLocal: accepted.isLocal, transferSize: accepted.transferSize,
		isPart: version.IsPart(), isJoin: isJoining(version) && !accepted.isLocal && !accepted.prefersOrigin,
	}
	if replica := version.FindReplica(current.worker); !replica.IsZero() {
		entry.number = replica.Since()
	}
	f.setSource(entry, source)
	f.copyBytes[reason] += version.Size()
	duration := entry.getDuration(&f.model)
	entry.shiftFinishTime(f.now.Seconds() + accepted.wait - current.health.getPenalty() + duration)
	entry.expectedDuration = convertSeconds(entry.dueAt - f.now.Seconds())
	current.insertDownload(entry, &f.model)
	if !isEmergency(reason) {
		current.preemptedSeconds[reason] += duration
	}
	return entry
}

func (d *download) shiftFinishTime(seconds float64) {
	d.finishAt += seconds
	d.dueAt += seconds
}

// insertDownload makes no download late that the worker merely runs in another order
// than the one in which the step assigned it.
func (n *node) insertDownload(entry *download, model *costModel) {
	index, _ := slices.BinarySearchFunc(n.downloads, entry, compareDownloads)
	for _, other := range n.downloads[index:] {
		if comparePriorities(entry, other) == 0 {
			other.shiftFinishTime(entry.getDuration(model))
			entry.shiftFinishTime(-other.getRemainingSeconds(model))
		}
	}
	n.downloads = slices.Insert(n.downloads, index, entry)
}

// observeDownload brings the bookkeeping in line with an ASSIGNED record.
func (f *fleet) observeDownload(version placement.Version, replica placement.Replica) {
	current := f.getNode(replica.Worker())
	if entry := current.findDownload(version); entry != nil {
		if entry.reason != replica.Reason() {
			// Another worker may be cheaper for the new reason.
			entry.reason, entry.dueAt = replica.Reason(), f.now.Seconds()
			slices.SortStableFunc(current.downloads, compareDownloads)
		}
		return
	}
	if f.adopting[adoptionKey{version.ID(), current.worker.ID()}] {
		quoted := f.model.quoteLocalBuild(replica.Reason(), current, version.Size(), 0)
		f.addDownload(version, replica.Reason(), &quoted, nil)
		return
	}
	var source *node
	if worker := f.state.Worker(replica.Source()); !worker.IsZero() {
		source = f.getNode(worker)
	}
	// If it is a local build, the worker's first report says so.
	quoted := f.model.quoteVersion(replica.Reason(), current, version)
	quoted.prefersOrigin = replica.Source() == placement.OriginSource
	entry := f.addDownload(version, replica.Reason(), &quoted, source)
	entry.dueAt, entry.isInherited = f.now.Seconds(), true
}

func (f *fleet) setSource(entry *download, source *node) {
	if previous := entry.source; previous != nil {
		previous.uploads = slices.DeleteFunc(previous.uploads, func(other *download) bool { return other == entry })
		f.markStale(previous)
	}
	entry.source = source
	if source != nil {
		source.uploads = append(source.uploads, entry)
		f.markStale(source)
	}
}

// pruneDownloads removes the downloads that the state does not hold.
func (f *fleet) pruneDownloads(current *node) {
	current.downloads = slices.DeleteFunc(current.downloads, func(entry *download) bool {
		replica := entry.version.FindReplica(current.worker)
		if !replica.IsZero() && replica.State() == placement.Assigned {
			return false
		}
		if !replica.IsZero() && (replica.State() == placement.Confirmed || replica.State() == placement.Listed || replica.State() == placement.Retired) {
			f.recordCompletion(entry)
		}
		f.setSource(entry, nil)
		f.copyBytes[entry.firstReason] -= entry.version.Size()
		return true
	})
	if len(current.downloads) == 0 {
		current.health.overrunSeconds = 0
	}
}

func (f *fleet) recordCompletion(entry *download) {
	current := entry.destination
	isOnTime := current.health.overrunSeconds == 0
	if f.listener.observeCompletion(entry.version, isOnTime) && isOnTime {
		f.onTimeSuccessAt = f.now
	}
	current.health.recordSuccess(entry, f.now)
	if entry.isFromOrigin() && (!entry.readsPeer || entry.lastError != "") {
		f.recordOriginSuccess()
	}
	if entry.isFromOrigin() && !entry.readsPeer {
		f.endHostStall(entry.version)
	}
	for _, reason := range servingOrder {
		if nodeprotocol.Precedes(reason, entry.reason) {
			current.preemptedSeconds[reason] = 0
		}
	}
}

// expectAdoption notes that the current step assigns a retired copy, which needs no transfer.
func (f *fleet) expectAdoption(version placement.Version, worker placement.Worker) {
	f.adopting[adoptionKey{version.ID(), worker.ID()}] = true
}

type adoptionKey struct {
	versionID uint64
	workerID  uint32
}
