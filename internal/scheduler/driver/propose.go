package driver

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// MaxStaleCommits is the number of consecutive commits without an answer that fail a call.
const MaxStaleCommits = 16

// ErrContention is transient.
var ErrContention = catalog.Errorf(catalog.Unavailable, "concurrent calls have invalidated this one %d times", MaxStaleCommits)

// ProposeCommand returns the outcomes of the command's effects, which are committed but may not be archived yet.
func (d *Driver) ProposeCommand(ctx context.Context, command *pb.Command) ([]catalog.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	d.stampCommand(command)
	isLeader, backlogErr := d.leadership != nil, d.checkArchiveBacklog()
	rateErr := d.core.CheckGenerationRate(command, time.Since(d.startTime))
	d.mutex.Unlock()
	if !isLeader {
		// The node accepts proposals just before the core learns of its term.
		return nil, consensus.ErrNotLeader
	}
	if isUrgent := command.GetMarkDead() != nil || describeUrgentAction(cmp.Or(command.GetEffects().GetEffects()...)) != ""; backlogErr != nil && !isUrgent {
		return nil, backlogErr
	}
	if rateErr != nil {
		return nil, rateErr
	}
	data, err := proto.Marshal(command)
	if err != nil {
		return nil, err
	}
	value, err := d.process.Node.Propose(data).Wait(ctx)
	if err != nil {
		return nil, err
	}
	result := value.(*placement.Result)
	return result.Effects, result.Err
}

// describeUrgentAction names an effect that must be applied even while the archive is unavailable, and is empty for any other.
func describeUrgentAction(effect *pb.CatalogEffect) string {
	switch {
	case effect.GetRevokeNode() != nil, effect.GetRevokeInvitation() != "":
		return "the revocation"
	case effect.GetCancelChange() != nil:
		return "the cancellation"
	case effect.GetUpdateSettings() != nil:
		return "the setting"
	case effect.GetSetDraining() != nil:
		return "the worker's drain state"
	case effect.GetRecordOutcome() != nil && effect.GetCall().GetOwner() == "":
		return "the administrative call"
	}
	return ""
}

// ProposeEffect is ProposeCommand for one effect. A refusal is an error.
func (d *Driver) ProposeEffect(ctx context.Context, effect *pb.CatalogEffect) (catalog.Outcome, error) {
	if err := placement.CheckKnownFields(effect); err != nil {
		return catalog.Outcome{}, err
	}
	outcomes, err := d.ProposeCommand(ctx, placement.NewEffectCommand(effect))
	if err != nil {
		return catalog.Outcome{}, err
	}
	if change := outcomes[0].Change; change != nil {
		change.ClusterId = d.GetClusterID()
	}
	return outcomes[0], outcomes[0].Err
}

// CommitEffect is ProposeEffect, and returns once the outcome is archived.
func (d *Driver) CommitEffect(ctx context.Context, effect *pb.CatalogEffect) (catalog.Outcome, error) {
	outcome, err := d.ProposeEffect(ctx, effect)
	if err != nil && outcome.Err == nil {
		return outcome, err
	}
	if action := describeUrgentAction(effect); action != "" && err == nil {
		err = d.waitUntilDurable(ctx, d.getSequence(), action)
	} else {
		err = cmp.Or(d.WaitForArchive(ctx), err)
	}
	if err != nil {
		return outcome, err
	}
	return outcome, d.WaitForSnapshot(ctx, d.getStampNumber(effect, outcome))
}

// getStampNumber returns the least base that has seen a cancellation or the creation of a dataset, or zero.
func (d *Driver) getStampNumber(effect *pb.CatalogEffect, outcome catalog.Outcome) uint64 {
	view := d.Lock()
	defer view.Unlock()
	if dataset := view.Catalog().Dataset(effect.GetCreateDataset().GetName()); !dataset.IsZero() {
		return dataset.CreatedAt()
	}
	return outcome.Change.GetSnapshot()
}

// stampCommand adds the time that a change's status shows, and that selects the hour of usage.
func (d *Driver) stampCommand(command *pb.Command) {
	command.UnixMilliseconds = d.process.ReadMedianClock().UnixMilli()
}

// Propose implements schedulercore.Output. A proposal that consensus has queued
// fails only together with a loss of leadership, which HandleLeadership reports.
func (d *Driver) Propose(command *pb.Command) {
	if command.GetCycle() != nil {
		d.hasProposedCycle = true
	}
	d.stampCommand(command)
	data, err := proto.Marshal(command)
	if err == nil {
		future := d.process.Node.Propose(data)
		select {
		case <-future.Done():
			_, err = future.Wait(d.process.Context)
		default:
		}
	}
	if period := d.leadership; err != nil {
		d.process.Go(func() { d.restartLeadership(period, err) })
	}
}

// restartLeadership resets a core that awaits a proposal that will never commit.
func (d *Driver) restartLeadership(period *consensus.Leadership, cause error) {
	// The delay keeps a command that always fails from causing a busy loop.
	if !ctxtime.Sleep(d.process.Context, d.process.GetSettings().Cycle) || d.process.Node.Barrier(d.process.Context) != nil {
		return
	}
	d.RunEvent(func(view View) {
		if period != nil && d.leadership == period {
			d.process.Logger.Error("a proposal failed; restarting as leader", "error", cause)
			d.leadership = new(*period)
			d.core.StepDown(view.Now)
			d.core.BecomeLeader(period.Term, view.Now)
		}
	})
}
