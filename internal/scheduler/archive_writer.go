package scheduler

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// archiveMaintenanceRetryDelay spaces the attempts, and the warnings, of a maintenance that fails.
const archiveMaintenanceRetryDelay = 30 * time.Second

// archiveCheckPeriod is the number of heartbeats between two checks for damaged objects and for outdated archives.
const archiveCheckPeriod = 10

// archiveSession executes the archive requests of one term. Only a poll overlaps another request.
type archiveSession struct {
	*server
	period *consensus.Leadership
	// termContext ends soon after period.
	termContext context.Context
	cancel      context.CancelFunc
	// writer is nil until the archive is located. It is set under the mutex.
	writer    *archive.Writer
	isFailing bool
	// maintenanceCount belongs to runMaintenance.
	maintenanceCount int
}

// WriteArchive implements schedulercore.Output.
func (s *server) WriteArchive(request *schedulercore.ArchiveRequest) {
	if request.IsFirst {
		if s.archiveSession != nil {
			s.archiveSession.cancel()
		}
		session := &archiveSession{server: s, period: s.leadership}
		session.termContext, session.cancel = context.WithCancel(s.ctx)
		s.archiveSession = session
		s.tasks.Go(session.runMaintenance)
		s.tasks.Go(session.redirectOutdatedArchives)
	}
	session := s.archiveSession
	s.tasks.Go(func() {
		result := session.executeRequest(session.termContext, request)
		if session.termContext.Err() == nil && !request.IsPoll {
			session.observeResult(request, result)
		}
		s.runEvent(func(now time.Duration) {
			s.core.FinishArchiveRequest(request, result, now)
			s.notifyProgress()
		})
	})
}

func (s *archiveSession) executeRequest(ctx context.Context, request *schedulercore.ArchiveRequest) schedulercore.ArchiveResult {
	if request.IsPoll {
		err := s.writer.ConfirmHead(ctx, s.getSchedulerAddresses())
		if errors.Is(err, archive.ErrConflict) {
			return schedulercore.ArchiveResult{NeedsWrite: true}
		}
		return schedulercore.ArchiveResult{Err: err}
	}
	if s.writer == nil {
		target, err := s.archiveLocator.SelectTarget(ctx, request.URL)
		if err != nil {
			return schedulercore.ArchiveResult{Err: err}
		}
		s.mutex.Lock()
		s.writer = target.NewWriter()
		s.mutex.Unlock()
	}
	state := archive.State{
		ClusterID: request.ClusterID, Epoch: request.Epoch, History: s.node.GetSealedHistoryID(), Schedulers: s.getSchedulerAddresses(),
		ArchivedSequence: request.ArchivedSequence, Records: catalogRecords(request.Records),
	}
	if s.writer.URL() == request.URL {
		return schedulercore.ArchiveResult{Err: s.writer.Append(ctx, state)}
	}
	snapshot := s.beginCatalogSnapshot()
	defer snapshot.Release()
	err := s.archiveLocator.MoveArchive(ctx, request.URL, s.writer, state, snapshot)
	return schedulercore.ArchiveResult{Err: err, AdoptedURL: s.writer.URL(), AdoptedSequence: snapshot.Sequence()}
}

func (s *archiveSession) observeResult(request *schedulercore.ArchiveRequest, result schedulercore.ArchiveResult) {
	switch {
	case result.Err != nil && !s.isFailing:
		s.logger.Warn("cannot write the archive, so no change is acknowledged or published", "error", result.Err)
	case result.Err == nil && (s.isFailing || result.AdoptedURL != ""):
		s.logger.Info("writing the archive", "url", s.writer.URL())
	}
	s.isFailing = result.Err != nil
	switch {
	case errors.Is(result.Err, archive.ErrFenced):
		s.handleArchiveConflict(result.Err)
	case errors.Is(result.Err, archive.ErrDiverged):
		// A successor's records look the same, but a leader with a successor commits no barrier.
		if s.node.Barrier(s.termContext) == nil && s.isCurrent() {
			s.handleArchiveConflict(result.Err)
		}
	case result.Err != nil:
		s.observeOriginFailure(&pb.ProbeOriginRequest{ArchiveUrl: &request.URL})
	}
}

func (s *archiveSession) isCurrent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leadership == s.period && s.archiveSession == s
}

// runMaintenance does the work for which no caller waits. It ends the session with its term.
func (s *archiveSession) runMaintenance() {
	defer s.cancel()
	for delay := time.Duration(0); ctxtime.Sleep(s.termContext, cmp.Or(delay, s.getSettings().HeartbeatInterval)) && s.isCurrent(); {
		delay = 0
		if err := s.maintainArchive(s.termContext); err != nil && s.termContext.Err() == nil {
			s.logger.Warn("cannot compact the archive", "error", err)
			delay = archiveMaintenanceRetryDelay
		}
	}
}

// redirectOutdatedArchives has its own goroutine, because the other stores may not answer.
func (s *archiveSession) redirectOutdatedArchives() {
	for ctxtime.Sleep(s.termContext, archiveCheckPeriod*s.getSettings().HeartbeatInterval) {
		s.mutex.Lock()
		writer := s.writer
		isCommitted := writer != nil && writer.URL() == s.machine.State().Catalog().ArchiveURL()
		s.mutex.Unlock()
		if isCommitted && s.archiveLocator.RedirectOutdated(s.termContext, writer) == nil {
			return
		}
	}
}

func (s *archiveSession) maintainArchive(ctx context.Context) error {
	s.mutex.Lock()
	writer, committedSequence, failure := s.writer, s.machine.State().ArchivedSequence(), s.core.GetArchiveFailure()
	s.mutex.Unlock()
	if writer == nil || failure != nil {
		return nil
	}
	err := writer.MarkHead(ctx)
	isDue := writer.IsCheckpointDue()
	if s.maintenanceCount++; s.maintenanceCount%archiveCheckPeriod == 0 {
		if damage := writer.FindDamage(ctx); errors.Is(damage, archive.ErrDamaged) || errors.Is(damage, archive.ErrForeign) {
			s.logger.Error("an object of the archive is missing or corrupted, so a new checkpoint replaces it", "error", damage)
			isDue = true
		}
	}
	if isDue {
		var snapshot catalogSnapshot
		err = errors.Join(err, writer.AddCheckpoint(ctx, func() archive.Snapshot {
			snapshot = s.beginCatalogSnapshot()
			return snapshot
		}))
		snapshot.Release()
	}
	return errors.Join(err, writer.Collect(ctx, committedSequence))
}

// getSchedulerAddresses returns the advertised address of each scheduler, by name.
func (s *server) getSchedulerAddresses() map[string]string {
	addresses, advertised := map[string]string{}, s.node.GetAdvertisedAddresses()
	for index, name := range slices.Sorted(slices.Values(s.memberNames)) {
		addresses[name] = advertised[index]
	}
	return addresses
}

// probeArchive makes the requests with which this scheduler would begin a term.
func (s *server) probeArchive(ctx context.Context, recordedURL string) error {
	target, err := s.archiveLocator.SelectTarget(ctx, recordedURL)
	if err != nil {
		return err
	}
	return target.Probe(ctx)
}

// catalogRecords implements archive.Records.
type catalogRecords []*pb.CatalogRecord

func (r catalogRecords) Len() int { return len(r) }

func (r catalogRecords) Encode(index int) ([]byte, error) { return proto.Marshal(r[index]) }

func (r catalogRecords) IsEqual(index int, encoded []byte) bool {
	record := &pb.CatalogRecord{}
	return proto.Unmarshal(encoded, record) == nil && proto.Equal(record, r[index])
}

// catalogSnapshot implements archive.Snapshot.
type catalogSnapshot struct{ stateView }

func (s *server) beginCatalogSnapshot() catalogSnapshot { return catalogSnapshot{s.beginCheckpoint()} }

func (c catalogSnapshot) Sequence() uint64 { return c.view.Sequence() }

func (c catalogSnapshot) Encode(writer io.Writer) error {
	return checkpoint.EncodeCatalog(writer, c.view, &c.driver.applyMutex)
}
