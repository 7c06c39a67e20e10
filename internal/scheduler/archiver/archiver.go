// Package archiver is the leader's writer of the catalog's archive. It executes the core's requests, and
// compacts and checks the archive in the background. Package archive has the format and the protocol.
package archiver

import (
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// archiveMaintenanceRetryDelay spaces the attempts, and the warnings, of a maintenance that fails.
const archiveMaintenanceRetryDelay = 30 * time.Second

// archiveCheckPeriod is the number of heartbeats between two checks for damaged objects and for outdated archives.
const archiveCheckPeriod = 10

// Config has what an Archiver calls after a failure.
type Config struct {
	Locator *archive.Locator
	// OnConflict follows the proof that the leader's log lacks commits, or is superseded.
	OnConflict func(cause error)
	// OnFailure follows any other failed write. It must not block.
	OnFailure func(probe *pb.ProbeOriginRequest)
}

// Archiver implements schedulercore.Output.WriteArchive.
type Archiver struct {
	process *process.Process
	driver  *driver.Driver
	config  Config
	// session is that of the last term in which this scheduler led, or nil. The driver's mutex guards it.
	session *archiveSession
}

// New returns an archiver that is idle until the first request.
func New(process *process.Process, driver *driver.Driver, config Config) *Archiver {
	return &Archiver{process: process, driver: driver, config: config}
}

// ProbeStore implements consensus.Config.ProbeStore, on any scheduler.
func (a *Archiver) ProbeStore(ctx context.Context) error {
	view := a.driver.Lock()
	archiveURL := view.Catalog().ArchiveURL()
	view.Unlock()
	return a.config.Locator.PingStore(ctx, archiveURL)
}

// archiveSession executes the archive requests of one term. Only a poll overlaps another request.
type archiveSession struct {
	*Archiver
	period *consensus.Leadership
	// termContext ends soon after period.
	termContext context.Context
	cancel      context.CancelFunc
	// writer is nil until the archive is located. It is set under the driver's mutex.
	writer       *archive.Writer
	isFailing    bool
	verification verification
}

// WriteArchive implements schedulercore.Output.
func (a *Archiver) WriteArchive(request *schedulercore.ArchiveRequest) {
	if request.IsFirst {
		if a.session != nil {
			a.session.cancel()
		}
		session := &archiveSession{Archiver: a, period: a.driver.GetLockedView().Leadership}
		session.termContext, session.cancel = context.WithCancel(a.process.Context)
		a.session = session
		a.process.Go(session.runMaintenance)
		a.process.Go(session.redirectOutdatedArchives)
	}
	session := a.session
	a.process.Go(func() {
		call := &archiveCall{archiveSession: session, requests: []*schedulercore.ArchiveRequest{request}}
		result := call.executeRequest(session.termContext, request)
		if session.termContext.Err() == nil && !request.IsPoll {
			session.observeResult(request, result)
		}
		call.finishRequests(result, math.MaxUint64)
	})
}

func (s *archiveCall) executeRequest(
	ctx context.Context, request *schedulercore.ArchiveRequest,
) schedulercore.ArchiveResult {
	if request.IsPoll {
		err := s.writer.ConfirmHead(ctx, s.process.GetSchedulerAddresses())
		if errors.Is(err, archive.ErrConflict) {
			return schedulercore.ArchiveResult{NeedsWrite: true}
		}
		return schedulercore.ArchiveResult{Err: err}
	}
	if s.writer == nil {
		target, err := s.config.Locator.SelectTarget(ctx, request.URL)
		if err != nil {
			return schedulercore.ArchiveResult{Err: err}
		}
		view := s.driver.Lock()
		s.writer = target.NewWriter()
		view.Unlock()
	}
	if s.writer.URL() == request.URL {
		err := s.writer.Append(ctx, s.buildExtensibleState(request))
		if errors.Is(err, archive.ErrRecordTooLarge) {
			checkpoint := s.driver.BeginCheckpoint()
			defer checkpoint.Release()
			err = s.writer.ReplaceContent(ctx, checkpoint)
		}
		return schedulercore.ArchiveResult{Err: err}
	}
	checkpoint := s.driver.BeginCheckpoint()
	defer checkpoint.Release()
	state := s.buildState(request)
	// A store that has only got another URL needs no pointer.
	needsPointer := request.URL != "" && !s.writer.IsWrittenBy(ctx, state)
	err := s.config.Locator.MoveArchive(ctx, request.URL, s.writer, state, checkpoint)
	return schedulercore.ArchiveResult{
		Err: err, AdoptedURL: s.writer.URL(), AdoptedSequence: checkpoint.Sequence(), LacksPointer: err == nil && needsPointer && !s.isPointedToBy(ctx, request.URL),
	}
}

// isPointedToBy reports whether the archive of formerURL has moved to that of the writer, or has moved with its origin.
func (s *archiveSession) isPointedToBy(ctx context.Context, formerURL string) bool {
	former, err := s.config.Locator.OpenURL(formerURL)
	if err != nil || former.URL() == s.writer.URL() {
		return err == nil
	}
	// The former store may hang, and the move must not wait for it a second time.
	ctx, cancel := context.WithTimeout(ctx, s.process.GetTimeout())
	defer cancel()
	head, err := former.ReadHead(ctx)
	return err == nil && head.MovedTo == s.writer.URL()
}

func (s *archiveSession) observeResult(request *schedulercore.ArchiveRequest, result schedulercore.ArchiveResult) {
	switch {
	case result.Err != nil && !s.isFailing:
		s.process.Logger.Warn("cannot write the archive, so no change is acknowledged or published", "error", result.Err)
	case result.Err == nil && (s.isFailing || result.AdoptedURL != ""):
		s.process.Logger.Info("writing the archive", "url", s.writer.URL())
	}
	s.isFailing = result.Err != nil
	switch {
	case errors.Is(result.Err, archive.ErrFenced):
		s.config.OnConflict(result.Err)
	case errors.Is(result.Err, archive.ErrDiverged):
		// A successor's records look the same, but a leader with a successor commits no barrier.
		if s.process.Node.Barrier(s.termContext) == nil && s.isCurrent() {
			s.config.OnConflict(result.Err)
		}
	case result.Err != nil:
		s.config.OnFailure(&pb.ProbeOriginRequest{ArchiveUrl: &request.URL})
	}
}

func (s *archiveSession) isCurrent() bool {
	view := s.driver.Lock()
	defer view.Unlock()
	return view.Leadership == s.period && s.session == s
}

// runMaintenance does the work for which no caller waits. It ends the session with its term.
func (s *archiveSession) runMaintenance() {
	defer s.cancel()
	ctx, retryAt := s.termContext, time.Time{}
	for ctxtime.Sleep(ctx, s.process.GetSettings().HeartbeatInterval) && s.isCurrent() {
		view := s.driver.Lock()
		writer, committedSequence, failure := s.writer, view.State.ArchivedSequence(), view.Core.GetArchiveFailure()
		view.Unlock()
		if writer == nil || failure != nil {
			continue
		}
		needsRepair := s.verifyArchive(ctx, writer)
		if !needsRepair && time.Now().Before(retryAt) {
			continue
		}
		if err := s.maintainArchive(ctx, writer, committedSequence, needsRepair); err != nil && ctx.Err() == nil {
			s.process.Logger.Warn("cannot compact the archive", "error", err)
			retryAt = time.Now().Add(archiveMaintenanceRetryDelay)
		}
	}
}

// redirectOutdatedArchives has its own goroutine, because the other stores may not answer.
func (s *archiveSession) redirectOutdatedArchives() {
	for ctxtime.Sleep(s.termContext, archiveCheckPeriod*s.process.GetSettings().HeartbeatInterval) {
		view := s.driver.Lock()
		writer := s.writer
		isCommitted := writer != nil && writer.URL() == view.Catalog().ArchiveURL()
		view.Unlock()
		if isCommitted && s.config.Locator.RedirectOutdated(s.termContext, writer) == nil {
			return
		}
	}
}

func (s *archiveSession) maintainArchive(ctx context.Context, writer *archive.Writer, committedSequence uint64, needsRepair bool) error {
	err := writer.RecordHeadNumber(ctx)
	if needsRepair || writer.IsCheckpointDue() {
		var checkpoint driver.Checkpoint
		err = errors.Join(err, writer.AddCheckpoint(ctx, func() archive.CheckpointSource {
			checkpoint = s.driver.BeginCheckpoint()
			return checkpoint
		}))
		checkpoint.Release()
	}
	return errors.Join(err, writer.Collect(ctx, committedSequence))
}

// Records implements archive.Records.
type Records []*pb.CatalogRecord

// Len implements archive.Records.
func (r Records) Len() int { return len(r) }

// Encode implements archive.Records.
func (r Records) Encode(index int) ([]byte, error) { return proto.Marshal(r[index]) }

// ContinuesGeneration implements archive.Records.
func (r Records) ContinuesGeneration(index int) bool {
	return index > 0 && r[index].GetGeneration() != 0 && r[index].GetGeneration() == r[index-1].GetGeneration()
}

// IsEqual implements archive.Records.
func (r Records) IsEqual(index int, encoded []byte) bool {
	record := &pb.CatalogRecord{}
	return proto.Unmarshal(encoded, record) == nil && proto.Equal(record, r[index])
}
