package scheduler

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file ends the log of an earlier release. Until then, this scheduler only votes and
// replicates: its core has no state. As leader, it commits the conversion once a second
// scheduler's trial has the same digest, and otherwise hands over.

const (
	trialPath              = "/conversion/v1/trial"
	conversionPollInterval = 50 * time.Millisecond
	conversionRetryDelay   = time.Second
)

var (
	errStoreUnchecked = errors.New("it is checking the archive's store (--archive)")
	errNoUpgradedPeer = errors.New("no other scheduler of this release is ready")
)

type conversion struct {
	// mutex guards machine. It is not the driver's, because a conversion can take a minute.
	mutex   sync.Mutex
	machine migrate.Machine
	// trialMutex bounds the memory of trials.
	trialMutex sync.Mutex
	// leadershipMutex guards leadership, and the changes of isPending, which follows machine.IsActive.
	leadershipMutex sync.Mutex
	isPending       atomic.Bool
	// leadership is the current period, while it is withheld from the core.
	leadership *consensus.Leadership
	// precondition is the latest result of checkPreconditions or error of commitConversion, or nil before the first.
	precondition atomic.Pointer[error]
}

// checkConversion returns why this scheduler could not take over from an earlier release.
func (s *server) checkConversion() error {
	if !s.conversion.isPending.Load() {
		return nil
	}
	if result := s.conversion.precondition.Load(); result != nil {
		return *result
	}
	return errStoreUnchecked
}

// runConversion returns once the state is this release's. Its error stops the process, which leaves the log unconverted.
func (s *server) runConversion(ctx context.Context) error {
	storeErr := errStoreUnchecked
	for delay := time.Duration(0); ctxtime.Sleep(ctx, delay) && !s.isInitialized.Load(); {
		if delay = conversionPollInterval; !s.conversion.isPending.Load() {
			continue
		}
		if storeErr != nil {
			checkContext, cancel := context.WithTimeout(ctx, 2*s.getTimeout())
			storeErr = s.archiveLocator.CheckStore(checkContext)
			cancel()
		}
		err := s.checkPreconditions(storeErr)
		s.conversion.precondition.Store(new(err))
		if errors.Is(err, archive.ErrUnusable) {
			return err
		}
		if period := s.getConversionPeriod(); period != nil {
			if err == nil {
				err = s.commitConversion(ctx, period)
			}
			if err != nil && !errors.Is(err, errNoUpgradedPeer) {
				s.conversion.precondition.Store(new(err))
			}
			if err != nil {
				s.handOverLeadership(ctx, errors.Is(err, errNoUpgradedPeer))
			}
		}
		if err != nil && !errors.Is(err, errNoUpgradedPeer) && ctx.Err() == nil {
			s.logger.Error("cannot convert the state of the earlier release", "error", err)
			delay = conversionRetryDelay
		}
	}
	s.conversion.mutex.Lock()
	defer s.conversion.mutex.Unlock()
	s.conversion.machine.DiscardStoredCommands()
	return nil
}

func (s *server) checkPreconditions(storeErr error) error {
	if storeErr != nil {
		return fmt.Errorf("the upgrade needs a store for the archive, and a file origin must be upgraded first: %w", storeErr)
	}
	s.conversion.mutex.Lock()
	defer s.conversion.mutex.Unlock()
	if !s.conversion.machine.IsActive() {
		return nil
	}
	return s.conversion.machine.CheckConvertible()
}

func (s *server) getConversionPeriod() *consensus.Leadership {
	s.conversion.leadershipMutex.Lock()
	defer s.conversion.leadershipMutex.Unlock()
	return s.conversion.leadership
}

// filterLeadership withholds leadership from the core while the conversion is pending.
func (s *server) filterLeadership(leadership consensus.Leadership) {
	s.conversion.leadershipMutex.Lock()
	defer s.conversion.leadershipMutex.Unlock()
	if s.conversion.leadership = nil; !s.conversion.isPending.Load() {
		s.handleLeadership(leadership)
	} else if leadership.IsLeader {
		s.conversion.leadership = &leadership
	}
}

// runMigration calls a method of migrate.Machine, and installs the state that it returns.
func (m stateMachine) runMigration(step func(*migrate.Machine) (*placement.State, error)) error {
	c := &m.conversion
	c.mutex.Lock()
	hasUnfinishedRestore := c.machine.IsActive() && c.machine.HasUnfinishedRestore()
	state, err := step(&c.machine)
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	c.leadershipMutex.Lock()
	defer c.leadershipMutex.Unlock()
	if state == nil {
		c.isPending.Store(true)
		m.credentials.SetRevokedNames(c.machine.GetRevokedNodes())
		m.runEvent(func(time.Duration) { m.node.SetHeartbeatInterval(c.machine.GetHeartbeatInterval()) })
		return nil
	}
	m.replaceState(state)
	if c.isPending.Swap(false) {
		m.logger.Info("the state has this release's command version", "snapshot", state.Number())
		// The results of earlier command versions can depend on where a replay begins.
		m.node.DiscardAppliedEntries()
	}
	if hasUnfinishedRestore {
		m.logger.Warn("the earlier release's restore was unfinished: repeat the revocations and changes that followed its backup, and then resume deletions")
	}
	if c.leadership != nil {
		m.handleLeadership(*c.leadership)
		c.leadership = nil
	}
	return nil
}

// handOverLeadership prefers a follower of the earlier release, which can schedule at once.
func (s *server) handOverLeadership(ctx context.Context, needsEarlierRelease bool) {
	target := ""
	for _, follower := range s.node.ListFollowers(ctx) {
		if follower.IsOlder || target == "" && !needsEarlierRelease {
			target = follower.Name
		}
	}
	if target != "" {
		s.logger.Info("handing over the leadership of an unconverted log", "target", target)
		_ = s.node.TransferLeadership(ctx, target) // A failure is repeated.
	}
}

func (s *server) commitConversion(ctx context.Context, period *consensus.Leadership) error {
	digest, err := s.compareTrials(ctx)
	if err != nil {
		return err
	}
	// Only a leader knows that no conversion is committed, so this is not among checkPreconditions.
	checkContext, cancel := context.WithTimeout(ctx, 2*s.getTimeout())
	defer cancel()
	if err := s.archiveLocator.CheckStoreIsEmpty(checkContext); err != nil {
		return err
	}
	var future *consensus.Future
	// No later period, in which the state could differ, begins before filterLeadership has ended this one.
	s.conversion.leadershipMutex.Lock()
	if s.conversion.leadership == period {
		s.logger.Info("committing the conversion of the earlier release's state")
		future = s.node.Propose(migrate.BuildConversionEntry(digest))
	}
	s.conversion.leadershipMutex.Unlock()
	if future == nil {
		return consensus.ErrNotLeader
	}
	_, err = future.Wait(ctx)
	return err
}

// compareTrials returns the digest of this scheduler's trial, once a follower's equals it.
func (s *server) compareTrials(ctx context.Context) (migrate.Digest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runOwnTrial := sync.OnceValues(s.runTrial)
	followers := s.node.ListFollowers(ctx)
	results, requestCount := make(chan error, len(followers)), 0
	for _, follower := range followers {
		if follower.IsOlder {
			continue
		}
		requestCount++
		s.tasks.Go(func() {
			digest, err := s.fetchTrialDigest(ctx, follower)
			if own, _ := runOwnTrial(); err == nil && digest != own {
				err = fmt.Errorf("the states of %s and %s differ", s.name, follower.Name)
			}
			results <- err
		})
	}
	if requestCount == 0 {
		return migrate.Digest{}, errNoUpgradedPeer
	}
	digest, err := runOwnTrial()
	if err != nil {
		return digest, err
	}
	for range requestCount {
		result := <-results
		if result == nil {
			return digest, nil
		}
		err = errors.Join(err, result)
	}
	return digest, err
}

func (s *server) runTrial() (migrate.Digest, error) {
	s.conversion.trialMutex.Lock()
	defer s.conversion.trialMutex.Unlock()
	view := s.conversion.beginCheckpoint()
	if view == nil {
		return migrate.Digest{}, errors.New("the state is already converted")
	}
	defer view.Release()
	return view.checkpoint.RunTrial(view.lock)
}

func (s *server) fetchTrialDigest(ctx context.Context, follower consensus.Follower) (digest migrate.Digest, err error) {
	url := fmt.Sprintf("https://%s%s?index=%d", follower.Address, trialPath, s.node.GetAppliedIndex())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return digest, err
	}
	response, err := s.newPeerTransport(ctx, follower.Name).RoundTrip(request)
	if err != nil {
		return digest, fmt.Errorf("request the trial conversion of %s: %w", follower.Name, err)
	}
	defer response.Body.Close()
	const maxBodyBytes = 1024
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err != nil || response.StatusCode != http.StatusOK || len(body) != len(digest) {
		return digest, errors.Join(fmt.Errorf("the trial conversion of %s gave %s: %q", follower.Name, response.Status, body), err)
	}
	return migrate.Digest(body), nil
}

// serveTrial answers with the digest of a trial, once the log is applied up to the parameter index.
func (s *server) serveTrial(writer http.ResponseWriter, request *http.Request) {
	index, err := strconv.ParseUint(request.FormValue("index"), 10, 64)
	ctx, cancel := context.WithTimeout(request.Context(), s.getTimeout())
	defer cancel()
	if err != nil || !ctxtime.Poll(ctx, leaderPollInterval, func() bool { return s.node.GetAppliedIndex() >= index }) {
		http.Error(writer, fmt.Sprintf("index %.30q is not applied", request.FormValue("index")), http.StatusConflict)
		return
	}
	digest, err := s.runTrial()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	_, _ = writer.Write(digest[:]) // The leader repeats a failed request.
}

// earlierView implements consensus.Snapshot, in the format of the earlier release.
type earlierView struct {
	checkpoint migrate.Checkpoint
	lock       sync.Locker
}

// beginCheckpoint returns nil unless the conversion is pending.
func (c *conversion) beginCheckpoint() *earlierView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.machine.IsActive() {
		return nil
	}
	return &earlierView{c.machine.BeginCheckpoint(), &c.mutex}
}

func (v *earlierView) Persist(writer io.Writer) error { return v.checkpoint.Encode(writer, v.lock) }

func (v *earlierView) Release() {
	v.lock.Lock()
	defer v.lock.Unlock()
	v.checkpoint.Release()
}
