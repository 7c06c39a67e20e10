package schedulercore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps parts from the gateways of v0.3.0, which would find no replica of a split chunk. The
// leader commits the switch when a change could first use parts, unless such a gateway may still be
// running. Safety rests only on their refusal after the switch.

// oldGatewayTimer holds when a gateway that lacks parts was last in contact.
type oldGatewayTimer struct {
	wasSeen bool
	seenAt  time.Duration
}

// resumeOldGatewayTimer starts again if an earlier release created the cluster and no leader has passed the timer on.
func resumeOldGatewayTimer(core *Core, now time.Duration) oldGatewayTimer {
	milliseconds := core.timers.GetOldGatewayMilliseconds()
	return oldGatewayTimer{milliseconds > 0 || core.state.ClusterID() != "" && !core.state.Catalog().WasCreatedWithParts(), resumeTimer(milliseconds, now)}
}

// encodeTimer returns pb.LeaderTimers.OldGatewayMilliseconds.
func (t oldGatewayTimer) encodeTimer(now time.Duration) int64 {
	if !t.wasSeen {
		return 0
	}
	return max((now - t.seenAt).Milliseconds(), 1)
}

// explainPartsSwitch returns why the switch cannot be committed for some time, or "".
func (l *leader) explainPartsSwitch(now time.Duration) string {
	remaining := l.oldGateway.seenAt + l.state.Retention() - now
	if l.state.Catalog().ArePartsEnabled() || !l.oldGateway.wasSeen || remaining <= 0 {
		return ""
	}
	return fmt.Sprintf("off until no gateway of release v0.3.0 has been in contact for another %s", remaining.Round(time.Second))
}

func (l *leader) isPartsSwitchDue(now time.Duration) bool {
	stored := l.state.Catalog()
	return !stored.ArePartsEnabled() && stored.HasPartSpecs() && !l.state.IsRestoring() && now >= l.recovery.gatewayDeadline && l.explainPartsSwitch(now) == "" &&
		!slices.ContainsFunc(l.gateways.listProcesses(), func(tracker *gatewayTracker) bool { return !tracker.hasReported })
}

func (c *Core) checkPartsSupport(name string, lacksParts bool) error {
	if lacksParts && c.state.Catalog().ArePartsEnabled() {
		return catalog.Errorf(catalog.Conflict, "this cluster serves chunks in parts, which gateway %q of release v0.3.0 cannot read: upgrade it", name)
	}
	return nil
}

// closeOldGateways precedes the delta of the commit that has records.
func (c *Core) closeOldGateways(records []*pb.CatalogRecord) {
	if !slices.ContainsFunc(records, func(record *pb.CatalogRecord) bool { return record.GetEffect().GetEnableParts() }) {
		return
	}
	for _, stream := range slices.Clone(c.gateways.all) {
		if err := c.checkPartsSupport(stream.name, stream.lacksParts); err != nil {
			c.closeStream(stream.id, err)
		}
	}
}
