package workercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Refusals is what IsRefused needs after a restart.
type Refusals struct {
	// Versions are the copies that are known to be replaced.
	Versions []uint64 `json:"versions"`
	// Applied is in ascending order of number.
	Applied []AppliedSample `json:"applied"`
	// Committed is like Applied, for the ages that schedulers have sent.
	Committed []AppliedSample `json:"committed,omitempty"`
}

// AppliedSample says that the worker applied Number at least Age ago.
type AppliedSample struct {
	Number uint64        `json:"number"`
	Age    time.Duration `json:"age"`
}

// IsRefused reports whether a stale query must not read a version; see workerapi.StaleQuery.
func (c *Core) IsRefused(version uint64, query workerapi.StaleQuery, now time.Duration) bool {
	if query.IsIsolated && (c.synchronizedAt == timeline.Never || now-c.synchronizedAt > query.Horizon) {
		return true
	}
	superseding := c.appliedTimes.GetNumberAt(now - query.Horizon)
	// A commit of a later epoch may be that of a restore that was still unfinished.
	if committed := c.commitTimes.GetNumberAt(now - query.Horizon); nodeprotocol.GetEpoch(committed) == nodeprotocol.GetEpoch(query.Snapshot) {
		superseding = max(superseding, committed)
	}
	held := c.replicas[version]
	// A worker that was dead learns which of its copies are replaced only once they have entries again.
	isUnrecorded := held.file == fileComplete && held.state == stateNone && c.session.incarnation != 0 && !c.isRestoring
	return (held.isRefusable || isUnrecorded) && superseding > query.Snapshot
}

// recordCommitAges dates the commits that this worker has missed while it was down or disconnected.
func (c *Core) recordCommitAges(ages []*pb.CommitAge, now time.Duration) {
	for _, sample := range ages {
		c.commitTimes.Insert(sample.Number, now-time.Duration(sample.AgeNanoseconds))
		c.haveRefusalsChanged = true
	}
	c.commitTimes.Trim(now - c.settings.Retention() - c.settings.AttemptTimeout())
}

func listSamples(times *timeline.Timeline, now time.Duration) (samples []AppliedSample) {
	for number, at := range times.All {
		samples = append(samples, AppliedSample{number, now - at})
	}
	return samples
}

// TakeRefusals returns the value for the next Config, or nil if it has not changed since the last call.
func (c *Core) TakeRefusals(now time.Duration) *Refusals {
	if !c.haveRefusalsChanged {
		return nil
	}
	c.haveRefusalsChanged = false
	refusals := &Refusals{}
	for version, held := range c.replicas {
		if held.isRefusable {
			refusals.Versions = append(refusals.Versions, version)
		}
	}
	if len(refusals.Versions) == 0 {
		return refusals
	}
	slices.Sort(refusals.Versions)
	refusals.Applied, refusals.Committed = listSamples(&c.appliedTimes, now), listSamples(&c.commitTimes, now)
	return refusals
}

// loadRefusals takes a result of TakeRefusals at takenAt, which is before the start of the Core.
func (c *Core) loadRefusals(refusals Refusals, takenAt time.Duration) {
	hasCopy := false
	for _, version := range refusals.Versions {
		if held, found := c.replicas[version]; found {
			held.isRefusable, hasCopy = true, true
			c.replicas[version] = held
		}
	}
	if !hasCopy {
		return
	}
	for _, sample := range refusals.Applied {
		c.appliedTimes.Record(sample.Number, takenAt-sample.Age)
	}
	for _, sample := range refusals.Committed {
		c.commitTimes.Record(sample.Number, takenAt-sample.Age)
	}
}

// updateRefusable ignores a replacement by an unfinished restore, of which no gateway can know.
func (c *Core) updateRefusable(held *replica) {
	isRefusable := held.replaced && (held.isRefusable || !c.isRestoring)
	if held.state != stateNone && isRefusable != held.isRefusable {
		held.isRefusable, c.haveRefusalsChanged = isRefusable, true
	}
}
