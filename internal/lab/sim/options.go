package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/lab/sim/baseline"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const defaultMaxQueries = 300_000

// PlannerFactory creates a new leader's planner. Nil selects the product's.
type PlannerFactory = func(current *placement.State, now time.Duration) schedulercore.Planner

// DefaultPlanner is the name of the product's planner.
const DefaultPlanner = "incremental"

var planners = map[string]PlannerFactory{
	DefaultPlanner: nil,
	"hash-ring":    baseline.HashRing.NewPlanner,
	"hash-steps":   baseline.HashSteps.NewPlanner,
}

// ListPlanners returns the names that FindPlanner accepts, sorted.
func ListPlanners() []string { return slices.Sorted(maps.Keys(planners)) }

// FindPlanner returns the factory of the named planner.
func FindPlanner(name string) (PlannerFactory, error) {
	factory, exists := planners[name]
	if !exists {
		return nil, fmt.Errorf("unknown planner %q: expected one of %s", name, strings.Join(ListPlanners(), ", "))
	}
	return factory, nil
}

// Scale selects between the detailed and the economical model of a cluster.
type Scale int

const (
	// ScaleAutomatic chooses by the number of chunks.
	ScaleAutomatic Scale = iota
	// ScaleSmall downloads the initial chunks, and gives each scheduler and gateway
	// its own copy of the state.
	ScaleSmall
	// ScaleLarge preloads a balanced placement. The nodes share one copy of the
	// state, unless the scenario pauses or partitions a scheduler.
	ScaleLarge
)

// Options vary a run. The zero value simulates the product as it is.
type Options struct {
	NewPlanner PlannerFactory
	Scale      Scale
	// MaxQueries is about the number of short queries that are sampled, and twice
	// the number of chunk reads of long ones. Zero selects 300,000.
	MaxQueries int
	// MaxMessageDelay adds a uniform random delay to each message. Streams and the
	// log stay in order.
	MaxMessageDelay time.Duration
	// OmitsRoots submits changes as `chunk import` does, without blake3, so that the leader computes the roots.
	OmitsRoots bool
	// Progress is called periodically during the measured period and the settling.
	Progress func(elapsed, total time.Duration)
	// AfterStep is called after every event. An error ends the run.
	AfterStep func(cluster Inspector) error
	// AfterCommit is called after the first application of each log entry. An error
	// ends the run.
	AfterCommit func(commit *schedulercore.Commit) error
	// InterceptCommand returns the command that enters the log in place of a
	// proposed one. It must not modify its argument.
	InterceptCommand func(command *pb.Command) *pb.Command
	// InterceptMessage returns the message that is sent on the named node's stream,
	// in either direction, or nil to lose it. It must not modify its argument.
	InterceptMessage func(node string, message proto.Message) proto.Message
	// ConfigureWorker changes the configuration of a starting worker. The checks
	// keep using the scenario's capacity and budget.
	ConfigureWorker func(name string, config *workercore.Config)
}

// Inspector gives Options.AfterStep read access to the running cluster.
type Inspector struct{ s *simulation }

// Now returns the virtual time since the cluster's start.
func (i Inspector) Now() time.Duration { return i.s.now }

// State returns the state machine with the newest published commit.
func (i Inspector) State() *placement.State { return i.s.checker.newestState }

// CountViolations returns the number of violations so far.
func (i Inspector) CountViolations() int { return i.s.checker.violationCount }

// HasCopy reports whether the named worker's disk has a complete, intact copy.
func (i Inspector) HasCopy(worker string, version uint64) bool {
	host := i.s.workersByName[worker]
	return host != nil && host.disk.files.get(version).isIntact()
}
