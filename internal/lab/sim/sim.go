// Package sim runs a scenario in virtual time. It drives the real scheduler,
// worker and gateway cores, and models everything around them: the replicated
// log, streams, disks, the origin and the query load.
//
// Every figure and every promise check uses the model's own state (files on
// disks, bytes on wires, published commits), never a core's account of itself.
// Events run on one goroutine, and the same scenario and seed give the same report
// apart from wall times.
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"weak"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// sampleCount is the number of points in the time series.
	sampleCount = 600
	// stepsPerPoll is the number of events between checks for cancellation.
	stepsPerPoll = 1 << 16
)

type simulation struct {
	scenario *scenario.Scenario
	settings settings.Settings
	options  Options
	random   *rand.Rand
	recorder *report.Recorder
	catalog  *scenario.Catalog
	fleet    *scenario.Fleet

	network
	now      time.Duration
	queue    eventQueue
	sequence uint64
	// isLoaded is set once every node is ready.
	isLoaded bool
	// measuredFrom is the start of the measured period, or never.
	measuredFrom time.Duration
	// err is errFinished after a complete run.
	err error

	log            *replicatedLog
	workers        []*workerHost
	workersByName  map[string]*workerHost
	gatewaysByName map[string]*gatewayHost
	// operatorRates is nil after a worker has joined or left.
	operatorRates *operatorRates
	gateways      []*gatewayHost
	// decodedUpdates is indexed by the first byte of an encoded update.
	decodedUpdates map[weak.Pointer[byte]]weak.Pointer[pb.GatewayUpdate]
	// These are the ends of the current outages.
	originDownUntil, archiveDownUntil time.Duration
	// archivedSequence is the last catalog record in the archive.
	archivedSequence uint64
	// maxDiskAge is how far back any event of the scenario rolls a disk.
	maxDiskAge time.Duration

	parts     partTable
	publisher *publisher
	checker   *checker
	load      *loadModel
	// checkAvoidableFailure, if set, sees each healthy listed replica of a failed read.
	checkAvoidableFailure func(failed *query, healthy *workerHost, cause error) error
	// observeQuery, if set, sees each query once it has started.
	observeQuery func(scan *query)
}

var errFinished = errors.New("the simulation has finished")

// Run simulates the scenario. A violated promise is not an error: it is counted
// in the report.
func Run(ctx context.Context, spec *scenario.Scenario, options Options) (*report.Report, error) {
	return newSimulation(spec, options).run(ctx)
}

func (s *simulation) run(ctx context.Context) (*report.Report, error) {
	startedAt := time.Now()
	if err := s.startCluster(); err != nil {
		return nil, err
	}
	for stepCount := 0; s.err == nil; stepCount++ {
		if stepCount%stepsPerPoll == 0 && ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		s.runStep()
	}
	if !errors.Is(s.err, errFinished) {
		return nil, fmt.Errorf("%s: %w", s.describeTime(), s.err)
	}
	s.checker.checkFinalState()
	return s.recorder.Finish(time.Since(startedAt), s.now), nil
}

func newSimulation(spec *scenario.Scenario, options Options) *simulation {
	options.MaxQueries = cmp.Or(options.MaxQueries, defaultMaxQueries)
	s := &simulation{
		scenario: spec, settings: spec.Settings, options: options, random: spec.NewRandom("simulation"),
		recorder: report.NewRecorder(spec, listCheckedPromises()), catalog: spec.NewCatalog(), fleet: spec.NewFleet(),
		decodedUpdates: map[weak.Pointer[byte]]weak.Pointer[pb.GatewayUpdate]{},
		parts:          partTable{numbers: map[objectRange]uint32{}},
		network:        newNetwork(spec), measuredFrom: timeline.Never, workersByName: map[string]*workerHost{}, gatewaysByName: map[string]*gatewayHost{},
	}
	for _, event := range spec.Events {
		s.maxDiskAge = max(s.maxDiskAge, event.DiskAge)
	}
	s.log, s.publisher, s.checker, s.load = newReplicatedLog(s), &publisher{s: s}, newChecker(s), newLoadModel(s)
	return s
}

func (s *simulation) runStep() {
	var e event
	s.queue.pop(&e)
	s.now = e.at
	switch {
	case e.owner == nil:
		e.receiver.receive(e.message)
	case e.owner.hasCrashed:
		return
	case e.owner.isPaused():
		// The sequence stays, which keeps the messages of each stream in order.
		e.at = e.owner.pausedUntil
		s.queue.push(&e)
		return
	default:
		e.receiver.receive(e.message)
		e.owner.armTimer()
	}
	if s.options.AfterStep != nil {
		s.abort(s.options.AfterStep(Inspector{s}))
	}
}

// abort ends the run with the first error that is not nil.
func (s *simulation) abort(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *simulation) schedule(at time.Duration, owner *process, target receiver, message any) {
	s.sequence++
	e := event{eventKey{at, s.sequence}, owner, target, message}
	s.queue.push(&e)
}

// scheduleMessage is a faster schedule for a delay that many events share.
func (s *simulation) scheduleMessage(delay time.Duration, owner *process, target receiver, message any) {
	s.sequence++
	e := event{eventKey{s.now + delay, s.sequence}, owner, target, message}
	s.queue.pushDelayed(delay, &e)
}

func (s *simulation) runAfter(delay time.Duration, action func()) {
	s.schedule(s.now+delay, nil, callback(action), nil)
}

// runPeriodically runs action now, and then after every interval.
func (s *simulation) runPeriodically(interval time.Duration, action func()) {
	action()
	s.runAfter(interval, func() { s.runPeriodically(interval, action) })
}

// drawDuration returns a uniform duration in [0, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) describeTime() string {
	if s.now < s.measuredFrom {
		return fmt.Sprintf("at %s after the cluster's start", s.now.Round(time.Millisecond))
	}
	return fmt.Sprintf("at %s of the measured period", (s.now - s.measuredFrom).Round(time.Millisecond))
}

// startWarmup runs once every gateway serves the initial chunks.
func (s *simulation) startWarmup() {
	s.isLoaded = true
	s.publisher.readPartSize()
	s.publisher.startHeadWriters()
	s.load.start()
	s.runAfter(s.scenario.Warmup, s.startMeasurement)
}

func (s *simulation) startMeasurement() {
	s.measuredFrom = s.now
	s.recorder.StartMeasurement(s.now)
	s.checker.startProgressChecks()
	s.runTimeline(s.scenario.BuildTimeline())
	total := s.scenario.Duration + s.scenario.Settle
	s.runPeriodically(max(total/sampleCount, 1), func() {
		s.recorder.AddSample(s.checker.measureGauges(), s.now)
		if s.options.Progress != nil {
			s.options.Progress(s.now-s.measuredFrom, total)
		}
	})
	s.runAfter(s.scenario.Duration, s.recorder.EndMeasurement)
	s.runAfter(total, func() { s.abort(errFinished) })
}

// runTimeline keeps only the next event in the queue.
func (s *simulation) runTimeline(timeline []scenario.Event) {
	if len(timeline) > 0 {
		s.runAfter(s.measuredFrom+timeline[0].At-s.now, func() {
			s.injectEvent(timeline[0])
			s.runTimeline(timeline[1:])
		})
	}
}

// listCheckedPromises omits that of followed streams, which are no part of a core.
func listCheckedPromises() []string {
	return slices.DeleteFunc(slices.Clone(report.Promises), func(promise string) bool { return promise == "P14" })
}
