package schedulercore

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides when the leader writes to the archive. One write is in flight at a time,
// and the next, which may overlap its confirmation, has every record that was committed meanwhile.
// An idle leader polls the head.

const (
	// Above either limit, the API accepts no further effects.
	maxUnarchivedRecords = 100_000
	maxUnarchivedBytes   = 64 << 20
	// The delay after a failure doubles, up to heartbeat_interval or maxArchiveRetryDelay.
	firstArchiveRetryDelay = 25 * time.Millisecond
	maxArchiveRetryDelay   = time.Second
	// unawaitedRecordDelay limits the wait of a record for which isAwaitedRecord is false.
	unawaitedRecordDelay = 5 * time.Second
)

// ArchiveRequest asks the driver to append Records, if any, and to confirm that the
// archive's head belongs to this leader's history.
type ArchiveRequest struct {
	// IsFirst means that the driver must forget what it knows of the archive.
	IsFirst bool
	// IsPoll means that the driver must only read. A poll follows a success, and the next request need not wait for it.
	IsPoll    bool
	ClusterID string
	Epoch     uint64
	// URL is the catalog's, and empty until an archive exists.
	URL string
	// Records follow ArchivedSequence.
	ArchivedSequence uint64
	Records          []*pb.CatalogRecord
}

// ArchiveResult is the outcome of an ArchiveRequest. The zero value is a success.
type ArchiveResult struct {
	Err error
	// NeedsWrite means that a poll could not confirm the head by reading alone.
	NeedsWrite bool
	// AdoptedURL, if not empty, is an archive that the driver has begun instead, with a checkpoint at AdoptedSequence.
	AdoptedURL      string
	AdoptedSequence uint64
	// LacksPointer means that the former archive does not point to AdoptedURL, as after the move of a copy of the cluster.
	LacksPointer bool
}

type archiveProgress struct {
	// sequence is the last that a write of this term has confirmed.
	sequence uint64
	// storedSequence is the last that the store has acknowledged, which can precede that confirmation.
	storedSequence uint64
	// request is in flight since requestedAt, or nil.
	request      *ArchiveRequest
	requestedAt  time.Duration
	hasRequested bool
	// extension, unless nil, has followed request at extendedAt.
	extension   *ArchiveRequest
	extendedAt  time.Duration
	overlapping overlappingPolls
	// No request starts before retryAt.
	writeAt, pollAt, retryAt, retryDelay time.Duration
	// proposedURL suspends requests until its effect is committed.
	proposedURL string
	// confirmedAt is the start of the last request that succeeded, if isConfirmed.
	confirmedAt time.Duration
	isConfirmed bool
	headProofs  headProofs
	// failure is the error of the last request.
	failure error
	// damage is the error of the last verification. Each one since damagedAt has failed.
	damage    error
	damagedAt time.Duration
	// currentAt is the last time at which the archive lacked no record and had no failure.
	currentAt       time.Duration
	unarchivedBytes int
}

func newArchiveProgress(current *placement.State, now time.Duration) archiveProgress {
	return archiveProgress{
		writeAt: now, pollAt: now, retryAt: now, currentAt: now, unarchivedBytes: sumRecordBytes(current.UnarchivedRecords()),
		overlapping: overlappingPolls{startTimes: map[*ArchiveRequest]time.Duration{}},
	}
}

func sumRecordBytes(records []*pb.CatalogRecord) (size int) {
	for _, record := range records {
		size += proto.Size(record)
	}
	return size
}

// GetArchivedSequence returns the catalog sequence up to which the archive is known to be
// complete. On the leader, that can exceed the committed one.
func (c *Core) GetArchivedSequence() uint64 {
	if c.leader == nil {
		return c.state.ArchivedSequence()
	}
	return max(c.state.ArchivedSequence(), c.leader.archive.sequence)
}

func (l *leader) listUnarchivedRecords() []*pb.CatalogRecord {
	return l.state.UnarchivedRecords()[l.core.GetArchivedSequence()-l.state.ArchivedSequence():]
}

// isAwaitedRecord is false for a record that may wait for the next write. A write of its own
// would often be in flight when the decision of a change follows.
func isAwaitedRecord(record *pb.CatalogRecord) bool {
	switch record.GetEffect().GetEffect().(type) {
	case *pb.CatalogEffect_SetRoot, *pb.CatalogEffect_SetObjectState, *pb.CatalogEffect_ExpireVersion,
		*pb.CatalogEffect_EnableParts, *pb.CatalogEffect_SplitVersion, *pb.CatalogEffect_DiscardParts, *pb.CatalogEffect_JoinParts:
		return false
	}
	return true
}

func (l *leader) observeRecords(records []*pb.CatalogRecord, now time.Duration) {
	progress := &l.archive
	if len(l.listUnarchivedRecords()) == len(records) && progress.failure == nil {
		progress.currentAt = now
	}
	progress.unarchivedBytes += sumRecordBytes(records)
	l.finishHeadProofs(now)
	if progress.proposedURL != "" && progress.proposedURL == l.state.Catalog().ArchiveURL() {
		progress.proposedURL = ""
	}
	if slices.ContainsFunc(records, isAwaitedRecord) {
		l.core.RequestArchiveWrite(l.state.Catalog().Sequence(), now)
	} else if len(records) > 0 {
		progress.writeAt = min(progress.writeAt, now+unawaitedRecordDelay)
	}
}

// RequestArchiveWrite makes a leader write the records up to sequence as soon as it can.
func (c *Core) RequestArchiveWrite(sequence uint64, now time.Duration) {
	if c.leader == nil || sequence <= c.GetArchivedSequence() {
		return
	}
	progress := &c.leader.archive
	if newest := cmp.Or(progress.extension, progress.request); newest == nil || sequence > newest.GetLastSequence() {
		progress.writeAt = min(progress.writeAt, now)
	}
}

// GetLastSequence returns the sequence that the archive has after a success.
func (r *ArchiveRequest) GetLastSequence() uint64 { return r.ArchivedSequence + uint64(len(r.Records)) }

func (p *archiveProgress) getDeadline() time.Duration {
	switch {
	case p.request != nil && p.request.IsPoll:
		return p.writeAt
	case p.request != nil || p.proposedURL != "":
		return timeline.Never
	}
	return max(min(p.writeAt, p.pollAt), p.retryAt)
}

func (l *leader) sendDueArchiveRequest(now time.Duration) {
	progress := &l.archive
	if now < progress.getDeadline() {
		l.sendDueOverlappingPoll(now)
		return
	}
	progress.request = &ArchiveRequest{
		IsFirst: !progress.hasRequested, ClusterID: l.state.ClusterID(), Epoch: l.state.Catalog().Epoch(),
		URL: l.state.Catalog().ArchiveURL(), ArchivedSequence: l.core.GetArchivedSequence(), IsPoll: now < progress.writeAt,
	}
	if !progress.request.IsPoll {
		progress.request.Records, progress.writeAt = l.listUnarchivedRecords(), timeline.Never
		clear(progress.overlapping.startTimes)
	}
	progress.overlapping.lastStartedAt = now
	progress.requestedAt, progress.hasRequested, progress.pollAt = now, true, now+l.settings.HeartbeatInterval
	l.core.output.WriteArchive(progress.request)
}

// ExtendArchiveRequest takes a write whose records are stored and not yet confirmed. It returns the next write
// if that is due, or nil. The driver finishes that one second, and only if the first succeeds.
func (c *Core) ExtendArchiveRequest(request *ArchiveRequest, now time.Duration) *ArchiveRequest {
	l := c.leader
	if l == nil || l.archive.request != request || l.archive.extension != nil || now < l.archive.writeAt ||
		request.GetLastSequence() == l.state.Catalog().Sequence() || request.URL != l.state.Catalog().ArchiveURL() {
		return nil
	}
	if c.GetArchivedSequence() > request.GetLastSequence() {
		// A successor has written further segments, and this leader has yet to step down.
		return nil
	}
	progress, extension := &l.archive, new(*request)
	extension.IsFirst = false
	extension.ArchivedSequence, extension.Records = c.GetArchivedSequence(), l.listUnarchivedRecords()
	progress.extension, progress.extendedAt = extension, now
	progress.writeAt, progress.pollAt = timeline.Never, now+l.settings.HeartbeatInterval
	return extension
}

// FinishArchiveRequest ignores a request of an earlier term, and a poll that a write has followed.
func (c *Core) FinishArchiveRequest(request *ArchiveRequest, result ArchiveResult, now time.Duration) {
	l := c.leader
	if l == nil {
		return
	}
	if l.archive.request != request {
		l.finishOverlappingPoll(request, result, now)
		return
	}
	progress := &l.archive
	extension := progress.extension
	progress.request, progress.extension, progress.failure = nil, nil, result.Err
	if result.Err != nil {
		progress.retryDelay = min(max(2*progress.retryDelay, firstArchiveRetryDelay), maxArchiveRetryDelay, l.settings.HeartbeatInterval)
		progress.writeAt, progress.retryAt = now, now+progress.retryDelay
		return
	}
	if result.NeedsWrite {
		progress.writeAt = now
		return
	}
	if !request.IsPoll {
		progress.retryDelay, progress.currentAt = 0, max(progress.currentAt, progress.requestedAt)
	}
	if result.AdoptedURL != "" {
		effect := catalog.NewArchiveEffect(result.AdoptedURL)
		effect.GetSetArchive().InheritsUploads = result.LacksPointer
		command := placement.NewEffectCommand(effect)
		command.ArchivedSequence, progress.proposedURL = result.AdoptedSequence, result.AdoptedURL
		c.output.Propose(command)
		return
	}
	formerSequence := l.getPublishableSequence()
	progress.sequence = request.GetLastSequence()
	progress.unarchivedBytes = sumRecordBytes(l.listUnarchivedRecords())
	progress.confirmedAt, progress.isConfirmed, l.fence.isArchivedRosterLost = progress.requestedAt, true, false
	l.recordHeadRead(progress.requestedAt, now)
	if extension != nil {
		progress.request, progress.requestedAt = extension, progress.extendedAt
	}
	l.requestPublication(formerSequence, now)
	c.ObserveStoredSegment(progress.sequence, now)
}

// GetArchiveFailure returns the error of a leader's last request to the archive, or nil.
func (c *Core) GetArchiveFailure() error {
	if c.leader == nil {
		return nil
	}
	return c.leader.archive.failure
}

// SetArchiveDamage records the result of a leader's verification of the archive, for the status.
func (c *Core) SetArchiveDamage(damage error, now time.Duration) {
	if c.leader == nil {
		return
	}
	progress := &c.leader.archive
	if progress.damage == nil {
		progress.damagedAt = now
	}
	progress.damage = damage
}

// CheckArchiveBacklog returns an error if the unarchived records have reached their limit.
func (c *Core) CheckArchiveBacklog() error {
	if l := c.leader; l != nil && (len(l.listUnarchivedRecords()) >= maxUnarchivedRecords || l.archive.unarchivedBytes >= maxUnarchivedBytes) {
		return catalog.Errorf(catalog.Unavailable, "%d records of %d bytes are not yet archived, and the limits are %d and %d: see `chunksched status`",
			len(l.listUnarchivedRecords()), l.archive.unarchivedBytes, maxUnarchivedRecords, maxUnarchivedBytes)
	}
	return nil
}

func (l *leader) describeArchive(now time.Duration) *pb.ArchiveStatus {
	status := &pb.ArchiveStatus{Url: l.state.Catalog().ArchiveURL(), UnarchivedRecords: int64(len(l.listUnarchivedRecords()))}
	if l.archive.failure != nil {
		status.Problem = l.archive.failure.Error()
	}
	status.Problem = joinReasons(joinReasons(status.Problem, l.explainFence(now)), l.explainExtendedLeases(now))
	if status.UnarchivedRecords > 0 || status.Problem != "" {
		status.LagSeconds = (now - l.archive.currentAt).Seconds()
	}
	// A new leader inherits the lag, and its first request to a hung store has yet to fail.
	if records := l.listUnarchivedRecords(); len(records) > 0 && l.archive.currentAt == l.startedAt && records[0].GetUnixMilliseconds() > 0 {
		lag := l.core.config.ReadWallClock().Sub(time.UnixMilli(records[0].GetUnixMilliseconds()))
		if status.LagSeconds = max(status.LagSeconds, lag.Seconds()); status.Problem == "" && lag > l.settings.SilenceTimeout() {
			status.Problem = "it lacks records of an earlier leader, and has not yet answered this one"
		}
	}
	if l.archive.damage != nil {
		status.Problem = joinReasons(status.Problem, "a recovery could fail: "+l.archive.damage.Error())
		status.LagSeconds = max(status.LagSeconds, (now - l.archive.damagedAt).Seconds())
	}
	return status
}
