package apiserver

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const backupMessageBytes = 256 << 10

type backupWriter struct {
	stream api.SchedulerServiceBackupServerStream
}

func (w backupWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&pb.BackupResponse{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *apiService) Backup(ctx context.Context, request *pb.BackupRequest, stream api.SchedulerServiceBackupServerStream) error {
	if _, err := driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (any, error) {
		return nil, cmp.Or(view.Core.CheckNotAwaitingRestore(view.Now), view.Core.CheckArchiveIsCurrent())
	}); err != nil {
		return err
	}
	current := s.driver.BeginCheckpoint()
	defer current.Release()
	writer := bufio.NewWriterSize(backupWriter{stream}, backupMessageBytes)
	if err := current.WriteBackup(writer, request.GetCheckpoint()); err != nil {
		return err
	}
	return writer.Flush()
}

func (s *apiService) Restore(ctx context.Context, stream api.SchedulerServiceRestoreServerStream) (*pb.RestoreResponse, error) {
	return s.restoreBackup(ctx, stream, false)
}

func (s *apiService) RestoreAsCopy(ctx context.Context, stream api.SchedulerServiceRestoreAsCopyServerStream) (*pb.RestoreResponse, error) {
	return s.restoreBackup(ctx, stream, true)
}

type restoreStream interface {
	Receive() (*pb.RestoreRequest, error)
}

func (s *apiService) restoreBackup(ctx context.Context, stream restoreStream, asCopy bool) (*pb.RestoreResponse, error) {
	if !s.recovery.TryBeginRestore() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "another restore is in progress")
	}
	defer s.recovery.EndRestore()
	// Until its second message is read, the call can be repeated on another leader.
	if err := s.process.Node.Barrier(ctx); err != nil {
		return nil, err
	}
	upload := &backupReader{stream: stream}
	first := upload.receiveMessage()
	if upload.err != nil {
		return nil, upload.err
	}
	base, err := s.claimRestore(ctx, first)
	if err != nil {
		return nil, err
	}
	// The decoder reads the stream, so that the size of a valid backup needs no limit.
	backup, err := migrate.DecodeBackup(upload)
	if err != nil {
		return nil, cmp.Or(upload.err, err)
	}
	return s.recovery.RestoreBackup(ctx, catalog.Rollback{Backup: backup, Base: base, Author: apicall.GetCaller(ctx).Name}, upload.last.GetForce(), asCopy)
}

// claimRestore allows only the first attempt of a restore, and returns the base of its changes.
func (s *apiService) claimRestore(ctx context.Context, first *pb.RestoreRequest) (base uint64, err error) {
	claim := rand.Text()
	if firstClaim, err := s.claimCall(ctx, &pb.RestoreRequest{CallId: first.GetCallId()}, claim); err != nil {
		return 0, err
	} else if firstClaim != claim {
		return 0, catalog.Errorf(catalog.AlreadyExists, "a restore with this call_id was attempted already: `change list` shows whether it took effect")
	}
	return driver.ReadAsLeader(s.driver, func(view driver.View) (uint64, error) {
		return cmp.Or(first.GetObservedSnapshot(), view.State.Number()), view.Catalog().CheckClusterID(first.GetObservedClusterId())
	})
}

// backupReader reads the messages of a restore.
type backupReader struct {
	stream       restoreStream
	messageCount int
	unread       []byte
	// last is the empty message that ends the backup.
	last *pb.RestoreRequest
	err  error
}

func (r *backupReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.last == nil && r.err == nil {
		r.receiveMessage()
	}
	if len(r.unread) == 0 {
		return 0, cmp.Or(r.err, io.EOF)
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *backupReader) receiveMessage() *pb.RestoreRequest {
	message, err := r.stream.Receive()
	switch {
	case errors.Is(err, io.EOF):
		// A forwarding scheduler or a client that fails can still close its stream cleanly.
		r.err = connect.Errorf(connect.CodeInvalidArgument, "the backup was interrupted after %d messages: expected an empty message at its end", r.messageCount)
	case err != nil:
		r.err = err
	case len(message.GetData()) == 0:
		r.last = message
	default:
		r.unread, r.messageCount = message.GetData(), r.messageCount+1
	}
	return message
}
