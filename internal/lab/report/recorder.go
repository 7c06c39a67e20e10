package report

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

const maxExamplesPerPromise = 3

// Recorder turns a driver's observations into a Report. It is safe for
// concurrent use. Every `now` is on one monotonic clock with any origin.
//
// A driver reports workers and snapshots from the start, calls StartMeasurement
// after the warmup, EndMeasurement after `duration`, and Finish after `settle`.
// Transfers, queries and cycles before StartMeasurement are ignored; violations,
// budget use and disk use always count.
type Recorder struct {
	mutex     sync.Mutex
	report    Report
	placement placement
	start     time.Duration
	// submitted holds the first submission attempt of each unfinished change.
	submitted                    map[*scenario.Change]time.Duration
	corrections, edits, rewrites []float64
	appends, bursts, reverts     []float64
	reorganizations, cycles      []float64
	// The counts cover the short queries that a worker answered.
	readCount, remoteReadCount int64
	// The counts are the lengths of corrections and of bursts at the last Sample.
	sampledCorrectionCount, sampledBurstCount int
	// latencies are those since the last Sample. Growing one slice to the millions
	// of a run would stall every query that ends during a copy.
	latencies        []float64
	sampledLatencies [][]float64
}

// NewRecorder returns a recorder for a driver that checks the given promises.
func NewRecorder(s *scenario.Scenario, checkedPromises []string) *Recorder {
	r := &Recorder{
		report: Report{
			Scenario: s.Name, Seed: s.Seed, events: s.Events, duration: s.Duration,
			Violations: map[string]*int{}, BytesMovedByReason: map[string]int64{},
		},
		placement: newPlacement(s),
		submitted: map[*scenario.Change]time.Duration{},
	}
	for _, promise := range Promises {
		r.report.Violations[promise] = nil
	}
	for _, promise := range checkedPromises {
		r.report.Violations[promise] = new(int)
	}
	for _, reason := range nodeprotocol.Categories {
		r.report.BytesMovedByReason[reason] = 0
	}
	return r
}

// StartMeasurement begins the measured period.
func (r *Recorder) StartMeasurement(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.placement.advanceTime(now)
	r.placement.isMeasuring, r.start = true, now
}

// EndMeasurement takes the figures that are defined at the end of `duration`.
// All others accumulate until Finish.
func (r *Recorder) EndMeasurement() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, mean, maximum := r.placement.measureFill(); mean > 0 {
		r.report.FillMaxOverMean = maximum / mean
	}
}

// AddViolation counts one violation of a promise, such as "P1".
func (r *Recorder) AddViolation(promise, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.Violations[promise] == nil {
		r.report.Violations[promise] = new(int)
	}
	count := r.report.Violations[promise]
	*count++
	if *count <= maxExamplesPerPromise {
		r.report.ViolationExamples = append(r.report.ViolationExamples, promise+": "+fmt.Sprintf(format, arguments...))
	}
}

// SubmitChange records the first attempt to submit a change.
func (r *Recorder) SubmitChange(change *scenario.Change, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRetry := r.submitted[change]; !isRetry {
		r.submitted[change] = now
	}
}

// FinishChange records that every gateway without an injected fault serves the
// change or a later version. A change that fails stays unfinished.
func (r *Recorder) FinishChange(change *scenario.Change, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.finishChange(change, now)
}

func (r *Recorder) finishChange(change *scenario.Change, now time.Duration) {
	submitted, isPending := r.submitted[change]
	delete(r.submitted, change)
	if !isPending {
		return
	}
	seconds := (now - submitted).Seconds()
	switch {
	case change.Action == scenario.RevertChange:
		r.bursts, r.reverts = append(r.bursts, seconds), append(r.reverts, seconds)
	case !change.Background:
		r.bursts = append(r.bursts, seconds)
	case change.Action == scenario.AppendChunks:
		r.appends = append(r.appends, seconds)
	case change.Action == scenario.ReorganizeHead:
		r.reorganizations = append(r.reorganizations, seconds)
	case change.IsEdit():
		r.corrections, r.edits = append(r.corrections, seconds), append(r.edits, seconds)
	default:
		r.corrections, r.rewrites = append(r.corrections, seconds), append(r.rewrites, seconds)
	}
}

// CountCompaction records that one has become visible.
func (r *Recorder) CountCompaction() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Compactions++
}

// ObserveTimeOverBound records a finished change's time over its lower bound.
func (r *Recorder) ObserveTimeOverBound(ratio float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.TimeOverBoundSamples = append(r.report.TimeOverBoundSamples, ratio)
}

// AddOriginBytes counts the part of the bytes of AddBytesMoved that the origin sent.
func (r *Recorder) AddOriginBytes(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.placement.isMeasuring {
		r.report.OriginBytes += byteCount
	}
}

// AddOriginCheckBytes counts bytes that a scheduler read from the origin to check an object.
func (r *Recorder) AddOriginCheckBytes(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.placement.isMeasuring {
		r.report.OriginCheckBytes += byteCount
	}
}

// AddReads counts short queries that a worker answered. remoteCount of them were
// answered outside the site of their gateway.
func (r *Recorder) AddReads(readCount, remoteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.placement.isMeasuring {
		r.readCount += readCount
		r.remoteReadCount += remoteCount
	}
}

// AddBytesMoved counts bytes that a worker received, for one of nodeprotocol.Categories.
func (r *Recorder) AddBytesMoved(reason string, byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.placement.isMeasuring {
		r.report.BytesMoved += byteCount
		r.report.BytesMovedByReason[reason] += byteCount
	}
}

// ObserveBudgetUse records one worker's bytes moved over its budget.
func (r *Recorder) ObserveBudgetUse(ratio float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.MaxBudgetUse = max(r.report.MaxBudgetUse, ratio)
}

// ObserveUplinkUse records the bytes of one worker's answers over those that its uplink can send.
func (r *Recorder) ObserveUplinkUse(ratio float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.MaxUplinkUse = max(r.report.MaxUplinkUse, ratio)
}

// ObserveDiskUse records one worker's bytes on disk over its capacity.
func (r *Recorder) ObserveDiskUse(ratio float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.MaxDiskUse = max(r.report.MaxDiskUse, ratio)
}

// ObserveCycle records the wall time to plan and apply one cycle.
func (r *Recorder) ObserveCycle(elapsed time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.placement.isMeasuring {
		r.cycles = append(r.cycles, elapsed.Seconds())
	}
}

// QueryOutcome classifies the end of a query.
type QueryOutcome int

// The outcomes of a query.
const (
	QuerySucceeded QueryOutcome = iota
	QueryWrong
	QueryFailedUnavoidable
	QueryFailedAvoidable
	QueryFailedOverload
)

// AddQuery counts a query. The latency of every short one is recorded, whatever
// its outcome. The driver reports the violation behind a wrong answer separately.
func (r *Recorder) AddQuery(outcome QueryOutcome, isLong bool, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.placement.isMeasuring {
		return
	}
	queries := &r.report.Queries
	queries.Total++
	if !isLong {
		r.latencies = append(r.latencies, latency.Seconds())
	}
	if outcome >= QueryFailedUnavoidable {
		queries.Failed++
	}
	switch outcome {
	case QueryWrong:
		queries.Wrong++
	case QueryFailedAvoidable:
		queries.FailedAvoidable++
	case QueryFailedOverload:
		queries.FailedOverload++
	}
}

// Finish returns the report. Unfinished changes and repairs count with their
// duration at now. The recorder must not be used afterwards.
func (r *Recorder) Finish(wallTime, now time.Duration) *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.report
	report.UnfinishedChanges = len(r.submitted)
	for change := range r.submitted {
		r.finishChange(change, now)
	}
	r.placement.finish(&report, now)
	if report.BytesRequired > 0 {
		report.MoveAmplification = new(float64(report.BytesMoved) / float64(report.BytesRequired))
	}
	report.CorrectionSeconds = Summarize(r.corrections)
	report.EditSeconds, report.RewriteSeconds = Summarize(r.edits), Summarize(r.rewrites)
	report.TimeOverBound = Summarize(report.TimeOverBoundSamples)
	report.AppendSeconds, report.ReorganizationSeconds = Summarize(r.appends), Summarize(r.reorganizations)
	report.BurstSeconds, report.RevertSeconds = Summarize(r.bursts), Summarize(r.reverts)
	report.RemoteReadFraction = float64(r.remoteReadCount) / float64(max(1, r.readCount))
	report.Queries.LatencySeconds = Summarize(slices.Concat(append(r.sampledLatencies, r.latencies)...))
	report.CycleSeconds = Summarize(r.cycles)
	report.WallSeconds = wallTime.Seconds()
	return &report
}
