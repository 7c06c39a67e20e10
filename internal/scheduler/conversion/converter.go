// Package conversion ends the log of an earlier release. Until then, a scheduler only votes and
// replicates: its core has no state. As leader, it commits the conversion once a second
// scheduler's trial has the same digest, and otherwise hands over. Package migrate converts the state.
package conversion

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
)

const (
	// TrialPath is the route of ServeTrial.
	TrialPath              = "/conversion/v1/trial"
	conversionPollInterval = 50 * time.Millisecond
	conversionRetryDelay   = time.Second
)

var (
	errStoreUnchecked = errors.New("it is checking the archive's store (--archive)")
	errNoUpgradedPeer = errors.New("no other scheduler of this release is ready")
)

// Converter implements consensus.StateMachine. Unless a conversion is pending, it passes each call on to the driver.
type Converter struct {
	process        *process.Process
	driver         *driver.Driver
	peers          *peers.Client
	archiveLocator *archive.Locator
	checkpoints    prometheus.Counter

	// machineMutex guards machine. It is not the driver's, because a conversion can take a minute.
	machineMutex sync.Mutex
	machine      migrate.Machine
	// trialMutex bounds the memory of trials.
	trialMutex sync.Mutex
	// leadershipMutex guards period, and the changes of isPending, which follows machine.IsActive.
	leadershipMutex sync.Mutex
	isPending       atomic.Bool
	// period is the current leadership, while it is withheld from the core.
	period *consensus.Leadership
	// precondition is the latest result of checkPreconditions or error of commitConversion, or nil before the first.
	precondition atomic.Pointer[error]
}

// NewConverter registers its metric with process.
func NewConverter(process *process.Process, driver *driver.Driver, peers *peers.Client, archiveLocator *archive.Locator) *Converter {
	return &Converter{
		process: process, driver: driver, peers: peers, archiveLocator: archiveLocator,
		checkpoints: process.NewCounter("checkpoints_total", "Checkpoints begun to compact the log."),
	}
}

// ConfigureNode sets the state machine of config, and the callbacks through which the log is converted.
func (c *Converter) ConfigureNode(config *consensus.Config) {
	config.StateMachine, config.FetchDigest, config.MinPeerCommandVersion = c, c.fetchLeaderDigest, migrate.MinPeerCommandVersion
	config.OnStoredCommand, config.CheckCanLead, config.OnLeadership = c.machine.AddStoredCommand, c.CheckCanLead, c.filterLeadership
}

// IsPending reports whether the state is still that of an earlier release.
func (c *Converter) IsPending() bool { return c.isPending.Load() }

// CheckCanLead returns why this scheduler could not take over from an earlier release.
func (c *Converter) CheckCanLead() error {
	if !c.isPending.Load() {
		return nil
	}
	if result := c.precondition.Load(); result != nil {
		return *result
	}
	return errStoreUnchecked
}

// Run returns once the state is this release's. Its error stops the process, which leaves the log unconverted.
func (c *Converter) Run(ctx context.Context) error {
	storeErr := errStoreUnchecked
	for delay := time.Duration(0); ctxtime.Sleep(ctx, delay) && !c.driver.IsInitialized(); {
		if delay = conversionPollInterval; !c.isPending.Load() {
			continue
		}
		if storeErr != nil {
			checkContext, cancel := context.WithTimeout(ctx, 2*c.process.GetTimeout())
			storeErr = c.archiveLocator.CheckStore(checkContext)
			cancel()
		}
		err := c.checkPreconditions(storeErr)
		c.precondition.Store(new(err))
		if errors.Is(err, archive.ErrUnusable) {
			return err
		}
		if period := c.getConversionPeriod(); period != nil {
			if err == nil {
				err = c.commitConversion(ctx, period)
			}
			if err != nil && !errors.Is(err, errNoUpgradedPeer) {
				c.precondition.Store(new(err))
			}
			if err != nil {
				c.handOverLeadership(ctx, errors.Is(err, errNoUpgradedPeer))
			}
		}
		if err != nil && !errors.Is(err, errNoUpgradedPeer) && ctx.Err() == nil {
			c.process.Logger.Error("cannot convert the state of the earlier release", "error", err)
			delay = conversionRetryDelay
		}
	}
	c.machineMutex.Lock()
	defer c.machineMutex.Unlock()
	c.machine.DiscardStoredCommands()
	return nil
}

func (c *Converter) checkPreconditions(storeErr error) error {
	if storeErr != nil {
		return fmt.Errorf("the upgrade needs a store for the archive, and a file origin must be upgraded first: %w", storeErr)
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

// handOverLeadership prefers a follower of the earlier release, which can schedule at once.
func (c *Converter) handOverLeadership(ctx context.Context, needsEarlierRelease bool) {
	target := ""
	for _, follower := range c.process.Node.ListFollowers(ctx) {
		if follower.IsOlder || target == "" && !needsEarlierRelease {
			target = follower.Name
		}
	}
	if target != "" {
		c.process.Logger.Info("handing over the leadership of an unconverted log", "target", target)
		_ = c.process.Node.TransferLeadership(ctx, target) // A failure is repeated.
	}
}

func (c *Converter) commitConversion(ctx context.Context, period *consensus.Leadership) error {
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
	var future *consensus.Future
	// No later period, in which the state could differ, begins before filterLeadership has ended this one.
	c.leadershipMutex.Lock()
	if c.period == period {
		c.process.Logger.Info("committing the conversion of the earlier release's state")
		future = c.process.Node.Propose(migrate.BuildConversionEntry(digest))
	}
	c.leadershipMutex.Unlock()
	if future == nil {
		return consensus.ErrNotLeader
	}
	_, err = future.Wait(ctx)
	return err
}
