package driver

import (
	"context"
	"log/slog"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxQueuedLogRecords holds the registration of a whole fleet.
const maxQueuedLogRecords = 8192

// logRecord waits for WriteLogRecords, so that a blocked standard
// error cannot delay the state machine.
type logRecord struct {
	level      slog.Level
	message    string
	attributes []any
}

// logCommit queues what an operator would look for after an incident. Only the
// leader calls it, so each record is logged once, and a replayed log logs nothing.
func (d *Driver) logCommit(commit *schedulercore.Commit) {
	if commit.Err != nil {
		return
	}
	addRecord := func(level slog.Level, message string, attributes ...any) {
		select {
		case d.logRecords <- logRecord{level, message, append(attributes, "snapshot", d.machine.State().Number())}:
		default:
			d.metrics.lostLogRecords.Inc()
		}
	}
	for _, record := range commit.Records {
		switch effect := record.GetEffect().GetEffect().(type) {
		case *pb.CatalogEffect_UpdateSettings:
			addRecord(slog.LevelInfo, "settings changed", "values", effect.UpdateSettings.GetValues())
		case *pb.CatalogEffect_RaiseCommandVersion:
			addRecord(slog.LevelInfo, "command version raised: no scheduler can be downgraded", "command_version", effect.RaiseCommandVersion)
		case *pb.CatalogEffect_RevokeNode:
			addRecord(slog.LevelWarn, "node revoked", "node", effect.RevokeNode.GetName())
		case *pb.CatalogEffect_SetObjectState:
			if effect.SetObjectState.GetState() == catalog.ObjectWrong {
				addRecord(slog.LevelError, "the origin's object of a visible version is missing or wrong", "version", effect.SetObjectState.GetVersion())
			}
		}
	}
	for _, delta := range commit.Assignments {
		if worker := delta.Worker; delta.StatusChanged && !d.machine.State().Worker(worker.ID()).IsZero() {
			level := slog.LevelInfo
			if worker.Liveness() != placement.Alive || worker.ProbeError() != "" || worker.IsQuarantined() {
				level = slog.LevelWarn
			}
			addRecord(level, "worker status changed", "worker", worker.Name(), "operator", worker.Operator(),
				"liveness", enumname.Format(worker.Liveness()),
				"connected", worker.IsConnected(), "draining", worker.IsDraining(), "probe_error", worker.ProbeError(), "quarantine_reason", worker.QuarantineReason())
		}
	}
	for _, id := range commit.FalseRootVersions {
		addRecord(slog.LevelError, "a false root was replaced: the version's first holders may have served wrong bytes", "version", id)
	}
	for _, change := range commit.Changes {
		if change.State() == pb.ChangeState_CHANGE_STATE_FAILED {
			status, _ := d.machine.State().Catalog().GetChange(change.ID())
			d.metrics.failedChanges.Inc()
			addRecord(slog.LevelWarn, "change failed", "change", change.ID(), "dataset", change.Dataset().Name(), "error", status.GetError())
		}
	}
}

// WriteLogRecords logs the records of commits until ctx ends.
func (d *Driver) WriteLogRecords(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-d.logRecords:
			d.process.Logger.Log(ctx, next.level, next.message, next.attributes...)
		}
	}
}
