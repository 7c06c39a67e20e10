package forecast

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// cyclesPerTransfer lengthens the cycle to this fraction of a typical chunk's
	// transfer time, so that the number of cycles does not depend on the budgets.
	cyclesPerTransfer = 16
	// idleDivisor makes an idle cycle this fraction of the time since the last
	// download. A wait then takes few cycles, and is overestimated by under 1%.
	idleDivisor = 128
	// maxDuration keeps the virtual clock far from overflow.
	maxDuration = 50 * 365 * 24 * time.Hour
	// maxMovesPerReplica, as a mean, is reached only if the planner oscillates.
	maxMovesPerReplica = 10
)

// simulation is a leader and its workers in virtual time.
type simulation struct {
	state     *placement.State
	planner   *planner.Planner
	collector *planner.Collector
	result    *Result

	workers map[placement.Worker]*idealWorker
	// active holds the workers that have a download or a deletion.
	active  []*idealWorker
	drained []placement.Worker
	// changedVersions may need a check of their objects.
	changedVersions []placement.Version

	now, lastDownloadAt time.Duration
	// reportedAt is when the idle workers last reported.
	reportedAt time.Duration
	// commits holds the commits above expiredNumber, oldest first.
	commits       []commit
	expiredNumber uint64
}

type commit struct {
	number    uint64
	appliedAt time.Duration
}

func newSimulation(current *placement.State, drained []placement.Worker, result *Result) (*simulation, error) {
	if err := lengthenCycle(current); err != nil {
		return nil, err
	}
	s := &simulation{
		state: current, planner: planner.New(current, 0), collector: planner.NewCollector(current), result: result,
		workers: map[placement.Worker]*idealWorker{}, drained: drained, commits: []commit{{current.Number(), 0}},
	}
	for change := range current.PendingChanges() {
		s.changedVersions = append(s.changedVersions, change.Adds()...)
	}
	for record := range current.Workers() {
		if !record.IsEligible() {
			continue
		}
		worker := &idealWorker{record: record}
		s.workers[record] = worker
		for version := range record.Versions() {
			worker.observeEntry(current, version, false)
		}
		s.observeWorker(worker)
	}
	return s, nil
}

func lengthenCycle(current *placement.State) error {
	var totalBytes, versionCount int64
	for version := range current.Versions() {
		totalBytes, versionCount = totalBytes+version.Size(), versionCount+1
	}
	transferSeconds := float64(totalBytes/max(versionCount, 1)) / max(getMedian(current, (*pb.WorkerSpec).GetDownloadBudget), 1)
	cycle := max(convertSeconds(transferSeconds/cyclesPerTransfer, time.Hour), current.Settings().Cycle)
	return applySettings(current, map[string]string{"cycle": cycle.String()})
}

func convertSeconds(seconds float64, limit time.Duration) time.Duration {
	return time.Duration(min(seconds, limit.Seconds()) * float64(time.Second))
}

// getIdleTimeout returns a time without downloads after which none can follow. It
// exceeds the planner's longest waits: for an underfilled worker, and for disk space.
func (s *simulation) getIdleTimeout() time.Duration {
	var fillSeconds float64
	for record := range s.workers {
		fillSeconds = max(fillSeconds, float64(record.Spec().GetCapacity())/record.Spec().GetDownloadBudget())
	}
	values := s.state.Settings()
	return convertSeconds(3*fillSeconds+8*s.state.Retention().Seconds()+10*values.RepairDelay.Seconds()+100*values.Cycle.Seconds(), maxDuration/2)
}

// getTargetBytes returns the size of all replicas that the live versions should have,
// and of one for each replaced version that is being copied.
func getTargetBytes(current *placement.State) (size int64) {
	for version := range current.Versions() {
		if version.IsLive() {
			size += version.Size() * int64(version.Floor()+int(version.ExtraReplicas()))
		} else if version.CountEligible(placement.Assigned) > 0 {
			size += version.Size()
		}
	}
	return size
}

func (s *simulation) run(ctx context.Context, onProgress func(time.Duration, int64)) error {
	cycle, idleTimeout := s.state.Settings().Cycle, s.getIdleTimeout()
	maxBytes := maxMovesPerReplica * getTargetBytes(s.state)
	for interval := cycle; s.now-s.lastDownloadAt < idleTimeout; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.now > maxDuration || s.result.BytesToMove > maxBytes {
			return fmt.Errorf("the placement does not settle: %s moved in %s", units.FormatSize(s.result.BytesToMove), s.now.Round(time.Second))
		}
		hasCommitted, err := s.runCycle(interval)
		if err != nil {
			return err
		}
		interval = cycle
		if !hasCommitted {
			interval = max(cycle, (s.now-s.lastDownloadAt)/idleDivisor)
		}
		if onProgress != nil {
			onProgress(s.lastDownloadAt, s.result.BytesToMove)
		}
	}
	s.result.Seconds = s.lastDownloadAt.Seconds()
	return nil
}

func (s *simulation) runCycle(interval time.Duration) (hasCommitted bool, err error) {
	s.now += interval
	for len(s.commits) > 0 && s.now-s.commits[0].appliedAt >= s.state.Retention() {
		s.expiredNumber, s.commits = s.commits[0].number, s.commits[1:]
	}
	step := &planner.Step{Now: s.now, ExpiredNumber: s.expiredNumber, ArchivedSequence: s.state.Catalog().Sequence()}
	s.runWorkers(interval, step)
	s.passObjectChecks(step)
	s.state.Apply(term, &pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{Watermark: s.state.Number()}}})
	s.planner.Plan(step)
	s.collector.Plan(step)
	// No gateway reports reads here, which the planner would take for the end of the load.
	step.Operations = slices.DeleteFunc(step.Operations, func(operation *pb.Operation) bool {
		return operation.GetKind() == placement.OpSetExtraReplicas && s.state.Version(operation.GetVersion()).Phase() == catalog.Visible
	})
	if len(step.Operations) > 0 {
		if err := s.applyStep(step); err != nil {
			return false, err
		}
	}
	hasReplicas := func(worker placement.Worker) bool { return worker.VersionCount() > 0 }
	if len(s.drained) > 0 && s.result.RemovalSeconds == nil && !slices.ContainsFunc(s.drained, hasReplicas) {
		s.result.RemovalSeconds = new(s.now.Seconds())
	}
	return len(step.Operations) > 0, nil
}

func (s *simulation) runWorkers(interval time.Duration, step *planner.Step) {
	if s.now-s.reportedAt >= s.state.Settings().RepairDelay {
		// The planner ends a worker's penalty only at one of its reports.
		s.reportedAt = s.now
		for record := range s.state.Workers() {
			if worker := s.workers[record]; worker != nil {
				s.observeWorker(worker)
			}
		}
	}
	// The order alternates, so that a worker's uploads and downloads share its budget.
	slices.Reverse(s.active)
	s.active = slices.DeleteFunc(s.active, func(worker *idealWorker) bool {
		worker.isActive = len(worker.downloads) > 0
		if worker.isActive {
			s.transferBytes(worker, interval)
			s.lastDownloadAt = s.now
		}
		s.planner.ObserveReport(worker.record, worker.buildReport(s.state.Number(), &step.Operations), planner.Lag{}, s.now)
		return !worker.isActive
	})
}

func (s *simulation) applyStep(step *planner.Step) error {
	type replicaKey struct {
		version uint64
		worker  uint32
	}
	adopted := map[replicaKey]bool{}
	for _, operation := range step.Operations {
		if operation.GetKind() != placement.OpAssign {
			continue
		}
		if replica := s.state.Version(operation.GetVersion()).FindReplica(s.state.Worker(operation.GetWorker())); !replica.IsZero() && replica.State() == placement.Retired {
			adopted[replicaKey{operation.GetVersion(), operation.GetWorker()}] = true
		}
	}
	applied := applyCycle(s.state, s.expiredNumber, step.Operations)
	if applied.Err != nil {
		return applied.Err
	}
	s.commits = append(s.commits, commit{s.state.Number(), s.now})
	s.changedVersions = append(s.changedVersions, applied.Versions...)
	s.planner.ObserveCommit(applied, s.now)
	s.collector.ObserveCommit(applied)
	for _, delta := range applied.Assignments {
		worker := s.workers[delta.Worker]
		if worker == nil {
			continue
		}
		for _, entry := range delta.Assignment.GetEntries() {
			// A version is deleted with its last record, which was no download.
			if version := s.state.Version(entry.GetVersion()); !version.IsZero() {
				worker.observeEntry(s.state, version, adopted[replicaKey{version.ID(), delta.Worker.ID()}])
			}
		}
		s.observeWorker(worker)
	}
	return nil
}

// observeWorker samples the fill of a worker whose records changed, and makes it report.
func (s *simulation) observeWorker(worker *idealWorker) {
	if isRemaining(worker.record) {
		s.result.PeakFill = max(s.result.PeakFill, getFill(worker.record))
	}
	if !worker.isActive {
		worker.isActive, s.active = true, append(s.active, worker)
	}
}
