package scheduler

import (
	"context"
	"log/slog"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxQueuedEvents holds the registration of a whole fleet.
const maxQueuedEvents = 8192

// event is a log record that waits for writeEvents, so that a blocked standard
// error cannot delay the state machine.
type event struct {
	level      slog.Level
	message    string
	attributes []any
}

// logCommit queues what an operator would look for after an incident. Only the
// leader calls it, so each event is logged once, and a replayed log logs nothing.
func (s *server) logCommit(commit *schedulercore.Commit) {
	if commit.Err != nil {
		return
	}
	addEvent := func(level slog.Level, message string, attributes ...any) {
		select {
		case s.events <- event{level, message, append(attributes, "snapshot", s.machine.State().Number())}:
		default:
			s.metrics.lostEvents.Inc()
		}
	}
	for _, record := range commit.Records {
		switch effect := record.GetEffect().GetEffect().(type) {
		case *pb.CatalogEffect_UpdateSettings:
			addEvent(slog.LevelInfo, "settings changed", "values", effect.UpdateSettings.GetValues())
		case *pb.CatalogEffect_RevokeNode:
			addEvent(slog.LevelWarn, "node revoked", "node", effect.RevokeNode.GetName())
		case *pb.CatalogEffect_SetObjectState:
			if effect.SetObjectState.GetState() == catalog.ObjectWrong {
				addEvent(slog.LevelError, "the origin's object of a visible version is missing or wrong", "version", effect.SetObjectState.GetVersion())
			}
		}
	}
	for _, delta := range commit.Assignments {
		if worker := delta.Worker; delta.StatusChanged && !s.machine.State().Worker(worker.ID()).IsZero() {
			level := slog.LevelInfo
			if worker.Liveness() != placement.Alive || worker.ProbeError() != "" || worker.IsQuarantined() {
				level = slog.LevelWarn
			}
			addEvent(level, "worker status changed", "worker", worker.Name(), "operator", worker.Operator(),
				"liveness", enumname.Format(worker.Liveness()),
				"connected", worker.IsConnected(), "draining", worker.IsDraining(), "probe_error", worker.ProbeError(), "quarantine_reason", worker.QuarantineReason())
		}
	}
	for _, id := range commit.FalseRootVersions {
		addEvent(slog.LevelError, "a false root was replaced: the version's first holders may have served wrong bytes", "version", id)
	}
	for _, change := range commit.Changes {
		if change.State() == pb.ChangeState_CHANGE_STATE_FAILED {
			status, _ := s.machine.State().Catalog().GetChange(change.ID())
			s.metrics.failedChanges.Inc()
			addEvent(slog.LevelWarn, "change failed", "change", change.ID(), "dataset", change.Dataset().Name(), "error", status.GetError())
		}
	}
}

func (s *server) writeEvents(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-s.events:
			s.logger.Log(ctx, next.level, next.message, next.attributes...)
		}
	}
}
