// Package conversion ends the log of an earlier release, so that the core leads and serves only on a state of
// catalog.MaxCommandVersion. Until then a scheduler only votes and replicates, and that release can be started again.
//
// Once two thirds of the workers are upgraded, the leader commits an entry that raises the command version. A state
// of versions 1 to 3 first needs another entry, at which package migrate converts it.
package conversion

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// TrialPath is the route of ServeTrial.
	TrialPath              = "/conversion/v1/trial"
	conversionPollInterval = 50 * time.Millisecond
	conversionRetryDelay   = time.Second
)

var (
	errStoreUnchecked = errors.New("it is checking the archive's store (--archive)")
	errNoFollower     = errors.New("no other scheduler is ready")
)

// Converter implements consensus.StateMachine. Unless a conversion is pending, it passes each call on to the driver.
type Converter struct {
	process        *process.Process
	driver         *driver.Driver
	peers          *peers.Client
	archiveLocator *archive.Locator
	checkpoints    prometheus.Counter
	workers        workerGate

	// machineMutex guards machine. It is not the driver's, because a conversion can take a minute.
	machineMutex sync.Mutex
	machine      migrate.Machine
	// trialMutex bounds the memory of trials.
	trialMutex sync.Mutex
	// leadershipMutex guards period, and the changes of the three flags.
	leadershipMutex sync.Mutex
	// isMigrating follows machine.IsActive.
	isMigrating atomic.Bool
	// isPending means that the state has an earlier command version, and isCurrent the newest. An empty one has neither.
	isPending, isCurrent atomic.Bool
	// period is the current leadership, while it is withheld from the core.
	period *consensus.Leadership
	// precondition is the latest result of the checks, or error of commitMigration, or nil before the first.
	precondition atomic.Pointer[error]
	// isStoreChecked belongs to Run.
	isStoreChecked bool
}

// NewConverter registers its metric with process.
// With isForced, the conversion waits for no worker.
func NewConverter(
	process *process.Process, driver *driver.Driver, peers *peers.Client, archiveLocator *archive.Locator, isForced bool,
) *Converter {
	return &Converter{
		process: process, driver: driver, peers: peers, archiveLocator: archiveLocator,
		workers:     workerGate{isForced: isForced, upgradedNames: map[string]bool{}},
		checkpoints: process.NewCounter("checkpoints_total", "Checkpoints begun to compact the log."),
	}
}

// ConfigureNode sets the state machine of config, and the callbacks through which the log is converted.
func (c *Converter) ConfigureNode(config *consensus.Config) {
	config.StateMachine = c
	config.OnStoredCommand, config.CheckCanLead, config.OnLeadership = c.machine.AddStoredCommand, c.CheckCanLead, c.filterLeadership
}

// IsPending reports whether the state is still that of an earlier release.
func (c *Converter) IsPending() bool { return c.isPending.Load() }

// DescribeWait says why the conversion is pending.
func (c *Converter) DescribeWait() string {
	if err := c.checkWorkers(); err != nil {
		return err.Error()
	}
	return "it waits for the leader to convert the state of the earlier release"
}

// CheckCanLead returns why this scheduler cannot convert the state.
func (c *Converter) CheckCanLead() error {
	switch result := c.precondition.Load(); {
	case !c.isPending.Load():
	case result != nil:
		return *result
	case c.isMigrating.Load():
		return errStoreUnchecked
	}
	return nil
}

// Run returns once the state is this release's. Its error stops the process, which leaves the log unconverted.
func (c *Converter) Run(ctx context.Context) error {
	for delay := time.Duration(0); ctxtime.Sleep(ctx, delay) && !c.isCurrent.Load(); {
		if delay = conversionPollInterval; !c.isPending.Load() {
			continue
		}
		err := c.advanceConversion(ctx)
		if errors.Is(err, archive.ErrUnusable) {
			return err
		}
		if err != nil && !errors.Is(err, errNoFollower) && ctx.Err() == nil {
			c.process.Logger.Error("cannot convert the state of the earlier release", "error", err)
			delay = conversionRetryDelay
		}
	}
	c.machineMutex.Lock()
	defer c.machineMutex.Unlock()
	c.machine.DiscardStoredCommands()
	return nil
}

// advanceConversion commits the next entry of the conversion, if this scheduler leads.
func (c *Converter) advanceConversion(ctx context.Context) error {
	// A leader has applied every committed entry, so the period is read before the state.
	period, isMigrating := c.getConversionPeriod(), c.isMigrating.Load()
	var err error
	if isMigrating {
		err = c.checkPreconditions(ctx)
	}
	if period != nil && err == nil {
		// A follower that has missed a worker's call can still confirm a trial.
		if err := c.checkWorkers(); err != nil {
			c.precondition.Store(new(err))
			return err
		}
	}
	c.precondition.Store(new(err))
	switch {
	case period == nil || errors.Is(err, archive.ErrUnusable):
		return err
	case !isMigrating:
		return c.commitRaise(ctx, period)
	case err == nil:
		err = c.commitMigration(ctx, period)
	}
	if err != nil && !errors.Is(err, errNoFollower) {
		c.precondition.Store(new(err))
		c.handOverLeadership(ctx)
	}
	return err
}

func (c *Converter) checkPreconditions(ctx context.Context) error {
	if !c.isStoreChecked {
		ctx, cancel := context.WithTimeout(ctx, 2*c.process.GetTimeout())
		defer cancel()
		if err := c.archiveLocator.CheckStore(ctx); err != nil {
			return fmt.Errorf("the upgrade needs a store for the archive, and a file origin must be upgraded first: %w", err)
		}
		c.isStoreChecked = true
	}
	c.machineMutex.Lock()
	defer c.machineMutex.Unlock()
	if !c.machine.IsActive() {
		return nil
	}
	return c.machine.CheckConvertible()
}

func (c *Converter) getConversionPeriod() *consensus.Leadership {
	c.leadershipMutex.Lock()
	defer c.leadershipMutex.Unlock()
	return c.period
}

// filterLeadership withholds leadership from the core while the conversion is pending.
func (c *Converter) filterLeadership(leadership consensus.Leadership) {
	c.leadershipMutex.Lock()
	defer c.leadershipMutex.Unlock()
	if c.period = nil; !c.isPending.Load() {
		c.driver.HandleLeadership(leadership)
	} else if leadership.IsLeader {
		c.period = &leadership
	}
}

// handOverLeadership lets a scheduler with another state or another --archive try.
func (c *Converter) handOverLeadership(ctx context.Context) {
	if followers := c.process.Node.ListFollowers(ctx); len(followers) > 0 {
		c.process.Logger.Info("handing over the leadership of an unconverted log", "target", followers[0].Name)
		_ = c.process.Node.TransferLeadership(ctx, followers[0].Name) // A failure is repeated.
	}
}

func (c *Converter) commitRaise(ctx context.Context, period *consensus.Leadership) error {
	view, now := c.driver.Lock(), c.process.ReadMedianClock()
	_, err := generation.NewAnchor(view.State.Number()+1, now)
	if view.Unlock(); err != nil {
		// The entry would be refused too, but would keep the earlier release from starting again.
		c.precondition.Store(new(err))
		return err
	}
	entry, err := proto.Marshal(&pb.Command{CommandVersion: catalog.MaxCommandVersion, UnixMilliseconds: now.UnixMilli()})
	if err != nil {
		return err
	}
	return c.commitEntry(ctx, period, entry)
}

func (c *Converter) commitMigration(ctx context.Context, period *consensus.Leadership) error {
	digest, err := c.compareTrials(ctx)
	if err != nil {
		return err
	}
	// Only a leader knows that no conversion is committed, so this is not among checkPreconditions.
	checkContext, cancel := context.WithTimeout(ctx, 2*c.process.GetTimeout())
	defer cancel()
	if err := c.archiveLocator.CheckStoreIsEmpty(checkContext); err != nil {
		return err
	}
	return c.commitEntry(ctx, period, migrate.BuildConversionEntry(digest))
}

func (c *Converter) commitEntry(ctx context.Context, period *consensus.Leadership, entry []byte) error {
	var future *consensus.Future
	// No later period, in which the state could differ, begins before filterLeadership has ended this one.
	c.leadershipMutex.Lock()
	if c.period == period {
		c.process.Logger.Info("committing the conversion of the earlier release's state: there is no downgrade")
		future = c.process.Node.Propose(entry)
	}
	c.leadershipMutex.Unlock()
	if future == nil {
		return consensus.ErrNotLeader
	}
	_, err := future.Wait(ctx)
	return err
}
