package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Download is the planner's bookkeeping for one assigned replica.
type Download struct {
	Version placement.Version
	// size repeats the version's, which spares each report a cache miss.
	size        int64
	Destination *Node
	// Source is the peer that uploads it, or nil.
	Source *Node
	// ReadsPeer is the worker's own report. Without a source, the origin has failed it.
	ReadsPeer bool
	// isJoin means that it reads from the holders of the version's parts.
	isPart, isJoin bool
	// hasBriefSize is the result of Fleet.hasBriefSize at its assignment.
	hasBriefSize bool
	// Reason can rise above firstReason, which is that of its assignment.
	Reason, firstReason pb.Reason
	AssignedAt          time.Duration
	// ExpectedDuration is the time from AssignedAt to its end, as first estimated.
	ExpectedDuration time.Duration
	// number is the commit that assigns it.
	number   uint64
	proposal proposal
	// IsLocal and TransferSize are as in offer.
	IsLocal      bool
	TransferSize int64
	// overlappedOriginBytes is the result of Fleet.getOverlappedOriginBytes at its assignment.
	overlappedOriginBytes int64
	// Written is the part of the copy that the worker has reported on its disk.
	Written int64
	// ProgressedAt is when Written last rose, or when this leader inherited the download. Otherwise it is zero.
	ProgressedAt time.Duration
	// A local build was first seen running at buildStartedAt with firstWritten bytes, and BuildSeconds
	// is its duration at the speed since then. All are zero until they are known.
	buildStartedAt time.Duration
	firstWritten   int64
	BuildSeconds   float64

	// FinishAt is the latest estimate of its end, and DueAt the one on which it was
	// last preferred to other workers. Both are in seconds of the planner's clock.
	FinishAt, DueAt float64
	// ComparedAt is the time of that comparison.
	ComparedAt time.Duration
	// IsStraggler means that another worker was found to finish much sooner.
	IsStraggler bool
	// IsInherited means that an earlier leader assigned it.
	IsInherited bool
	// LastError is the transient error that the worker is retrying.
	LastError string
	hasFailed bool
	// stalledSince is zero unless it gets nothing from the origin. previousWritten is written at the previous report.
	stalledSince    time.Duration
	previousWritten int64
}

func (d *Download) getRemainingShare() float64 {
	return 1 - float64(d.Written)/float64(max(d.size, 1))
}

func (d *Download) getRemainingBytes() float64 {
	return d.getRemainingShare() * float64(d.TransferSize)
}

// GetRate returns the bytes per second that both ends allow.
func (d *Download) getRate() float64 {
	if d.Source != nil {
		return min(d.Destination.GetRate(), d.Source.GetUploadRate())
	}
	return d.Destination.GetRate()
}

// GetDuration returns the seconds that the whole download takes once it has started.
func (d *Download) getDuration(model *CostModel) float64 {
	if d.IsLocal {
		return max(d.BuildSeconds, model.getBuildDuration(d.Destination, d.size, d.TransferSize))
	}
	return model.GetDuration(float64(d.TransferSize), d.getRate())
}

// getAllowedDuration is how long the download may take on a healthy worker. Each part of a join has a new, possibly
// distant holder, and occupies the budget during its handshakes and slow start; see journal/part-transfers.md.
func (d *Download) getAllowedDuration(model *CostModel) float64 {
	const maxJoinSlowdown = 2
	if d.isJoin {
		return maxJoinSlowdown * d.getDuration(model)
	}
	return d.getDuration(model)
}

// GetRemainingSeconds excludes the wait for the downloads that precede it.
func (d *Download) GetRemainingSeconds(model *CostModel) float64 {
	return max(d.getRemainingShare()*d.getDuration(model), model.overheadSeconds)
}

// IsJoining reports whether the version is visible through its parts, and still needs its whole copies.
func IsJoining(version placement.Version) bool {
	return version.Phase() == catalog.Visible && version.HasParts()
}

// IsExpedited reports whether a worker runs such a local build ahead of every priority.
func IsExpedited(size, transferSize int64) bool {
	const minSizeRatio = 8
	return transferSize <= size/minSizeRatio
}

// IsExpedited reports whether the worker runs it ahead of every priority.
func (d *Download) IsExpedited() bool {
	return d.IsLocal && IsExpedited(d.size, d.TransferSize) || d.isPart && priority.IsUrgent(d.Reason) || d.isBrief()
}

func (d *Download) isBrief() bool { return d.hasBriefSize && priority.IsUrgent(d.Reason) }

func (f *Fleet) hasBriefSize(destination *Node, version placement.Version) bool {
	return !version.IsPart() && nodeprotocol.IsBriefDownload(destination.Worker.Spec(), version.Size(), f.Settings.Cycle)
}

// compareDownloads orders downloads as a worker does.
func compareDownloads(a, b *Download) int {
	return cmp.Or(comparePriorities(a, b), cmp.Compare(a.number, b.number), cmp.Compare(a.Version.ID(), b.Version.ID()))
}

func comparePriorities(a, b *Download) int {
	return cmp.Or(compareTrueFirst(a.IsExpedited(), b.IsExpedited()), nodeprotocol.ComparePriority(a.Reason, b.Reason),
		compareTrueFirst(a.isBrief(), b.isBrief()), compareTrueFirst(a.isPart, b.isPart))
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

// FindDownload returns nil if the worker has no download of version.
func (n *Node) FindDownload(version placement.Version) *Download {
	for _, entry := range n.Downloads {
		if entry.Version == version {
			return entry
		}
	}
	return nil
}

// FindDownload is Node.FindDownload for a worker that may have no node.
func (f *Fleet) FindDownload(version placement.Version, worker placement.Worker) *Download {
	if current := f.Nodes[worker]; current != nil {
		return current.FindDownload(version)
	}
	return nil
}

// IsFromOrigin reports whether it counts toward origin_budget.
func (d *Download) IsFromOrigin() bool { return d.Source == nil && d.TransferSize > 0 && !d.isJoin }

func (n *Node) hasOriginDownload() bool {
	return slices.ContainsFunc(n.Downloads, (*Download).IsFromOrigin)
}

// addDownload queues the download that an offer describes.
func (f *Fleet) addDownload(version placement.Version, reason pb.Reason, accepted *Offer, source *Node) *Download {
	current := accepted.Node
	if len(current.Downloads) == 0 {
		current.Health.completedAt = f.Now
	}
	entry := &Download{
		Version: version, size: version.Size(), Destination: current, Reason: reason, firstReason: reason, number: f.State.Number() + 1,
		AssignedAt: f.Now, ComparedAt: f.Now, IsLocal: accepted.IsLocal, TransferSize: accepted.TransferSize,
		hasBriefSize: f.hasBriefSize(current, version),
		isPart:       version.IsPart(), isJoin: f.IsBuiltFromParts(version) && !accepted.IsLocal && !accepted.PrefersOrigin,
	}
	if replica := version.FindReplica(current.Worker); !replica.IsZero() {
		entry.number = replica.Since()
	}
	f.setSource(entry, source)
	f.CopyBytes[reason] += version.Size()
	duration := entry.getDuration(&f.Model)
	entry.shiftFinishTime(f.Now.Seconds() + accepted.Wait - current.Health.getPenalty() + duration)
	entry.ExpectedDuration = ConvertSeconds(entry.DueAt - f.Now.Seconds())
	current.insertDownload(entry, &f.Model)
	if !priority.IsEmergency(reason) {
		current.preemptedSeconds[reason] += duration
	}
	return entry
}

func (d *Download) shiftFinishTime(seconds float64) {
	d.FinishAt += seconds
	d.DueAt += seconds
}

// insertDownload makes no download late that the worker merely runs in another order
// than the one in which the step assigned it.
func (n *Node) insertDownload(entry *Download, model *CostModel) {
	index, _ := slices.BinarySearchFunc(n.Downloads, entry, compareDownloads)
	for _, other := range n.Downloads[index:] {
		if comparePriorities(entry, other) == 0 {
			other.shiftFinishTime(entry.getDuration(model))
			entry.shiftFinishTime(-other.GetRemainingSeconds(model))
		}
	}
	n.Downloads = slices.Insert(n.Downloads, index, entry)
}

// ObserveDownload brings the bookkeeping in line with an ASSIGNED record.
func (f *Fleet) ObserveDownload(version placement.Version, replica placement.Replica) {
	current := f.GetNode(replica.Worker())
	if entry := current.FindDownload(version); entry != nil {
		entry.proposal = proposal{}
		if entry.Reason != replica.Reason() {
			// Another worker may be cheaper for the new reason.
			entry.Reason, entry.DueAt = replica.Reason(), f.Now.Seconds()
			slices.SortStableFunc(current.Downloads, compareDownloads)
		}
		return
	}
	if f.adopting[adoptionKey{version.ID(), current.Worker.ID()}] != 0 {
		quoted := f.Model.QuoteLocalBuild(replica.Reason(), current, version.Size(), 0)
		f.addDownload(version, replica.Reason(), &quoted, nil)
		return
	}
	var source *Node
	if worker := f.State.Worker(replica.Source()); !worker.IsZero() {
		source = f.GetNode(worker)
	}
	// If it is a local build, the worker's first report says so.
	quoted := f.Model.QuoteVersion(replica.Reason(), current, version)
	quoted.PrefersOrigin = replica.Source() == placement.OriginSource
	entry := f.addDownload(version, replica.Reason(), &quoted, source)
	entry.DueAt, entry.IsInherited, entry.ProgressedAt = f.Now.Seconds(), true, f.Now
}

func (f *Fleet) setSource(entry *Download, source *Node) {
	if previous := entry.Source; previous != nil {
		previous.Uploads = slices.DeleteFunc(previous.Uploads, func(other *Download) bool { return other == entry })
		f.markStale(previous)
	}
	entry.Source = source
	if source != nil {
		source.Uploads = append(source.Uploads, entry)
		f.markStale(source)
	}
}

// pruneDownloads removes the downloads that neither the state nor an unapplied step holds.
func (f *Fleet) pruneDownloads(current *Node) {
	current.Downloads = slices.DeleteFunc(current.Downloads, func(entry *Download) bool {
		replica := entry.Version.FindReplica(current.Worker)
		if entry.proposal.stepNumber != 0 || !replica.IsZero() && replica.State() == placement.Assigned {
			return false
		}
		if !replica.IsZero() && (replica.State() == placement.Confirmed || replica.State() == placement.Listed || replica.State() == placement.Retired) {
			f.recordCompletion(entry)
			f.retainOriginShare(entry)
		}
		f.setSource(entry, nil)
		f.CopyBytes[entry.firstReason] -= entry.Version.Size()
		return true
	})
	if len(current.Downloads) == 0 {
		current.Health.OverrunSeconds = 0
	}
}

func (f *Fleet) recordCompletion(entry *Download) {
	current := entry.Destination
	isOnTime := current.Health.OverrunSeconds == 0
	if f.listener.ObserveCompletion(entry.Version, isOnTime) && isOnTime {
		f.OnTimeSuccessAt = f.Now
	}
	current.Health.recordSuccess(entry, f.Now)
	if entry.IsFromOrigin() && (!entry.ReadsPeer || entry.LastError != "") {
		f.recordOriginSuccess()
	}
	if entry.IsFromOrigin() && !entry.ReadsPeer {
		f.endHostStall(entry.Version)
	}
	for _, reason := range priority.ServingOrder {
		if nodeprotocol.Precedes(reason, entry.Reason) {
			current.preemptedSeconds[reason] = 0
		}
	}
}

// ExpectAdoption notes that the current step assigns a retired copy, which needs no transfer.
func (f *Fleet) ExpectAdoption(version placement.Version, worker placement.Worker) {
	f.adopting[adoptionKey{version.ID(), worker.ID()}] = f.StepCount
}

type adoptionKey struct {
	versionID uint64
	workerID  uint32
}
