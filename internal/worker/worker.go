package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/ratewindow"
	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// worker is the driver of a workercore.Core. It implements workercore.Output,
// whose methods run under mutex, and controlstream.Handler.
type worker struct {
	// ctx ends every task, and stop ends ctx.
	ctx         context.Context
	stop        context.CancelCauseFunc
	config      Config
	logger      *slog.Logger
	credentials *pki.Credentials
	store       *chunkstore.Store
	// adopter is nil without an adopt directory.
	adopter     *chunkstore.Adopter
	state       *stateFile
	schedulers  *controlstream.Client
	stream      *controlstream.WorkerStream
	fetcher     *fetcher
	queryServer *queryserver.Server
	tunnels     *relay.Tunnels
	// route is the last one that tunnels was given, and may be nil.
	route atomic.Pointer[pb.WorkerRoute]
	// settings lets a query read the core's settings without mutex.
	settings      atomic.Pointer[settings.Settings]
	queryDuration queryDurationLimit
	metrics       metrics
	revokedNodes  atomic.Pointer[[]string]
	archiveProof  atomic.Pointer[pb.ArchiveProof]
	position      atomic.Pointer[[]byte]
	// saveRequests wakes saveStateChanges.
	saveRequests chan struct{}
	// sourcesCheckedAt belongs to inspectCopies.
	sourcesCheckedAt time.Time
	// No range is requested before resumeAt. It is nil while a link may hold interrupted ranges; see recordLinkConnection.
	resumeAt atomic.Pointer[time.Time]
	// streamResumeAt is the same for ranges from the scheduler. The connection of the stream counts for it too.
	streamResumeAt atomic.Pointer[time.Time]
	// lastReceivedAt is when a range last received a byte, on the core's clock.
	lastReceivedAt atomic.Int64
	stalledSources stalledSources
	// fetchLog and diskLog limit the log during an outage of the origin or the disk.
	fetchLog, diskLog rate.Sometimes

	verifySlots *semaphore.Weighted
	tasks       sync.WaitGroup
	// controlMutex orders the changes that arrive on the control socket.
	controlMutex sync.Mutex

	// mutex serializes the events of core, and guards the fields below.
	mutex     sync.Mutex
	core      *workercore.Core
	startedAt time.Time
	timer     *time.Timer
	// timerDeadline is when timer fires, which may be before the core's deadline.
	timerDeadline time.Duration
	transfers     map[uint64]*transfer
	witnessMark   *witnessMark
	loadWindow    ratewindow.Window[queryserver.Statistics]
	// clusterSaved is closed once the last SaveCluster is durable.
	clusterSaved chan struct{}
	// reconnecting means that the core has abandoned the current connection.
	reconnecting bool
	// streamError is why the core last abandoned a connection.
	streamError error
	// loggedProblem and loggedDrained are the condition that was last logged.
	loggedProblem string
	loggedDrained bool
	// space and storedBytes are those of the last measurement.
	space             chunkstore.Space
	storedBytes       int64
	isCapacityLimited bool
}

func newWorker(ctx context.Context, stop context.CancelCauseFunc, config Config, store *chunkstore.Store, credentials *pki.Credentials) (*worker, error) {
	w := &worker{
		ctx: ctx, stop: stop, config: config, store: store, credentials: credentials,
		logger:        config.Logger.With("worker", credentials.Identity().Name),
		metrics:       newMetrics(),
		fetchLog:      rate.Sometimes{First: 10, Interval: 10 * time.Second},
		diskLog:       rate.Sometimes{First: 10, Interval: 10 * time.Second},
		verifySlots:   semaphore.NewWeighted(maxVerifyCount),
		transfers:     map[uint64]*transfer{},
		saveRequests:  make(chan struct{}, 1),
		clusterSaved:  make(chan struct{}),
		loggedProblem: startingProblem,
	}
	close(w.clusterSaved)
	w.stalledSources.byAddress = map[string]sourceStall{}
	var err error
	if w.state, err = openStateFile(store, config.DataDirectory, config.getLimits()); err != nil {
		return nil, err
	}
	state := w.state.getState()
	w.revokedNodes.Store(&state.RevokedNodes)
	w.archiveProof.Store(state.ArchiveProof)
	w.position.Store(&state.Position)
	w.queryDuration.importState(state.QueryDurations, time.Now())
	credentials.SetRevokedNames(state.RevokedNodes)
	credentials.SetSchedulerNames(state.SchedulerNames)
	if err := w.createQueryServer(state.Limits.UploadLimit); err != nil {
		return nil, err
	}
	if w.schedulers, err = controlstream.NewClient(credentials, w.logger); err != nil {
		return nil, err
	}
	w.stream = controlstream.NewWorkerStream(w.schedulers, w)
	w.createTunnels(state)
	w.fetcher = newFetcher(credentials, w.schedulers, config.DownloadProxy, &workerdial.Dialer{Client: relay.NewClient(ctx, w.getRelayNode()), Site: config.Site})
	coreConfig, err := w.buildCoreConfig(state)
	if err != nil {
		return nil, err
	}
	w.startedAt = time.Now()
	if len(coreConfig.Partials) == 0 {
		w.resumeAt.Store(new(w.startedAt))
	}
	w.witnessMark, coreConfig.Witness = openWitnessMark(config, coreConfig.ClusterID, w.logger)
	w.core = workercore.New(coreConfig, w, 0)
	for _, held := range coreConfig.Copies {
		if held.IsUnreadable {
			w.core.CopyUnreadable(held.Version, 0)
			w.logger.Error("cannot open a copy, which does not count as a replica", "version", held.Version)
		}
	}
	w.limitInitialCapacity()
	w.settings.Store(new(w.core.GetSettings()))
	w.timerDeadline = timeline.Never
	w.timer = time.AfterFunc(timeline.Never, w.runTimers)
	return w, nil
}

func (w *worker) buildCoreConfig(state storedState) (workercore.Config, error) {
	config := workercore.Config{
		Seed: rand.Uint64(), Spec: w.buildSpec(state.Limits), ConnectionWindow: connectionWindow,
		ClusterID: w.store.ClusterID(), Number: max(state.Number, state.Epoch<<nodeprotocol.EpochShift), RevokedNodes: state.RevokedNodes, Leaving: state.Leaving,
		ArchiveProof: state.ArchiveProof, Position: state.Position,
	}
	for _, held := range w.store.ListCopies() {
		described := w.describeCopy(held)
		described.IsUnreadable = w.store.IsUnreadable(held.Version)
		config.Copies = append(config.Copies, described)
	}
	partials, err := w.store.ListPartials()
	for _, partial := range partials {
		config.Partials = append(config.Partials, workercore.Partial{Version: partial.Version, Received: partial.ResumeOffset})
	}
	if err == nil && w.config.AdoptDirectory != "" {
		w.adopter, err = w.store.NewAdopter(w.config.AdoptDirectory)
		config.OffersLocalFiles = true
		config.HasLocalFile = func(chunk *pb.ChunkSpec) bool { return w.adopter.HasFileOfSize(chunk.Size) }
	}
	return config, err
}

func (w *worker) buildSpec(limits Limits) *pb.WorkerSpec {
	return &pb.WorkerSpec{
		Address: w.config.AdvertiseAddress, Capacity: limits.Capacity, DownloadBudget: limits.DownloadBudget,
		QueryCapacity: w.config.QueryCapacity, SoftwareVersion: w.config.SoftwareVersion, Adopts: w.config.AdoptDirectory != "",
		Site: w.config.Site, UploadLimit: min(cmp.Or(limits.UploadLimit, limits.DownloadBudget), limits.DownloadBudget),
		FeatureLevel: nodeprotocol.FeatureLevel, BlockSize: w.store.GetBlockSize(), HasEngine: w.config.EngineURL != "",
		OfferedCapacity: limits.Capacity, MountPointHash: w.config.mountPointHash,
		// Each operator types the name, so its case must not matter.
		Provider: strings.ToLower(strings.TrimSpace(w.config.Provider)),
	}
}

// runEvent runs event with exclusive access to the core, unless the worker has stopped.
func (w *worker) runEvent(event func(now time.Duration)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() != nil {
		return
	}
	event(time.Since(w.startedAt))
	// A deadline that has moved later also resets the timer, which saves a wake-up for each range.
	if deadline := w.core.NextDeadline(); deadline != w.timerDeadline {
		w.timerDeadline = deadline
		w.timer.Reset(deadline - time.Since(w.startedAt))
	}
}

func (w *worker) runTimers() {
	w.runEvent(func(now time.Duration) {
		w.timerDeadline = timeline.Never
		w.core.Tick(now)
	})
}

// startTask starts nothing once the worker has stopped.
func (w *worker) startTask(task func()) {
	if w.ctx.Err() == nil {
		w.tasks.Go(task)
	}
}

// startFileTask runs task once the last SaveCluster is durable. The caller holds mutex.
func (w *worker) startFileTask(task func()) {
	saved := w.clusterSaved
	w.startTask(func() {
		select {
		case <-saved:
			task()
		case <-w.ctx.Done():
		}
	})
}

func (w *worker) finishTasks() {
	// Once mutex is free after stop, no event can start a task.
	w.stop(nil)
	w.mutex.Lock()
	w.timer.Stop()
	w.mutex.Unlock()
	w.tasks.Wait()
	w.suspendTransfers()
	w.fetcher.closeConnections()
}

// Connected implements controlstream.Handler.
func (w *worker) Connected() {
	w.streamResumeAt.CompareAndSwap(nil, new(time.Now().Add(w.settings.Load().Cycle)))
	w.runEvent(func(now time.Duration) {
		w.reconnecting = false
		w.core.StreamOpened(now)
	})
}

// Received implements controlstream.Handler.
func (w *worker) Received(update *pb.WorkerUpdate) {
	var revoked []string
	var hasRevoked bool
	w.runEvent(func(now time.Duration) {
		if w.reconnecting {
			// The stream ignores a Reconnect during its handshake.
			w.stream.Reconnect()
			return
		}
		w.core.Receive(update, now)
		proof, position := w.core.GetArchiveProof(), w.core.GetPosition()
		formerProof, formerPosition := w.archiveProof.Swap(proof), *w.position.Swap(&position)
		if !bytes.Equal(formerProof.GetMac(), proof.GetMac()) || !bytes.Equal(formerPosition, position) {
			w.requestSave()
		}
		if update.GetHeartbeat() == nil {
			w.settings.Store(new(w.core.GetSettings()))
			if revoked, hasRevoked = w.core.GetRevokedNodes(); hasRevoked {
				// The settings are then the committed ones.
				if w.queryDuration.setDuration(w.core.GetSettings().MaxQueryDuration, w.core.GetSettings().GraceWindow, time.Now()) {
					w.requestSave()
				}
			}
		}
		w.fetcher.observeJoins(w.ctx, update.GetAssignment())
		w.observeRoute(update)
		w.logCondition()
	})
	if names := update.GetWelcome().GetSchedulerNames(); len(names) > 0 {
		w.credentials.SetSchedulerNames(slices.Sorted(slices.Values(names)))
		w.requestSave()
	}
	if hasRevoked && !slices.Equal(revoked, *w.revokedNodes.Load()) {
		w.revokedNodes.Store(&revoked)
		w.credentials.SetRevokedNames(revoked)
		w.requestSave()
	}
}

// Disconnected implements controlstream.Handler.
func (w *worker) Disconnected(error) {
	w.runEvent(func(time.Duration) { w.core.StreamClosed() })
}

// logCondition logs each change that the operator has to know of. The stream
// logs the loss of contact itself.
func (w *worker) logCondition() {
	status := w.core.GetStatus()
	if !status.InContact && status.Session != 0 {
		return
	}
	w.streamError = nil
	if problem := describeProblem(status, nil); problem != w.loggedProblem {
		w.loggedProblem = problem
		switch problem {
		case "":
			w.logger.Info("ready", "incarnation", status.Incarnation, "replicas", status.EntryCount)
		case awaitingRelayProblem:
			w.logger.Warn(problem)
		case startingProblem:
		default:
			w.logger.Error(problem)
		}
	}
	if drained := isDrained(status); drained != w.loggedDrained {
		w.loggedDrained = drained
		if drained {
			w.logger.Info("drained: it is safe to switch this worker off")
		}
	}
}

func (w *worker) checkReady() error {
	if problem := w.getStatus(false).Problem; problem != "" {
		return errors.New(problem)
	}
	return nil
}

// SendHello implements workercore.Output.
func (w *worker) SendHello(hello *pb.Hello) {
	w.stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Hello{Hello: hello}})
}

// SendReport implements workercore.Output. A recovery counts a report as the promise never to
// follow an earlier epoch, so one is dropped until its epoch is on disk.
func (w *worker) SendReport(report *pb.WorkerReport) {
	if nodeprotocol.GetEpoch(report.GetApplied()) > w.state.getState().Epoch {
		return
	}
	if !w.witnessMark.storeReport(report.GetWitness()) {
		// It must confirm nothing that the next process would forget.
		report.Witness.Position, report.Witness.Challenge, report.Witness.HasLease, report.Witness.ExtendedLeaseNanoseconds = nil, 0, false, 0
	}
	report.Tunnels, report.Load = w.tunnels.ListAddresses(), w.measureLoad()
	w.stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Report{Report: report}})
}

// Reconnect implements workercore.Output.
func (w *worker) Reconnect(reason error) {
	switch {
	case errors.Is(reason, workercore.ErrNewSession):
		reason = nil
	case w.streamError != nil && w.streamError.Error() == reason.Error():
	case errors.Is(reason, workercore.ErrContactTimeout):
		w.logger.Warn("trying another scheduler", "reason", reason)
	default:
		w.logger.Error("this worker refuses the scheduler; retrying", "reason", reason)
	}
	w.reconnecting, w.streamError = true, reason
	w.stream.Reconnect()
}

// SaveCluster implements workercore.Output.
func (w *worker) SaveCluster(clusterID string, number uint64) {
	w.witnessMark.clusterID = clusterID
	saved := make(chan struct{})
	saveValues := func() error {
		if err := w.store.SetClusterID(clusterID); err != nil {
			return err
		}
		return w.state.updateState(func(state *storedState) { state.Epoch, state.Number = nodeprotocol.GetEpoch(number), number })
	}
	w.startFileTask(func() {
		if w.retryFileOperation("store the cluster ID and the epoch", saveValues) {
			close(saved)
			w.runEvent(func(time.Duration) { w.core.RequestReport() })
		}
	})
	w.clusterSaved = saved
}
